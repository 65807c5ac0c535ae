package decide

import "time"

// A decision runs once its route entry, and then the engine, has admitted it.
// Until then it holds no turn and reads nothing. Otherwise a backlog would hold
// turns until they expire and overload the gateway; both cut chains, and each
// cut grows the backlog.
const (
	// A capacity grows with commits and shrinks with failed appends.
	minCapacity       = 512
	maxRouteCapacity  = 8192
	maxEngineCapacity = 2 * maxRouteCapacity
	// engineGrowthDivisor commits grow the engine's capacity by one.
	engineGrowthDivisor = 8
	// maxQueuedCount leaves room for other items' commands. Further ones are refused as overloaded.
	maxQueuedCount = maxDecisionCount * 3 / 4
)

type admission struct {
	admittedCount int32
	// extraCapacity is the capacity minus minCapacity.
	extraCapacity int32
	queued        []*decision
}

func (a *admission) hasCapacity() bool { return a.admittedCount < minCapacity+a.extraCapacity }

func (a *admission) growCapacity(limit int32) {
	a.extraCapacity = min(a.extraCapacity+1, limit-minCapacity)
}

// getAdmissions returns what d must pass, in order. It has passed the first d.admissionCount.
func (e *engine) getAdmissions(d *decision) [2]*admission {
	return [2]*admission{&d.getRoute().admission, &e.admission}
}

func (e *engine) growCapacities(m *member) {
	m.decision.getRoute().growCapacity(maxRouteCapacity)
	if m.index%engineGrowthDivisor == 0 {
		e.admission.growCapacity(maxEngineCapacity)
	}
}

// shrinkEngineCapacity reacts to an overloaded store, once for all appends that were sent together.
func (e *engine) shrinkEngineCapacity(sentAt time.Time) {
	if a := &e.admission; sentAt.After(e.overloadedAt) {
		a.extraCapacity, e.overloadedAt = min(a.extraCapacity, a.admittedCount)/2, e.now
	}
}

// admitDecision reports whether d may run now. Otherwise it queues or fails d.
func (e *engine) admitDecision(d *decision) bool {
	for admissions := e.getAdmissions(d); d.admissionCount < len(admissions); d.admissionCount++ {
		switch a := admissions[d.admissionCount]; {
		case len(a.queued) >= maxQueuedCount:
			e.failDecision(d, errOverloaded)
			return false
		case len(a.queued) > 0 || !a.hasCapacity():
			a.queued = append(a.queued, d)
			return false
		default:
			a.admittedCount++
		}
	}
	return true
}

func (e *engine) admitQueuedDecisions(a *admission) {
	for len(a.queued) > 0 && a.hasCapacity() {
		d := a.queued[0]
		a.queued[0], a.queued = nil, a.queued[1:]
		if !d.isFinished {
			d.admissionCount++
			a.admittedCount++
			e.runDecision(d)
		}
	}
}

// suspendDecision gives up the turns and admissions of d.
func (e *engine) suspendDecision(d *decision) {
	e.releaseTurns(d)
	for ; d.admissionCount > 0; d.admissionCount-- {
		e.getAdmissions(d)[d.admissionCount-1].admittedCount--
		e.notifyWaiters(d.getRoute())
	}
}
