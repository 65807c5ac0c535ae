package history

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// This file checks that the refusal of a key is final for all earlier calls with that key.

// submission spans from the recorded start of a call to a time at which its client had begun it.
// The start alone does not make a call an earlier one, since its goroutine may have been suspended.
type submission struct {
	span
	Key string
}

type callID struct {
	key   string
	start time.Duration
}

// RecordSubmission records that the client has begun the append or decision with key and start.
func (h *History) RecordSubmission(start, now time.Duration, key string) {
	if key != "" {
		addOperation(h, &h.submissions, &submission{span{start, now}, key})
	}
}

// findStoppedCalls returns the calls that began before the start of a call whose key was refused.
func (h *History) findStoppedCalls() map[callID]bool {
	latestRefusals, stopped := map[string]time.Duration{}, map[callID]bool{}
	for _, call := range h.appends {
		hasFailedGuard := call.Code == dcb.CodeConflict || call.Code == dcb.CodeLimitExceeded
		if hasFailedGuard && call.getChainLink() == nil && !call.IsProvisional || call.HasFencedKey || call.isPassedCheck() {
			latestRefusals[call.Key] = max(latestRefusals[call.Key], call.Start)
		}
	}
	for _, call := range h.decisions {
		if call.Code == "" && !call.Outcome.Committed {
			latestRefusals[call.Key] = max(latestRefusals[call.Key], call.Start)
		}
	}
	for _, call := range h.submissions {
		if call.End < latestRefusals[call.Key] && !h.HasClockJumped {
			stopped[callID{call.Key, call.Start}] = true
		}
	}
	return stopped
}
