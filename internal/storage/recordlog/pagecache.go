package recordlog

import "sync/atomic"

// Direct writes leave nothing in the page cache, so each event beyond the tail
// costs a disk read, and those reads queue with the log's fsyncs. While recent
// segments are read often, the log therefore writes through the page cache, and
// reads them in large units. See journal/storage-performance.md.

const (
	// recentSegmentCount is the number of latest segments that are worth caching.
	recentSegmentCount = 64
	// minBufferedReadCount is the number of reads of recent segments, during one
	// segment's writes, from which the next segment is written through the cache.
	minBufferedReadCount = 1024
	readUnitBytes        = 128 << 10
	// maxReadUnitCount covers a segment of 64 MiB.
	maxReadUnitCount = 512
)

// readUnitSet holds the units of a file that were prefetched.
type readUnitSet [maxReadUnitCount / 64]atomic.Uint64

// addUnit reports whether unit was added.
func (s *readUnitSet) addUnit(unit int64) bool {
	bit := uint64(1) << (unit % 64)
	return unit < maxReadUnitCount && s[unit/64].Load()&bit == 0 && s[unit/64].Or(bit)&bit == 0
}

// recordRead precedes a read of reader at offset.
func (s *segmentSet) recordRead(reader acquiredSegment, offset int64) {
	if !reader.isRecent {
		return
	}
	s.recentReadCount.Add(1)
	if unit := offset / readUnitBytes; reader.prefetched.addUnit(unit) {
		// It is only a hint; the read reports any real failure.
		_ = reader.file.Prefetch(unit*readUnitBytes, readUnitBytes)
	}
}

// chooseDirectWrites is called once for each new segment.
func (s *segmentSet) chooseDirectWrites() bool {
	return s.recentReadCount.Swap(0) < minBufferedReadCount
}
