package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxOutstandingBytes bounds the unfinished calls, each of which costs its
	// encoding plus callOverheadBytes. Further calls fail as overloaded, except follow-ups (resend.FollowUpKey).
	maxOutstandingBytes = 256 << 20
	callOverheadBytes   = 512
)

var errRetryTimeout = errors.New("retry timeout exceeded")

// clockOrigin is the zero of the times in a PipelineRequest.
var clockOrigin = time.Now()

func readClock(at time.Time) (milliseconds uint64) {
	return uint64(max(at.Sub(clockOrigin).Milliseconds(), 0))
}

// call is one operation. Until it finishes it is in a queue of the Client, its backlog or its blocked calls, in the
// pending table of one session, or in Client.delayed.
type call struct {
	ctx context.Context
	id  uint64
	// encoded is the result of encodeMessage until the call finishes, so a resend is independent of the caller's memory.
	encoded  []byte
	deadline time.Time
	// hasNoResult marks a call that is finished once it is sent.
	hasNoResult bool
	done        callback
	// blocking is nil unless the call is a part of it.
	blocking *blockingAppend

	// Client.mutex guards the fields below.
	isFinished bool
	// hasLostSession is set once a session has ended while the call was pending.
	hasLostSession bool
	// silentSessionCount of those sessions have ended with errUnresponsive, up to maxSilenceDoublings.
	silentSessionCount uint8
	// isBlocked is set while the call needs a partition that is down.
	isBlocked bool
	// isExempt is set while the call is part of appendWindow.exemptCount.
	isExempt bool
	// watchSlot is 0 unless the call is in Client.watch.
	watchSlot int32
	// transferTicks is the value of session.transferTicks at sendTime.
	transferTicks uint32
	sends         resend.Call
	sendTime      time.Time
}

// callback converts a result, which it must not retain, for the caller's
// function. Unlike a closure, a function type needs no allocation.
type callback interface {
	deliverResult(result *tagstorev1.PipelineResult, err error)
}

type (
	appendCallback func(dcb.AppendResult, error)
	readCallback   func(dcb.ReadPage, error)
	countCallback  func(dcb.CountResult, error)
)

func (done appendCallback) deliverResult(result *tagstorev1.PipelineResult, err error) {
	done(result.GetAppend().ToDCB(), err)
}

func (done appendCallback) receiveAppend(result dcb.AppendResult, err error) { done(result, err) }

// appendReceiver is the callback of an append.
type appendReceiver interface {
	callback
	receiveAppend(result dcb.AppendResult, err error)
}

func (done readCallback) deliverResult(result *tagstorev1.PipelineResult, err error) {
	done(result.GetRead().ToDCB(), err)
}

func (done countCallback) deliverResult(result *tagstorev1.PipelineResult, err error) {
	done(result.GetCount().ToDCB(), err)
}

// completions collects callbacks, which must run without Client.mutex.
type completions []completion

type completion struct {
	done   callback
	result *tagstorev1.PipelineResult
	err    error
}

var completionBuffers = sync.Pool{New: func() any { return new(completions) }}

// updateCalls runs update under the mutex, and then the callbacks of the calls
// that it finished. Every method with a *completions parameter runs this way.
func (c *Client) updateCalls(update func(*completions)) {
	completed := completionBuffers.Get().(*completions)
	c.mutex.Lock()
	update(completed)
	c.mutex.Unlock()
	for _, entry := range *completed {
		entry.done.deliverResult(entry.result, entry.err)
	}
	clear(*completed)
	*completed = (*completed)[:0]
	completionBuffers.Put(completed)
}

// submitCall queues message as started, unless its validation has failed with err. It returns started.
func (c *Client) submitCall(started *call, err error, message *tagstorev1.PipelineCall) *call {
	c.traceCall(started, message)
	if err == nil {
		err = c.admitCall(started, message)
	}
	if err != nil {
		started.isFinished = true
		go started.done.deliverResult(nil, err)
	}
	return started
}

func (c *Client) admitCall(started *call, message *tagstorev1.PipelineCall) (err error) {
	started.id, started.deadline = c.lastCallID.Add(1), time.Now().Add(c.config.RetryTimeout)
	message.Id = started.id
	if deadline, hasDeadline := started.ctx.Deadline(); hasDeadline {
		// Rounding up lets the context end first.
		message.DeadlineMs = readClock(deadline) + 2
	}
	if err = started.encodeMessage(message); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cause := c.getCancellation(started); cause != nil {
		return fmt.Errorf("%w (%w)", c.buildUnsentError(), cause)
	}
	if c.backlog.callCount++; c.outstandingBytes >= maxOutstandingBytes && !resend.IsFollowUp(started.ctx) {
		c.backlog.hasOverflowed = true
		return errOverflow
	}
	c.outstandingBytes += len(started.encoded) + callOverheadBytes
	if started.blocking != nil {
		started.blocking.isWatched = c.watchCall(started)
	}
	if c.backlog.overload.HasBacklog() && resend.IsFollowUp(started.ctx) {
		c.enqueuePriorityCall(started)
	} else {
		c.enqueueCall(started)
	}
	return nil
}

func (c *Client) getCancellation(unfinished *call) error {
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	return unfinished.ctx.Err()
}

