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
// that jumps can thus let a running call count as a later one. It cannot revive a call that has ended.
// The fences of the call's own lost refusals have no part in the age.
type Fence struct {
	// Token is zero if this process does not supply the token of the call.
	Token dcb.FenceToken
	// IsNewKey is set if no other call can have the key.
	IsNewKey    bool
	fencedCount uint8
}

// RecordFailure reports whether failure is a fence after which the call is sent again, with f.Token.
func (f *Fence) RecordFailure(failure *dcb.Error, callAge time.Duration) (mayResend bool) {
	if failure.Code != dcb.CodeFenced || f.Token.IsZero() {
		return false
	}
	if f.IsNewKey || callAge < failure.FenceAge {
		f.Token = f.Token.Max(failure.FenceToken)
		return true
	}
	f.fencedCount++
	return f.fencedCount < maxFencedCount
}
