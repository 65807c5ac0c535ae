package decide

// An entry admits a bounded number of the decisions that it routes. The others
// queue without turns or reads. Otherwise a backlog would hold turns until they
// expire, each expiry would cut the chain, and each cut would grow the backlog.
const (
	// The bound grows by one with each commit and is halved by a failed append.
	minAdmittedCount = 512
	maxAdmittedCount = 8192
	// maxQueuedCount leaves room for other items' commands. Further ones are refused as overloaded.
	maxQueuedCount = maxDecisionCount * 3 / 4
)

type admission struct {
	admittedCount int
	// extraCapacity is the bound minus minAdmittedCount.
	extraCapacity int
	queued        []*decision
}

func (a *admission) hasCapacity() bool { return a.admittedCount < minAdmittedCount+a.extraCapacity }

func (a *admission) growCapacity() {
	a.extraCapacity = min(a.extraCapacity+1, maxAdmittedCount-minAdmittedCount)
}

func (a *admission) shrinkCapacity() { a.extraCapacity /= 2 }

// admitDecision reports whether d may run now. Otherwise it queues or fails d.
func (e *engine) admitDecision(d *decision) bool {
	switch a := &d.getRoute().admission; {
	case d.isAdmitted:
	case a.hasCapacity() && len(a.queued) == 0:
		d.isAdmitted = true
		a.admittedCount++
	case len(a.queued) >= maxQueuedCount:
		e.failDecision(d, errOverloaded)
	default:
		a.queued = append(a.queued, d)
	}
	return d.isAdmitted
}

func (e *engine) admitQueuedDecisions(route *entry) {
	for len(route.queued) > 0 && route.hasCapacity() {
		d := route.queued[0]
		route.queued[0], route.queued = nil, route.queued[1:]
		if !d.isFinished {
			d.isAdmitted = true
			route.admittedCount++
			e.routeDecision(d)
		}
	}
}

func (e *engine) releaseAdmission(d *decision) {
	if d.isAdmitted {
		d.isAdmitted = false
		d.getRoute().admittedCount--
		e.notifyWaiters(d.getRoute())
	}
}
