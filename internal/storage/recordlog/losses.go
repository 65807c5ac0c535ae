package recordlog

import (
	"errors"
	"os"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Two losses leave the size of a segment's file intact: a truncation after which a write extends
// the file with zeros, and the loss of patches. Either makes the segment suspect: it
// counts as incomplete until the owner has read all the entries that it needs.

// getUncheckedLossCount returns SegmentSize.LossCount. It requires segmentSet.mutex.
func (s *segment) getUncheckedLossCount() int64 {
	if s.lossCount == s.checkedLossCount {
		return 0
	}
	return s.lossCount
}

// recordLoss is safe on any goroutine.
func (s *segmentSet) recordLoss(base uint64) {
	s.updateSegment(base, func(target *segment) { target.lossCount++ })
}

// ClearLosses takes a result of ListIncompleteSegments, after which the owner has verified or repaired all its entries.
func (l *Log) ClearLosses(checked []SegmentSize) {
	for _, size := range checked {
		l.segments.updateSegment(size.Base, func(target *segment) { target.checkedLossCount = max(target.checkedLossCount, size.LossCount) })
	}
}

// mayBeLost reports whether the size of its file says nothing about the range of length bytes at address.
func (r *Reader) mayBeLost(address uint64, length int) bool {
	next := sort.Search(len(r.replayGaps), func(index int) bool { return r.replayGaps[index].End > address })
	return next < len(r.replayGaps) && r.replayGaps[next].Start < address+uint64(length) || r.segments.isInSuspectSegment(address)
}

// IsInSuspectSegment reports whether IsWithinSegment is false for all entries of the segment with address.
func (l *Log) IsInSuspectSegment(address uint64) bool { return l.segments.isInSuspectSegment(address) }

func (s *segmentSet) isInSuspectSegment(address uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findIndex(address)
	return index >= 0 && s.list[index].getUncheckedLossCount() > 0
}

// wasTruncated reports whether file is known to have lost the non-zero byte before the offset nonzeroEnd,
// which may be 0. The read of a hole does not fail, and the scrub reports other errors.
func wasTruncated(file vfs.File, nonzeroEnd int64) bool {
	if nonzeroEnd == 0 {
		return false
	}
	var last [1]byte
	err := readFull(durablefs.NewAlignedReader(file), last[:], nonzeroEnd-1)
	return err == nil && last[0] == 0 || durablefs.IsMissingData(err)
}

// hasEarlierLoss reports whether listed was suspect before the restart, or has had a loss since expected was listed.
func (s *segmentSet) hasEarlierLoss(listed *segment, expected SegmentSize) bool {
	if expected.LossCount > 0 || listed.patchBytes < expected.PatchBytes {
		return true
	}
	if expected.NonzeroEnd == 0 {
		return false
	}
	file, err := s.fs.Open(s.getPath(listed.base, framedSuffix))
	if err != nil {
		return !listed.isCompacted() // A compaction refuses a suspect segment.
	}
	defer file.Close()
	return listed.fileBytes >= expected.FileBytes && wasTruncated(file, expected.NonzeroEnd)
}

// checkPatchFile records a loss if the patch file is smaller than listed states. A repair only extends that file.
func (s *segmentSet) checkPatchFile(listed SegmentSize) error {
	if listed.PatchBytes == 0 {
		return nil
	}
	var patchBytes int64
	if info, err := s.fs.Stat(s.getPath(listed.Base, patchSuffix)); err == nil {
		patchBytes = info.Size()
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	s.updateSegment(listed.Base, func(target *segment) {
		// Otherwise a repair has replaced the file meanwhile, and has compared the sizes itself.
		if target.patchBytes == listed.PatchBytes {
			target.setPatchBytes(patchBytes)
		}
	})
	return nil
}

// setPatchBytes requires segmentSet.mutex.
func (s *segment) setPatchBytes(patchBytes int64) {
	if patchBytes < s.patchBytes {
		s.lossCount++
	}
	s.patchBytes = patchBytes
}
