package format

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"
)

// Each item of a chunk can be found and decoded without the others:
//
//	body = offset of an item in the body(2)... item...
//	item = uvarint(4 × encoding + flags) [uvarint(index in the append)] data
const (
	// ChunkHeaderBytes precede the body of a chunk.
	ChunkHeaderBytes = 13
	// MaxChunkItems bounds the items of a chunk.
	MaxChunkItems = 256
	// DecodeSlackBytes of capacity beyond the decoded items keep a buffer from growing.
	DecodeSlackBytes = len(deltaBuffer{})
	// maxDecodedChunkBytes bounds what a decoder allocates. It exceeds the largest append.
	maxDecodedChunkBytes = 16 << 20

	lengthOffset, decodedBytesOffset, versionOffset = 4, 8, 12
	chunkVersion                                    = 1

	itemOffsetBytes = 2
	flagEndsAppend  = 1
	flagHasIndex    = 2
	itemFlagCount   = 2
)

// The encodings of an item. The values are stored.
const (
	encodingNone = iota
	encodingS2
	// firstDeltaEncoding + n is a delta against the item with the ordinal n, which is no delta.
	firstDeltaEncoding
)

// Chunk is a group of items that is compressed and checksummed alone.
type Chunk []byte

// Item is the header of a row, or one event.
type Item struct {
	Data []byte
	// IndexInAppend and EndsAppend are zero for a header.
	IndexInAppend uint16
	EndsAppend    bool
}

// MeasureChunk returns the unverified length of the chunk whose first ChunkHeaderBytes are in header.
func MeasureChunk(header []byte) (int, error) {
	if len(header) < ChunkHeaderBytes || header[versionOffset] != chunkVersion || binary.LittleEndian.Uint32(header[lengthOffset:]) > maxDecodedChunkBytes {
		return 0, ErrCorrupt
	}
	return ChunkHeaderBytes + int(binary.LittleEndian.Uint32(header[lengthOffset:])), nil
}

// Verify returns ErrCorrupt unless c is exactly one intact chunk.
func (c Chunk) Verify() error {
	if length, err := MeasureChunk(c); err != nil || length != len(c) || binary.LittleEndian.Uint32(c) != crc32.Checksum(c[lengthOffset:], castagnoliTable) {
		return ErrCorrupt
	}
	return nil
}

// GetDecodedBytes returns the unverified length of the data of all items. It bounds what Decode appends to its buffer.
func (c Chunk) GetDecodedBytes() int {
	if len(c) < ChunkHeaderBytes {
		return 0
	}
	return int(min(binary.LittleEndian.Uint32(c[decodedBytesOffset:]), maxDecodedChunkBytes))
}

// Decode verifies c and appends its items to items. They alias either c or the bytes that it appends to buffer.
func (c Chunk) Decode(buffer []byte, items []Item) ([]byte, []Item, error) {
	var reader ChunkReader
	err := reader.Open(c)
	if err == nil {
		buffer = slices.Grow(buffer, c.GetDecodedBytes()+DecodeSlackBytes)
	}
	maxLength := len(buffer) + c.GetDecodedBytes()
	for ordinal := 0; err == nil && ordinal < reader.itemCount; ordinal++ {
		var item Item
		if len(buffer) > maxLength {
			err = ErrCorrupt
		} else if buffer, item, err = reader.ReadItem(buffer, uint8(ordinal)); err == nil {
			items = append(items, item)
		}
	}
	return buffer, items, err
}

// ChunkReader decodes single items of one chunk.
type ChunkReader struct {
	body         []byte
	decodedBytes int
	itemCount    int
	// base is the data of the item before baseEnd, unless that is 0.
	base, baseBuffer []byte
	baseEnd          int
}

// Open verifies c, which must not change while r is used. After an error r has no items.
func (r *ChunkReader) Open(c Chunk) error {
	err := c.Verify()
	if err != nil {
		c = nil
	}
	r.OpenUnverified(c)
	return err
}

