package format

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
)

// In the columns, every number is a uvarint unless it has a size, and every list starts with its length:
//
//	columns  = lease [partition word(8)] [type(16)] length of the chunks, [chunk offset, chunk length] 2 × tag count + HasDerivableTags, [row]
//	row      = sequence difference, 4 × event count + flags, [key(16) digest(8)] [location] [home event...]
//	event    = type index, zigzag quantity, tag count, location
//	location = 0 | 1 + chunk index, item ordinal(1)
//
// A chunk's offset counts from the end of the columns. The events take their tags from the list in order.
// A header with the location 0 marks a removed row, and its former event count follows. Zeros may follow the rows, each chunk and the tags.
const (
	// BlockVersion is the first byte of a block.
	BlockVersion = 1
	// BlockHeaderBytes precede the columns.
	BlockHeaderBytes = 9

	flagKey      = 1
	flagHeader   = 2
	rowFlagCount = 2
)

// Block holds the rows of one epoch for a set of partitions. A row is one append.
type Block []byte

// ItemLocation names an item of a block. The zero value names none.
type ItemLocation uint32

func newItemLocation(chunkIndex int, ordinal uint8) ItemLocation {
	return ItemLocation(chunkIndex+1)<<8 | ItemLocation(ordinal)
}

// GetChunkIndex returns an index into Columns.Chunks.
func (l ItemLocation) GetChunkIndex() int { return int(l>>8) - 1 }

// GetOrdinal returns the index of the item in its chunk.
func (l ItemLocation) GetOrdinal() uint8 { return uint8(l) }

// RowHeader describes one append.
type RowHeader struct {
	// Sequence names the attempt within the block's lease.
	Sequence uint64
	// Key and Digest are valid if HasKey is set, which requires that the block covers the key's partition.
	Key    Fingerprint
	Digest uint64
	// EventCount is 0 if the block holds only the key.
	EventCount int
	// Home is the partition that serves the events in reads without tags. Its block has their payloads.
	Home   uint16
	HasKey bool
	// IsRemoved marks a row that RemoveRows has emptied although the block's partitions may store it.
	IsRemoved bool
	// RemovedEventCount is the former EventCount of such a row.
	RemovedEventCount uint16
}

func (r *RowHeader) isHomeIn(partitions []uint64) bool {
	return r.EventCount > 0 && int(r.Home/64) < len(partitions) && partitions[r.Home/64]>>(r.Home%64)&1 != 0
}

// Row is a decoded row.
type Row struct {
	RowHeader
	// FirstEvent is an index into Columns.Events.
	FirstEvent uint32
	Header     ItemLocation
}

// Event is what an index needs of one event.
type Event struct {
	Quantity int64
	// TypeIndex is an index into Columns.Types. The tags are Columns.Tags[FirstTag:TagEnd].
	TypeIndex, FirstTag, TagEnd uint32
	// Payload is 0 if only the row's home has the payload.
	Payload ItemLocation
}

// ChunkExtent locates a chunk from the start of its block.
type ChunkExtent struct{ Offset, Length uint32 }

// Columns is a decoded block without its chunks. It does not alias the block.
type Columns struct {
	Lease uint64
	// Partitions is a bitmap. For each of its rows, the block has all that these partitions store.
	Partitions []uint64
	Types      []Fingerprint
	Chunks     []ChunkExtent
	// Tags is nil for a block that TrimTags has shortened, until DeriveTags.
	Tags []Fingerprint
	// Rows is in ascending order of Sequence.
	Rows   []Row
	Events []Event
	// HasDerivableTags says that each event has a payload, and that its tags are the hashes of the names there, in their order.
	HasDerivableTags bool

	tagCount, chunksEnd int
}

// GetEvents returns the events of row.
func (c *Columns) GetEvents(row *Row) []Event { return c.Events[row.FirstEvent:][:row.EventCount] }

// IsHomeOf reports whether row has events, and the block covers its home.
func (c *Columns) IsHomeOf(row *Row) bool { return row.isHomeIn(c.Partitions) }

// GetTags returns all tags of event, also those of other partitions.
func (c *Columns) GetTags(event *Event) []Fingerprint {
	return c.Tags[event.FirstTag:event.TagEnd:event.TagEnd]
}

