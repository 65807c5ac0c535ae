package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A block stores rows column by column. Each value is its difference from the
// column's minimum in a fixed number of bits, so a constant column takes no
// space and any value can be read without decoding its neighbours:
//
//	block = (minimum:u64 width:u8)*maxColumns packed* padding:u32 checksum:u32
const (
	columnHeaderBytes = 9
	blockHeaderBytes  = maxColumns * columnHeaderBytes
	// blockTrailerBytes keeps every 8-byte load inside the block.
	blockTrailerBytes = 8
	// maxPackedWidth is the widest value that one 8-byte load holds at any bit
	// offset. Wider columns take 64 bits, and so stay byte-aligned.
	maxPackedWidth = 56
	// maxBlockShift is the base-2 logarithm of the most rows in a block.
	maxBlockShift = 10
)

// appendBlock appends the encoding of rows, with its checksum left zero.
func appendBlock(buffer []byte, rows []row) []byte {
	start := len(buffer)
	maxSize := blockHeaderBytes + len(rows)*maxColumns*8 + blockTrailerBytes
	buffer = slices.Grow(buffer, maxSize)
	output, size := buffer[start:start+maxSize], blockHeaderBytes
	for column := range maxColumns {
		minimum, width := measureColumn(rows, column)
		binary.LittleEndian.PutUint64(output[column*columnHeaderBytes:], minimum)
		output[column*columnHeaderBytes+8] = byte(width)
		if width > 0 {
			packColumn(output[size:], rows, column, minimum, width)
		}
		size += getPackedSize(len(rows), width)
	}
	clear(output[size : size+blockTrailerBytes])
	return buffer[:start+size+blockTrailerBytes]
}

func getPackedSize(rowCount int, width uint) int { return (rowCount*int(width) + 7) / 8 }

// The loops over a column are not inlined: in their callers they run out of registers.
//
//go:noinline
func measureColumn(rows []row, column int) (minimum uint64, width uint) {
	minimum = rows[0][column]
	maximum := minimum
	for index := range rows {
		minimum, maximum = min(minimum, rows[index][column]), max(maximum, rows[index][column])
	}
	if width = uint(bits.Len64(maximum - minimum)); width > maxPackedWidth {
		width = 64
	}
	return minimum, width
}

// packColumn may overwrite the 8 bytes of output that follow the packed values.
func packColumn(output []byte, rows []row, column int, minimum uint64, width uint) {
	_ = rows[0][column] // Removes the bounds checks of column below.
	if width == 64 {
		for index := range rows {
			binary.LittleEndian.PutUint64(output[8*index:8*index+8:8*index+8], rows[index][column]-minimum)
		}
		return
	}
	// pending holds the bits of the incomplete byte at bitOffset.
	var pending uint64
	var bitOffset uint
	for index := range rows {
		shift, offset := bitOffset%8, bitOffset/8
		pending |= (rows[index][column] - minimum) << shift
		binary.LittleEndian.PutUint64(output[offset:offset+8:offset+8], pending)
		pending >>= (shift + width) & 56
		bitOffset += width
	}
}

// block gives random access to the rows of an encoded block.
type block struct {
	data    []byte
	columns [maxColumns]packedColumn
}

type packedColumn struct {
	minimum, mask    uint64
	bitOffset, width uint
}

// parseHeader points b at data, and reports whether that is a well-formed
// block of rowCount rows.
func (b *block) parseHeader(data []byte, rowCount int) bool {
	if len(data) < blockHeaderBytes {
		return false
	}
	size := blockHeaderBytes
	for column := range b.columns {
		header := data[column*columnHeaderBytes:][:columnHeaderBytes]
		packed := &b.columns[column]
		packed.minimum, packed.width = binary.LittleEndian.Uint64(header), uint(header[8])
		packed.mask, packed.bitOffset = 1<<packed.width-1, uint(size)*8
		size += getPackedSize(rowCount, packed.width)
	}
	b.data = data
	return size+blockTrailerBytes == len(data)
}

func (b *block) getValue(index, column int) uint64 {
	packed := &b.columns[column]
	return packed.minimum + loadBits(b.data, packed.bitOffset+uint(index)*packed.width)&packed.mask
}

func loadBits(data []byte, bitOffset uint) uint64 {
	return binary.LittleEndian.Uint64(data[bitOffset/8:bitOffset/8+8:bitOffset/8+8]) >> (bitOffset % 8)
}

// decodeRows fills rows with the first rows of the block.
func (b *block) decodeRows(rows []row) {
	for column := range b.columns {
		b.columns[column].unpackValues(b.data, rows, column)
	}
}

//go:noinline
func (c packedColumn) unpackValues(data []byte, rows []row, column int) {
	_ = rows[0][column] // Removes the bounds checks of column below.
	if c.width == 0 {
		for index := range rows {
			rows[index][column] = c.minimum
		}
		return
	}
	bitOffset := c.bitOffset
	for index := range rows {
		rows[index][column] = c.minimum + loadBits(data, bitOffset)&c.mask
		bitOffset += c.width
	}
}
