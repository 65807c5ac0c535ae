package blockstore

import (
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// spanBytesPerRow covers a row that has a run of its own.
const spanBytesPerRow = runHeaderBytes + 8

// partitionSizes has, by ID, an estimate of the log that a copy of that partition alone would write.
// It counts items uncompressed, and rows whether they commit or not, so it errs on the large side.
type partitionSizes []uint64

// Code implements protocol.Codable.
func (s *partitionSizes) Code(c *protocol.Codec) {
	protocol.CodeSlice(c, s, func(size *uint64, c *protocol.Codec) { c.Uvarint(size) })
}

// sizeCounter adds blocks to sizes.
type sizeCounter struct {
	sizes partitionSizes
	// itemBytes is indexed by chunk. countedRows has, for each partition, the latest value of rowNumber that it has counted.
	itemBytes, countedRows []uint64
	rowNumber              uint64
}

// restoreSizes takes those of a checkpoint, which may be nil.
func (s *sizeCounter) restoreSizes(stored partitionSizes, partitionCount int) {
	s.sizes, s.countedRows = make(partitionSizes, partitionCount), make([]uint64, partitionCount)
	copy(s.sizes, stored)
}

func (s *sizeCounter) retainPartitions(partitions protocol.PartitionSet) {
	for id := range s.sizes {
		if !partitions.Contains(protocol.PartitionID(id)) {
			s.sizes[id] = 0
		}
	}
}

// addBlock gives each item an equal share of its chunk, and each row one of the columns.
func (s *sizeCounter) addBlock(encoded format.Block, block *format.Columns, hasher protocol.Hasher) {
	s.itemBytes = append(s.itemBytes[:0], make([]uint64, len(block.Chunks))...)
	countItem := func(item format.ItemLocation) {
		if item != 0 {
			s.itemBytes[item.GetChunkIndex()]++
		}
	}
	for index := range block.Rows {
		countItem(block.Rows[index].Header)
	}
	for index := range block.Events {
		countItem(block.Events[index].Payload)
	}
	columnBytes := len(encoded)
	for index, extent := range block.Chunks {
		s.itemBytes[index] = uint64(max(int(extent.Length), encoded.GetChunk(extent).GetDecodedBytes()))/max(s.itemBytes[index], 1) + 1
		columnBytes -= int(extent.Length)
	}
	getItemBytes := func(item format.ItemLocation) uint64 {
		if item == 0 {
			return 0
		}
		return s.itemBytes[item.GetChunkIndex()]
	}
	fixedBytes := uint64(max(columnBytes, 0)/len(block.Rows)) + spanBytesPerRow
	for index := range block.Rows {
		row := &block.Rows[index]
		events, rowBytes := block.GetEvents(row), fixedBytes+getItemBytes(row.Header)
		for number := range events {
			rowBytes += getItemBytes(events[number].Payload)
		}
		s.rowNumber++
		addRow := func(id protocol.PartitionID) {
			if protocol.PartitionSet(block.Partitions).Contains(id) && int(id) < len(s.sizes) && s.countedRows[id] != s.rowNumber {
				s.countedRows[id], s.sizes[id] = s.rowNumber, s.sizes[id]+rowBytes
			}
		}
		if row.HasKey {
			addRow(hasher.GetPartition(protocol.Fingerprint(row.Key)))
		}
		if len(events) > 0 {
			addRow(protocol.PartitionID(row.Home))
			for _, tag := range block.Tags[events[0].FirstTag:events[len(events)-1].TagEnd] {
				addRow(hasher.GetPartition(protocol.Fingerprint(tag)))
			}
		}
	}
}
