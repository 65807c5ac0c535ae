package entryindex

import (
	"unsafe"

	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

const cacheLineBytes = prefetch.LineBytes

// prefetchValue starts to load the cache line of the byte at offset from value, which may lie outside of it.
func prefetchValue[T any](value *T, offset int) {
	prefetch.StartLine(prefetch.GetAddress(value) + uintptr(offset))
}

// prefetchSpan starts to load the two cache lines that hold data[offset] and the byte a line later. Both may lie outside of data.
func prefetchSpan(data []byte, offset int) {
	prefetch.StartLinePair(prefetch.GetAddress(unsafe.SliceData(data)) + uintptr(offset))
}
