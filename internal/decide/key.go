package decide

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
)

// Every append stores a receipt, from which a repetition of its key is answered. If the receipt
// has another command hash or no result, the command is replayed: it runs on the log before
// that append, and its events are resent with the used key, so that the store compares them.
//
// Every append also carries a fence token that the caller's process took while the
// call was running. A command whose key an earlier run may hold is refused only
// after a fence for that key, which follows all tokens of ended calls and of
// this call's lost runs. So none of those runs can commit after the refusal.

// keyCheckDuration is how long callers' keys are looked up first, after a duplicate has cut a chain.
const keyCheckDuration = 10 * time.Second

// Lookup asks for the state of an idempotency key.
type Lookup struct {
	Request dcb.KeyRequest
	// Status and Err are the reply.
	Status dcb.KeyStatus
	Err    error

	decision *decision
}

// GetFenceToken returns the token for a command of this process. Its call must still be running afterwards.
func (e *Executor) GetFenceToken() dcb.FenceToken {
	if token := dcb.NewFenceToken(e.seenPosition); !token.Precedes(e.minFenceToken) {
		return token
	}
	return e.minFenceToken
}

// GetMinFenceToken returns the earliest token that is not outdated. Only fenced errors advance it.
func (e *Executor) GetMinFenceToken() dcb.FenceToken { return e.minFenceToken }

// RaiseFenceToken takes the token of a fenced error, or one from GetMinFenceToken of another process.
func (e *Executor) RaiseFenceToken(token dcb.FenceToken) {
	if e.minFenceToken.Precedes(token) {
		e.minFenceToken = token
	}
}

// takeFenceToken finishes d and reports false if its call has ended, or if its origin must renew the token.
func (e *Executor) takeFenceToken(d *decision) bool {
	if d.fenceToken = d.command.FenceToken; d.fenceToken.IsZero() {
		d.fenceToken = e.GetFenceToken()
	}
	// A blocking call returns as soon as its context ends, so this check must follow the token.
	if err := d.command.Call.Err(); err != nil {
		e.failDecision(d, err)
	} else if d.fenceToken.Precedes(e.minFenceToken) {
		e.finishDecision(d, Answer{Verdict: TokenOutdated})
	}
	return d.state != stateFinished
}

// getResultlessHash returns the command hash of a receipt without a result. It
// includes the code, since only the same code can compute that result again.
func (e *Executor) getResultlessHash(d *decision) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, d.command.Hash), e.config.CodeHash)) &^ HasResultBit
}

func (e *Executor) buildReceipt(d *decision, run *Run) dcb.Receipt {
	if run.EncodedResult == nil || len(run.EncodedResult) > dcb.MaxResultBytes {
		return dcb.Receipt{CommandHash: e.getResultlessHash(d)}
	}
	return dcb.Receipt{Result: run.EncodedResult, CommandHash: d.command.Hash}
}

// acquireKey reports whether d may start, or else queues it behind the decisions with its key. A caller that
// times out repeats its key while the first run is in flight, where no lookup finds it. Two members with one key
// would cut the chain, and the delay would make more callers time out.
func (e *Executor) acquireKey(d *decision) bool {
	if !d.command.KeyMayBeUsed {
		return true
	}
	last := e.lastKeyUsers[d.command.Key]
	if e.lastKeyUsers[d.command.Key] = d; last == nil {
		d.heldKey = d.command.Key
	} else {
		last.keySuccessor = d
	}
	return last == nil
}

// releaseKey starts the next unfinished decision with the key that d holds.
func (e *Executor) releaseKey(d *decision) {
	if d.heldKey == "" {
		return
	}
	next := d.keySuccessor
	for next != nil && next.state == stateFinished {
		next = next.keySuccessor
	}
	if next == nil {
		delete(e.lastKeyUsers, d.heldKey)
		return
	}
	next.heldKey, next.needsLookup, next.queuedAt, d.keySuccessor = d.heldKey, true, e.now, nil
	e.scheduler.restarted.pushBack(next)
}

// lookupKey fences the key if d has a proven refusal.
func (e *Executor) lookupKey(d *decision, fences bool) {
	d.state = stateLookingUp
	e.scheduler.requestCount++
	e.sendRequest(&Lookup{Request: dcb.KeyRequest{IdempotencyKey: d.command.Key, Fence: fences}, decision: d})
}

func (l *Lookup) applyReply(e *Executor) {
	e.scheduler.requestCount--
	e.ObservePosition(l.Status.LastPosition)
	switch d := l.decision; {
	case d.state == stateFinished:
	case l.Err != nil:
		e.retryAfterError(d, l.Err)
	case !l.Status.Committed && l.Request.Fence:
		e.finishDecision(d, d.refusal.answer)
	case !l.Status.Committed:
		d.needsLookup = false
		e.restartDecision(d)
	case l.Status.Receipt.CommandHash == d.command.Hash:
		e.finishDecision(d, newStoredAnswer(Repeated, &l.Status))
	default:
		// The command may differ only in what becomes metadata.
		e.startReplay(d, &l.Status)
	}
}

func newStoredAnswer(verdict Verdict, original *dcb.KeyStatus) Answer {
	answer := newCommitAnswer(verdict, original.FirstPosition, original.LastPosition)
	if original.Receipt.CommandHash&HasResultBit != 0 {
		answer.EncodedResult = append([]byte{}, original.Receipt.Result...)
	}
	return answer
}

// startReplay runs d on the log before original.
func (e *Executor) startReplay(d *decision, original *dcb.KeyStatus) {
	e.recordProbe("decide.replay")
	e.detachInputs(d, original.FirstPosition)
	d.original, d.needsLookup = original, false
	e.restartDecision(d)
}

// verifyReplay resends the recomputed events with the used key. The store
// cannot commit them, and answers whether they equal the committed ones.
func (e *Executor) verifyReplay(d *decision, run *Run) {
	if len(run.Events) == 0 {
		e.finishDecision(d, newStoredAnswer(KeyReused, d.original))
		return
	}
	e.sendAppend(&Append{decision: d, result: run.Result, request: dcb.AppendRequest{Events: run.Events, IdempotencyKey: d.command.Key}})
}

func (e *Executor) finishReplay(d *decision, m *Append) {
	switch hash := d.original.Receipt.CommandHash; {
	case dcb.GetCode(m.Err) == dcb.CodeIdempotencyKeyReused:
		e.finishDecision(d, newStoredAnswer(KeyReused, d.original))
	case m.Err != nil:
		e.failDecision(d, m.Err)
	case hash == 0 || hash == e.getResultlessHash(d):
		answer := newCommitAnswer(Committed, d.original.FirstPosition, d.original.LastPosition)
		answer.Result = m.result
		e.finishDecision(d, answer)
	default:
		e.finishDecision(d, newStoredAnswer(Repeated, d.original))
	}
}
