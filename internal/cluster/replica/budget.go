package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// Flushes, merges and copies share the processor and the disk with requests. They
// run in small units, each followed by a pause, under one rule:
//
//   - Concurrent jobs share the budget, so more of them take no more of a core.
//   - While the log is slow, pauses are slowPauseFactor times as long.
//   - A backlog shortens the pauses until the work keeps up, so load cannot starve it.
//
// See journal/hot-replicas.md and journal/catch-up.md.

const (
	// jobProcessorTime, divided by the core count, is the pause after a unit of an index job, which takes about 1 ms.
	jobProcessorTime = 4 * time.Millisecond
	slowPauseFactor  = 4
	// The log is slow for slowLogDuration after the mean of recent
	// writes took slowWriteFactor times as long as the fastest one, plus slowWriteMargin.
	slowLogDuration = time.Second
	slowWriteFactor = 4
	slowWriteMargin = 4 * time.Millisecond
	// slowCopyPause follows each range of a copy while the log is slow.
	slowCopyPause = 40 * time.Millisecond
	// A copy is overdue while it has advanced less than minCopySpeedFactor times as
	// far as the head, so it ends after at most half the time that its gap covers.
	minCopySpeedFactor = 3
	// minSleep is the resolution of the runtime's timers.
	minSleep = time.Millisecond
	// maxTotalPause bounds the pauses between two updates, since a stopped machine waits for its jobs.
	maxTotalPause = time.Second
)

// backgroundBudget paces the work that no request waits for.
type backgroundBudget struct {
	basePause time.Duration
	// sleep is nil if jobs do not pause.
	sleep func(time.Duration)

	minWriteDuration time.Duration
	writes           peerhealth.Latency
	// peerSlowUntil is slowUntil for the peers that supply a copy, which may share the disk.
	slowUntil, peerSlowUntil time.Duration

	flushes, merges jobGroup
	// Running jobs decrement remainingPause.
	remainingPause atomic.Int64

	nextCopyAt time.Duration
	// overduePositions is how far a copy may advance without a pause, as of head.
	overduePositions int64
	head             uint64
}

// jobGroup is the budget of the index jobs of one kind.
type jobGroup struct {
	runningCount int
	// pausedUntil follows a job that found no space.
	pausedUntil time.Duration
	// urgency is the highest of any partition. Each step halves pause, which running jobs read.
	urgency int
	pause   atomic.Int64
	// unpaidPause accumulates the pauses below minSleep.
	unpaidPause atomic.Int64
}

func (b *backgroundBudget) recordWrite(duration, now time.Duration) {
	b.minWriteDuration = min(cmp.Or(b.minWriteDuration, duration), duration)
	b.writes.RecordLatency(duration)
	if b.writes.GetLatency() > slowWriteFactor*b.minWriteDuration+slowWriteMargin {
		b.slowUntil = now + slowLogDuration
	}
}

func (b *backgroundBudget) recordSlowPeer(now time.Duration) { b.peerSlowUntil = now + slowLogDuration }

func (b *backgroundBudget) isLogSlow(now time.Duration) bool { return now < b.slowUntil }

func (b *backgroundBudget) isAnyLogSlow(now time.Duration) bool {
	return now < max(b.slowUntil, b.peerSlowUntil)
}

// updatePauses derives the pauses of index jobs from the backlogs of partitions.
func (b *backgroundBudget) updatePauses(partitions []*partition, now time.Duration) {
	b.flushes.urgency, b.merges.urgency = 0, 0
	for _, p := range partitions {
		b.flushes.urgency, b.merges.urgency = max(b.flushes.urgency, p.flushUrgency), max(b.merges.urgency, p.mergeUrgency)
	}
	pause := b.basePause * time.Duration(max(b.flushes.runningCount+b.merges.runningCount, 1))
	if b.isAnyLogSlow(now) {
		pause *= slowPauseFactor
	}
	b.flushes.pause.Store(int64(pause >> b.flushes.urgency))
	b.merges.pause.Store(int64(pause >> b.merges.urgency))
	b.remainingPause.Store(int64(maxTotalPause))
}

// pauseFlush and pauseMerge run in the background, after each unit of a job.
func (b *backgroundBudget) pauseFlush() { b.pauseJob(&b.flushes) }
func (b *backgroundBudget) pauseMerge() { b.pauseJob(&b.merges) }

func (b *backgroundBudget) pauseJob(group *jobGroup) {
	if b.sleep == nil || group.unpaidPause.Add(group.pause.Load()) < int64(minSleep) {
		return
	}
	if pause := group.unpaidPause.Swap(0); b.remainingPause.Add(-pause) >= 0 {
		b.sleep(time.Duration(pause))
	}
}

// canCopy reports whether the node may request another range.
func (b *backgroundBudget) canCopy(now time.Duration) bool {
	return !b.isAnyLogSlow(now) || now >= b.nextCopyAt || b.overduePositions > 0
}

// recordCopy charges a range. Its advance beyond the overdue positions is forgotten at the next one.
func (b *backgroundBudget) recordCopy(positionCount uint64, now time.Duration) {
	b.overduePositions, b.nextCopyAt = max(b.overduePositions, 0)-int64(positionCount), now+slowCopyPause
}

// recordHead makes a running copy overdue in proportion to the advance of the head.
func (b *backgroundBudget) recordHead(head uint64, isCopying bool) {
	if b.overduePositions += minCopySpeedFactor * int64(head-cmp.Or(b.head, head)); !isCopying {
		b.overduePositions = 0
	}
	b.head = head
}
