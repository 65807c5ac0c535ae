package decide

import "github.com/wildgate/tagstore/dcb"

// maxReplayReads bounds the concurrent reads of replays. Further ones wait.
const maxReplayReads = 64

// replayDecision finds out whether d is the command of original, by running it
// on the log that precedes that append and comparing the events.
func (e *engine) replayDecision(d *decision, original *dcb.KeyStatus) {
	e.releaseTurns(d)
	d.refusal, d.original, d.needsHead = nil, original, true
	e.advanceDecision(d)
}

// loadReplayStates requires that every entry of d has reached d.original.FirstPosition.
// It folds an item again if its state at that time has left the history.
func (e *engine) loadReplayStates(d *decision) {
	before := d.original.FirstPosition
	states, missingIndexes := e.findStates(d, before-1)
	starts := make([]checkpoint, len(states))
	for _, i := range missingIndexes {
		starts[i] = d.entries[i].findCheckpoint(before)
	}
	go func() {
		var err error
		for _, i := range missingIndexes {
			if states[i], err = e.foldBefore(d.entries[i].Item, starts[i], before); err != nil {
				e.postFunc(func() { e.failDecision(d, err) })
				return
			}
		}
		e.postFunc(func() { e.verifyReplay(d, states) })
	}()
}

// foldBefore blocks, and must not run on the engine's goroutine.
func (e *engine) foldBefore(item Item, start checkpoint, before uint64) (any, error) {
	e.replayReads <- struct{}{}
	defer func() { <-e.replayReads }()
	state := start.state
	request := dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{item.toQueryItem()}}, After: start.position, Before: before}
	for page, err := range e.client.ReadPages(e.lifetime, request) {
		for i := 0; err == nil && i < len(page.Events); i++ {
			state, err = item.applyEvent(state, &page.Events[i].Event)
		}
		if err != nil {
			return nil, err
		}
	}
	return state, nil
}

// verifyReplay resends the recomputed events with the used key. The store
// cannot commit them, and answers whether they equal the committed ones.
func (e *engine) verifyReplay(d *decision, states []any) {
	if d.isFinished {
		return
	}
	events, result, err := e.runDecider(d, func(i int) any { return states[i] })
	if err != nil || len(events) == 0 {
		e.finishReusedKey(d)
		return
	}
	e.client.AppendAsync(e.lifetime, &dcb.AppendRequest{Events: events, IdempotencyKey: d.key}, func(_ dcb.AppendResult, err error) {
		e.postFunc(func() {
			switch {
			case err == nil:
				e.finishDuplicate(d, result)
			case dcb.GetCode(err) == dcb.CodeIdempotencyKeyReused:
				e.finishReusedKey(d)
			default:
				e.failDecision(d, err)
			}
		})
	})
}
