package format

import (
	"encoding/binary"
	"errors"
)

// ErrChunkGrows reports a chunk that is larger without some of its items, because others were compressed against those.
// The block must then keep its rows: only they show a later purge that it has such items.
var ErrChunkGrows = errors.New("a chunk does not fit its extent without the removed items")

// RowFate is what RemoveRows does to a row.
type RowFate uint8

const (
	// RowKept leaves the row as it is.
	RowKept RowFate = iota
	// RowUnstored empties a row that none of the remaining partitions stores.
	RowUnstored
	// RowRemoved empties a row, and sets its IsRemoved.
	RowRemoved
)

// RemoveRows returns a block of the same length for partitions, a subset of c.Partitions, in which zeros replace the keys, events and
// items of some rows. c holds the columns of b with their tags, and fates has an element for each row. All rows keep their indexes, and all chunks their offsets.
func (b Block) RemoveRows(c *Columns, partitions []uint64, fates []RowFate) (Block, error) {
	builder := Builder{takesLocations: true}
	builder.Reset(c.Lease, partitions)
	builder.HasDerivableTags = c.HasDerivableTags
	for _, eventType := range c.Types {
		builder.indexType(eventType)
	}
	isKept := make([][MaxChunkItems]bool, len(c.Chunks))
	keepItem := func(location ItemLocation) []byte {
		if location == 0 {
			return nil
		}
		isKept[location.GetChunkIndex()][location.GetOrdinal()] = true
		return append(binary.AppendUvarint(nil, uint64(location.GetChunkIndex()+1)), location.GetOrdinal())
	}
	for index := range c.Rows {
		switch row := &c.Rows[index]; {
		case row.IsRemoved || fates[index] == RowRemoved && (row.HasKey || row.EventCount > 0):
			builder.AddRow(RowHeader{Sequence: row.Sequence}, binary.AppendUvarint([]byte{0}, uint64(max(row.EventCount, int(row.RemovedEventCount)))))
		case fates[index] != RowKept:
			builder.AddRow(RowHeader{Sequence: row.Sequence}, nil)
		default:
			builder.AddRow(row.RowHeader, keepItem(row.Header))
			for _, event := range c.GetEvents(row) {
				builder.AddEvent(c.Types[event.TypeIndex], event.Quantity, c.GetTags(&event), keepItem(event.Payload))
			}
		}
	}
	result, chunksStart := make(Block, len(b)), BlockHeaderBytes+binary.LittleEndian.Uint32(b[1:])
	for index, extent := range c.Chunks {
		chunk, err := b.GetChunk(extent).keepItems(&isKept[index])
		if err != nil {
			return nil, err
		}
		if len(chunk) > int(extent.Length) {
			return nil, ErrChunkGrows
		}
		copy(result[extent.Offset:], chunk)
		builder.extents = append(builder.extents, ChunkExtent{extent.Offset - chunksStart, extent.Length})
	}
	// No field has grown, and the mark of a removed row is shorter than a key or an event.
	columns := builder.encodeColumns(c.chunksEnd - int(chunksStart))
	if len(columns) > int(chunksStart) {
		return nil, ErrCorrupt
	}
	copy(result, columns)
	putBlockHeader(result[:chunksStart])
	copy(result[c.chunksEnd:], appendTagColumn(nil, builder.tags))
	return result, nil
}

// keepItems returns a chunk in which all other items are empty.
func (c Chunk) keepItems(isKept *[MaxChunkItems]bool) (Chunk, error) {
	_, items, err := c.Decode(nil, nil)
	keptEnd, isChanged := 0, false
	for ordinal, item := range items {
		if isKept[ordinal] {
			keptEnd = ordinal + 1
		} else {
			items[ordinal], isChanged = Item{}, isChanged || len(item.Data) > 0
		}
	}
	if err != nil || !isChanged {
		return c, err
	}
	return encodeChunk(items[:keptEnd]), nil
}
