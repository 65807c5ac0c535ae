package decide

import (
	"cmp"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// Every append carries a fence token. With a caller's key it dates from the start of the
// call, and otherwise from any moment at which the call was running. A command whose key an earlier
// run may hold is refused only after a fence for that key, which follows the tokens of all
// earlier calls and of this call's lost runs. So none of those can commit after the refusal.

var errKeyOverloaded = &dcb.Error{
	Code: dcb.CodeOverloaded, Message: "too many concurrent calls have the idempotency key, and the earlier ones were refused", RetryAfter: maxQueueDelay,
}

// Lookup asks for the state of an idempotency key.
type Lookup struct {
	Request dcb.KeyRequest
	// Status and Err are the reply.
	Status dcb.KeyStatus
	Err    error

	decision *decision
	// refusal is the answer if Request.Fence succeeds.
	refusal Answer
}

// BeginCall takes the latest token, the scope and ID, and the time at the start of a call with a caller's key.
func (c *Command) BeginCall(token dcb.FenceToken, callScope uint64, callID uint32, now time.Duration) {
	c.FenceToken, c.fence, c.CallScope, c.CallID, c.startedAt = token, resend.Fence{Token: token}, callScope, callID, now
}

// MarkKeyAsNew follows BeginCall if no other call can have Key, so that every fence is passed.
func (c *Command) MarkKeyAsNew() { c.fence.IsNewKey = true }

// GetAge returns the time since BeginCall.
func (c *Command) GetAge(now time.Duration) time.Duration { return now - c.startedAt }

// RenewFenceToken reports whether the answered command must run again, because its call may have begun after the fences of all other calls.
func (c *Command) RenewFenceToken(now time.Duration) bool {
	if c.Answer.Verdict != TokenOutdated || c.fence.Token.IsZero() {
		return false
	}
	if c.fence.RecordFailure(dcb.ConvertError(c.Answer.Err), c.GetAge(now)) {
		c.FenceToken = c.fence.Token
		return true
	}
	return false
}

// ConvertFencedAnswer follows RenewFenceToken if the command does not run again. It fails
// the command as unavailable, unless another call is known to have been refused.
func (c *Command) ConvertFencedAnswer() {
	if failure := c.fence.ConvertFailure(dcb.ConvertError(c.Answer.Err)); failure.Code != dcb.CodeFenced {
		c.Answer.Verdict, c.Answer.Err = Failed, failure
	}
}

// GetFenceToken returns the latest token that this process knows.
func (e *Executor) GetFenceToken() dcb.FenceToken {
	return e.errorToken.Max(dcb.NewFenceToken(e.seenPosition))
}

// RaiseFenceToken takes the token of a fenced error.
func (e *Executor) RaiseFenceToken(token dcb.FenceToken) { e.errorToken = e.errorToken.Max(token) }

// takeFenceToken finishes d and reports false if its call has ended.
func (e *Executor) takeFenceToken(d *decision) bool {
	if d.fenceToken = d.command.FenceToken; d.fenceToken.IsZero() {
		d.fenceToken = e.GetFenceToken()
	}
	// A blocking call returns as soon as its context ends, so this check must follow the token.
	if err := d.command.Call.Err(); err != nil {
		e.failDecision(d, err)
	}
	return d.state != stateFinished
}

func (e *Executor) handleFencedAppend(d *decision, failure *dcb.Error) {
	if e.RaiseFenceToken(failure.FenceToken); d.command.FenceToken.IsZero() {
		e.restartDecision(d)
	} else {
		e.finishDecision(d, Answer{Verdict: TokenOutdated, Err: failure})
	}
}

// rejectDecision answers d with an error of its query or of a fold, unless its key has committed.
func (e *Executor) rejectDecision(d *decision, err error) {
	if answer, needsFence := d.command.BuildRejection(d.original, err); needsFence {
		e.refuseDecision(d, answer)
	} else {
		e.finishDecision(d, answer)
	}
}

// BuildRejection returns the answer for an error of the query of c, of a fold or of its read. original is nil except in a replay.
func (c *Command) BuildRejection(original *dcb.KeyStatus, err error) (answer Answer, needsFence bool) {
	failure, isStoreError := errors.AsType[*dcb.Error](err)
	switch isTransient := isStoreError && failure.Code.IsTransient(); {
	case !isTransient && original != nil && c.hasReceipt(original):
		return newStoredAnswer(Repeated, original), false
	case original != nil && dcb.GetCode(err) == dcb.CodePermissionDenied:
		// The receipt is of another command, and the token cannot run this one.
		return newStoredAnswer(KeyReused, original), false
	case isTransient || !c.KeyMayBeUsed || original != nil:
		return c.BuildFailure(original, err), false
	default:
		return Answer{Err: err}, true
	}
}

// keyQueues has the last decision in the queue of each held key.
// Keys with equal hashes share a queue, which only costs time.
type keyQueues struct{ lastUsers hashTable[decision] }

func (d *decision) getKeyHash() uint64 {
	if d.keyHash == 0 {
		d.keyHash = xxhash.Sum64String(d.command.Key)
	}
	return d.keyHash
}

// acquireKey reports whether d may start, or else queues it behind the decisions with its key. A caller that
// times out repeats its key while the first run is in flight, where no lookup finds it. Two members with one key
// would cut the chain, and the delay would make more callers time out.
func (q *keyQueues) acquireKey(d *decision) bool {
	if d.holdsKey || !d.command.KeyMayBeUsed {
		return true
	}
	last := q.lastUsers.swapValue(d.getKeyHash(), d)
	if last == nil {
		d.holdsKey = true
	} else {
		last.keySuccessor = d
	}
	return last == nil
}

// releaseKey passes the key that d holds to the next unfinished decision, and returns that or nil.
func (q *keyQueues) releaseKey(d *decision) *decision {
	if !d.holdsKey {
		return nil
	}
	next := d.keySuccessor
	for next != nil && next.state == stateFinished {
		next = next.keySuccessor
	}
	if next == nil {
		q.lastUsers.deleteValue(d.keyHash)
		return nil
	}
	next.holdsKey, next.needsLookup, d.keySuccessor = true, true, nil
	next.keyWaitDeadline = d.keyWaitDeadline
	return next
}

// shedKeyWaiters follows a refusal of d, which holds its key. After a commit the successors need only a lookup, but after a
// refusal each needs its own turn of the locks. So those that have waited for maxQueueDelay behind refusals fail, except the first.
func (e *Executor) shedKeyWaiters(d *decision) {
	if d.keyWaitDeadline = cmp.Or(d.keyWaitDeadline, e.now+maxQueueDelay); e.now <= d.keyWaitDeadline {
		return
	}
	hasSuccessor := false
	for next := d.keySuccessor; next != nil && e.now-next.queuedAt > maxQueueDelay; next = next.keySuccessor {
		switch {
		case next.state == stateFinished:
		case hasSuccessor:
			e.failDecision(next, errKeyOverloaded)
		default:
			hasSuccessor = true
		}
	}
}

func (e *Executor) sendLookup(l *Lookup) {
	l.decision.state = stateLookingUp
	e.requestCount++
	e.sendRequest(l)
}

func (l *Lookup) applyReply(e *Executor) {
	e.requestCount--
	e.ObservePosition(l.Status.LastPosition)
	switch d := l.decision; {
	case d.state == stateFinished:
	case l.Request.RequiredTags != nil && dcb.GetCode(l.Err) == dcb.CodeUnavailable:
		// The commands that wait for a quorum must leave capacity for the others.
		if e.precheck.recordFailure(l.Err, e.now); len(e.scheduler.delayed) >= e.getPrecheckRetryLimit() {
			d.failureCount = maxFailureCount
		}
		d.failureCount = max(d.failureCount, slowRetryFailureCount)
		e.retryAfterError(d, l.Err)
	case l.Err != nil:
		e.retryAfterError(d, l.Err)
	case !l.Status.Committed && l.Request.Fence:
		e.finishDecision(d, l.refusal)
	case !l.Status.Committed:
		d.needsLookup = false
		e.restartDecision(d)
	default:
		e.answerFromReceipt(d, &l.Status)
	}
}
