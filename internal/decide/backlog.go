package decide

import (
	"slices"
	"time"
)

const (
	backlogPeriod = 250 * time.Millisecond
	// Shedding starts when the backlog has grown for overloadPeriodCount periods, and exceeds the answers of one.
	overloadPeriodCount = 3
	minBacklogLimit     = 2048
	// Commands are also counted by route item, in buckets. Each may take half of the limit.
	backlogBucketCount = 256
)

// Backlog limits the unanswered commands of a process's own callers, so that a lasting overload is
// refused before it costs any other process time. A burst or a failover also leaves a backlog, but a
// burst stops growing, and a failover has few answers.
type Backlog struct {
	count        int
	bucketCounts [backlogBucketCount]int
	// largestBucket is an index, as of the start of the period.
	largestBucket int

	periodEnd  time.Duration
	hasRefused bool
	// answerCount is that of the current period, and peakAnswerCount a decaying maximum of it.
	answerCount, peakAnswerCount int
	// initialCount is the backlog at the start of the period.
	initialCount, growingPeriodCount int
	// limit is 0 unless the process is shedding.
	limit int
}

func getBucketIndex(command *Command) uint64 {
	return command.Items[command.RouteIndex].Key % backlogBucketCount
}

// AddCommand counts command, which has its route, and reports whether it may run. RemoveCommand must follow either way.
func (b *Backlog) AddCommand(command *Command) bool {
	bucket := &b.bucketCounts[getBucketIndex(command)]
	// The commands of one stalled item must not make the process refuse all others.
	othersCount := b.count - max(0, b.bucketCounts[b.largestBucket]-b.limit/2)
	isRefused := b.limit != 0 && (othersCount >= b.limit || *bucket >= b.limit/2)
	b.count, *bucket, b.hasRefused = b.count+1, *bucket+1, b.hasRefused || isRefused
	return !isRefused
}

// RemoveCommand takes an answered command.
func (b *Backlog) RemoveCommand(command *Command) {
	b.count--
	b.bucketCounts[getBucketIndex(command)]--
	if command.Answer.Verdict != Failed {
		b.answerCount++
	}
}

// UpdateLimit must be called more often than backlogPeriod.
func (b *Backlog) UpdateLimit(now time.Duration) {
	if now < b.periodEnd {
		return
	}
	b.peakAnswerCount = max(b.answerCount, b.peakAnswerCount-b.peakAnswerCount/8)
	if b.growingPeriodCount++; b.count <= b.initialCount || b.answerCount <= b.peakAnswerCount/2 {
		b.growingPeriodCount = 0
	}
	if b.limit = 0; b.hasRefused || b.growingPeriodCount >= overloadPeriodCount && b.count > b.peakAnswerCount {
		b.limit = max(b.peakAnswerCount, minBacklogLimit)
		b.largestBucket = slices.Index(b.bucketCounts[:], slices.Max(b.bucketCounts[:]))
	}
	b.periodEnd, b.answerCount, b.initialCount, b.hasRefused = now+backlogPeriod, 0, b.count, false
}
