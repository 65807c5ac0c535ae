package format

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
)

// The decoded body of a chunk is a series of items:
//
//	item = uvarint(length) uvarint(2 × index in the append + 1 if it ends the append) data
const (
	// ChunkHeaderBytes precede the body of a chunk.
	ChunkHeaderBytes = 9
	// TargetChunkBytes of items end a chunk.
	TargetChunkBytes = 4000
	// MaxChunkItems bounds the items of a chunk.
	MaxChunkItems = 256
	// maxDecodedChunkBytes bounds what a decoder allocates. It exceeds the largest append.
	maxDecodedChunkBytes = 16 << 20
)

// The codecs of a chunk's body. The values are stored.
const (
	codecNone = 0
	codecS2   = 1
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

// ChunkWriter collects the items of one chunk. Its zero value is empty.
type ChunkWriter struct {
	body      []byte
	itemCount int
}

// AddItem returns the ordinal of item. The chunk must not be full.
func (w *ChunkWriter) AddItem(item Item) uint8 {
	bounds := uint64(item.IndexInAppend) << 1
	if item.EndsAppend {
		bounds++
	}
	w.body = append(binary.AppendUvarint(binary.AppendUvarint(w.body, uint64(len(item.Data))), bounds), item.Data...)
	w.itemCount++
	return uint8(w.itemCount - 1)
}

// IsEmpty reports whether the chunk has no item.
func (w *ChunkWriter) IsEmpty() bool { return w.itemCount == 0 }

// IsFull reports whether the chunk must end before an item of itemBytes.
func (w *ChunkWriter) IsFull(itemBytes int) bool {
	return w.itemCount == MaxChunkItems || w.itemCount > 0 && len(w.body)+itemBytes > TargetChunkBytes
}

// AppendChunk appends the chunk to buffer, and empties w.
func (w *ChunkWriter) AppendChunk(buffer []byte, shouldCompress bool) []byte {
	start := len(buffer)
	buffer = append(slices.Grow(buffer, ChunkHeaderBytes+s2.MaxEncodedLen(len(w.body))), make([]byte, ChunkHeaderBytes)...)
	length := len(w.body)
	if shouldCompress {
		length = len(s2.Encode(buffer[len(buffer):cap(buffer)], w.body))
	}
	if length < len(w.body) {
		buffer = buffer[:len(buffer)+length]
		buffer[start+ChunkHeaderBytes-1] = codecS2
	} else {
		buffer = append(buffer, w.body...)
	}
	putChunkHeader(buffer[start:])
	w.body, w.itemCount = w.body[:0], 0
	return buffer
}

func putChunkHeader(chunk []byte) {
	binary.LittleEndian.PutUint32(chunk[4:], uint32(len(chunk)-ChunkHeaderBytes))
	binary.LittleEndian.PutUint32(chunk, crc32.Checksum(chunk[4:], castagnoliTable))
}

// MeasureChunk returns the unverified length of the chunk whose first ChunkHeaderBytes are in header.
func MeasureChunk(header []byte) (int, error) {
	if len(header) < ChunkHeaderBytes || binary.LittleEndian.Uint32(header[4:]) > maxDecodedChunkBytes {
		return 0, ErrCorrupt
	}
	return ChunkHeaderBytes + int(binary.LittleEndian.Uint32(header[4:])), nil
}

// Verify returns ErrCorrupt unless c is exactly one intact chunk.
func (c Chunk) Verify() error {
	if length, err := MeasureChunk(c); err != nil || length != len(c) || binary.LittleEndian.Uint32(c) != crc32.Checksum(c[4:], castagnoliTable) {
		return ErrCorrupt
	}
	return nil
}

// GetDecodedBytes returns the unverified number of bytes that Decode appends to its buffer.
func (c Chunk) GetDecodedBytes() int {
	if len(c) < ChunkHeaderBytes || c[ChunkHeaderBytes-1] != codecS2 {
		return 0
	}
	length, _ := s2.DecodedLen(c[ChunkHeaderBytes:]) // Decode reports a malformed length.
	return min(length, maxDecodedChunkBytes)
}

// Decode verifies c and appends its items to items. They alias either c or the bytes that it appends to buffer.
func (c Chunk) Decode(buffer []byte, items []Item) ([]byte, []Item, error) {
	buffer, body, err := c.DecodeBody(buffer)
	if err == nil {
		items, _, err = body.AppendItems(items, math.MaxInt)
	}
	return buffer, items, err
}

// Body is a series of items.
type Body []byte

// DecodeBody verifies c. Its body aliases either c or the bytes that it appends to buffer.
func (c Chunk) DecodeBody(buffer []byte) ([]byte, Body, error) {
	if err := c.Verify(); err != nil {
		return buffer, nil, err
	}
	body := []byte(c[ChunkHeaderBytes:])
	switch c[ChunkHeaderBytes-1] {
	case codecNone:
	case codecS2:
		start, length := len(buffer), c.GetDecodedBytes()
		if length == maxDecodedChunkBytes {
			return buffer, nil, ErrCorrupt
		}
		buffer = slices.Grow(buffer, length)[:start+length]
		if _, err := s2.Decode(buffer[start:], body); err != nil {
			return buffer[:start], nil, ErrCorrupt
		}
		body = buffer[start:]
	default:
		return buffer, nil, ErrCorrupt
	}
	return buffer, body, nil
}

// AppendItems appends the first items of b until items has maxCount, and returns the rest of b.
func (b Body) AppendItems(items []Item, maxCount int) ([]Item, Body, error) {
	fields := fieldReader{data: b}
	for fields.offset < len(b) && len(items) < maxCount {
		length, bounds := fields.readUvarint(), fields.readUvarint()
		items = append(items, Item{Data: fields.readBytes(length), IndexInAppend: uint16(bounds >> 1), EndsAppend: bounds&1 != 0})
	}
	if fields.failed {
		return items, nil, ErrCorrupt
	}
	return items, b[fields.offset:], nil
}