func (c *Client) buildUnsentError() *dcb.Error {
	if c.connectionError != nil {
		return dcb.Errorf(dcb.CodeUnavailable, "the request was not sent: %s", dcb.ConvertError(c.connectionError).Message)
	}
	return dcb.Errorf(dcb.CodeUnavailable, "the request was not sent")
}

func (c *Client) enqueueCall(unsent *call) {
	c.queue = append(c.queue, unsent)
	if len(c.queue) == 1 && c.batches.count == 0 {
		c.notifySender()
	} else if len(c.queue) == fullBatchCalls && c.current != nil {
		setSignal(c.current.fullSignal)
	}
}

// enqueuePriorityCall takes a call whose caller has waited in the queue before. Behind a backlog it would time out while newer calls are served.
func (c *Client) enqueuePriorityCall(unsent *call) {
	index, _ := slices.BinarySearchFunc(c.priorityQueue, unsent, compareCallIDs)
	c.priorityQueue = slices.Insert(c.priorityQueue, index, unsent)
	c.notifySender()
}

func compareCallIDs(a, b *call) int { return cmp.Compare(a.id, b.id) }

func (c *Client) finishCall(finished *call, result *tagstorev1.PipelineResult, err error, completed *completions) {
	if finished.isFinished {
		return
	}
	finished.isFinished = true
	finished.setBlocked(false)
	c.outstandingBytes -= len(finished.encoded) + callOverheadBytes
	c.watch.removeCall(finished)
	finished.releaseEncoding()
	*completed = append(*completed, completion{finished.done, result, err})
}

// abortCall finishes a call, in any state, with an error that wraps cause.
func (c *Client) abortCall(aborted *call, cause error, completed *completions) {
	if aborted.isFinished {
		return
	}
	aborted.sends.RecordAbort(c.buildUnsentError())
	c.finishCall(aborted, nil, fmt.Errorf("%w (%w)", aborted.sends.GetFinalError(), cause), completed)
}

// handleFailure records the failure of one send and reports whether the call
// must be resent. Otherwise it finishes the call.
func (c *Client) handleFailure(failed *call, failure *dcb.Error, completed *completions) (mustResend bool) {
	if failed.isFinished {
		return false
	}
	mustResend = failed.sends.RecordFailure(failure) && !c.config.DisableRetries
	if failed.sends.Fence.RecordFailure(failure, c.getAge(failed, time.Now())) {
		mustResend = c.editAppend(failed, func(message *tagstorev1.AppendRequest) { message.FenceToken.SetToken(failed.sends.Fence.Token) }) == nil
	} else if mustResend && failed.sends.RecordKeyFence() {
		mustResend = c.editAppend(failed, func(message *tagstorev1.AppendRequest) { message.IdempotencyKey = c.generateKey() }) == nil
	}
	if !mustResend {
		c.finishCall(failed, nil, failed.sends.GetFinalError(), completed)
		return false
	}
	failed.setBlocked(failed.sends.NeedsDownPartition())
	return !c.expireUnsentCall(failed, time.Now(), completed)
}

// expireUnsentCall aborts a call that may no longer be sent, and reports whether it is finished.
func (c *Client) expireUnsentCall(unsent *call, now time.Time, completed *completions) bool {
	if cause := c.getCancellation(unsent); cause != nil {
		c.abortCall(unsent, cause, completed)
	} else if c.connectionRefusal != nil {
		unsent.sends.RecordFailure(c.connectionRefusal)
		c.finishCall(unsent, nil, unsent.sends.GetFinalError(), completed)
	} else if now.After(unsent.deadline) {
		c.abortCall(unsent, errRetryTimeout, completed)
	} else if c.mustShed(unsent, now) {
		unsent.sends.RecordFailure(errBacklog)
		c.finishCall(unsent, nil, unsent.sends.GetFinalError(), completed)
	}
	return unsent.isFinished
}

// scheduleResend queues a call after the server's delay plus exponential jitter.
func (c *Client) scheduleResend(failed *call) {
	delay, maxJitter := failed.sends.IncreaseDelay()
	c.delayed[failed] = struct{}{}
	time.AfterFunc(delay+rand.N(maxJitter), func() {
		c.updateCalls(func(completed *completions) {
			delete(c.delayed, failed)
			switch {
			case c.expireUnsentCall(failed, time.Now(), completed):
			case failed.sends.WasOverloaded():
				c.backlog.refused = append(c.backlog.refused, failed)
				c.resendRefusedCalls()
			case failed.isBlocked:
				c.blocked.calls = append(c.blocked.calls, failed)
				c.resendBlockedCalls()
			default:
				c.enqueuePriorityCall(failed)
			}
		})
	})
}

// editAppend changes the encoding of an append for its next sends.
func (c *Client) editAppend(unsent *call, editMessage func(*tagstorev1.AppendRequest)) error {
	var batch tagstorev1.PipelineRequest
	if err := batch.UnmarshalVT(unsent.encoded); err != nil {
		return err
	}
	editMessage(batch.Calls[0].Append)
	encoded, err := batch.MarshalVT()
	c.outstandingBytes, unsent.encoded = c.outstandingBytes+len(encoded)-len(unsent.encoded), encoded
	return err
}
