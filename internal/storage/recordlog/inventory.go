package recordlog

import (
	"errors"
	"os"
	"slices"
)

// CountSegments returns the number of segments that start below the address end.
// The log never removes a segment, so a lower count after a restart means that a file was lost.
func (l *Log) CountSegments(end uint64) int {
	if end == 0 {
		return 0
	}
	return l.segments.findIndex(end-1) + 1
}

// ListMissingSegments returns the bases of the segments whose files have disappeared since Open.
// durableEnd is a result of GetDurableEnd. It is safe on any goroutine.
func (r *Reader) ListMissingSegments(durableEnd uint64) ([]uint64, error) {
	set := r.segments
	names, err := set.fs.List(set.directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	isListed := make(map[uint64]bool, len(names))
	for _, name := range names {
		if base, suffix, err := parseFileName(name); err == nil && isSegmentSuffix(suffix) {
			isListed[base] = true
		}
	}
	var missing []uint64
	set.mutex.Lock()
	for _, expected := range set.list {
		if expected.base < durableEnd && !isListed[expected.base] {
			missing = append(missing, expected.base)
		}
	}
	set.mutex.Unlock()
	// A listing that overlaps a compaction may contain neither the original nor the compacted file.
	return slices.DeleteFunc(missing, func(base uint64) bool {
		_, err := set.fs.Stat(set.getPath(base, compactSuffix))
		return err == nil
	}), nil
}

func isSegmentSuffix(suffix string) bool {
	return suffix == framedSuffix || suffix == plainSuffix || suffix == compactSuffix
}

// IsWithinSegment reports whether a segment's file can be opened and extends over length bytes at address. It does not read them.
func (r *Reader) IsWithinSegment(address uint64, length int) bool {
	reader, err := r.acquireSegment(address)
	if err != nil {
		return false
	}
	defer reader.releaseFile()
	return address-reader.base+uint64(length) <= uint64(reader.getSegmentBytes())
}
