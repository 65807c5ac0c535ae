package window

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugePageBytes is the size of a transparent huge page.
const hugePageBytes = 2 << 20

// allocateTable returns length zero elements that will be accessed at random.
// It asks for huge pages, which spare most accesses a TLB miss.
func allocateTable[T any](length int) []T {
	table := make([]T, length)
	if byteCount := uintptr(length) * unsafe.Sizeof(table[0]); byteCount >= hugePageBytes {
		// The advice affects only speed, so a kernel may refuse it.
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), byteCount), unix.MADV_HUGEPAGE)
	}
	return table
}
