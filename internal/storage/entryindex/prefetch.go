package entryindex

import "unsafe"

// cacheLineBytes is that of most processors. Another size only costs time.
const cacheLineBytes = 64

// prefetchValue starts to load the cache line of the byte at offset from value, which may lie outside of it.
func prefetchValue[T any](value *T, offset int) {
	prefetchLine(uintptr(unsafe.Pointer(value)) + uintptr(offset))
}

// prefetchSpan starts to load the two cache lines that hold data[offset] and the byte a line later. Both may lie outside of data.
func prefetchSpan(data []byte, offset int) {
	prefetchLinePair(uintptr(unsafe.Pointer(unsafe.SliceData(data))) + uintptr(offset))
}
