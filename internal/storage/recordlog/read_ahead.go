package recordlog

import "slices"

// readAhead holds the extents that a Reader has loaded from the device.
type readAhead struct {
	device deviceReader
	// free is the unused part of the buffer, and extents are the others.
	free    []byte
	extents []chunk
}

// StartReadAhead prepares r, which then belongs to one goroutine, for entries that are mostly consecutive. ReadEntry loads them in
// large reads that bypass the page cache, until buffer is full. Its payloads may alias buffer, so a long read touches no new memory.
// stop closes the file.
func (r *Reader) StartReadAhead(buffer []byte) (stop func()) {
	r.ahead = &readAhead{device: deviceReader{segments: r.segments}, free: buffer}
	return func() {
		r.ahead.device.closeSegment()
		r.ahead = nil
	}
}

// findBytes returns length unverified bytes at address, or nil after any failure.
func (a *readAhead) findBytes(address uint64, length int) []byte {
	end := address + maxExtentBytes
	for _, loaded := range slices.Backward(a.extents) {
		if loaded.address > address {
			end = min(end, loaded.address)
		} else if address+uint64(length) <= loaded.getEnd() {
			return loaded.data[address-loaded.address:][:length:length]
		}
	}
	extentBytes := max(int(end-address), length)
	if extentBytes > len(a.free) {
		return nil
	}
	file, err := a.device.acquireSegment(address)
	if err != nil {
		a.free = nil
		return nil
	}
	defer file.releaseFile()
	offset := address - file.base
	if extentBytes = min(extentBytes, file.countConsecutiveBytes(offset)); extentBytes < length || file.patches != nil {
		return nil
	}
	data := a.free[:extentBytes]
	contentOffset, err := file.translateOffset(offset, extentBytes)
	if err != nil || file.readInExtents(data, contentOffset) != nil {
		// An unreadable block must not be read again for each entry that precedes it.
		a.free = nil
		return nil
	}
	a.free, a.extents = a.free[extentBytes:], append(a.extents, chunk{address, file.base, data})
	return data[:length:length]
}

// countConsecutiveBytes returns the distance from offset, which is relative to the segment's base, to the next omission or the end.
func (f *segmentFile) countConsecutiveBytes(offset uint64) int {
	end := f.getSegmentBytes()
	if next := f.findOmission(offset); next < len(f.omissions) {
		end = int64(f.omissions[next].Start)
	}
	return int(end - int64(offset))
}
