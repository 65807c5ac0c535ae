package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/divergence"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// storePrefix starts the name of the store's directory. The name holds the
// cluster ID and the format version, where damage to a file cannot erase them.
const storePrefix = "cluster-"

// The summary cache takes Config.MemoryBytes/summaryMemoryDivisor, up to
// maxSummaryBytes. It only has to cover the time from a prepare to its commit.
const (
	summaryMemoryDivisor = 32
	maxSummaryBytes      = 16 << 20
)

// A node's log starts in one of addressRangeCount ranges, so that a segment of a peer is not taken for its own.
// All lie above the addresses of data formats 1 to 4, whose index runs do not record their highest one.
const (
	addressRangeBytes = 1 << 48
	addressRangeCount = 1<<14 - 1
)

// openStore recovers what the disk holds. Intact, old, torn and empty disks
// take this one path; whatever is missing afterwards comes from the feed and from peers.
func (r *Replica) openStore() error {
	if err := divergence.Check(r.config.FS, r.config.Directory); err != nil {
		return err
	}
	if err := r.claimDirectory(); err != nil {
		return err
	}
	stored, err := r.checkpoints.readCheckpoint()
	if err != nil {
		return err
	}
	if err := durablefs.CreateDirectory(r.config.FS, r.getPath("log")); err != nil {
		return err
	}
	r.partitions = make([]*partition, len(r.view.Map.Partitions))
	if err := r.reconcilePartitions(); err != nil {
		return err
	}
	r.log, err = recordlog.Open(recordlog.Config{
		FS: r.config.FS, Directory: r.getPath("log"), Salt: GetLogSalt(r.view.Map.Hasher),
		SegmentBytes: r.config.SegmentBytes, TailBytes: int(r.config.MemoryBytes / 2), CacheableBytes: r.config.CacheableLogBytes,
		ConfirmDeviceFailure: r.confirmDeviceFailure,
	}, r.getMinimumLogEnd(stored))
	if err != nil {
		return err
	}
	r.writes.startAddress, r.checkpoints.replayFrom, r.checkpoints.needsSegmentCheck = r.log.GetEnd(), stored.replayFrom, stored.segments.needsCheck
	if names := r.log.ListUnusedFiles(); len(names) > 0 {
		r.env.Logger().Warn("files of the record log are unused, because their segments have other files; remove them once the node is ready", "names", names)
	}
	r.compactor.replayStart = stored.replayFrom
	r.records.summaries = index.NewSummaryCache(r.view.Map.Hasher, min(int(r.config.MemoryBytes/summaryMemoryDivisor), maxSummaryBytes)/index.SummaryBytes)
	if err := r.replayLog(stored); err != nil {
		return err
	}
	if r.resumePartitions(); !r.feed.resumeHistory() {
		return nil
	}
	if err := r.comparisons.startComparisons(); err != nil {
		return err
	}
	r.segments.compareWithCheckpoint(stored)
	r.replayScrub.checkpointDueAt = r.now
	return r.destroyUnhostedIndexes()
}

// getMinimumLogEnd returns an address above all that the checkpoint and the indexes refer to. Each
// file bounds its own addresses, so none is assigned again, whichever other files are missing or old.
func (r *Replica) getMinimumLogEnd(stored *checkpoint) uint64 {
	rangeNumber := 1 + xxhash.Sum64String(string(r.env.Address().Node))%addressRangeCount
	end := max(rangeNumber*addressRangeBytes, stored.logEnd)
	for _, p := range r.hosted {
		end = max(end, p.index.GetFlushedLogEnd())
	}
	return end
}

// GetLogSalt returns the recordlog.Config.Salt of a cluster.
func GetLogSalt(hasher protocol.Hasher) uint32 { return uint32(hasher.HashType("").Low) }

