package recordlog

import (
	"errors"
	"os"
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
	var bases []uint64
	var suffixes []string
	set.mutex.Lock()
	for _, expected := range set.list {
		if expected.base < durableEnd {
			bases, suffixes = append(bases, expected.base), append(suffixes, expected.suffix)
		}
	}
	set.mutex.Unlock()
	var missing []uint64
	for index, base := range bases {
		_, err := set.fs.Stat(set.getPath(base, suffixes[index]))
		if errors.Is(err, os.ErrNotExist) {
			// A compaction creates its file before it removes the original.
			_, err = set.fs.Stat(set.getPath(base, compactSuffix))
		}
		if errors.Is(err, os.ErrNotExist) {
			missing = append(missing, base)
		} else if err != nil {
			return nil, err
		}
	}
	return missing, nil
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
