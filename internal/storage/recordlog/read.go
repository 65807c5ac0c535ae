package recordlog

import (
	"fmt"
	"sort"
)

// findInTail returns length bytes at address, or nil if the tail lacks them.
func (l *Log) findInTail(address uint64, length int) []byte {
	index := len(l.chunks) - 1
	if index >= 0 && address < l.chunks[index].address {
		index = sort.Search(index, func(index int) bool { return l.chunks[index].address > address }) - 1
	}
	if index < 0 || address+uint64(length) > l.chunks[index].getEnd() {
		return nil
	}
	return l.chunks[index].data[address-l.chunks[index].address:][:length:length]
}

// IsInMemory reports whether the entry at address can be read without I/O. An
// entry that cannot is durable.
func (l *Log) IsInMemory(address uint64) bool { return l.findInTail(address, HeaderBytes) != nil }

// Read fills buffer with unverified bytes, within one entry, at address. Every
// error wraps ErrDamaged.
func (l *Log) Read(address uint64, buffer []byte) error {
	if data := l.findInTail(address, len(buffer)); data != nil {
		copy(buffer, data)
		return nil
	}
	return l.readFromDisk(address, buffer)
}

// ReadEntry returns the verified payload, of payloadLength bytes, of the entry
// at address. It is immutable and may be retained. Every error wraps ErrDamaged.
func (l *Log) ReadEntry(address uint64, payloadLength int) ([]byte, error) {
	if data := l.findInTail(address, HeaderBytes+payloadLength); data != nil {
		return l.decodePayload(address, data)
	}
	return l.ReadDurableEntry(address, payloadLength)
}

// ReadDurableEntry is ReadEntry without the tail, and is safe on any goroutine.
func (l *Log) ReadDurableEntry(address uint64, payloadLength int) ([]byte, error) {
	data := make([]byte, HeaderBytes+payloadLength)
	if err := l.readFromDisk(address, data); err != nil {
		return nil, err
	}
	return l.decodePayload(address, data)
}

func (l *Log) readFromDisk(address uint64, buffer []byte) error {
	if err := l.segments.readAt(buffer, address); err != nil {
		return fmt.Errorf("%w: read %d bytes at address %d: %w", ErrDamaged, len(buffer), address, err)
	}
	return nil
}

func (l *Log) decodePayload(address uint64, data []byte) ([]byte, error) {
	entry, valid := l.codec.decodeEntry(address, data)
	if !valid || HeaderBytes+len(entry.Payload) != len(data) {
		return nil, fmt.Errorf("%w: the entry at address %d fails its checksum", ErrDamaged, address)
	}
	return entry.Payload, nil
}
