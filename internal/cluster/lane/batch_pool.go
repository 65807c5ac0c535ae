package lane

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Batches are reused by size class. Columns then rarely grow, and a small batch never holds the memory of a large one.

const (
	// Class i is for up to minClassBytes<<i of encoded requests.
	minClassBytes  = 512
	sizeClassCount = 8
	// typicalRequestBytes sizes the columns of a new batch.
	typicalRequestBytes = 384
	// maxMemoryFactor times the bytes of its class bound the memory of a batch that is reused.
	maxMemoryFactor = 12
)

var freeBatches [sizeClassCount]sync.Pool

// takeBatch returns an empty batch for requests of about expectedBytes.
func takeBatch(expectedBytes int) *batch {
	class := min(bits.Len(uint(max(expectedBytes-1, 0)/minClassBytes)), sizeClassCount-1)
	if b, isFree := freeBatches[class].Get().(*batch); isFree {
		return b
	}
	rowCount := minClassBytes << class / typicalRequestBytes
	guardCount := rowCount*9/4 + 1
	return &batch{
		sizeClass: class, rows: make([]row, 0, rowCount), payload: make([]byte, 0, minClassBytes<<class),
		events: make([]protocol.EventSummary, 0, rowCount), guards: make([]protocol.Guard, 0, guardCount), ranges: make([]guardRange, 0, guardCount),
		partitions: make([]protocol.PartitionID, 0, 4*rowCount), names: fingerprinter{column: make([]protocol.Fingerprint, 0, 6*rowCount+1)},
		results: make([]backend.BatchedResult, 0, rowCount),
	}
}

func measureColumn[T any](column []T) int { return cap(column) * int(unsafe.Sizeof(column[0])) }

func (b *batch) recycleMemory() {
	byteCount := measureColumn(b.rows) + measureColumn(b.payload) + measureColumn(b.events) + measureColumn(b.guards) + measureColumn(b.names.column) +
		measureColumn(b.members.integers) + measureColumn(b.members.dependencies)
	if byteCount > maxMemoryFactor*minClassBytes<<b.sizeClass {
		return
	}
	b.BatchSource, b.entry = backend.BatchSource{}, entry{}
	b.rows, b.payload, b.events, b.guards = b.rows[:0], b.payload[:0], b.events[:0], b.guards[:0]
	b.ranges, b.ownTotals, b.partitions = b.ranges[:0], b.ownTotals[:0], b.partitions[:0]
	b.members.resetColumns()
	freeBatches[b.sizeClass].Put(b)
}
