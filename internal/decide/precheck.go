package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// limitPrecheckDuration follows an exceeded limit that has cut a chain again (limit_probe.go).
	limitPrecheckDuration  = 2 * time.Second
	keyPrecheckDuration    = 10 * time.Second
	quorumPrecheckDuration = time.Second
	// maxPrecheckRetryCount bounds the commands that wait for a quorum.
	maxPrecheckRetryCount = 4096
	// maxRemotePrecheckRetryCount replaces it with Config.HasRemoteHost. A TypeScript worker sends only 2,048 commands at a time.
	maxRemotePrecheckRetryCount = 1024
)

func (e *Executor) getPrecheckRetryLimit() int {
	if e.config.HasRemoteHost {
		return maxRemotePrecheckRetryCount
	}
	return maxPrecheckRetryCount
}

// precheck keeps commands that would fail, and cut all members behind them, out of the chains. Once a
// member has failed for a used key or a missing quorum, commands first pass a Lookup, which costs a round trip.
type precheck struct{ limitsUntil, keysUntil, quorumsUntil time.Duration }

// requireTags adds tags to those whose partitions the lookups of d test.
func (d *decision) requireTags(tags []string) {
	for _, tag := range tags {
		if len(d.requiredTags) < dcb.MaxQueryItems && !slices.Contains(d.requiredTags, tag) {
			d.requiredTags, d.needsLookup = append(d.requiredTags, tag), true
		}
	}
}

// requireCommandLookup may set d.needsLookup before the first attempt.
func (s *precheck) requireCommandLookup(d *decision, now time.Duration) {
	d.needsLookup = d.command.MayHaveCommitted || d.command.KeyMayBeUsed && now < s.keysUntil
}

// requireTagLookups sets d.needsLookup if its items or events have a tag that should be tested and has not been.
func (s *precheck) requireTagLookups(d *decision, events []dcb.Event, now time.Duration) {
	if now >= s.quorumsUntil || d.original != nil {
		return
	}
	for _, item := range d.command.Items {
		d.requireTags(item.Tags)
	}
	for i := range events {
		d.requireTags(events[i].Tags)
	}
}

// recordFailure takes the error of a member, or of a lookup with tags.
func (s *precheck) recordFailure(err error, now time.Duration) {
	if dcb.GetCode(err) == dcb.CodeUnavailable {
		s.quorumsUntil = now + quorumPrecheckDuration
	}
}
