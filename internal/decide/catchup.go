package decide

import (
	"slices"
	"time"
)

const (
	// minCatchUpEventCount is the number of foreign events between two requests for a lock
	// from which reading them after the grant would take longer than the decisions do.
	minCatchUpEventCount = 256
	// From minSlowFoldEventCount events, the same holds if folding them has taken minCatchUpFoldDuration.
	minSlowFoldEventCount  = 4
	minCatchUpFoldDuration = 10 * time.Millisecond
	// Other writers can fold the events of a batch only after its end. So a batch that they wait for
	// has the runs of sharedBatchDuration, and at least minSharedRunCount.
	sharedBatchDuration = 10 * time.Millisecond
	minSharedRunCount   = 4
)

// limitRunCount sizes the next batch, given the duration of the evaluated one.
func (e *Executor) limitRunCount(batchDuration time.Duration) {
	runCount := len(e.runner.batch.Runs)
	if runCount == 0 || e.config.HasRemoteHost || e.config.StateCodec != nil {
		return
	}
	e.runDuration = min(batchDuration/time.Duration(runCount), e.runDuration*5/4+time.Microsecond)
	if e.scheduler.maxRunCount = e.config.MaxRunCount; e.now < e.foreignWriters.seenUntil && e.runDuration > 0 {
		e.scheduler.maxRunCount = min(max(int(sharedBatchDuration/e.runDuration), minSharedRunCount), e.config.MaxRunCount)
	}
}

// recordFoldDurations divides the duration of the evaluated batch equally among its events and runs.
func (r *runner) recordFoldDurations(batchDuration time.Duration) {
	stepCount := r.batch.countSteps()
	for i := range r.batch.Slots {
		if eventCount := len(r.batch.Slots[i].Events); eventCount > 0 {
			r.slots[i].entry.foldDuration += batchDuration * time.Duration(eventCount) / time.Duration(stepCount)
		}
	}
}

// startCatchUp may have the entries of l, which is being requested, read while it waits. It reports whether they will miss too many events for a grant to repeat.
// With expectsNote it reads nothing: the note replaces those events, and folding them would delay the use of the grant.
func (e *Executor) startCatchUp(l *lock, expectsNote bool) bool {
	eventCount, foldDuration := 0, time.Duration(0)
	for _, item := range l.entries {
		eventCount, foldDuration = eventCount+item.readEventCount, foldDuration+item.foldDuration
		item.readEventCount, item.foldDuration = 0, 0
	}
	isNeeded := eventCount >= minCatchUpEventCount || eventCount >= minSlowFoldEventCount && foldDuration >= minCatchUpFoldDuration
	if isNeeded && !expectsNote && !slices.Contains(e.catchingUp, l) {
		e.catchingUp = append(e.catchingUp, l)
	}
	return eventCount >= minCatchUpEventCount
}

// startLateCatchUps also reads the entries of a long chain that has waited for maintenanceInterval, and will get no note.
// Before its first turn nothing tells how much others write, and the whole queue would wait while it reads that.
func (e *Executor) startLateCatchUps() {
	for _, l := range e.chains[0].locker.locks {
		if l.state == lockRequested && l.interestCount >= minLongChainLength && l.acquisition.Request.NoteFormat == 0 &&
			e.now-l.acquisition.sentAt >= maintenanceInterval && !slices.Contains(e.catchingUp, l) {
			e.catchingUp = append(e.catchingUp, l)
		}
	}
	slices.SortFunc(e.catchingUp, compareLocks)
}

// continueCatchUps keeps one read in flight for each such entry, so that other writers do not wait for that work.
func (e *Executor) continueCatchUps() {
	e.catchingUp = slices.DeleteFunc(e.catchingUp, func(l *lock) bool { return l.state != lockRequested })
	for _, l := range e.catchingUp {
		for _, item := range l.entries {
			e.items.requestRead(item, true)
		}
	}
}
