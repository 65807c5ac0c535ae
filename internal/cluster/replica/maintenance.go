package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
)

const (
	progressInterval = 500 * time.Millisecond
	// spaceReportInterval replaces progressInterval on a node without partitions.
	spaceReportInterval = 5 * time.Second
	diskUsageInterval   = 200 * time.Millisecond
	// maxUnflushedAge flushes the index of a quiet partition, so that the
	// checkpoint advances and garbage in the log is reclaimed.
	maxUnflushedAge = time.Minute
	// maxFlushCount and maxMergeCount bound the node's concurrent index jobs.
	maxFlushCount = 8
	maxMergeCount = 3
)

// maintenanceState schedules the work that no request waits for.
type maintenanceState struct {
	dueAt, progressDueAt, spaceReportDueAt time.Duration
	// jobCursor rotates the partition that is first offered a job slot.
	jobCursor    int
	isDestroying bool
	// hasUnopenedPartitions is set while the map assigns a partition whose index could not be opened.
	hasUnopenedPartitions bool
	// replacementDueAt ends the pause after an index could not be opened or removed.
	replacementDueAt time.Duration
}

func (r *Replica) runMaintenance() {
	state := &r.maintenance
	if !r.isDue(&state.dueAt, machine.TickInterval/2) {
		return
	}
	r.log.CloseIdleFiles()
	if r.replacePartitions(); r.failed {
		return
	}
	r.recordFileSpace()
	r.checkpoints.logProgress()
	if allocation := r.log.StartAllocation(); allocation != nil {
		r.env.RunInBackground(allocation.Run, func() { r.log.FinishAllocation(allocation) })
	}
	r.records.usesSummaries = r.shouldSummarize()
	r.records.trimParseCache()
	r.startIndexJobs()
	r.search.advanceSearch()
	r.compactor.canCompactReplayed = r.compactor.canCompactReplayed || r.hasAllRecords() || r.writes.isDiskFull()
	r.compactor.startCompaction()
	r.scrub.startScrubStep()
	r.replayScrub.startReplayScrub()
	r.segments.advanceSegmentChecks()
	if r.isDue(&r.writes.diskUsageDueAt, diskUsageInterval) {
		r.writes.measureFreeSpace()
	}
	if r.isDue(&state.progressDueAt, progressInterval) && (len(r.hosted) > 0 || r.isDue(&state.spaceReportDueAt, spaceReportInterval)) {
		r.reportProgress()
	}
}

// recordFileSpace treats the disk as full while a flush or the checkpoint finds no
// space. The measured free bytes show neither a lack of inodes nor an exhausted quota.
func (r *Replica) recordFileSpace() {
	isOutOfSpace := r.checkpoints.isOutOfSpace || slices.ContainsFunc(r.hosted, func(p *partition) bool { return p.isFlushOutOfSpace })
	if isOutOfSpace && !r.writes.lacksFileSpace {
		r.env.Logger().Warn("no space or no inode for an index run or the checkpoint, refusing appends", "directory", r.config.Directory)
	}
	r.writes.lacksFileSpace = isOutOfSpace
}

// reportProgress divides the log among the partitions in proportion to their indexes.
func (r *Replica) reportProgress() {
	var logBytes, indexBytes int64
	for _, segment := range r.log.ListSegmentSizes() {
		logBytes += segment.FileBytes
	}
	for _, p := range r.hosted {
		indexBytes += p.size.indexBytes
	}
	bytesPerIndexByte := 1 + float64(max(logBytes, 0))/float64(max(indexBytes, 1))
	report := &protocol.ProgressReport{Incarnation: r.view.Incarnation, MapVersion: r.view.Map.Version, DiskFull: r.writes.isDiskFull(), SpareBytes: r.writes.getSpareBytes()}
	for _, p := range r.hosted {
		progress := protocol.PartitionProgress{Partition: p.id, Bytes: int64(float64(p.size.indexBytes) * bytesPerIndexByte), CopyBytes: p.size.getCopyBytes(max(logBytes, 0))}
		if p.damage == nil && !p.isComparing() {
			progress.Durable = p.durable
		}
		report.Partitions = append(report.Partitions, progress)
	}
	r.env.Send(protocol.Address{Node: r.env.Address().Node, Actor: protocol.ActorMembership}, report)
}

