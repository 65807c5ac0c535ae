package recordlog

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
)

// A segment is compressed as it is written, since disk bandwidth limits the
// sustained rate. Addresses and the tail are those of the uncompressed bytes.
// Each block of those becomes one frame:
//
//	file   = write... [footer]
//	write  = frame... padding
//	frame  = checksum(4) block index(4) length(2) stored block
//	footer = entry(offset of each frame(4)... offset of the footer(4)) padding offset of the footer(4)
//
// The checksum covers only the rest of the frame's header, and is seeded like an
// entry's. The footer is written when the next segment starts. Without an intact
// one, the frames are found by a scan.
const (
	frameIndexOffset  = 4
	frameLengthOffset = 8
	frameHeaderBytes  = 10
	fileOffsetBytes   = 4

	footerVersion Kind = 1
)

// frameCodec encodes and verifies the frames of the segment base.
type frameCodec struct {
	entries entryCodec
	base    uint64
}

// getSeed is unlike the address of any entry that could be stored at offset.
func (c frameCodec) getSeed(offset uint32) uint64 { return c.base + uint64(offset) + 1<<63 }

// encodeWrite returns the frames of data, in buffer if they fit. The write starts
// at the last of offsets, to which it adds the end of each frame. With isCompressed it compresses only the padding.
func (c frameCodec) encodeWrite(buffer, data []byte, offsets []uint32, isCompressed bool) ([]byte, []uint32) {
	buffer = reserveAligned(buffer, len(data)+len(data)/blockBytes*frameHeaderBytes+maxEncodedBlockBytes)
	start := offsets[len(offsets)-1]
	for block := range slices.Chunk(data, blockBytes) {
		header, body := buffer[len(buffer):][:frameHeaderBytes], buffer[len(buffer)+frameHeaderBytes:cap(buffer)]
		var length int
		if isCompressed && binary.LittleEndian.Uint64(block[len(block)-8:]) != 0 {
			length = copy(body, block)
		} else {
			length = compressBlock(body, block)
		}
		binary.LittleEndian.PutUint32(header[frameIndexOffset:], uint32(len(offsets)-1))
		binary.LittleEndian.PutUint16(header[frameLengthOffset:], uint16(length))
		binary.LittleEndian.PutUint32(header, c.entries.computeChecksum(c.getSeed(offsets[len(offsets)-1]), header))
		buffer = buffer[:len(buffer)+frameHeaderBytes+length]
		offsets = append(offsets, start+uint32(len(buffer)))
	}
	buffer = padBuffer(buffer, 0)
	offsets[len(offsets)-1] = start + uint32(len(buffer))
	return buffer, offsets
}

// encodeFooter returns the footer, in buffer if it fits. It belongs at the last of offsets.
func (c frameCodec) encodeFooter(buffer []byte, offsets []uint32) []byte {
	start := offsets[len(offsets)-1]
	table, _ := binary.Append(nil, binary.LittleEndian, offsets) // The type has a fixed size.
	buffer = reserveAligned(buffer, HeaderBytes+len(table)+fileOffsetBytes)
	buffer = padBuffer(c.entries.appendEntry(buffer, c.getSeed(start), footerVersion, table, nil), fileOffsetBytes)
	binary.LittleEndian.PutUint32(buffer[len(buffer)-fileOffsetBytes:], start)
	return buffer
}

// padBuffer appends at least minCount zeros, up to a block boundary.
func padBuffer(buffer []byte, minCount int) []byte {
	return append(buffer, make([]byte, alignToBlock(len(buffer)+minCount)-len(buffer))...)
}

// decodeFrame returns a nil block unless data, at offset in the file, starts with a frame.
func (c frameCodec) decodeFrame(offset uint32, data []byte) (index int, block []byte) {
	if len(data) < frameHeaderBytes {
		return 0, nil
	}
	length, storedIndex := int(binary.LittleEndian.Uint16(data[frameLengthOffset:])), binary.LittleEndian.Uint32(data[frameIndexOffset:])
	if length == 0 || length > min(blockBytes, len(data)-frameHeaderBytes) || storedIndex > offset/frameHeaderBytes ||
		binary.LittleEndian.Uint32(data) != c.entries.computeChecksum(c.getSeed(offset), data[:frameHeaderBytes]) {
		return 0, nil
	}
	return int(storedIndex), data[frameHeaderBytes:][:length]
}

// readOffsets returns the offset of each frame of a file of size bytes, and the end of the last.
// The second result is nil unless unreadable blocks hide frames.
func (c frameCodec) readOffsets(file io.ReaderAt, size int64) ([]uint32, *unlocatedFrames, error) {
	if offsets := c.readFooter(file, size); len(offsets) > 0 {
		return offsets, nil, nil
	}
	return c.scanFrames(file, size)
}

// readFooter returns nil unless the file has an intact footer.
func (c frameCodec) readFooter(file io.ReaderAt, size int64) []uint32 {
	var trailer [fileOffsetBytes]byte
	if size < blockBytes || readFull(file, trailer[:], size-fileOffsetBytes) != nil {
		return nil
	}
	start := binary.LittleEndian.Uint32(trailer[:])
	if start == 0 || start%blockBytes != 0 || int64(start) >= size {
		return nil
	}
	footer := make([]byte, size-int64(start))
	_ = readFull(file, footer, int64(start)) // After a failure the checksum is wrong.
	entry, _ := c.entries.decodeEntry(c.getSeed(start), footer)
	offsets := make([]uint32, len(entry.Payload)/fileOffsetBytes)
	if entry.Kind != footerVersion || decodeFields(entry.Payload, offsets) != nil {
		return nil
	}
	return offsets
}

// scanFrames is readOffsets without a footer. A torn or damaged frame gets an empty range.
func (c frameCodec) scanFrames(file io.ReaderAt, size int64) (offsets []uint32, unlocated *unlocatedFrames, err error) {
	reader, unlocated := newImmediateSkippingReader(file), new(unlocatedFrames)
	// data holds the file from offset on: at least one whole frame, or all that remains.
	var data []byte
	buffer := make([]byte, min(size, maxExtentBytes))
	var end uint32
	for offset := uint32(0); int64(offset) < size; {
		if remainingBytes := size - int64(offset); int64(len(data)) < min(remainingBytes, frameHeaderBytes+blockBytes) {
			data = buffer[:min(remainingBytes, int64(len(buffer)))]
			if err := readFull(reader, data, int64(offset)); err != nil {
				return nil, nil, err
			}
		}
		if index, block := c.decodeFrame(offset, data); block != nil && index >= len(offsets) {
			if index > len(offsets) && unlocated.addRange(reader, int64(len(offsets)), int64(index), int64(end), int64(offset)) {
				// The range of the previous frame must not extend over the unreadable block.
				offsets = append(offsets, end)
			}
			for len(offsets) <= index {
				offsets = append(offsets, offset)
			}
			end = offset + uint32(frameHeaderBytes+len(block))
		}
		next := max(offset+1, end)
		offset, data = next, data[next-offset:]
	}
	if unlocated.addRange(reader, int64(len(offsets)), math.MaxInt64, int64(end), size) {
		// One more frame makes a sequential read of the content reach the failure.
		offsets = append(offsets, end)
	}
	if len(unlocated.ranges) == 0 {
		unlocated = nil
	}
	return append(offsets, end), unlocated, nil
}
