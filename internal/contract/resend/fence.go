package resend

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// maxFencedCount bounds the sends of a call that compare its age with that of a fence.
// A delayed reply makes the call seem older, so one comparison does not end it.
const maxFencedCount = 3

// Fence holds the fence token of one call, in the process of its caller.
//
// The token is the latest that the process knew when the call began. A fence that follows it either
// came during the call, and must end it, or came before it and was unknown to the process. No
// message can tell these apart, so the call continues only if it is younger than the fence. A clock
// that jumps can thus let a running call count as a later one. It cannot restart a call that has ended.
//
// The call's own lost refusals have no part in the age. Without a scope its ID may be that of another call, so those end it too.
type Fence struct {
	// Token is zero if this process does not supply the token of the call.
	Token dcb.FenceToken
	// IsNewKey is set if no other call can have the key.
	IsNewKey    bool
	fencedCount uint8
	// isRefusalProven is set if the latest failure has shown a refusal of another call that the call may precede.
	isRefusalProven bool
}

// RecordFailure reports whether failure is a fence after which the call is sent again, with f.Token.
func (f *Fence) RecordFailure(failure *dcb.Error, callAge time.Duration) (mayResend bool) {
	if failure.Code != dcb.CodeFenced || f.Token.IsZero() {
		return false
	}
	isLater := callAge < failure.FenceAge
	if f.isRefusalProven = !f.IsNewKey && !isLater && !failure.IsFenceAssumed; f.IsNewKey || isLater && !failure.HasEqualCallID {
		f.Token = f.Token.Max(failure.FenceToken)
		return true
	}
	f.fencedCount++
	return f.fencedCount < maxFencedCount
}

// ConvertFailure returns the error of a call that ends with failure, which RecordFailure has taken. A fence
// stops all sends of the call, but dcb.CodeFenced would also state that the key was refused in another call.
func (f *Fence) ConvertFailure(failure *dcb.Error) *dcb.Error {
	if failure.Code != dcb.CodeFenced || f.Token.IsZero() || f.isRefusalProven {
		return failure
	}
	return &dcb.Error{
		Code: dcb.CodeUnavailable, FenceToken: failure.FenceToken,
		Message: "the cluster cannot tell whether another call with the idempotency key was refused during this one; the key is unused, and a new call may use it",
	}
}