// GetChunk returns the unverified chunk at extent, which it no longer fills after an erasure.
func (b Block) GetChunk(extent ChunkExtent) Chunk {
	chunk := Chunk(b[extent.Offset:][:extent.Length:extent.Length])
	if length, err := MeasureChunk(chunk); err == nil && length < len(chunk) {
		return chunk[:length:length]
	}
	return chunk
}

// Decode verifies and decodes the columns of b, reusing the memory of c. It verifies no chunk.
func (b Block) Decode(c *Columns) error {
	if len(b) < BlockHeaderBytes || uint64(binary.LittleEndian.Uint32(b[1:])) > uint64(len(b)-BlockHeaderBytes) {
		return ErrCorrupt
	}
	if b[0] != BlockVersion {
		return fmt.Errorf("block has version %d, but this binary reads version %d", b[0], BlockVersion)
	}
	chunksStart := BlockHeaderBytes + int(binary.LittleEndian.Uint32(b[1:]))
	fields := fieldReader{data: b[BlockHeaderBytes:chunksStart]}
	fields.require(binary.LittleEndian.Uint32(b[5:]) == crc32.Checksum(fields.data, castagnoliTable))
	c.Lease, c.Partitions, c.Chunks = fields.readUvarint(), c.Partitions[:0], c.Chunks[:0]
	for range fields.readCount(8) {
		c.Partitions = append(c.Partitions, fields.readFixed64())
	}
	c.Types = fields.readFingerprints(c.Types)
	c.chunksEnd = chunksStart + fields.readBelow(len(b)-chunksStart+1)
	for range fields.readCount(2) {
		offset := chunksStart + fields.readBelow(c.chunksEnd-chunksStart)
		c.Chunks = append(c.Chunks, ChunkExtent{uint32(offset), uint32(fields.readBelow(c.chunksEnd - offset + 1))})
	}
	flaggedCount := fields.readBelow(math.MaxInt32)
	c.tagCount, c.HasDerivableTags = flaggedCount/2, flaggedCount%2 != 0
	c.decodeRows(&fields)
	if fields.failed || len(bytes.TrimLeft(fields.data[fields.offset:], "\x00")) > 0 {
		return ErrCorrupt
	}
	return c.decodeTagColumn(b[c.chunksEnd:])
}

func (c *Columns) decodeRows(fields *fieldReader) {
	rowCount := fields.readCount(2)
	c.Rows, c.Events = slices.Grow(c.Rows[:0], rowCount)[:rowCount], slices.Grow(c.Events[:0], rowCount)
	var sequence uint64
	var tagEnd uint32
	for index := range c.Rows {
		next := sequence + fields.readUvarint()
		fields.require(next > sequence)
		sequence = next
		flags := fields.readBelow(len(fields.data) << rowFlagCount)
		row := &c.Rows[index]
		*row = Row{}
		row.Sequence, row.EventCount, row.FirstEvent = sequence, flags>>rowFlagCount, uint32(len(c.Events))
		if row.HasKey = flags&flagKey != 0; row.HasKey {
			row.Key, row.Digest = Fingerprint{fields.readFixed64(), fields.readFixed64()}, fields.readFixed64()
		}
		if flags&flagHeader != 0 {
			row.Header = c.readLocation(fields)
			if row.IsRemoved = row.Header == 0; row.IsRemoved {
				row.RemovedEventCount = uint16(fields.readBelow(math.MaxUint16 + 1))
			}
		}
		if row.EventCount > 0 {
			row.Home = uint16(fields.readBelow(math.MaxUint16 + 1))
		}
		for count := 0; count < row.EventCount && !fields.failed; count++ {
			typeIndex, quantity := fields.readBelow(len(c.Types)), fields.readUvarint()
			firstTag := tagEnd
			tagEnd += uint32(fields.readBelow(c.tagCount - int(tagEnd) + 1))
			c.Events = append(c.Events, Event{int64(quantity>>1) ^ -int64(quantity&1), uint32(typeIndex), firstTag, tagEnd, c.readLocation(fields)})
		}
	}
}

func (c *Columns) readLocation(fields *fieldReader) ItemLocation {
	number := fields.readBelow(len(c.Chunks) + 1)
	if number == 0 || fields.offset == len(fields.data) {
		fields.require(number == 0)
		return 0
	}
	fields.offset++
	return newItemLocation(number-1, fields.data[fields.offset-1])
}