// claimDirectory creates the store's directory, unless another cluster or format has one.
func (r *Replica) claimDirectory() error {
	expected := fmt.Sprintf("%s%016x-v%d", storePrefix, r.view.Map.ClusterID, formatVersion)
	names, err := r.config.FS.List(r.config.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, storePrefix) && name != expected {
			return fmt.Errorf("%s belongs to another cluster or format version, expected %s: check the data directory and the seeds",
				name, expected)
		}
	}
	r.directory = r.config.FS.PathJoin(r.config.Directory, expected)
	return durablefs.CreateDirectory(r.config.FS, r.directory)
}

func (r *Replica) replayLog(stored *checkpoint) error {
	for _, record := range stored.pinned {
		// A fence may have dropped the record since. Reading it would look like damage.
		if !r.log.IsReclaimed(record.location.getEntry()) {
			r.records.prepared.reserveSlot(record.attempt, record.location.scope.Kind).setLocation(record.location, r.now)
		}
	}
	var readFailure error
	var replayed replayedRecords
	r.feed.reached, r.feed.reachedSpan, r.feed.earlierSpans = stored.reached, stored.reachedSpan, stored.earlierSpans
	err := r.log.Replay(stored.replayFrom, func(entry recordlog.Entry) {
		switch {
		case entry.Kind == kindRecord && len(entry.Payload) >= attemptBytes:
			replayed.addRecord(decodeAttempt(entry.Payload), newLocation(entry.Address, entry.Payload[attemptBytes:], r.view.Map.Hasher))
		case entry.Kind == kindApplied && readFailure == nil:
			r.checkpoints.batches = append(r.checkpoints.batches, loggedBatch{address: entry.Address, payloadLength: len(entry.Payload)})
			var logged appliedEntry
			if protocol.Decode(entry.Payload, &logged) == nil {
				readFailure = r.replayBatch(logged.batch, entry.Address)
				r.feed.reached, r.feed.reachedSpan, r.feed.earlierSpans = logged.reached, logged.reachedSpan, logged.earlierSpans
				r.flushBackloggedIndexes()
				replayed.assignPositions(logged.batch)
				replayed.removeApplied(r.hosted, r.config.MaxPendingCommits)
			}
			// A batch behind a gap may be the only source of its records' positions.
			if !slices.ContainsFunc(logged.batch, r.isAheadOfReplay) {
				r.log.Discard(entry.Address, len(entry.Payload))
			}
		}
	})
	for _, record := range replayed.records {
		r.records.prepared.reserveSlot(record.attempt, record.location.scope.Kind).setLocation(record.location, r.now)
	}
	if err = cmp.Or(err, readFailure, r.replayBatch(stored.applied, stored.replayFrom)); err == nil {
		r.reportReplayGaps()
	}
	return err
}

// flushBackloggedIndexes bounds the memtables of a replay that is longer than usual, and the number of their runs.
// The runs may refer to any replayed record, since those are durable.
func (r *Replica) flushBackloggedIndexes() {
	flushes, merges := &r.budget.flushes, &r.budget.merges
	// A failed flush pauses only the partitions whose flushes fail. Otherwise the first one could keep all others paused.
	isPaused := r.env.Now() < flushes.pausedUntil
	for _, p := range r.hosted {
		if !p.index.IsBacklogged() || isPaused && p.isFlushFailing {
			continue
		}
		if r.runJobNow(p, flushes, func() *index.Job { return p.index.PlanFlush(false, nil) }) {
			for r.env.Now() >= merges.pausedUntil && r.runJobNow(p, merges, func() *index.Job { return p.index.PlanMerge(nil) }) {
			}
		}
	}
}

// runJobNow reports whether it has run a job.
func (r *Replica) runJobNow(p *partition, group *jobGroup, planJob func() *index.Job) bool {
	if r.failed || p.damage != nil {
		return false
	}
	job := planJob()
	if job != nil {
		group.runningCount++
		job.Run()
		r.finishIndexJob(p, job, group)
	}
	return job != nil
}

// isAheadOfReplay reports whether the replay has not brought the partition of applied to its end.
func (r *Replica) isAheadOfReplay(applied appliedRange) bool {
	p := r.findPartition(applied.partition)
	return p != nil && p.applied < applied.through
}