// OpenUnverified is Open for a chunk that cannot be damaged. It loads no byte of an item that is not read.
func (r *ChunkReader) OpenUnverified(c Chunk) {
	if *r = (ChunkReader{baseBuffer: r.baseBuffer}); len(c) >= ChunkHeaderBytes+itemOffsetBytes {
		r.body, r.decodedBytes = slices.Clip(c[ChunkHeaderBytes:]), c.GetDecodedBytes()
		r.itemCount = min(min(int(binary.LittleEndian.Uint16(r.body)), len(r.body))/itemOffsetBytes, MaxChunkItems)
	}
}

// parseItem returns the item with its stored data, whose capacity reaches the end of the chunk.
func (r *ChunkReader) parseItem(ordinal int) (item Item, encoding int, isValid bool) {
	if ordinal >= r.itemCount {
		return Item{}, 0, false
	}
	start, end := int(binary.LittleEndian.Uint16(r.body[ordinal*itemOffsetBytes:])), len(r.body)
	if ordinal+1 < r.itemCount {
		end = int(binary.LittleEndian.Uint16(r.body[(ordinal+1)*itemOffsetBytes:]))
	}
	if start > end || end > len(r.body) {
		return Item{}, 0, false
	}
	fields := fieldReader{data: r.body[start:end]}
	flags := fields.readUvarint()
	if item.EndsAppend = flags&flagEndsAppend != 0; flags&flagHasIndex != 0 {
		item.IndexInAppend = uint16(fields.readUvarint())
	}
	item.Data = fields.data[fields.offset:]
	return item, int(flags >> itemFlagCount), !fields.failed && flags>>itemFlagCount < uint64(firstDeltaEncoding+ordinal)
}

// ReadItem returns an item that aliases either the chunk or the bytes that it appends to buffer.
func (r *ChunkReader) ReadItem(buffer []byte, ordinal uint8) ([]byte, Item, error) {
	item, encoding, isValid := r.parseItem(int(ordinal))
	start := len(buffer)
	switch {
	case !isValid:
	case encoding == encodingNone:
		item.Data = slices.Clip(item.Data)
		return buffer, item, nil
	case encoding == encodingS2:
		buffer, isValid = appendDecompressed(buffer, item.Data, r.decodedBytes)
	default:
		var length int
		if isValid = r.loadBase(encoding - firstDeltaEncoding); isValid {
			buffer = slices.Grow(buffer, len(deltaBuffer{}))
			length, isValid = applyDelta((*deltaBuffer)(buffer[start:cap(buffer)]), item.Data, r.base)
		}
		buffer = buffer[:start+length]
	}
	if !isValid {
		return buffer[:start], Item{}, ErrCorrupt
	}
	item.Data = slices.Clip(buffer[start:])
	return buffer, item, nil
}

// loadBase reports whether the item with ordinal is a valid base.
func (r *ChunkReader) loadBase(ordinal int) bool {
	if r.baseEnd == ordinal+1 {
		return true
	}
	item, encoding, isValid := r.parseItem(ordinal)
	if r.base, r.baseEnd = item.Data, 0; encoding == encodingS2 {
		r.baseBuffer, isValid = appendDecompressed(r.baseBuffer[:0], item.Data, maxDeltaItemBytes)
		r.base = r.baseBuffer
	}
	if isValid && encoding < firstDeltaEncoding {
		r.baseEnd = ordinal + 1
	}
	return r.baseEnd != 0
}

func appendDecompressed(buffer, compressed []byte, maxBytes int) (_ []byte, isValid bool) {
	length, err := s2.DecodedLen(compressed)
	if start := len(buffer); err == nil && length <= maxBytes {
		buffer = slices.Grow(buffer, length)[:start+length]
		_, err = s2.Decode(buffer[start:], compressed)
	}
	return buffer, err == nil && length <= maxBytes
}
