package window

import "golang.org/x/sys/unix"

// hugePageBytes is the size of a transparent huge page.
const hugePageBytes = 2 << 20

// adviseHugePages asks for huge pages, which spare most random accesses a TLB miss.
func adviseHugePages(memory []byte) {
	if len(memory) >= hugePageBytes {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // The advice affects only speed, so a kernel may refuse it.
	}
}
