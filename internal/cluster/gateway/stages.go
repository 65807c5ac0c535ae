package gateway

import (
	"math/bits"
	"time"
)

// This file measures where committed appends spent their time in a lane.

// Stage is a part of the life of an append. The stages are consecutive.
type Stage int

// The stages, in order.
const (
	// StageEpoch ends when the prepares are sent.
	StageEpoch Stage = iota
	// StageCheck ends when the partitions have answered every check.
	StageCheck
	// StageQuorum ends when every quorum has acknowledged too.
	StageQuorum
	// StageOrder ends when the commit request is sent. It waits for earlier chain members and for the rest of the epoch.
	StageOrder
	// StageCommit ends with the verdict.
	StageCommit
	stageCount
)

func (s Stage) String() string {
	return [stageCount]string{"epoch", "check", "quorum", "order", "commit"}[s]
}

// Bucket i of a StageHistogram holds the durations below StageBucketUnit<<i.
const (
	StageBucketUnit  = 250 * time.Microsecond
	stageBucketCount = 16
)

// StageHistogram counts durations. The last bucket has no upper bound.
type StageHistogram struct {
	Counts [stageBucketCount]uint64
	Sum    time.Duration
}

// stageTimes holds the ends of an append's stages, as far as the append must remember them.
type stageTimes struct {
	epochNumber uint64
	readyAt     time.Duration
}

type stageRecorder struct {
	histograms [stageCount]StageHistogram
	// epochStarts holds the start times of recent epochs, by number.
	epochStarts [1024]time.Duration
}

func (r *stageRecorder) recordEpoch(number uint64, now time.Duration) {
	r.epochStarts[number%uint64(len(r.epochStarts))] = now
}

// recordCommit must precede the acknowledgment of a.
func (r *stageRecorder) recordCommit(a *appendOperation, now time.Duration) {
	// The slot of an old epoch may have been reused.
	preparedAt := min(r.epochStarts[a.stages.epochNumber%uint64(len(r.epochStarts))], a.stages.readyAt)
	start := a.startedAt
	for stage, end := range [stageCount]time.Duration{preparedAt, min(a.answeredAt, a.stages.readyAt), a.stages.readyAt, a.commitBatch.sentAt, now} {
		duration, histogram := max(end-start, 0), &r.histograms[stage]
		histogram.Counts[min(bits.Len64(uint64(duration/StageBucketUnit)), stageBucketCount-1)]++
		histogram.Sum += duration
		start += duration
	}
}
