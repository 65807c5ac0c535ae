package node

import (
	"os"
	"runtime/debug"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/runtime/prefault"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

// The shares of Config.MemoryBytes. The rest is left for requests in flight and for garbage.
const (
	// fixedMemoryBytes do not shrink with the setting: the executable, the sequencer's log and feed, and buffers.
	fixedMemoryBytes = 128 << 20
	executableBytes  = 32 << 20
	// The replica and the cache of its index share what the fixed part leaves.
	replicaMemoryDivisor    = 3
	indexCacheMemoryDivisor = 5
	windowMemoryDivisor     = 8
	// The sequencer keeps its log in memory until the next snapshot.
	sequencerLogMemoryDivisor = 64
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

func getVariableBytes(memoryBytes int64) int64 {
	return max(memoryBytes-fixedMemoryBytes, memoryBytes/2)
}

func getReplicaBytes(memoryBytes int64) int64 {
	return getVariableBytes(memoryBytes) / replicaMemoryDivisor
}

// newStoreSizes returns the limits of the store.
func newStoreSizes(memoryBytes int64) blockstore.Config {
	// A piece of a copy may hold the largest append, as a frame and as a merged block.
	const pieceBytes, maxPiecesAhead, maxUnsyncedBytes = 2 * dcb.MaxAppendBytes, 15, 64 << 20
	replicaBytes := getReplicaBytes(memoryBytes)
	return blockstore.Config{
		MemoryBytes: replicaBytes, MaxPiecesAhead: int(min(max(replicaBytes/pieceBytes, 1), maxPiecesAhead)),
		MaxUnsyncedBytes: uint64(min(max(replicaBytes/3, pieceBytes), maxUnsyncedBytes)), Index: entryindex.Config{MemoryBytes: getIndexBytes(memoryBytes)},
	}
}

// getIndexBytes adds the cache of the index's pages to its share of getReplicaBytes.
func getIndexBytes(memoryBytes int64) int64 {
	return getReplicaBytes(memoryBytes)*2/3 + getVariableBytes(memoryBytes)/indexCacheMemoryDivisor
}

// getCacheableLogBytes leaves most of the page cache to the index, whose misses delay whole partitions.
func getCacheableLogBytes() int64 {
	const availableMemoryDivisor, maxBytes = 8, 4 << 30
	return min(prefault.GetAvailableBytes()/availableMemoryDivisor, maxBytes)
}

func getRuntimeBytes(memoryBytes int64) int64 { return memoryBytes - executableBytes }

// getDefaultMemoryBytes leaves a quarter of a control group's limit to the page cache and the socket buffers, which that limit includes.
func getDefaultMemoryBytes(getContainerLimit func() (uint64, error)) int64 {
	limit, err := getContainerLimit()
	if err != nil {
		return api.DefaultMemoryBytes
	}
	return int64(min(max((limit-limit/4)>>20<<20, minMemoryBytes), api.DefaultMemoryBytes))
}

// heapBallast is never written, so it occupies no physical memory. The
// collector counts it as live, and therefore collects a small heap less often.
var heapBallast *strings.Builder

// newBallast uses a strings.Builder, which does not clear its memory. make would write
// all of it whenever the allocation happens to include one page that was used before.
func newBallast(byteCount int64) *strings.Builder {
	ballast := new(strings.Builder)
	ballast.Grow(int(byteCount))
	return ballast
}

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
	heapBallast = newBallast(ballastBytes)
	runtimeBytes := getRuntimeBytes(memoryBytes)
	if shouldPreallocate {
		// A sixteenth of the runtime's memory lies outside the heap.
		prefault.MapHeap(int(min(runtimeBytes-runtimeBytes/16, maxPreallocatedBytes)))
	}
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(runtimeBytes + int64(heapBallast.Cap()))
}
