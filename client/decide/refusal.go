package decide

import "math"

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
	a, err := answer{result: d.refusal.result, decidedAt: position}, d.refusal.err
	if d.keyMayBeUsed {
		// An earlier run may have committed, which can be the reason for the refusal, or may be about to.
		e.lookupKey(d, true, func() { e.finishDecision(d, a, err) })
	} else {
		e.finishDecision(d, a, err)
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
