package prefault

import (
	"runtime/debug"
	"sync"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// threadCount leaves cores to other nodes on the machine.
	threadCount = 8
)

// GetAvailableBytes returns the machine's available memory, or the limit of the
// process's control group if that is lower. It returns 0 if the former is unknown.
func GetAvailableBytes() int64 {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := files.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		return int64(min(limit, *info.MemAvailableBytes))
	}
	return int64(*info.MemAvailableBytes)
}

// MapHeap maps the next byteCount bytes into which the heap will grow.
//
// The Go allocator uses the lowest free addresses first. If it did not, MapHeap
// would be useless but harmless: it never reads or changes the contents of
// memory. A kernel that refuses the advice faults the pages in on first use.
func MapHeap(byteCount int) {
	partBytes := uintptr(byteCount / threadCount / hugePageBytes * hugePageBytes)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, byteCount))))
	// The runtime now counts the range as released, so it does not release it again.
	debug.FreeOSMemory()
	advisePages(address, threadCount*partBytes, unix.MADV_HUGEPAGE)
	var threads sync.WaitGroup
	for part := range uintptr(threadCount) {
		threads.Go(func() {
			// Each call holds the process's mapping lock, which a new thread needs.
			for offset := part * partBytes; offset < (part+1)*partBytes; offset += hugePageBytes {
				advisePages(address+offset, hugePageBytes, unix.MADV_POPULATE_WRITE)
			}
		})
	}
	threads.Wait()
}

func advisePages(address, byteCount, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, byteCount, advice)
}
