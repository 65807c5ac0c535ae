package node

import (
	"os"
	"runtime/debug"
)

// Each consumer gets Config.MemoryBytes divided by its divisor. The rest is
// left for requests in flight.
const (
	replicaMemoryDivisor = 3
	garbageMemoryDivisor = 3
	windowMemoryDivisor  = 8
	// windowEventBytes is the conflict window's memory per event with two tags.
	windowEventBytes = 512
)

// heapBallast is never written, so it occupies no physical memory. The
// collector counts it as live, and therefore lets that much more garbage
// accumulate between cycles.
var heapBallast []byte

// TuneGarbageCollector spends a share of memoryBytes on fewer collections, and
// makes memoryBytes the soft limit of the Go runtime. It affects the whole
// process, and does nothing if GOGC or GOMEMLIMIT is set.
func TuneGarbageCollector(memoryBytes int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	heapBallast = make([]byte, memoryBytes/garbageMemoryDivisor)
	debug.SetMemoryLimit(memoryBytes + int64(len(heapBallast)))
}
