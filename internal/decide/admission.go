package decide

// A route admits at most scheduler.requestLimit decisions at a time, and the others hold no locks.
// Otherwise a backlog behind one stale entry would take all its locks at once, and keep them until
// they are revoked. Each revocation cuts the chain, which makes the entry stale again.

// routeBacklog has the decisions that wait for admission to one route. Those that have had it before come first.
type routeBacklog struct{ restarted, queued decisionQueue }

// admitDecision reports whether d may start an attempt. Otherwise it defers or fails d.
func (e *Executor) admitDecision(d *decision) bool {
	route := d.route
	switch {
	case d.isAdmitted || d.isDetached():
		return true
	case route.backlog == nil && float64(route.admittedCount) < e.scheduler.requestLimit:
		d.isAdmitted = true
		route.admittedCount++
		return true
	case route.backlog != nil && route.backlog.queued.isDelayed(e.now):
		e.failDecision(d, ErrOverloaded)
	default:
		route.openBacklog().queued.pushBack(d)
	}
	return false
}

func (item *entry) openBacklog() *routeBacklog {
	if item.backlog == nil {
		item.backlog = &routeBacklog{}
	}
	return item.backlog
}

// deferRestart reports whether d must wait for admission again, because the limit has fallen.
func (e *Executor) deferRestart(d *decision) bool {
	if !d.isAdmitted || float64(d.route.admittedCount) <= e.scheduler.requestLimit {
		return false
	}
	d.isAdmitted = false
	d.route.admittedCount--
	d.route.openBacklog().restarted.pushBack(d)
	return true
}

// leaveRoute admits the decisions that can replace d.
func (e *Executor) leaveRoute(d *decision) {
	if !d.isAdmitted {
		return
	}
	route := d.route
	d.isAdmitted = false
	for route.admittedCount--; route.backlog != nil && float64(route.admittedCount) < e.scheduler.requestLimit; {
		queue := &route.backlog.restarted
		if queue.isEmpty() {
			queue = &route.backlog.queued
		}
		if queue.isEmpty() {
			route.backlog = nil
		} else if next := queue.popFront(); next.state != stateFinished {
			next.isAdmitted = true
			route.admittedCount++
			e.scheduler.restarted.pushBack(next)
		}
	}
}
