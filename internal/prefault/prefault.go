// Package prefault maps the pages of a quickly growing Go heap before they are used.
//
// A node that goes from idle to peak load touches a gigabyte within a second.
// Each first touch is a page fault in the goroutine that allocated, or two if
// it reads first, and those goroutines are the event loops. Mapping the pages in
// bulk is cheaper, and happens on other cores. See journal/storage-performance.md.
package prefault

import (
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"
	"unsafe"
)

const (
	// blockBytes is the unit in which memory is reserved and mapped.
	blockBytes = 8 << 20
	// maxLeadBytes bounds the memory that is mapped beyond what the heap uses.
	maxLeadBytes = 96 << 20
	// minUsedBytes exceeds the heap of an idle node, which should stay small.
	minUsedBytes = 64 << 20
	// A heap that gained minGrowthBytes within idleInterval is growing quickly,
	// and is then measured every activeInterval.
	minGrowthBytes = 2 << 20
	idleInterval   = 50 * time.Millisecond
	activeInterval = 10 * time.Millisecond
)

// Reservation is the free address space into which the heap will grow. The Go
// allocator uses the lowest free addresses first. If it did not, Run would be
// useless but harmless: it never reads or changes the contents of memory.
type Reservation struct {
	// blocks holds the addresses of the blocks, in ascending order.
	blocks []uintptr
	// baseBytes is the size of the heap below the first block.
	baseBytes int
}

// Reserve extends the heap by byteCount free bytes, which take no physical memory.
func Reserve(byteCount int) *Reservation {
	reservation := &Reservation{blocks: allocateBlocks(byteCount / blockBytes)}
	debug.FreeOSMemory()
	reservation.baseBytes = measureHeap()
	return reservation
}

func allocateBlocks(count int) []uintptr {
	// Each block stays reachable until the last one is allocated.
	blocks := make([]*[blockBytes]byte, count)
	for index := range blocks {
		blocks[index] = new([blockBytes]byte)
	}
	var addresses []uintptr
	for _, block := range blocks {
		addresses = append(addresses, uintptr(unsafe.Pointer(block)))
	}
	slices.Sort(addresses)
	return addresses
}

// measureHeap returns the heap's bytes that have not been returned to the operating system.
func measureHeap() (byteCount int) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		byteCount += int(sample.Value.Uint64())
	}
	return byteCount
}

// Run maps blocks ahead of the heap while it grows quickly. It returns once the
// heap has passed the last block.
func (r *Reservation) Run() {
	usedBytes, interval := measureHeap()-r.baseBytes, idleInterval
	for next := 0; next < len(r.blocks); {
		time.Sleep(interval)
		previousBytes := usedBytes
		usedBytes, interval = measureHeap()-r.baseBytes, idleInterval
		next = max(next, usedBytes/blockBytes)
		if usedBytes-previousBytes < minGrowthBytes || usedBytes < minUsedBytes {
			continue
		}
		interval = activeInterval
		var mappings sync.WaitGroup
		for ; next < min((usedBytes+maxLeadBytes)/blockBytes, len(r.blocks)); next++ {
			address := r.blocks[next]
			mappings.Go(func() { populatePages(address, blockBytes) })
		}
		mappings.Wait()
	}
}
