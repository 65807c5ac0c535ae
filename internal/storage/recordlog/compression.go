package recordlog

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// compressionBlockBytes is the content that one S2 block holds. Larger blocks
// save little, but each event read would decompress more, and each flipped bit
// would damage more. Blocks have no checksum, since entries and events do.
// journal/compressed-segments.md has the measurements.
const compressionBlockBytes = 4 << 10

// damagedByte is not zero, which would pass as padding.
const damagedByte = 0xa5

// compressInPlace returns the stored blocks of content, and the end of each. A
// block that does not shrink is stored unchanged.
func compressInPlace(content []byte) (stored []byte, ends []uint32) {
	stored, scratch := content[:0], make([]byte, s2.MaxEncodedLen(compressionBlockBytes))
	for block := range slices.Chunk(content, compressionBlockBytes) {
		if compressed := s2.Encode(scratch, block); len(compressed) < len(block) {
			block = compressed
		}
		stored = append(stored, block...)
		ends = append(ends, uint32(len(stored)))
	}
	return stored, ends
}

// compressedContent reads the result of compressInPlace.
type compressedContent struct {
	stored io.ReaderAt
	ends   []uint32
	size   int64
}

type decompressionScratch struct {
	stored []byte
	block  [compressionBlockBytes]byte
}

var decompressionScratches = sync.Pool{New: func() any { return new(decompressionScratch) }}

func (c *compressedContent) getStart(block int64) uint32 {
	if block == 0 {
		return 0
	}
	return c.ends[block-1]
}

// ReadAt implements io.ReaderAt with one read of the stored blocks.
func (c *compressedContent) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	} else if offset+int64(len(buffer)) > c.size {
		return 0, io.ErrUnexpectedEOF
	}
	first, last := offset/compressionBlockBytes, (offset+int64(len(buffer))-1)/compressionBlockBytes
	scratch := decompressionScratches.Get().(*decompressionScratch)
	defer decompressionScratches.Put(scratch)
	start := c.getStart(first)
	scratch.stored = slices.Grow(scratch.stored[:0], int(c.ends[last]-start))[:c.ends[last]-start]
	if err := readFull(c.stored, scratch.stored, int64(start)); err != nil {
		return 0, err
	}
	for index := first; index <= last; index++ {
		block := scratch.stored[c.getStart(index)-start : c.ends[index]-start]
		if size := int(min(compressionBlockBytes, c.size-index*compressionBlockBytes)); len(block) < size {
			block = decompressBlock(scratch.block[:size], block)
		}
		count += copy(buffer[count:], block[(offset+int64(count))%compressionBlockBytes:])
	}
	return count, nil
}

// decompressBlock fills buffer. A malformed block reads as damagedByte, so that
// it fails checksums like any other damage, and does not keep a sweep from the other blocks.
func decompressBlock(buffer, block []byte) []byte {
	// A damaged length must not make the decoder allocate.
	if size, _ := s2.DecodedLen(block); size == len(buffer) {
		if _, err := s2.Decode(buffer, block); err == nil {
			return buffer
		}
	}
	return bytes.Repeat([]byte{damagedByte}, len(buffer))
}
