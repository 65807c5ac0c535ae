package recordlog

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// missingFileBytes is the SegmentSize.FileBytes of a file that does not exist.
const missingFileBytes = -1

// SegmentSize is the size of the file of the segment Base.
type SegmentSize struct {
	Base      uint64
	FileBytes int64
	// NonzeroEnd is the offset after the last non-zero byte of a file that writes may still extend, and otherwise 0.
	NonzeroEnd int64
	// LossCount is 0 unless the segment is suspect. It then rises with each loss.
	LossCount int64
	// Generation exceeds that of the file's source. Files from different sources may have any order.
	Generation uint64
	// ContentHash is that in the name of a compacted file, or 0 if it is unknown.
	ContentHash uint64
}

// ListSegmentSizes returns the least size of each durable segment's file, in address order.
func (l *Log) ListSegmentSizes() []SegmentSize { return l.segments.listSizes(l.durable) }

func (s *segmentSet) listSizes(durableEnd uint64) (sizes []SegmentSize) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.list {
		if listed.base < durableEnd {
			sizes = append(sizes, SegmentSize{listed.base, listed.fileBytes, listed.nonzeroEnd, listed.getUncheckedLossCount(), parseGeneration(listed.suffix), parseContentHash(listed.suffix)})
		}
	}
	return sizes
}

// CheckSegment takes an element of ListSegmentSizes before a restart. It reports false if the file is missing, may be truncated,
// or is suspect, and returns the errors that say nothing about the file. A merge since then makes its later segments missing. It must precede the first Append.
func (l *Log) CheckSegment(expected SegmentSize) (isComplete bool, _ error) {
	s := l.segments
	index := s.findIndex(expected.Base)
	if index < 0 || s.list[index].base != expected.Base {
		return false, nil
	}
	listed := s.list[index]
	hasSize, sizeError := s.hasExpectedSize(listed, expected)
	hasLoss, lossError := s.hasEarlierLoss(listed, expected)
	for _, err := range []error{sizeError, lossError} {
		if err != nil && !errors.Is(classifyReadError(err), ErrDamaged) && !durablefs.IsDeviceError(err) {
			return false, fmt.Errorf("check record log segment %016x: %w", listed.base, err)
		}
	}
	if listed.isAdopted = !hasSize; hasLoss {
		s.recordLoss(listed.base)
	}
	return hasSize && !hasLoss, nil
}

func (s *segmentSet) hasExpectedSize(listed *segment, expected SegmentSize) (bool, error) {
	if !listed.isCompacted() || listed.fileBytes == expected.FileBytes {
		return listed.fileBytes >= expected.FileBytes, nil
	}
	// A compaction may have replaced the file since. Its table then states the size.
	opened, err := s.openFile(listed.base, listed.suffix)
	if err != nil {
		return false, err
	}
	defer opened.releaseFile()
	return opened.isCompressed && opened.hasContent(opened.contentBytes), nil
}

// ListIncompleteSegments returns the present sizes of the files that have disappeared or become shorter since Open,
// the LossCount of each suspect segment, and the first error of a lookup. durableEnd is a result of GetDurableEnd. It is safe on any goroutine.
func (r *Reader) ListIncompleteSegments(durableEnd uint64) (incomplete []SegmentSize, firstError error) {
	for _, listed := range r.segments.listSizes(durableEnd) {
		fileBytes, isComplete, err := r.segments.measureFile(listed.Base)
		if firstError = cmp.Or(firstError, err); err == nil {
			listed.LossCount = r.segments.recordMeasurement(listed.Base, fileBytes, isComplete)
		}
		if err == nil && !isComplete {
			incomplete = append(incomplete, SegmentSize{Base: listed.Base, FileBytes: fileBytes, LossCount: listed.LossCount, Generation: listed.Generation, ContentHash: listed.ContentHash})
		} else if listed.LossCount > 0 {
			incomplete = append(incomplete, SegmentSize{Base: listed.Base, LossCount: listed.LossCount})
		}
	}
	return incomplete, firstError
}

// measureFile looks up the file of the segment base, which a write or a compaction may change meanwhile.
func (s *segmentSet) measureFile(base uint64) (fileBytes int64, isComplete bool, err error) {
	s.mutex.Lock()
	target := s.list[s.findIndex(base)]
	suffix, expectedBytes := target.suffix, target.fileBytes
	s.mutex.Unlock()
	if target.base != base {
		return 0, true, nil // It has been merged.
	}
	info, err := s.fs.Stat(s.getPath(base, suffix))
	s.mutex.Lock()
	isReplaced := target.suffix != suffix || s.list[s.findIndex(base)] != target
	s.mutex.Unlock()
	switch {
	case isReplaced:
		return s.measureFile(base)
	case errors.Is(err, os.ErrNotExist):
		return missingFileBytes, false, nil
	case err != nil:
		return 0, false, err
	}
	return info.Size(), info.Size() >= expectedBytes, nil
}

// updateSegment calls update with the segment base, under mutex, unless a merge has removed it. It is safe on any goroutine.
func (s *segmentSet) updateSegment(base uint64, update func(*segment)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := s.list[s.findIndex(base)]; target.base == base {
		update(target)
	}
}

// hasContent reports whether the file extended over its content up to the offset end when it was opened.
func (f *segmentFile) hasContent(end int64) bool {
	if end > f.contentBytes {
		return false
	}
	blocks, isCompressed := f.content.(*compressedContent)
	if !isCompressed {
		return true
	}
	offsets, blockCount := *blocks.offsets.Load(), alignToBlock(int(end))/blockBytes
	return blockCount < len(offsets) && int64(offsets[blockCount]) <= f.storedBytes
}
