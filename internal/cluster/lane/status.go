package lane

import (
	"math/bits"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Status is a snapshot of a lane.
type Status struct {
	// Ready is true once the lane knows the cluster map.
	Ready bool
	// IsIsolated is set while no other node, or none of another zone, answers the lane, or ProbeStorage reports that it is cut off.
	IsIsolated bool
	HotTags    []dcb.HotTag
	Stages     StageHistograms
}

// Status must be called as a step of the machine.
func (l *Lane) Status() Status {
	return Status{Ready: l.topology != nil, IsIsolated: l.prober.isIsolated(), HotTags: l.committer.hotTags.published, Stages: l.committer.stages}
}

// Stage is a part of the life of a committed append. The stages are consecutive.
type Stage int

// The stages, in order.
const (
	// StageEpoch ends when the blocks of the attempt that commits are sent.
	StageEpoch Stage = iota
	// StageCheck ends when the partitions have answered every check.
	StageCheck
	// StageQuorum ends when every quorum has acknowledged too.
	StageQuorum
	// StageOrder ends when the commit request is sent. It waits for earlier chain members and for locks.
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

// StageHistograms is indexed by Stage.
type StageHistograms [stageCount]StageHistogram

// stageRun is consecutive commits of one commit batch that have the same times, because they share their epoch and their batch of calls.
type stageRun struct {
	epoch     *epoch
	startedAt time.Duration
	rowCount  int
}

// recordRun takes the time at which the commit batch of run was first sent.
func (h *StageHistograms) recordRun(run stageRun, sentAt, now time.Duration) {
	if run.rowCount == 0 {
		return
	}
	for stage, duration := range getStageDurations(run.startedAt, getStageEnds(run.epoch, sentAt, now)) {
		histogram := &h[stage]
		histogram.Counts[min(bits.Len64(uint64(duration/StageBucketUnit)), stageBucketCount-1)] += uint64(run.rowCount)
		histogram.Sum += duration * time.Duration(run.rowCount)
	}
}

// getStageEnds returns the times of the rows of e whose commit batch was first sent at sentAt, and is answered now.
func getStageEnds(e *epoch, sentAt, now time.Duration) [stageCount]time.Duration {
	readyAt := min(e.releasedAt, sentAt)
	return [stageCount]time.Duration{e.startedAt, min(e.checkedAt, readyAt), readyAt, sentAt, now}
}

func getStageDurations(start time.Duration, ends [stageCount]time.Duration) (durations [stageCount]time.Duration) {
	for stage, end := range ends {
		durations[stage] = max(end-start, 0)
		start += durations[stage]
	}
	return durations
}