// reportReplayGaps compares what was replayed with what the log and the checkpoint name.
// The missing commits then come from the feed and from peers, and the partition answers nothing meanwhile.
func (r *Replica) reportReplayGaps() {
	if gaps := r.log.ListReplayGaps(); len(gaps) > 0 {
		r.env.Probe("replica.replay_skipped_bytes")
		r.env.Logger().Warn("record log has torn or damaged ranges", "count", len(gaps), "first_start", gaps[0].Start, "first_end", gaps[0].End)
	}
	for _, p := range r.hosted {
		if replayed := max(p.applied, p.lastPosition); replayed < p.replayEnd {
			r.env.Probe("replica.replay_incomplete")
			r.env.Logger().Error("replay ended before the position that the partition had applied",
				"partition", p.id, "replayed_position", replayed, "expected_position", p.replayEnd)
		}
	}
}

// replayBatch repeats the failed reads of all partitions together, so that they share one deviceFailureTimeout.
func (r *Replica) replayBatch(batch appliedBatch, address uint64) error {
	hasNewFailure := false
	isPermanent, err := r.confirmDeviceFailure(func() error {
		hasAdvanced, err := r.replayRanges(batch, address)
		if hasNewFailure = hasAdvanced && durablefs.IsDeviceError(err) && r.config.Sleep != nil; hasNewFailure {
			return nil
		}
		return err
	})
	switch {
	case hasNewFailure:
		// A partition has reached another record, whose read gets the whole timeout.
		return r.replayBatch(batch, address)
	case isPermanent:
		r.env.Probe("replica.replay_record_damaged")
		return nil
	}
	return err
}

// replayRanges returns a device error only if no read failed in another way.
func (r *Replica) replayRanges(batch appliedBatch, address uint64) (hasAdvanced bool, err error) {
	readFailures, advanced := make([]error, len(batch)), make([]bool, len(batch))
	r.env.RunInParallel(len(batch), func(index int) {
		if p := r.findPartition(batch[index].partition); p != nil && p.damage == nil {
			previousLast := p.index.GetLastPosition()
			p.replayEnd = max(p.replayEnd, batch[index].through)
			readFailures[index] = r.replayRange(p, &batch[index])
			if p.lastPosition = p.index.GetLastPosition(); p.lastPosition > previousLast {
				p.addUnflushedBatch(address, r.now)
				advanced[index] = true
			}
		}
	})
	for _, failure := range readFailures {
		if failure != nil && (err == nil || durablefs.IsDeviceError(err)) {
			err = failure
		}
	}
	return slices.Contains(advanced, true), err
}

// replayRange stops at damage. It returns an error only for a failed read, since
// the next checkpoint would otherwise drop the intact rest of the log.
func (r *Replica) replayRange(p *partition, applied *appliedRange) error {
	if applied.previous > p.index.GetLastPosition() {
		r.env.Probe("replica.replay_gap")
		return nil
	}
	source := recordSource{log: &r.log.Reader, parseCache: &r.records.parseCache}
	for _, record := range applied.records {
		if record.Position <= p.index.GetLastPosition() {
			continue
		}
		// The node has given up the partition since, and hosts it again.
		if r.log.IsReclaimed(getLocation(record).getEntry()) {
			r.env.Probe("replica.replay_gap")
			return nil
		}
		if err := source.indexRecord(p.index, record); errors.Is(err, durablefs.ErrReadFailed) {
			return err
		} else if err != nil {
			r.env.Probe("replica.replay_record_damaged")
			return nil
		}
	}
	p.applied = max(p.applied, applied.through)
	return nil
}

// resumePartitions derives the positions of the partitions and of the feed from what was replayed.
func (r *Replica) resumePartitions() {
	r.feed.cursor = r.getStartPosition()
	for _, p := range r.hosted {
		p.loggedLast = p.lastPosition
		p.applied = max(p.applied, p.loggedLast)
		p.listed, p.logged, p.durable = p.applied, p.applied, p.applied
		// An earlier start may have acknowledged any replayed record.
		p.acknowledgedEnd = r.writes.startAddress
		r.feed.cursor = min(r.feed.cursor, p.applied)
	}
}