func (r *Replica) startIndexJobs() {
	state := &r.maintenance
	r.budget.updatePauses(r.hosted, r.now)
	state.jobCursor++
	for offset := range r.hosted {
		p := r.hosted[(state.jobCursor+offset)%len(r.hosted)]
		if !p.isAwaitingJobs {
			p.isAwaitingJobs = true
			p.runWhenIdle(func() { r.startPartitionJobs(p) })
		}
	}
}

func (r *Replica) startPartitionJobs(p *partition) {
	flushes, merges := &r.budget.flushes, &r.budget.merges
	if p.isAwaitingJobs = false; p.canRebuild {
		return
	}
	p.flushUrgency, p.mergeUrgency = p.index.GetFlushUrgency(), p.index.GetMergeUrgency()
	p.size = measurePartition(p.index)
	hasSpace := !r.isLearner(p) || r.writes.getSpareBytes() >= 0
	if hasSpace && flushes.runningCount < maxFlushCount && r.now >= flushes.pausedUntil {
		r.startIndexJob(p, p.index.PlanFlush(r.isHoldingCheckpoint(p), r.budget.pauseFlush), flushes)
	}
	// A release needs no free space, and does not wait for other partitions' merges.
	r.startIndexJob(p, p.index.PlanRelease(), merges)
	// A partition that fills fast must not wait for the long merge of another.
	if hasSpace && merges.runningCount < min(1+p.mergeUrgency, maxMergeCount) && r.now >= merges.pausedUntil && p.damage == nil && !r.writes.isDiskFull() {
		r.startIndexJob(p, p.index.PlanMerge(r.budget.pauseMerge), merges)
	}
	if merges.runningCount == 0 && r.now >= merges.pausedUntil && p.canServe() {
		r.startIndexJob(p, p.index.PlanMeasurement(r.budget.pauseMerge), merges)
	}
}

// isHoldingCheckpoint reports whether p's unflushed records keep the checkpoint too far back.
func (r *Replica) isHoldingCheckpoint(p *partition) bool {
	if len(p.unflushed) == 0 {
		return false
	}
	oldest := p.unflushed[0]
	return r.log.GetEnd()-oldest.address > r.config.MaxReplayBytes || r.now-oldest.loggedAt > maxUnflushedAge || oldest.address < r.scrub.suspectLogEnd
}

// startIndexJob runs job, unless it is nil, once the records that it may refer to are durable.
func (r *Replica) startIndexJob(p *partition, job *index.Job, group *jobGroup) {
	if job == nil {
		return
	}
	group.runningCount++
	r.writes.runWhenDurable(func() {
		r.env.RunInBackground(job.Run, func() { p.runWhenIdle(func() { r.finishIndexJob(p, job, group) }) })
	})
}

func (r *Replica) finishIndexJob(p *partition, job *index.Job, group *jobGroup) {
	group.runningCount--
	err := p.index.InstallJob(job)
	p.isFlushOutOfSpace = p.index.IsFlushOutOfSpace()
	if group == &r.budget.flushes {
		p.isFlushFailing = err != nil
	}
	if r.recordFileSpace(); r.isLearner(p) {
		// getSpareBytes stops counting the output of job.
		r.writes.measureFreeSpace()
	}
	switch {
	case durablefs.IsOutOfSpace(err):
		r.env.Probe("replica.index_out_of_space")
		group.pausedUntil = r.env.Now() + diskFullRetryDelay
	case errors.Is(err, durablefs.ErrReadFailed) || durablefs.IsOutOfResources(err):
		r.diskErrors.reportDiskError(err)
		group.pausedUntil = r.env.Now() + diskFullRetryDelay
	case err != nil && !isIndexDamage(err):
		r.failNode(err)
	case r.findPartition(p.id) != p:
	case err != nil:
		r.scrub.recordDamage(p, err)
	default:
		for len(p.unflushed) > 0 && p.unflushed[0].lastPosition <= p.index.GetFlushedPosition() {
			p.unflushed = p.unflushed[1:]
		}
	}
}

func isIndexDamage(err error) bool {
	_, isDamage := errors.AsType[*index.DamageError](err)
	return isDamage
}
