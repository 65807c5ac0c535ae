package recordlog

import "github.com/wildgate/tagstore/internal/storage/durablefs"

// Allocation is a job that prepares the memory of the tail's next chunk. On a
// virtual machine, the page faults of one chunk can take 15 ms.
type Allocation struct {
	capacity int
	buffer   []byte
}

// StartAllocation returns nil unless the active chunk is a quarter full and has
// no successor yet. The caller runs the job and then calls FinishAllocation.
// It is optional: Append allocates a chunk itself if none is ready.
func (l *Log) StartAllocation() *Allocation {
	capacity := l.getChunkBytes()
	if l.allocating || l.spareBuffer != nil || len(l.chunks) == 0 || len(l.chunks[len(l.chunks)-1].data) < capacity/4 {
		return nil
	}
	l.allocating = true
	return &Allocation{capacity: capacity}
}

// Run allocates the chunk and writes to each of its pages.
func (a *Allocation) Run() {
	a.buffer = durablefs.AllocateAligned(a.capacity)
	for offset := 0; offset < a.capacity; offset += blockBytes {
		a.buffer[:a.capacity][offset] = 0
	}
}

// FinishAllocation makes the memory of allocation available to Append.
func (l *Log) FinishAllocation(allocation *Allocation) {
	l.allocating, l.spareBuffer = false, allocation.buffer
}

func (l *Log) getChunkBytes() int { return alignToBlock(min(maxChunkBytes, l.config.SegmentBytes)) }

// takeBuffer returns an empty, zeroed buffer of exactly capacity bytes.
func (l *Log) takeBuffer(capacity int) (buffer []byte) {
	if cap(l.spareBuffer) != capacity {
		return durablefs.AllocateAligned(capacity)
	}
	buffer, l.spareBuffer = l.spareBuffer, nil
	return buffer
}

// reserveAligned returns an empty, aligned buffer for size bytes and their padding. It reuses buffer if it can.
func reserveAligned(buffer []byte, size int) []byte {
	if size = alignToBlock(size); cap(buffer) < size {
		return durablefs.AllocateAligned(max(size, 2*cap(buffer)))
	}
	return buffer[:0]
}
