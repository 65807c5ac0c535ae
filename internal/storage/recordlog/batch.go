package recordlog

import (
	"cmp"
	"slices"
	"sync"
)

// Records are logged in nearly the order of their positions. The events of a
// position range therefore lie close together, and one system call reads many.

const (
	// maxGapBytes is the most that is read between two requested ranges. Copying
	// it costs about as much as a system call, and far less than a disk access.
	maxGapBytes = 16 << 10
	// maxExtentBytes bounds one combined read, so that it stays in the processor's cache.
	maxExtentBytes = 256 << 10
)

var extentBuffers = sync.Pool{New: func() any { return new([maxExtentBytes]byte) }}

// BatchedRead holds the arguments and the result of one Reader.Read.
type BatchedRead struct {
	Address uint64
	Buffer  []byte
	Err     error
}

// diskRead is a BatchedRead that the tail cannot serve.
type diskRead struct {
	address uint64
	// offset is in the segment's file. It is set by readExtent.
	offset int64
	read   *BatchedRead
}

// ReadBatch has the effect of Read for each of reads, which may be in any order.
func (r *Reader) ReadBatch(reads []BatchedRead) {
	var pending []diskRead
	for index := range reads {
		read := &reads[index]
		if data := r.FindInTail(read.Address, len(read.Buffer)); data != nil {
			copy(read.Buffer, data)
		} else {
			pending = append(slices.Grow(pending, len(reads)-index), diskRead{address: read.Address, read: read})
		}
	}
	slices.SortFunc(pending, func(a, b diskRead) int { return cmp.Compare(a.address, b.address) })
	r.prefetchScatteredReads(pending)
	for len(pending) > 0 {
		count, isRead := r.readExtent(pending)
		for index := 0; index < count && !isRead; index++ {
			read := pending[index].read
			read.Err = r.Read(read.Address, read.Buffer)
		}
		pending = pending[count:]
	}
}

// prefetchScatteredReads starts the disk reads of those of pending that share no extent. Waiting
// once for all of them takes a third of the processor time of waiting for each, and a fifth of the time.
func (r *Reader) prefetchScatteredReads(pending []diskRead) {
	if len(pending) < 2 || r.device != nil {
		return
	}
	followsGap := func(index int) bool {
		return index == 0 || index == len(pending) || pending[index].address-pending[index-1].address > maxGapBytes
	}
	for index, next := range pending {
		if !followsGap(index) || !followsGap(index+1) {
			continue
		}
		// The read itself reports any error.
		if reader, err := r.acquireSegment(next.address); err == nil {
			reader.prefetchContent(next.address-reader.base, len(next.read.Buffer))
			reader.releaseFile()
		}
	}
}

// prefetchContent does nothing for a compacted segment, or one of data format 1.
func (f *segmentFile) prefetchContent(offset uint64, length int) {
	content, isCompressed := f.content.(*compressedContent)
	if !isCompressed || content.frames == nil {
		return
	}
	if offsets, end := *content.offsets.Load(), alignToBlock(offset+uint64(length))/blockBytes; end < uint64(len(offsets)) {
		start := offsets[offset/blockBytes]
		_ = f.file.Prefetch(int64(start), int64(offsets[end]-start)) // It is only a hint.
	}
}

// getMaxGapBytes keeps an extent from decompressing a block that no read
// needs, unless each read is a disk access.
func (r *Reader) getMaxGapBytes(file *segmentFile) int64 {
	if file.isCompressed && r.device == nil {
		return blockBytes
	}
	return maxGapBytes
}

// readExtent tries to serve the first count of pending, at least one, with one
// system call. It declines a single read. After a failure, separate reads tell
// which of them is damaged.
func (r *Reader) readExtent(pending []diskRead) (count int, isRead bool) {
	reader, err := r.acquireSegment(pending[0].address)
	if err != nil {
		return 1, false
	}
	defer reader.releaseFile()
	start, err := reader.translateOffset(pending[0].address-reader.base, len(pending[0].read.Buffer))
	if err != nil {
		return 1, false
	}
	end, patchOffset := start, reader.findNextPatch(pending[0].address-reader.base)
	for ; count < len(pending) && pending[count].address < reader.end; count++ {
		length := len(pending[count].read.Buffer)
		offset, err := reader.translateOffset(pending[count].address-reader.base, length)
		if err != nil || offset > end+r.getMaxGapBytes(reader.segmentFile) || offset+int64(length) > start+maxExtentBytes ||
			pending[count].address-reader.base+uint64(length) > patchOffset {
			break
		}
		pending[count].offset, end = offset, max(end, offset+int64(length))
	}
	if count <= 1 {
		return 1, false
	}
	r.segments.recordRead(reader)
	extent := extentBuffers.Get().(*[maxExtentBytes]byte)
	defer extentBuffers.Put(extent)
	if readFull(reader.content, extent[:end-start], start) != nil {
		return count, false
	}
	for _, served := range pending[:count] {
		copy(served.read.Buffer, extent[served.offset-start:])
	}
	return count, true
}
