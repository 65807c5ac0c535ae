// Package resend decides whether a client sends a call again, what the failure of its last send
// proves, and where a subscription resumes. It has no clock and performs no I/O, so the simulator runs it too.
package resend

import (
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	minRetryDelay = 5 * time.Millisecond
	// MaxRetryDelay bounds the jitter before a resend.
	MaxRetryDelay = 500 * time.Millisecond
)

// Call is the history of the sends of one call.
type Call struct {
	IsAppend bool
	// IsProvisional is that of the append: an exceeded limit does not stop its earlier sends.
	IsProvisional bool
	// IsCheck calls count against the stream's window of appends.
	IsCheck bool
	// IsChained calls are never resent: their link is valid on one stream only.
	IsChained bool
	// Fence has a token if the client, and not its caller, has supplied that of the append.
	Fence Fence

	isInFlight bool
	// isInDoubt is set once a send of an append had an unknown outcome.
	isInDoubt bool
	backoff   peerhealth.Backoff
	lastError *dcb.Error
}

// RecordSend must precede each send.
func (c *Call) RecordSend() { c.isInFlight = true }

// RecordFailure takes the error of the last send, and reports whether the call may be sent again.
func (c *Call) RecordFailure(failure *dcb.Error) (mayResend bool) {
	c.isInFlight, c.lastError = false, failure
	c.isInDoubt = c.isInDoubt || c.IsAppend && failure.Code == dcb.CodeOutcomeUnknown
	return failure.Code.IsTransient() && !c.IsChained
}

// RecordKeyFence reports whether the failure that RecordFailure has taken lets the next send have another generated key.
// The gateway has then fenced the previous one, whose partition has no quorum, so no earlier send can commit.
func (c *Call) RecordKeyFence() (mustReplaceKey bool) {
	mustReplaceKey = c.Fence.IsNewKey && c.lastError.Code == dcb.CodeUnavailable && c.lastError.HasFencedKey
	c.isInDoubt = c.isInDoubt && !mustReplaceKey
	return mustReplaceKey
}

// LongChecksMessage is the message with which a Pipeline stream refuses an append whose checks still advance.
// It is part of the protocol: the clients and gateways of the sixth release have no other mark for that refusal.
const LongChecksMessage = "the checks of the append take longer than a Pipeline call may last; send it as a single append"

// NeedsUnaryCall reports whether a call that failed with message may succeed outside a Pipeline stream.
func (c *Call) NeedsUnaryCall(message string) bool {
	return c.IsAppend && !c.IsChained && message == LongChecksMessage
}

// WasOverloaded reports whether the latest failure has dcb.CodeOverloaded.
func (c *Call) WasOverloaded() bool {
	return c.lastError != nil && c.lastError.Code == dcb.CodeOverloaded
}

// NeedsDownPartition reports whether the next send needs a partition that the latest failure has reported as down.
func (c *Call) NeedsDownPartition() bool {
	if c.lastError == nil || c.lastError.HasFencedKey {
		return false
	}
	// A gateway of the sixth release does not set IsPartitionDown.
	return c.lastError.IsPartitionDown || strings.Contains(c.lastError.Message, "has no quorum: too many of its replicas are down")
}

// RecordAbort ends the call in any state. unsent is the error of a call that was never sent.
func (c *Call) RecordAbort(unsent *dcb.Error) {
	switch {
	case c.isInFlight:
		c.RecordFailure(c.BuildUnansweredError("the gateway has not answered"))
	case c.lastError == nil || c.lastError.Code == dcb.CodeFenced:
		// A call that continued after a fence has no evidence that its key was refused during the call.
		c.RecordFailure(unsent)
	}
}

// BuildUnansweredError returns the failure of a send whose result will not be received.
func (c *Call) BuildUnansweredError(message string) *dcb.Error {
	if c.IsAppend {
		return &dcb.Error{Code: dcb.CodeOutcomeUnknown, Message: message}
	}
	return &dcb.Error{Code: dcb.CodeUnavailable, Message: message}
}

// IncreaseDelay returns the server's delay after a failure, and the exponential bound of the jitter to add.
func (c *Call) IncreaseDelay() (delay, maxJitter time.Duration) {
	return c.lastError.RetryAfter, c.backoff.IncreaseDelay(minRetryDelay, MaxRetryDelay)
}

// GetFinalError returns the last failure, unless that is a refusal which an earlier send,
// still delayed somewhere, could contradict by committing.
func (c *Call) GetFinalError() *dcb.Error {
	if !c.isInDoubt || c.lastError.Code == dcb.CodeOutcomeUnknown || c.lastError.HasFencedKey || c.isFinal(c.lastError.Code) {
		return c.Fence.ConvertFailure(c.lastError)
	}
	return dcb.Errorf(dcb.CodeOutcomeUnknown, "an earlier send may still commit; the last resend failed with %v", c.lastError)
}

// isFinal reports whether a refusal with code also applies to the earlier sends of the append.
// Events, keys and fences are never removed, and an exceeded limit fences the key unless the append is provisional.
func (c *Call) isFinal(code dcb.Code) bool {
	return code == dcb.CodeConflict || code == dcb.CodeIdempotencyKeyReused || code == dcb.CodeLimitExceeded && !c.IsProvisional || code == dcb.CodeFenced
}
