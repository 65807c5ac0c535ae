package decide

import (
	"slices"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Under lasting overload a process refuses its own new commands at once, before
// they cost any other process time. A burst or a failover also leaves a backlog,
// but one that stops growing when answers flow. See journal/overload.md.
const (
	backlogPeriodHeartbeats = int(500 * time.Millisecond / tagstorev1.SessionHeartbeatInterval)
	// Shedding starts when the backlog has grown for overloadPeriodCount periods,
	// and exceeds the answers of as many.
	overloadPeriodCount = 4
	// While shedding, the backlog is limited to half a period's answers, or to minBacklogLimit.
	minBacklogLimit = 2048
	// Commands are also counted by route item, in buckets. Each may take half of
	// the limit, so that one overloaded item leaves room for the others.
	backlogBucketCount = 256
)

// backlog counts the unanswered commands that arrived at this process.
type backlog struct {
	count        int
	bucketCounts [backlogBucketCount]int
	// limit is 0 unless the process is shedding.
	limit int
	// largestBucket is an index, as of the start of the period.
	largestBucket int

	// These fields describe the current period.
	heartbeatCount, answerCount, initialCount int
	hasRefused                                bool

	// peakAnswerCount is a decaying maximum of answerCount. Far fewer answers indicate a fault.
	peakAnswerCount    int
	growingPeriodCount int
}

// admitCommand counts a command and returns its bucket, or returns nil to refuse it.
func (b *backlog) admitCommand(routeKey uint64) *int {
	bucket := &b.bucketCounts[routeKey%backlogBucketCount]
	// What one bucket held beyond its half when shedding began does not count against the others.
	if b.limit != 0 && (b.count-max(0, b.bucketCounts[b.largestBucket]-b.limit/2) >= b.limit || *bucket >= b.limit/2) {
		b.hasRefused = true
		return nil
	}
	b.count++
	*bucket++
	return bucket
}

// removeCommand takes the result of admitCommand.
func (b *backlog) removeCommand(bucket *int) {
	if bucket != nil {
		b.count--
		*bucket--
		b.answerCount++
	}
}

// adjustLimit runs at every heartbeat.
func (b *backlog) adjustLimit() {
	if b.heartbeatCount++; b.heartbeatCount < backlogPeriodHeartbeats {
		return
	}
	b.peakAnswerCount = max(b.answerCount, b.peakAnswerCount-b.peakAnswerCount/8)
	if b.growingPeriodCount++; b.count <= b.initialCount || b.answerCount <= b.peakAnswerCount/2 {
		b.growingPeriodCount = 0
	}
	b.limit = 0
	if b.hasRefused || b.growingPeriodCount >= overloadPeriodCount && b.count > overloadPeriodCount*b.peakAnswerCount {
		b.limit = max(b.peakAnswerCount/2, minBacklogLimit)
		b.largestBucket = slices.Index(b.bucketCounts[:], slices.Max(b.bucketCounts[:]))
	}
	b.heartbeatCount, b.answerCount, b.initialCount, b.hasRefused = 0, 0, b.count, false
}
