package decide

import (
	"math"

	"github.com/wildgate/tagstore/dcb"
)

// probeEventType is the type of an event that never commits.
const probeEventType = "tagstore.key-probe"

// refusal is a verdict without events: a result, or an error of the decider.
// The store never sees it, so the engine proves that it held at one position
// that was the head during the call.
type refusal struct {
	result any
	err    error
	// eventCount is the sum of the event counts that the execution saw, or
	// math.MaxUint64 if any of those events was tentative.
	eventCount uint64
}

func (e *engine) startRefusal(d *decision, result any, err error) {
	e.releaseTurns(d)
	d.refusal, d.needsHead = &refusal{result: result, err: err}, true
	for _, item := range d.entries {
		if len(item.tentative) > 0 {
			d.refusal.eventCount = math.MaxUint64
			break
		}
		d.refusal.eventCount += item.eventCount
	}
	e.advanceDecision(d)
}

// confirmRefusal requires that every entry of d was refreshed during the call.
// Then the least of their positions was the head at some moment of the call.
func (e *engine) confirmRefusal(d *decision) {
	position, changedAt, eventCount := uint64(math.MaxUint64), uint64(0), uint64(0)
	for _, item := range d.entries {
		position, changedAt, eventCount = min(position, item.position), max(changedAt, item.changedAt), eventCount+item.eventCount
	}
	sawStatesAtPosition := changedAt <= position && eventCount == d.refusal.eventCount
	if !sawStatesAtPosition && !e.repeatRefusal(d, position) {
		e.routeDecision(d)
		return
	}
	if d.keyMayBeUsed {
		// The command must not be refused because of its own events.
		e.probeKey(d, func() { e.finishRefusal(d, answer{result: d.refusal.result, decidedAt: position}, d.refusal.err) })
	} else {
		e.finishRefusal(d, answer{result: d.refusal.result, decidedAt: position}, d.refusal.err)
	}
}

// repeatRefusal executes d at position and reports whether it is refused there.
func (e *engine) repeatRefusal(d *decision, position uint64) bool {
	states, missingIndexes := e.findStates(d, position)
	if len(missingIndexes) > 0 {
		return false
	}
	events, result, err := e.runDecider(d, func(i int) any { return states[i] })
	d.refusal.result, d.refusal.err = result, err
	return err != nil || len(events) == 0
}

// findStates returns the states of the items of d at position, and the indexes of those that are unknown.
func (e *engine) findStates(d *decision, position uint64) (states []any, missingIndexes []int) {
	states = make([]any, len(d.entries))
	for i, item := range d.entries {
		var isKnown bool
		if states[i], isKnown = e.history.findState(item, position); !isKnown {
			missingIndexes = append(missingIndexes, i)
		}
	}
	return states, missingIndexes
}

// probeKey replays d if its key has committed, and otherwise calls onUnused. It
// sends a member of another chain that depends on an index that is never sent.
// The store checks the key of such an append and writes nothing.
func (e *engine) probeKey(d *decision, onUnused func()) {
	link := dcb.ChainLink{ID: e.chain.id ^ 2, Index: 2, DependsOn: []uint64{1}}
	request := dcb.AppendRequest{
		Events:         []dcb.Event{{Type: probeEventType}},
		Condition:      &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{d.route.toQueryItem()}}, Chain: &link},
		IdempotencyKey: d.key,
	}
	e.client.AppendAsync(e.lifetime, &request, func(result dcb.AppendResult, err error) {
		e.postFunc(func() {
			if firstPosition, isUsed := getKeyPosition(result, err); isUsed {
				e.replayDecision(d, firstPosition)
			} else if dcb.GetCode(err) == dcb.CodeDependencyFailed {
				onUnused()
			} else {
				e.retryAfterError(d, err)
			}
		})
	})
}

func (e *engine) finishRefusal(d *decision, a answer, err error) {
	if d.inDoubt && (err != nil || !e.rules.refusalsAreFinal) {
		a, err = answer{}, dcb.Errorf(dcb.CodeOutcomeUnknown,
			"the command was not accepted at position %d, but an unanswered run with idempotency key %q may still commit", a.decidedAt, d.key)
	}
	e.finishDecision(d, a, err)
}
