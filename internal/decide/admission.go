package decide

import (
	"slices"
	"time"
)

// A route admits one window of decisions at a time, and the others hold no locks.
// Otherwise a backlog behind one stale entry would take all its locks at once, and keep them until
// they are revoked. Each revocation cuts the chain, which makes the entry stale again.

// A decision that needs a lock or a read rejoins its chain after the newer ones, and so lies behind the next cut too.
// After starvingCutCount cuts it is starving, and its route admits no other decisions until it has finished.
// A route with a full window allows twice as many, since it may then pause for as long as its slowest lock takes.
const starvingCutCount = 4

// recordCut follows a failed dependency of d.
func (d *decision) recordCut() {
	d.cutCount++
	if !d.isStarving && (d.cutCount >= 2*starvingCutCount || d.cutCount >= starvingCutCount && d.route.admittedCount < minWindowSize) {
		d.isStarving = true
		d.route.starvingCount++
	}
}

// getRouteCapacity returns the number of decisions that route may admit.
func (s *scheduler) getRouteCapacity(route *entry) int32 {
	if route.starvingCount > 0 {
		return 0
	}
	return int32(s.window.getFullSize())
}

// routeBacklog has the decisions that wait for admission to one route. Those that have had it before come first.
type routeBacklog struct{ restarted, queued decisionQueue }

// isRouteOverloaded reports whether d would join a backlog that is already too old.
// A route with less than a window of decisions is only waiting for a starving one.
func (d *decision) isRouteOverloaded(e *environment) bool {
	backlog := d.route.backlog
	return !d.isAdmitted && backlog != nil && int(d.route.admittedCount)+backlog.queued.getLength() >= minWindowSize &&
		(backlog.queued.getDelay(e.now) > maxQueueDelay || d.isNew() && d.isRouteLockLate(e))
}

func (d *decision) isNew() bool {
	return !d.isAdmitted && d.executionCount+d.failureCount == 0 && !d.command.MayHaveCommitted
}

// isRouteLockLate reports whether the admitted decisions have waited for maxQueueDelay for the lock of their route.
func (d *decision) isRouteLockLate(e *environment) bool {
	if len(d.route.Tags) == 0 {
		return false
	}
	l := d.chain.locker.locks[e.config.selectLock(d.route.Tags)]
	return l != nil && l.state == lockRequested && (l.acquisition.repetitionCount > 0 || e.now-l.acquisition.sentAt > maxQueueDelay)
}

// admitDecision reports whether d may start an attempt. Otherwise it defers d.
func (s *scheduler) admitDecision(d *decision) bool {
	switch route := d.route; {
	case d.isAdmitted || d.isDetached():
	case route.backlog == nil && route.admittedCount < s.getRouteCapacity(route):
		d.isAdmitted = true
		route.admittedCount++
	case d.failureCount > 0:
		s.openBacklog(route).restarted.pushBack(d)
		return false
	default:
		s.openBacklog(route).queued.pushBack(d)
		return false
	}
	return true
}

func (s *scheduler) openBacklog(route *entry) *routeBacklog {
	if route.backlog == nil {
		route.backlog = &routeBacklog{}
		s.backlogs = append(s.backlogs, route.backlog)
	}
	return route.backlog
}

// getQueueDelay returns the age of the oldest decision that has not started.
func (s *scheduler) getQueueDelay(now time.Duration) time.Duration {
	delay := s.queued.getDelay(now)
	for _, backlog := range s.backlogs {
		delay = max(delay, backlog.queued.getDelay(now))
	}
	return delay
}

// deferRestart reports whether d must wait for admission again, because the capacity of its route has shrunk.
func (s *scheduler) deferRestart(d *decision) bool {
	if !d.isAdmitted || d.isStarving || d.route.admittedCount <= s.getRouteCapacity(d.route) {
		return false
	}
	d.isAdmitted = false
	d.route.admittedCount--
	s.openBacklog(d.route).restarted.pushBack(d)
	return true
}

// leaveRoute admits the decisions that can replace d.
func (s *scheduler) leaveRoute(d *decision) {
	if !d.isAdmitted {
		return
	}
	route := d.route
	if d.isStarving {
		route.starvingCount--
	}
	d.isAdmitted, d.isStarving, d.cutCount = false, false, 0
	for route.admittedCount--; route.backlog != nil && route.admittedCount < s.getRouteCapacity(route); {
		queue := &route.backlog.restarted
		if queue.isEmpty() {
			queue = &route.backlog.queued
		}
		if queue.isEmpty() {
			s.backlogs = slices.DeleteFunc(s.backlogs, func(backlog *routeBacklog) bool { return backlog == route.backlog })
			route.backlog = nil
		} else if next := queue.popFront(); next.state != stateFinished {
			next.isAdmitted = true
			route.admittedCount++
			s.restarted.pushBack(next)
		}
	}
}
