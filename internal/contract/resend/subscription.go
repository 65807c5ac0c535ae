package resend

import "github.com/wildgate/tagstore/dcb"

// Subscription is the part of a subscription that survives the failure of a stream.
type Subscription struct {
	// Request opens the next stream. Its After is the cursor.
	Request dcb.SubscribeRequest
	// reportedPosition is that of the latest accepted update.
	reportedPosition uint64
	isCaughtUp       bool
}

// NewSubscription returns the state before the first stream.
func NewSubscription(request dcb.SubscribeRequest) Subscription {
	return Subscription{Request: request, reportedPosition: request.After}
}

// AcceptUpdate reports whether the caller must receive update. It keeps only the first caught-up marker.
func (s *Subscription) AcceptUpdate(update *dcb.Update) bool {
	update.CaughtUp = update.CaughtUp && !s.isCaughtUp
	if !update.CaughtUp && update.Position == s.reportedPosition {
		return false // A heartbeat, or the caught-up marker of a resumed stream.
	}
	s.isCaughtUp = s.isCaughtUp || update.CaughtUp
	s.Request.After, s.Request.FromNow, s.reportedPosition = update.Position, false, update.Position
	return true
}
