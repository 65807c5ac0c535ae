package replica

import (
	"errors"

	"github.com/wildgate/tagstore/internal/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// Compression costs CPU and disk bandwidth, so it waits for the end of a peak
// unless space is getting short. journal/compressed-segments.md has the measurements.
const (
	// A peak is a rate of at least peakCommitsPerSecond positions.
	peakCommitsPerSecond = 50_000
	// Space is short once the waiting segments reach 1/freeSpaceDivisor of the free space.
	freeSpaceDivisor = 4
)

// planCompression returns the job for the oldest uncompressed segment if that is due, or nil.
func (r *Replica) planCompression() *recordlog.Compaction {
	isSpaceShort := uint64(r.log.GetUncompressedCount()*r.config.SegmentBytes) >= r.writes.freeBytes/freeSpaceDivisor
	isOffPeak := r.copyPacer.commitsPerSecond < peakCommitsPerSecond
	if !isSpaceShort && (!isOffPeak || !r.isDue(&r.maintenance.compressionDueAt, segmentPauseFactor*r.config.ScrubInterval)) {
		return nil
	}
	// A restart forgets which entries were discarded.
	compaction := r.log.StartCompression(func(entry recordlog.Entry) bool { return entry.Kind == kindApplied })
	if compaction != nil {
		r.env.Probe("replica.compression_started")
	}
	return compaction
}

// startCompaction rewrites one log segment below the checkpoint.
func (r *Replica) startCompaction() {
	state := &r.maintenance
	if state.isCompacting {
		return
	}
	compaction := r.log.StartCompaction(state.replayFrom)
	if compaction == nil {
		compaction = r.planSweepStep()
	}
	if compaction == nil {
		compaction = r.planCompression()
	}
	if compaction == nil {
		return
	}
	state.isCompacting = true
	var err error
	finish := func() {
		state.isCompacting = false
		if errors.Is(err, durablefs.ErrSyncFailed) {
			r.fail(err)
		} else if err != nil {
			r.env.Logger().Warn("log segment was not compacted", "error", err)
		}
	}
	r.env.RunInBackground(compaction.Run, func() {
		if err = r.log.FinishCompaction(compaction); err != nil {
			finish()
			return
		}
		r.env.Probe("replica.segment_compacted")
		r.env.RunInBackground(func() { err = compaction.RemoveOriginal() }, finish)
	})
}
