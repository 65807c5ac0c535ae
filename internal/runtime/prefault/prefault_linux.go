package prefault

import (
	"runtime/debug"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// threadCount leaves cores to other nodes on the machine.
	threadCount = 8
	// backgroundPauseFactor limits MapHeapInBackground to a fifth of a core.
	backgroundPauseFactor = 4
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
	address, partBytes := reserveHeap(byteCount), uintptr(byteCount/threadCount/hugePageBytes*hugePageBytes)
	var threads sync.WaitGroup
	for part := range uintptr(threadCount) {
		threads.Go(func() { populatePages(address+part*partBytes, partBytes, 0) })
	}
	threads.Wait()
}

// MapHeapInBackground is MapHeap on a small share of one core. It returns at once, with a channel that is closed at the end.
func MapHeapInBackground(byteCount int) <-chan struct{} {
	address, done := reserveHeap(byteCount), make(chan struct{})
	go func() {
		defer close(done)
		populatePages(address, uintptr(byteCount/hugePageBytes*hugePageBytes), backgroundPauseFactor)
	}()
	return done
}

// reserveHeap returns the address of the next byteCount bytes of the heap, and selects huge pages for them.
func reserveHeap(byteCount int) uintptr {
	// make would write all of the range whenever it happens to include one page that was used before.
	var block strings.Builder
	block.Grow(byteCount)
	block.WriteByte(0)
	address := uintptr(unsafe.Pointer(unsafe.StringData(block.String())))
	block.Reset()
	// The runtime now counts the range as released, so it does not release it again.
	debug.FreeOSMemory()
	advisePages(address, uintptr(byteCount), unix.MADV_HUGEPAGE)
	return address
}

// populatePages pauses after each page, for pauseFactor times as long as that took.
func populatePages(address, byteCount uintptr, pauseFactor time.Duration) {
	// Each call holds the process's mapping lock, which a new thread needs.
	for offset := uintptr(0); offset < byteCount; offset += hugePageBytes {
		start := time.Now()
		advisePages(address+offset, hugePageBytes, unix.MADV_POPULATE_WRITE)
		time.Sleep(pauseFactor * time.Since(start))
	}
}

func advisePages(address, byteCount, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, byteCount, advice)
}
