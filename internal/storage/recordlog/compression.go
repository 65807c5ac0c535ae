package recordlog

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

// Each blockBytes of content are compressed separately with S2, or stored
// unchanged if they do not shrink. Larger blocks save little, but each event read
// would decompress more, and each flipped bit would damage more. A compressed
// block ends with its hashStructure. journal/compressed-segments.md has the measurements.

// damagedByte is not zero, which would pass as padding.
const damagedByte = 0xa5

var maxEncodedBlockBytes = s2.MaxEncodedLen(blockBytes)

// compressBlock puts the stored form of block into buffer, which has at least
// maxEncodedBlockBytes, and returns its length.
func compressBlock(buffer, block []byte) int {
	if length := len(s2.Encode(buffer, block)) + checksumBytes; length < len(block) {
		binary.LittleEndian.PutUint32(buffer[length-checksumBytes:], hashStructure(buffer[:length]))
		return length
	}
	return copy(buffer, block)
}

// decompressBlock returns len(buffer) bytes. A malformed or missing block reads as
// damagedByte, so that it fails checksums like any other damage.
func decompressBlock(buffer, stored []byte) []byte {
	if len(stored) == len(buffer) {
		return stored
	}
	encoded := stored[:max(0, len(stored)-checksumBytes)]
	// A damaged length must not make the decoder allocate.
	if size, _ := s2.DecodedLen(encoded); size == len(buffer) && hashStructure(stored) == binary.LittleEndian.Uint32(stored[len(encoded):]) {
		if _, err := s2.Decode(buffer, encoded); err == nil {
			return buffer
		}
	}
	return bytes.Repeat([]byte{damagedByte}, len(buffer))
}

// compressInPlace returns the stored blocks of content, and the end of each.
func compressInPlace(content []byte) (stored []byte, ends []uint32) {
	stored, scratch := content[:0], make([]byte, maxEncodedBlockBytes)
	for block := range slices.Chunk(content, blockBytes) {
		stored = append(stored, scratch[:compressBlock(scratch, block)]...)
		ends = append(ends, uint32(len(stored)))
	}
	return stored, ends
}

// blockOffsets holds the offset of each stored block, and the end of the last.
// The log's writer extends those of its segment, and never changes a durable block's.
type blockOffsets = atomic.Pointer[[]uint32]

func newBlockOffsets(offsets []uint32) *blockOffsets {
	published := new(blockOffsets)
	published.Store(&offsets)
	return published
}

// compressedContent reads stored blocks.
type compressedContent struct {
	stored  io.ReaderAt
	offsets *blockOffsets
	// frames is nil unless each block is in a frame.
	frames    *frameCodec
	unlocated *unlocatedFrames
	// lastBlockDeficit is the amount by which the last block is shorter than blockBytes.
	lastBlockDeficit int64
}

type decompressionScratch struct {
	stored []byte
	block  [blockBytes]byte
}

var decompressionScratches = sync.Pool{New: func() any { return new(decompressionScratch) }}

func (c *compressedContent) getSize() int64 {
	return int64(len(*c.offsets.Load())-1)*blockBytes - c.lastBlockDeficit
}

// ReadAt implements io.ReaderAt with one read of the stored blocks.
func (c *compressedContent) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if err := c.unlocated.checkLocated(c.stored, offset/blockBytes, (offset+int64(len(buffer))-1)/blockBytes, (*unlocatedRange).selectNextBlock); err != nil {
		return 0, err
	}
	offsets := *c.offsets.Load()
	size := int64(len(offsets)-1)*blockBytes - c.lastBlockDeficit
	if len(buffer) == 0 || offset+int64(len(buffer)) > size {
		return 0, io.ErrUnexpectedEOF
	}
	first, last := offset/blockBytes, (offset+int64(len(buffer))-1)/blockBytes
	scratch := decompressionScratches.Get().(*decompressionScratch)
	defer decompressionScratches.Put(scratch)
	start, end := offsets[first], offsets[last+1]
	scratch.stored = slices.Grow(scratch.stored[:0], int(end-start))[:end-start]
	if err := readFull(c.stored, scratch.stored, int64(start)); err != nil {
		return 0, err
	}
	for index := first; index <= last; index++ {
		block := scratch.stored[offsets[index]-start : offsets[index+1]-start]
		if c.frames != nil {
			_, block = c.frames.decodeFrame(offsets[index], block)
		}
		block = decompressBlock(scratch.block[:min(blockBytes, size-index*blockBytes)], block)
		count += copy(buffer[count:], block[(offset+int64(count))%blockBytes:])
	}
	return count, nil
}
