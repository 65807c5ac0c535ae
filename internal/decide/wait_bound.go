package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Processes that do not trust each other share a hot item in turns of its lock. A pass through that queue takes longer with
// each process and each queued command, and no process sees the others' queues. So each bounds its own, by the time that they wait.

const (
	// A route refuses new commands while maxLateCount of its commands are late. Those that need further locks do not count.
	maxLateCount = minLongChainLength
	// After maxTurnWait, a command that waits for a lock or for admission fails.
	maxTurnWait = 4 * time.Second
)

// boundWait takes each unfinished decision about once per maintenanceInterval.
func (e *Executor) boundWait(d *decision) {
	if e.config.StateCodec != nil || !e.hasPeers || d.route == nil {
		return
	}
	switch wait := e.now - max(d.queuedAt, d.exemptUntil); {
	case d.state == stateDelayed || slices.ContainsFunc(d.inputs, input.readsHistory):
		// An outage or a long history is no overload.
		d.exemptUntil = e.now
	case d.route.lockCount == 0 && len(d.locks) == 0:
	case wait > maxTurnWait && (d.state == stateLocking || d.state == stateQueued):
		e.refuseExcess(d)
	case isLate(wait) && d.lateRoute == nil && len(d.locks) <= 1:
		d.lateRoute = d.route
		d.route.lateCount++
	}
}

func (in input) readsHistory() bool {
	copies := in.entry.copies
	return in.entry.isFarBehind() || copies != nil && copies.committed != nil && copies.committed.refold != nil
}

// joinsLateQueue reports whether d is new, and its route has too many late commands. Those reveal an excess only after it was
// admitted. So for routeLimitDuration after a refusal, the route also keeps the limit that follows from its rate of answers.
func (d *decision) joinsLateQueue(now time.Duration) bool {
	load := d.route.load
	isAboveLimit := load != nil && now < load.excessUntil && load.limit > 0 && d.route.getPendingCount() >= load.limit
	if d.route.lateCount < maxLateCount && !isAboveLimit || !d.isNew() {
		return false
	}
	if load != nil {
		load.excessUntil = now + routeLimitDuration
	}
	return true
}

// refuseExcess fails d, whose route has more commands than its turns serve.
func (e *Executor) refuseExcess(d *decision) {
	if e.excessError == nil || !slices.Equal(e.excessTags, d.route.Tags) {
		e.excessTags, e.excessError = slices.Clone(d.route.Tags), dcb.Errorf(dcb.CodeOverloaded,
			"the item with tags %q has more commands than its processes can decide in turns; compare a total instead of folding it, or let the processes trust their peers", d.route.Tags)
		if e.excessError.RetryAfter = maxQueueDelay / 2; e.config.OnExcess != nil {
			e.config.OnExcess(e.excessError)
		}
	}
	e.failDecision(d, e.excessError)
}
