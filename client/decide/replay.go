package decide

import (
	"errors"

	"github.com/wildgate/tagstore/dcb"
)

// maxReplayReads bounds the concurrent reads of replays. Further ones wait.
const maxReplayReads = 64

// getKeyPosition returns the first position of the earlier append that used the key of this one.
func getKeyPosition(result dcb.AppendResult, err error) (position uint64, isUsed bool) {
	if storeError, ok := errors.AsType[*dcb.Error](err); ok {
		return storeError.Position, storeError.Code == dcb.CodeIdempotencyKeyReused
	}
	return result.FirstPosition, err == nil && result.Duplicate
}

// replayDecision recomputes the result of the run of d that committed at
// firstPosition. That run saw exactly the log before it, and deciders are pure.
func (e *engine) replayDecision(d *decision, firstPosition uint64) {
	e.releaseTurns(d)
	d.refusal, d.committedAt, d.needsHead = nil, firstPosition, true
	e.advanceDecision(d)
}

// loadReplayStates requires that every entry of d has reached d.committedAt.
// It folds an item again if its state at that time has left the history.
func (e *engine) loadReplayStates(d *decision) {
	states, missingIndexes := e.findStates(d, d.committedAt-1)
	starts := make([]checkpoint, len(states))
	for _, i := range missingIndexes {
		starts[i] = d.entries[i].findCheckpoint(d.committedAt)
	}
	go func() {
		var err error
		for _, i := range missingIndexes {
			if states[i], err = e.foldBefore(d.entries[i].Item, starts[i], d.committedAt); err != nil {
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
		reused := dcb.Errorf(dcb.CodeIdempotencyKeyReused, "idempotency key %q committed another command", d.key)
		reused.Position = d.committedAt
		e.failDecision(d, reused)
		return
	}
	e.client.AppendAsync(e.lifetime, &dcb.AppendRequest{Events: events, IdempotencyKey: d.key}, func(positions dcb.AppendResult, err error) {
		e.postFunc(func() {
			if err != nil {
				e.failDecision(d, err)
			} else {
				e.finishDecision(d, newCommitAnswer(result, positions), nil)
			}
		})
	})
}
