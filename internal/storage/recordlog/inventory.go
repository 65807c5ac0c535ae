package recordlog

// CountSegments returns the number of segments that start below the address end.
// The log never removes a segment, so a lower count after a restart means that a file was lost.
func (l *Log) CountSegments(end uint64) int {
	if end == 0 {
		return 0
	}
	return l.segments.findIndex(end-1) + 1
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
