package format

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// Builder encodes blocks. It keeps its buffers, so only Finish allocates.
type Builder struct {
	// HasDerivableTags is the caller's promise that the tags of each event with a payload, except a tombstone, are the hashes of its names. Reset clears it.
	HasDerivableTags bool

	lease      uint64
	partitions []uint64
	types      []Fingerprint
	// typeIndexes is the inverse of types. lastTypeIndex spares most events its lookup.
	typeIndexes   map[Fingerprint]int
	lastTypeIndex int
	// tags and rows are encoded. chunks holds the finished chunks, and extents locates them in it.
	tags, rows, chunks, prefix []byte
	extents                    []ChunkExtent
	rowCount                   int
	lastSequence               uint64
	// A read without tags ships only the chunks of home rows, so those share none with other rows.
	homeChunk, otherChunk openChunk
	// takesLocations is set while each header and payload is the encoded location of an existing item.
	takesLocations bool
	// The remaining fields describe the latest row.
	usesHomeChunk          bool
	eventIndex, eventCount int
}

type openChunk struct {
	ChunkWriter
	index int
}

// Reset starts a block of lease for the bitmap partitions, which must not change until Finish.
func (b *Builder) Reset(lease uint64, partitions []uint64) {
	if b.typeIndexes == nil {
		b.typeIndexes = map[Fingerprint]int{}
	}
	clear(b.typeIndexes)
	b.lease, b.partitions, b.rowCount, b.lastSequence = lease, partitions, 0, 0
	b.types, b.tags, b.rows, b.chunks, b.extents = b.types[:0], b.tags[:0], b.rows[:0], b.chunks[:0], b.extents[:0]
	b.homeChunk.dropItems()
	b.otherChunk.dropItems()
	b.HasDerivableTags, b.homeChunk.ShouldCompress, b.otherChunk.ShouldCompress = false, true, true
}

// GetRowCount returns the number of rows since Reset.
func (b *Builder) GetRowCount() int { return b.rowCount }

// AddRow starts a row, whose Sequence must exceed the previous one and 0. header is its opaque first item, or empty.
// row.EventCount calls of AddEvent must follow.
func (b *Builder) AddRow(row RowHeader, header []byte) {
	flags := uint64(row.EventCount) << rowFlagCount
	if row.HasKey {
		flags |= flagKey
	}
	if len(header) > 0 {
		flags |= flagHeader
	}
	rows := binary.AppendUvarint(binary.AppendUvarint(b.rows, row.Sequence-b.lastSequence), flags)
	if row.HasKey {
		rows = binary.LittleEndian.AppendUint64(AppendFingerprints(rows, row.Key), row.Digest)
	}
	b.usesHomeChunk = row.isHomeIn(b.partitions)
	if len(header) > 0 {
		rows = b.addItem(rows, Item{Data: header})
	}
	if row.EventCount > 0 {
		rows = binary.AppendUvarint(rows, uint64(row.Home))
	}
	b.rows, b.rowCount, b.lastSequence, b.eventIndex, b.eventCount = rows, b.rowCount+1, row.Sequence, 0, row.EventCount
}

// AddEvent adds the next event of the row. tags are all of its tags, without repetitions.
// payload is opaque. It may be empty unless the block covers the row's home.
func (b *Builder) AddEvent(eventType Fingerprint, quantity int64, tags []Fingerprint, payload []byte) {
	b.tags, b.HasDerivableTags = AppendFingerprints(b.tags, tags...), b.HasDerivableTags && len(payload) > 0 && !eventType.IsErasureType()
	rows := binary.AppendUvarint(binary.AppendVarint(binary.AppendUvarint(b.rows, uint64(b.indexType(eventType))), quantity), uint64(len(tags)))
	if b.eventIndex++; len(payload) == 0 {
		b.rows = append(rows, 0)
	} else {
		b.rows = b.addItem(rows, Item{Data: payload, IndexInAppend: uint16(b.eventIndex - 1), EndsAppend: b.eventIndex == b.eventCount})
	}
}

func (b *Builder) indexType(eventType Fingerprint) int {
	if b.lastTypeIndex < len(b.types) && b.types[b.lastTypeIndex] == eventType {
		return b.lastTypeIndex
	}
	index, found := b.typeIndexes[eventType]
	if !found {
		index, b.typeIndexes[eventType], b.types = len(b.types), len(b.types), append(b.types, eventType)
	}
	b.lastTypeIndex = index
	return index
}

// addItem adds item to a chunk, and appends its location to rows.
func (b *Builder) addItem(rows []byte, item Item) []byte {
	if b.takesLocations {
		return append(rows, item.Data...)
	}
	chunk := &b.otherChunk
	if b.usesHomeChunk {
		chunk = &b.homeChunk
	}
	if chunk.IsFull(len(item.Data)) {
		b.finishChunk(chunk)
	}
	if chunk.IsEmpty() {
		chunk.index, b.extents = len(b.extents), append(b.extents, ChunkExtent{})
	}
	return append(binary.AppendUvarint(rows, uint64(chunk.index+1)), chunk.AddItem(item))
}

func (b *Builder) finishChunk(chunk *openChunk) {
	if start := len(b.chunks); !chunk.IsEmpty() {
		b.chunks = chunk.AppendChunk(b.chunks)
		b.extents[chunk.index] = ChunkExtent{uint32(start), uint32(len(b.chunks) - start)}
	}
}

// Finish returns the block, or nil if it has no row. Reset must precede the next row.
func (b *Builder) Finish() Block {
	if b.rowCount == 0 {
		return nil
	}
	b.finishChunk(&b.homeChunk)
	b.finishChunk(&b.otherChunk)
	columns := b.encodeColumns(len(b.chunks))
	b.tags = appendTagColumn(b.tags[:0], b.tags)
	// Unlike slices.Concat, bytes.Join does not clear its result first.
	return bytes.Join([][]byte{columns, b.chunks, b.tags}, nil)
}

// encodeColumns returns the block up to its chunks, which is valid until the next call.
func (b *Builder) encodeColumns(chunkBytes int) []byte {
	prefix := append(b.prefix[:0], make([]byte, BlockHeaderBytes)...)
	prefix = binary.AppendUvarint(binary.AppendUvarint(prefix, b.lease), uint64(len(b.partitions)))
	for _, word := range b.partitions {
		prefix = binary.LittleEndian.AppendUint64(prefix, word)
	}
	prefix = AppendFingerprints(binary.AppendUvarint(prefix, uint64(len(b.types))), b.types...)
	prefix = binary.AppendUvarint(binary.AppendUvarint(prefix, uint64(chunkBytes)), uint64(len(b.extents)))
	for _, extent := range b.extents {
		prefix = binary.AppendUvarint(binary.AppendUvarint(prefix, uint64(extent.Offset)), uint64(extent.Length))
	}
	flaggedCount := uint64(len(b.tags) / FingerprintBytes * 2)
	if b.HasDerivableTags {
		flaggedCount++
	}
	b.prefix = append(binary.AppendUvarint(binary.AppendUvarint(prefix, flaggedCount), uint64(b.rowCount)), b.rows...)
	putBlockHeader(b.prefix)
	return b.prefix
}

// putBlockHeader takes a block without its chunks.
func putBlockHeader(block []byte) {
	columns := block[BlockHeaderBytes:]
	block[0] = BlockVersion
	binary.LittleEndian.PutUint32(block[1:], uint32(len(columns)))
	binary.LittleEndian.PutUint32(block[5:], crc32.Checksum(columns, castagnoliTable))
}
