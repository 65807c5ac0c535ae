package prefault

import "golang.org/x/sys/unix"

// populatePages maps writable pages. Linux before 5.14 refuses, and pages then fault on first use.
func populatePages(address, byteCount uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, byteCount, unix.MADV_POPULATE_WRITE)
}
