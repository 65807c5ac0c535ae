package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Flushes and merges share the processor with requests, so each of their writes is
// followed by Config.JobPause. Merges and copies also share the disk with the log.
// When the writes that prepares wait for become slow, each unit of their work is
// followed by backgroundPause. Work that is overdue does not pause.
//
// Each level of merges writes the index once more. Under load they therefore
// also take more runs at a time, which makes lookups probe more runs until the
// load ends. See journal/index.md and journal/catch-up.md.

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
	// backgroundPause follows each 256 KiB that a merge writes, and each range of a copy.
	backgroundPause = 40 * time.Millisecond
	// A copy is overdue while it has advanced less than minCopySpeedFactor times as
	// far as the head, so it ends after at most half the time that its gap covers.
	minCopySpeedFactor = 3
	// maxPauseCount bounds the pauses between two steps of the machine, since a stopped machine waits for its merge.
	maxPauseCount = 8
)

// backgroundPacer classifies the recent writes of the log, and paces background work by them.
type backgroundPacer struct {
	// intervalStart is the log's end at the start of the interval that ends at intervalEndsAt.
	intervalStart  uint64
	intervalEndsAt time.Duration
	isBusy         bool

	minWriteDuration, meanWriteDuration time.Duration
	slowUntil                           time.Duration
	isSlow                              bool
	// Running jobs read isMergeSlowed, a copy of isSlow, and decrement remainingPauseCount.
	isMergeSlowed       atomic.Bool
	remainingPauseCount atomic.Int64

	// peerSlowUntil is slowUntil for the peers that supply a copy, who may share the disk.
	peerSlowUntil time.Duration
	nextCopyAt    time.Duration
	// overduePositions is how far a copy may advance without a pause, as of head.
	overduePositions int64
	head             uint64
}

func (l *backgroundPacer) isLogSlow(now time.Duration) bool { return now < l.slowUntil }

func (l *backgroundPacer) recordSlowPeer(now time.Duration) {
	l.peerSlowUntil = now + maxPauseCount*backgroundPause
}

// canCopy reports whether the node may request another range.
func (l *backgroundPacer) canCopy(now time.Duration) bool {
	return !l.isSlow || now >= l.nextCopyAt || l.overduePositions > 0
}

// recordCopy charges a range. Its advance beyond the overdue positions is forgotten at the next one.
func (l *backgroundPacer) recordCopy(positionCount uint64, now time.Duration) {
	l.overduePositions, l.nextCopyAt = max(l.overduePositions, 0)-int64(positionCount), now+backgroundPause
}

// recordHead makes a running copy overdue in proportion to the advance of the head.
func (l *backgroundPacer) recordHead(head uint64, isCopying bool) {
	if l.overduePositions += minCopySpeedFactor * int64(head-cmp.Or(l.head, head)); !isCopying {
		l.overduePositions = 0
	}
	l.head = head
}

func (l *backgroundPacer) recordWrite(duration, now time.Duration) {
	l.minWriteDuration = min(cmp.Or(l.minWriteDuration, duration), duration)
	l.meanWriteDuration += (duration - l.meanWriteDuration) / meanWriteCount
	if l.meanWriteDuration > slowWriteFactor*l.minWriteDuration+slowWriteMargin {
		l.slowUntil = now + logLoadInterval
	}
}

func (r *Replica) updatePacer() {
	load := &r.pacer
	load.recordHead(r.feed.head, slices.ContainsFunc(r.hosted, (*partition).isCopying))
	if r.isDue(&load.intervalEndsAt, logLoadInterval) {
		load.isBusy = r.log.GetEnd() >= max(load.intervalStart, r.writes.startAddress)+busyLogBytes
		load.intervalStart = r.log.GetEnd()
		if load.isSlow {
			r.env.Probe("replica.merges_deferred")
		}
	}
	load.isSlow = r.now < max(load.slowUntil, load.peerSlowUntil)
	load.isMergeSlowed.Store(load.isSlow)
	load.remainingPauseCount.Store(maxPauseCount)
}

func (l *backgroundPacer) getFanInFactor() int {
	switch {
	case l.isSlow:
		return slowFanInFactor
	case l.isBusy:
		return busyFanInFactor
	default:
		return 1
	}
}

// startFlush starts the flush that the idle p needs, and ends the pauses of an overdue one.
func (r *Replica) startFlush(p *partition) {
	p.isFlushOverdue.Store(p.index.IsFlushOverdue())
	if flushes := &r.maintenance.flushes; flushes.runningCount < maxFlushCount && r.now >= flushes.pausedUntil {
		r.startIndexJob(p, p.index.PlanFlush(r.isHoldingCheckpoint(p), func() {
			if !p.isFlushOverdue.Load() {
				r.pauseJob(r.config.JobPause)
			}
		}), flushes)
	}
}

// startMerge starts one merge at a time, since a burst delays the log's fsyncs.
// An overdue one neither waits for another nor pauses, which bounds the runs of the idle p.
func (r *Replica) startMerge(p *partition) {
	merges := &r.maintenance.merges
	maxFactor := min(max(maxFanInFactorSum/max(len(r.hosted), 1), 1), slowFanInFactor)
	p.index.SetFanInFactor(min(r.pacer.getFanInFactor(), maxFactor))
	if merges.runningCount < maxMergeCount && p.index.IsMergeOverdue(maxFactor) {
		r.startIndexJob(p, p.index.PlanMerge(nil), merges)
	} else if merges.runningCount == 0 {
		r.startIndexJob(p, p.index.PlanMerge(r.throttleMerge), merges)
	}
}

// throttleMerge runs in the background.
func (r *Replica) throttleMerge() {
	if r.pacer.isMergeSlowed.Load() {
		r.pauseJob(backgroundPause)
	} else {
		r.pauseJob(r.config.JobPause)
	}
}

// pauseJob runs in the background.
func (r *Replica) pauseJob(pause time.Duration) {
	if pause > 0 && r.config.Sleep != nil && r.pacer.remainingPauseCount.Add(-1) >= 0 {
		r.config.Sleep(pause)
	}
}
