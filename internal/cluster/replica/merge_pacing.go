package replica

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Merges share the disk with the log, and each level of them writes the index
// once more. Under load they therefore take more runs at a time, which makes
// lookups probe more runs until the load ends. See journal/index.md.

const (
	// The log is busy after a logLoadInterval in which it grew by busyLogBytes.
	logLoadInterval = time.Second
	busyLogBytes    = 24 << 20
	busyFanInFactor = 3
	// The log is slow for a logLoadInterval after the mean of about meanWriteCount
	// writes took slowWriteFactor times as long as the fastest one, plus slowWriteMargin.
	meanWriteCount  = 8
	slowWriteFactor = 4
	slowWriteMargin = 4 * time.Millisecond
	slowFanInFactor = 8
	// maxFanInFactorSum, over all partitions, bounds the open runs.
	maxFanInFactorSum = 512
	// mergePause follows each 256 KiB that a merge writes while the log is slow.
	mergePause = 40 * time.Millisecond
	// maxPauseCount bounds the pauses between two steps of the machine, since a stopped machine waits for its merge.
	maxPauseCount = 8
)

// logLoad classifies the recent writes of the log.
type logLoad struct {
	// intervalStart is the log's end at the start of the interval that ends at intervalEndsAt.
	intervalStart  uint64
	intervalEndsAt time.Duration
	isBusy         bool

	minWriteDuration, meanWriteDuration time.Duration
	slowUntil                           time.Duration
	isSlow                              bool
	// remainingPauseCount is decremented by running merges.
	remainingPauseCount atomic.Int64
}

func (l *logLoad) recordWrite(duration, now time.Duration) {
	l.minWriteDuration = min(cmp.Or(l.minWriteDuration, duration), duration)
	l.meanWriteDuration += (duration - l.meanWriteDuration) / meanWriteCount
	if l.meanWriteDuration > slowWriteFactor*l.minWriteDuration+slowWriteMargin {
		l.slowUntil = now + logLoadInterval
	}
}

func (r *Replica) updateLogLoad() {
	load := &r.logLoad
	if r.isDue(&load.intervalEndsAt, logLoadInterval) {
		load.isBusy = r.log.GetEnd() >= max(load.intervalStart, r.writes.startAddress)+busyLogBytes
		load.intervalStart = r.log.GetEnd()
		if load.isSlow {
			r.env.Probe("replica.merges_deferred")
		}
	}
	if load.isSlow = r.now < load.slowUntil; load.isSlow {
		load.remainingPauseCount.Store(maxPauseCount)
	} else {
		load.remainingPauseCount.Store(0)
	}
}

func (l *logLoad) getFanInFactor() int {
	switch {
	case l.isSlow:
		return slowFanInFactor
	case l.isBusy:
		return busyFanInFactor
	default:
		return 1
	}
}

// startMerge starts one merge at a time, since a burst delays the log's fsyncs.
// An overdue one neither waits for another nor pauses, which bounds the runs of the idle p.
func (r *Replica) startMerge(p *partition) {
	merges := &r.maintenance.merges
	maxFactor := min(max(maxFanInFactorSum/max(len(r.hosted), 1), 1), slowFanInFactor)
	p.index.SetFanInFactor(min(r.logLoad.getFanInFactor(), maxFactor))
	if merges.runningCount < maxMergeCount && p.index.IsMergeOverdue(maxFactor) {
		r.startIndexJob(p, p.index.PlanMerge(nil), merges)
	} else if merges.runningCount == 0 {
		r.startIndexJob(p, p.index.PlanMerge(r.throttleMerge), merges)
	}
}

// throttleMerge runs in the background.
func (r *Replica) throttleMerge() {
	if r.logLoad.remainingPauseCount.Add(-1) >= 0 && r.config.Sleep != nil {
		r.config.Sleep(mergePause)
	}
}
