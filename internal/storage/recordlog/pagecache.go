package recordlog

// Direct writes leave nothing in the page cache, so each event beyond the tail
// costs a disk read, and those reads queue with the log's fsyncs. While recent
// segments are read often, the log therefore writes through the page cache.
// That delays each write and displaces the index, so only Config.CacheableBytes count as recent.
// See journal/storage-performance.md and journal/hot-replicas.md.

// minBufferedReadCount is the number of reads of recent segments, during one
// segment's writes, from which the next segment is written through the cache.
const minBufferedReadCount = 1024

// recordRead precedes a read of reader.
func (s *segmentSet) recordRead(reader acquiredSegment) {
	if reader.isRecent {
		s.recentReadCount.Add(1)
	}
}

// chooseDirectWrites is called once for each new segment.
func (s *segmentSet) chooseDirectWrites() bool {
	return s.recentReadCount.Swap(0) < minBufferedReadCount
}
