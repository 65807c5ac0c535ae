package decide

import (
	"container/heap"
	"slices"
)

// A decision runs once its route entry, and then the engine, has admitted it.
// Until then it holds no turn and reads nothing. Otherwise a backlog would hold
// turns until they expire and overload the gateway; both cut chains, and each
// cut grows the backlog.
const (
	// A capacity starts at its maximum, is halved by failed appends and grows with commits.
	minRouteCapacity  = 512
	minEngineCapacity = 2048
	maxCapacity       = 12288
	// A saturated store serves each process in proportion to its requests in flight. So
	// only an owner with fullShare of the group's commands uses its engine's whole
	// capacity, and others use proportionally less, down to minCapacityRatio of it.
	fullShare        = 0.2
	minCapacityRatio = 0.125
	// shareSmoothing is the inverse weight of a heartbeat in a falling share. A rise, as after a failover, applies at once.
	shareSmoothing = 4
	// engineGrowthDivisor commits grow the engine's capacity by one.
	engineGrowthDivisor = 8
	// maxQueuedCount leaves room for other items' commands. Further ones are refused as overloaded.
	maxQueuedCount = maxDecisionCount / 2
)

type admission struct {
	admittedCount int32
	// reduction is maxCapacity minus the capacity, and reducedAt the stamp of its last increase.
	reduction int32
	reducedAt uint64
	// unusedRatio is the part of the capacity that is left to other owners.
	unusedRatio float32
	queued      decisionQueue
}

// decisionQueue is a heap by arrival. In FIFO order, a decision that has waited
// for its route would wait as long again for the engine, and a hot tag would starve.
type decisionQueue []queuedDecision

// queuedDecision repeats arrivedAt, so that a comparison does not miss the cache twice.
type queuedDecision struct {
	arrivedAt uint64
	decision  *decision
}

func (q *decisionQueue) Len() int           { return len(*q) }
func (q *decisionQueue) Less(i, j int) bool { return (*q)[i].arrivedAt < (*q)[j].arrivedAt }
func (q *decisionQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }

func (q *decisionQueue) Push(element any) {
	d := castValue[*decision](element)
	*q = append(*q, queuedDecision{d.arrivedAt, d})
}

func (q *decisionQueue) Pop() any {
	lastIndex := len(*q) - 1
	d := (*q)[lastIndex].decision
	*q = slices.Delete(*q, lastIndex, lastIndex+1)
	return d
}

func (a *admission) hasCapacity() bool {
	return float32(a.admittedCount) < float32(maxCapacity-a.reduction)*(1-a.unusedRatio)
}

// adjustShare takes the commands of this owner and of all owners during one heartbeat.
func (a *admission) adjustShare(ownedCount, groupCount uint64) {
	share := float32(ownedCount+1) / float32(groupCount+1)
	target := 1 - min(max(share/fullShare, minCapacityRatio), 1)
	a.unusedRatio = min(target, a.unusedRatio+(target-a.unusedRatio)/shareSmoothing)
}

func (a *admission) growCapacity() { a.reduction = max(a.reduction-1, 0) }

// halveCapacity reacts to a failure of m, once for all appends that were in flight together.
func (e *engine) halveCapacity(a *admission, m *member, minCapacity int32) {
	if m.stamp > a.reducedAt {
		a.reduction, a.reducedAt = maxCapacity-max((maxCapacity-a.reduction)/2, minCapacity), e.clock
	}
}

// getAdmissions returns what d must pass, in order. It has passed the first d.admissionCount.
func (e *engine) getAdmissions(d *decision) [2]*admission {
	return [2]*admission{&d.route.admission, &e.admission}
}

func (e *engine) growCapacities(m *member) {
	m.decision.route.growCapacity()
	if m.index%engineGrowthDivisor == 0 {
		e.admission.growCapacity()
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
			heap.Push(&a.queued, d)
			return false
		default:
			a.admittedCount++
		}
	}
	return true
}

func (e *engine) admitQueuedDecisions(a *admission) {
	for len(a.queued) > 0 && a.hasCapacity() {
		admitted := make([]*decision, 0, maxPrefetchCount)
		for len(a.queued) > 0 && a.hasCapacity() && len(admitted) < maxPrefetchCount {
			if d := castValue[*decision](heap.Pop(&a.queued)); !d.isFinished {
				d.admissionCount++
				a.admittedCount++
				admitted = append(admitted, d)
			}
		}
		e.routeDecisions(admitted)
	}
}

// setAwaitingTurn excludes d from the admitted counts while it waits for a turn,
// so that a long queue for one item does not stop the commands without that item.
func (e *engine) setAwaitingTurn(d *decision, isAwaiting bool) {
	if d.isAwaitingTurn == isAwaiting {
		return
	}
	d.isAwaitingTurn = isAwaiting
	admissions := e.getAdmissions(d)
	for _, a := range admissions[:d.admissionCount] {
		if isAwaiting {
			a.admittedCount--
		} else {
			a.admittedCount++
		}
	}
	e.notifyWaiters(d.route)
}

// suspendDecision gives up the turns and admissions of d.
func (e *engine) suspendDecision(d *decision) {
	e.setAwaitingTurn(d, false)
	e.releaseTurns(d)
	for ; d.admissionCount > 0; d.admissionCount-- {
		e.getAdmissions(d)[d.admissionCount-1].admittedCount--
		e.notifyWaiters(d.route)
	}
}
