package node

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/runtime/prefault"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

// windowEventBytes is the conflict window's memory per event with two tags.
const windowEventBytes = 512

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

// newStoreSizes returns the limits of the store.
func newStoreSizes(plan *memory.Plan) blockstore.Config {
	// A piece of a copy may hold the largest append, as a frame and as a merged block.
	const pieceBytes, maxPiecesAhead, maxUnsyncedBytes, minReplayBytes = 2 * dcb.MaxAppendBytes, 15, 64 << 20, 512 << 20
	return blockstore.Config{
		MemoryBytes: plan.StoreBytes, MaxPiecesAhead: int(min(max(plan.StorageCopies.MaxBytes/pieceBytes, 1), maxPiecesAhead)),
		MaxUnsyncedBytes: uint64(min(max(plan.StoreBytes/3, pieceBytes), maxUnsyncedBytes)), MaxReplayBytes: uint64(max(2*plan.IndexBytes, minReplayBytes)),
		CopyMemory: plan.StorageCopies, Index: entryindex.Config{MemoryBytes: plan.IndexBytes},
	}
}

// getCacheableLogBytes leaves most of the page cache to the index, whose misses delay whole partitions.
func getCacheableLogBytes() int64 {
	const availableMemoryDivisor, maxBytes = 8, 4 << 30
	return min(prefault.GetAvailableBytes()/availableMemoryDivisor, maxBytes)
}

// getDefaultMemoryBytes leaves a quarter of a control group's limit to the page cache and the socket buffers, which that limit includes.
func getDefaultMemoryBytes(getContainerLimit func() (uint64, error)) int64 {
	limit, err := getContainerLimit()
	if err != nil {
		return memory.DefaultBytes
	}
	return int64(min(max((limit-limit/4)>>20<<20, memory.MinBytes), memory.DefaultBytes))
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
func TuneGarbageCollector(memoryBytes int64, shouldPreallocate bool, dataDirectory string) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	shouldPreallocate = shouldPreallocate && prefault.GetAvailableBytes() >= MinAvailableMemoryFactor*memoryBytes
	ballastBytes := memoryBytes
	if !shouldPreallocate {
		ballastBytes /= ballastMemoryDivisor
	}
	heapBallast = newBallast(ballastBytes)
	// The limit is soft: the runtime maps a large allocation before it collects or releases other pages.
	plan := memory.NewPlan(memoryBytes, memory.Roles{})
	runtimeBytes := plan.RuntimeBytes - plan.GarbageBytes/2
	// A sixteenth of the runtime's memory lies outside the heap.
	if heapBytes := int(min(runtimeBytes-runtimeBytes/16, maxPreallocatedBytes)); shouldPreallocate && isRestart(dataDirectory) {
		// Calls may be waiting for this node, and a virtual machine takes seconds for memory that its host has reclaimed.
		prefault.MapHeapInBackground(heapBytes)
	} else if shouldPreallocate {
		prefault.MapHeap(heapBytes)
	}
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(runtimeBytes + int64(heapBallast.Cap()))
}

func isRestart(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, identityNames[0]))
	return err == nil
}
