package recordlog

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Reader reads from the tail where it can, and otherwise from the files.
type Reader struct {
	codec    entryCodec
	segments *segmentSet
	// chunks is the tail, sorted by address.
	chunks []chunk
	// This process has appended all entries from startAddress on.
	startAddress uint64
	// device, if set, replaces the shared files of segments.
	device *deviceReader
}

// NewSnapshot returns a reader of the entries appended so far. It is safe on any goroutine.
func (l *Log) NewSnapshot() *Reader {
	return &Reader{codec: l.codec, segments: l.segments, chunks: slices.Clone(l.chunks), startAddress: l.startAddress}
}

// FindInTail returns length immutable, unverified bytes at address, or nil if
// reading them needs I/O.
func (r *Reader) FindInTail(address uint64, length int) []byte {
	index := len(r.chunks) - 1
	if index >= 0 && address < r.chunks[index].address {
		index = sort.Search(index, func(index int) bool { return r.chunks[index].address > address }) - 1
	}
	if index < 0 || address+uint64(length) > r.chunks[index].getEnd() {
		return nil
	}
	return r.chunks[index].data[address-r.chunks[index].address:][:length:length]
}

// FindInOwnTail is FindInTail for bytes that this process has appended, and that no disk can have damaged.
func (r *Reader) FindInOwnTail(address uint64, length int) []byte {
	if address < r.startAddress {
		return nil
	}
	return r.FindInTail(address, length)
}

// Read fills buffer with unverified bytes, within one entry, at address. Every
// error wraps either ErrDamaged or durablefs.ErrReadFailed.
func (r *Reader) Read(address uint64, buffer []byte) error {
	if data := r.FindInTail(address, len(buffer)); data != nil {
		copy(buffer, data)
	} else if err := r.readFromFile(buffer, address); err != nil {
		return fmt.Errorf("read %d bytes at address %d: %w", len(buffer), address, classifyReadError(err))
	}
	return nil
}

func (r *Reader) acquireSegment(address uint64) (acquiredSegment, error) {
	if r.device != nil {
		return r.device.acquireSegment(address)
	}
	return r.segments.acquireSegment(address)
}

func (r *Reader) readFromFile(data []byte, address uint64) error {
	reader, err := r.acquireSegment(address)
	if err != nil {
		return err
	}
	defer reader.releaseFile()
	offset, err := reader.translateOffset(address-reader.base, len(data))
	if err != nil || reader.readPatched(data, address-reader.base) {
		return err
	}
	r.segments.recordRead(reader)
	return readFull(reader.content, data, offset)
}

func classifyReadError(err error) error {
	switch {
	case errors.Is(err, ErrDamaged):
		return err
	case durablefs.IsMissingData(err):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	default:
		return durablefs.NewReadFailure(err)
	}
}

// ReadEntry returns the verified payload, of payloadLength bytes, of the entry
// at address. It is immutable and may be retained. The errors are those of Read.
func (r *Reader) ReadEntry(address uint64, payloadLength int) ([]byte, error) {
	data := r.FindInTail(address, HeaderBytes+payloadLength)
	if address >= r.startAddress && readEntrySize(data) == HeaderBytes+payloadLength {
		// The checksum was computed from this very memory.
		return data[HeaderBytes:], nil
	}
	if data == nil {
		data = make([]byte, HeaderBytes+payloadLength)
		if err := r.Read(address, data); err != nil {
			return nil, err
		}
	}
	return r.VerifyEntry(address, data)
}

// VerifyEntry returns the payload of data, which was read as the whole entry at
// address. Every error wraps ErrDamaged.
func (r *Reader) VerifyEntry(address uint64, data []byte) ([]byte, error) {
	entry, valid := r.codec.decodeEntry(address, data)
	if !valid || HeaderBytes+len(entry.Payload) != len(data) {
		return nil, fmt.Errorf("%w: the entry at address %d fails its checksum", ErrDamaged, address)
	}
	return entry.Payload, nil
}
