package recordlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// One loss leaves the size of a segment's file intact: a truncation after which a write extends
// the file with zeros. It makes the segment suspect: that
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
func (s *segmentSet) hasEarlierLoss(listed *segment, expected SegmentSize) (bool, error) {
	if expected.LossCount > 0 || expected.NonzeroEnd == 0 {
		return expected.LossCount > 0, nil
	}
	file, err := s.fs.Open(s.getPath(listed.base, framedSuffix))
	if err != nil {
		return !listed.isCompacted(), err // A compaction refuses a suspect segment.
	}
	defer file.Close()
	return listed.fileBytes >= expected.FileBytes && wasTruncated(file, expected.NonzeroEnd), nil
}
