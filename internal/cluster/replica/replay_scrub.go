package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// The sequencer forgets a commit once it is in a durable applied batch. Until the index is flushed,
// that batch is this node's only record of the position. Damage to it is repaired from memory:
// all indexes are flushed, and a new checkpoint makes the replay start behind it.

const (
	// One step verifies this much of the applied batches.
	scrubBatchCount = 128
	scrubBatchBytes = 1 << 20
)

var errOldCheckpoint = errors.New("the checkpoint is not the one that was last written")

// loggedBatch is the log entry of an applied batch.
type loggedBatch struct {
	address       uint64
	payloadLength int
}

// replayScrubber verifies on the device what a restart needs besides records and runs:
// the checkpoint, and the applied batches behind it.
type replayScrubber struct {
	*nodeState
	checkpoints *checkpointer
	scrub       *scrubber
	segments    *segmentChecker
	diskErrors  *diskErrorReporter

	batchesDueAt, checkpointDueAt      time.Duration
	isReadingBatches, isScrubbingFiles bool
	// cursor is the address at which the next step starts.
	cursor                          uint64
	batchFailure, checkpointFailure deviceFailure
}

func (s *replayScrubber) startReplayScrub() {
	if !s.isReadingBatches && s.isDue(&s.batchesDueAt, s.config.ScrubInterval) {
		s.scrubBatches()
	}
	// On a full disk the checkpoint may stay unwritten, which must not stop the lookup of the segments.
	hasCheckpoint := !s.checkpoints.isCheckpointing && s.checkpoints.payloadHash != 0
	if !s.isScrubbingFiles && s.now >= s.checkpointDueAt && (hasCheckpoint || s.now >= s.checkpointDueAt+checkpointInterval) {
		s.scrubFiles(hasCheckpoint)
	}
}

// takeNextBatches advances the cursor, which returns to the start after the last durable batch.
func (s *replayScrubber) takeNextBatches() (next []loggedBatch) {
	batches, byteCount := s.checkpoints.batches, 0
	start := max(s.cursor, s.scrub.suspectLogEnd)
	s.cursor = 0
	for _, batch := range batches[countBatchesBelow(batches, start):countBatchesBelow(batches, max(start, s.log.GetDurableEnd()))] {
		if len(next) == scrubBatchCount || byteCount >= scrubBatchBytes {
			s.cursor = batch.address
			break
		}
		next, byteCount = append(next, batch), byteCount+batch.payloadLength
	}
	return next
}

func countBatchesBelow(batches []loggedBatch, address uint64) int {
	count, _ := slices.BinarySearchFunc(batches, address, func(batch loggedBatch, address uint64) int { return cmp.Compare(batch.address, address) })
	return count
}

func (s *replayScrubber) scrubBatches() {
	batches := s.takeNextBatches()
	if len(batches) == 0 {
		s.batchFailure = deviceFailure{}
		return
	}
	var failed loggedBatch
	var err error
	log := s.log.NewDiskReader()
	s.isReadingBatches = true
	s.env.RunInBackground(func() {
		defer log.Close()
		for index := 0; index < len(batches) && err == nil; index++ {
			failed = batches[index]
			_, err = log.ReadEntry(failed.address, failed.payloadLength)
		}
	}, func() {
		s.isReadingBatches = false
		switch err := s.batchFailure.escalateError(err, s.now); {
		case err == nil || failed.address < s.checkpoints.replayFrom: // A compaction may have removed it meanwhile.
		case errors.Is(err, durablefs.ErrReadFailed):
			s.cursor = failed.address
			s.diskErrors.reportDiskError(err)
		default:
			s.env.Probe("replica.applied_batch_damaged")
			s.env.Logger().Warn("applied batch is damaged, flushing all indexes", "error", err)
			s.scrub.suspectLogEnd, s.batchFailure = s.log.GetEnd(), deviceFailure{}
		}
	})
}

// scrubFiles looks up the segments. With hasCheckpoint it also verifies the checkpoint, and keeps the checkpointer from replacing it meanwhile.
func (s *replayScrubber) scrubFiles(hasCheckpoint bool) {
	k := s.checkpoints
	s.isScrubbingFiles, k.isCheckpointing = true, k.isCheckpointing || hasCheckpoint
	var err, listingError error
	var incomplete []recordlog.SegmentSize
	var fileNames []string
	needsFiles := slices.ContainsFunc(s.hosted, func(p *partition) bool { return p.hasDamage() || p.isStuck() })
	path, expectedHash := s.getPath(checkpointFileName), k.payloadHash
	log, durableEnd := s.log.NewSnapshot(), s.log.GetDurableEnd()
	s.env.RunInBackground(func() {
		if hasCheckpoint {
			err = verifyCheckpoint(s.config.FS, path, expectedHash)
		}
		incomplete, listingError = log.ListIncompleteSegments(durableEnd)
		if needsFiles && listingError == nil {
			fileNames, listingError = log.ListFileNames()
		}
	}, func() {
		s.log.AdoptSegments(fileNames)
		s.segments.handleListing(incomplete, listingError)
		// The pause starts now, so that slow reads leave time for the checkpointer.
		s.isScrubbingFiles, s.checkpointDueAt = false, s.env.Now()+max(s.config.ScrubInterval, checkpointInterval)
		if !hasCheckpoint {
			return
		}
		k.isCheckpointing = false
		switch err := s.checkpointFailure.escalateError(err, s.now); {
		case errors.Is(err, durablefs.ErrReadFailed):
			s.diskErrors.reportDiskError(err)
		case err != nil && !k.isDamaged:
			s.env.Probe("replica.checkpoint_damaged")
			s.env.Logger().Warn("checkpoint is damaged and will be written again", "error", err)
			k.isDamaged, s.checkpointFailure = true, deviceFailure{}
		}
	})
}

// verifyCheckpoint returns an error that wraps durablefs.ErrReadFailed unless it is damage.
func verifyCheckpoint(fs vfs.FS, path string, expectedHash uint64) error {
	payload, err := recordlog.ReadCheckpoint(durablefs.DeviceFS{FS: fs}, path)
	switch {
	case err == nil && xxhash.Sum64(payload) != expectedHash:
		return errOldCheckpoint
	case err == nil || errors.Is(err, recordlog.ErrDamaged) || durablefs.IsMissingData(err):
		return err
	default:
		return durablefs.NewReadFailure(err)
	}
}
