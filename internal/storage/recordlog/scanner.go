package recordlog

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// maxExtentBytes bounds one sequential read, so that it stays in the processor's cache.
const maxExtentBytes = 256 << 10

// fileScanner reads the entries of one segment through a window, so that its memory
// depends on the largest intact entry, and on neither the segment's size nor a damaged length.
type fileScanner struct {
	codec entryCodec
	file  *segmentFile
	base  uint64
	// windowBytes is the size of a window, unless an entry needs more.
	windowBytes int
	// onLoad, unless it is nil, receives each window.
	onLoad func(chunk)

	// end bounds the range that is being scanned.
	end     uint64
	window  chunk
	scratch []byte
	// err is the first failed read. No entry follows it.
	err error
}

// scanRange yields the intact entries in the addresses [start, end), of which the file omits none.
func (s *fileScanner) scanRange(start, end uint64) iter.Seq[Entry] {
	s.end = end
	return scanAddresses(start, end, nil, s.decodeEntry)
}

func (s *fileScanner) decodeEntry(address uint64) (entry Entry, size int, valid bool) {
	headerBytes := int(min(HeaderBytes, s.end-address))
	if !s.isInWindow(address, headerBytes) {
		s.loadWindow(address, headerBytes)
	}
	size = parseEntrySize(s.peekBytes(address, headerBytes), s.end-address)
	if size > 0 && !s.isInWindow(address, size) && s.hasValidChecksum(address, size) {
		s.loadWindow(address, size)
	}
	if s.err == nil && s.isInWindow(address, size) {
		entry, valid = s.codec.decodeEntry(address, s.peekBytes(address, size))
	}
	return entry, size, valid
}

func (s *fileScanner) isInWindow(address uint64, length int) bool {
	return address >= s.window.address && address+uint64(length) <= s.window.getEnd()
}

func (s *fileScanner) loadWindow(address uint64, minLength int) {
	s.window = chunk{address: address, segment: s.base, data: make([]byte, min(uint64(max(minLength, s.windowBytes)), s.end-address))}
	if s.readBytes(s.window.data, address); s.err == nil && s.onLoad != nil {
		s.onLoad(s.window)
	}
}

// peekBytes returns up to maxExtentBytes outside the window. They are valid until the next call.
func (s *fileScanner) peekBytes(address uint64, length int) []byte {
	if s.isInWindow(address, length) {
		return s.window.data[address-s.window.address:][:length]
	}
	if s.scratch == nil {
		s.scratch = make([]byte, maxExtentBytes)
	}
	s.readBytes(s.scratch[:length], address)
	return s.scratch[:length]
}

func (s *fileScanner) hasValidChecksum(address uint64, size int) bool {
	header := s.peekBytes(address, HeaderBytes)
	expected, checksum := binary.LittleEndian.Uint32(header), s.codec.computeChecksum(address, header)
	for offset := HeaderBytes; offset < size && s.err == nil; offset += maxExtentBytes {
		checksum = crc32.Update(checksum, castagnoliTable, s.peekBytes(address+uint64(offset), min(maxExtentBytes, size-offset)))
	}
	return checksum == expected
}

func (s *fileScanner) readBytes(buffer []byte, address uint64) {
	if s.err != nil {
		return
	}
	var offset int64
	if offset, s.err = s.file.translateOffset(address-s.base, len(buffer)); s.err == nil {
		s.err = s.file.readInExtents(buffer, offset)
	}
	s.file.applyPatches(buffer, address-s.base)
}
