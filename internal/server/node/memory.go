package node

import (
	"os"
	"runtime/debug"

	"github.com/wildgate/tagstore/internal/runtime/prefault"
)

// Each consumer gets Config.MemoryBytes divided by its divisor. The rest is
// left for requests in flight.
const (
	replicaMemoryDivisor = 3
	windowMemoryDivisor  = 8
	// The Go runtime counts neither the mapped index files nor the executable.
	mappedMemoryDivisor     = 5
	executableMemoryDivisor = 25
	// windowEventBytes is the conflict window's memory per event with two tags.
	windowEventBytes = 512
)

// Between two collections, the garbage grows to garbagePercent of the live heap
// and the ballast. Most of the live heap has no pointers, so a collection costs
// less than the page faults of more garbage would. A preallocated heap has no
// faults, and gets the whole memory as ballast.
const (
	garbagePercent       = 30
	ballastMemoryDivisor = 3
)

// A node preallocates only if MinAvailableMemoryFactor times its memory is
// available, so that idle nodes cannot exhaust a small or shared machine.
// maxPreallocatedBytes bounds the delay of the start.
const (
	MinAvailableMemoryFactor = 3
	maxPreallocatedBytes     = 2<<30 - 1
)

// heapBallast is never written, so it occupies no physical memory. The
// collector counts it as live, and therefore collects a small heap less often.
var heapBallast []byte

// TuneGarbageCollector spends a share of memoryBytes on fewer collections, maps the
// heap if shouldPreallocate is set, and sets the soft memory limit of the Go
// runtime. It affects the whole process, and does nothing if GOGC or GOMEMLIMIT is set.
func TuneGarbageCollector(memoryBytes int64, shouldPreallocate bool) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	shouldPreallocate = shouldPreallocate && prefault.GetAvailableBytes() >= MinAvailableMemoryFactor*memoryBytes
	ballastBytes := memoryBytes
	if !shouldPreallocate {
		ballastBytes /= ballastMemoryDivisor
	}
	heapBallast = make([]byte, ballastBytes)
	runtimeBytes := memoryBytes - memoryBytes/mappedMemoryDivisor - memoryBytes/executableMemoryDivisor
	if shouldPreallocate {
		// A sixteenth of the runtime's memory lies outside the heap.
		prefault.MapHeap(int(min(runtimeBytes-runtimeBytes/16, maxPreallocatedBytes)))
	}
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(runtimeBytes + int64(len(heapBallast)))
}
