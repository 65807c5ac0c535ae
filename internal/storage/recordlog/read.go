package recordlog

import (
	"fmt"
	"slices"
	"sort"
)

// Reader reads from the tail where it can, and otherwise from the files.
type Reader struct {
	codec    entryCodec
	segments *segmentSet
	// chunks is the tail, sorted by address.
	chunks []chunk
	// isScrub excludes the reads from the choice of what to cache.
	isScrub bool
}

// NewSnapshot returns a reader of the entries appended so far. It is safe on any goroutine.
func (l *Log) NewSnapshot() *Reader {
	return &Reader{codec: l.codec, segments: l.segments, chunks: slices.Clone(l.chunks)}
}

// NewDiskReader returns a reader of the durable entries that bypasses the
// tail. It is safe on any goroutine.
func (l *Log) NewDiskReader() *Reader {
	l.segments.expireOldestTable()
	return &Reader{codec: l.codec, segments: l.segments, isScrub: true}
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

// Read fills buffer with unverified bytes, within one entry, at address. Every
// error wraps ErrDamaged.
func (r *Reader) Read(address uint64, buffer []byte) error {
	if data := r.FindInTail(address, len(buffer)); data != nil {
		copy(buffer, data)
	} else if err := r.segments.readAt(buffer, address, r.isScrub); err != nil {
		return fmt.Errorf("%w: read %d bytes at address %d: %w", ErrDamaged, len(buffer), address, err)
	}
	return nil
}

// ReadEntry returns the verified payload, of payloadLength bytes, of the entry
// at address. It is immutable and may be retained. Every error wraps ErrDamaged.
func (r *Reader) ReadEntry(address uint64, payloadLength int) ([]byte, error) {
	data := r.FindInTail(address, HeaderBytes+payloadLength)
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
