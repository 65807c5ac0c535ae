package format

import (
	"encoding/binary"
	"slices"
)

// fieldReader consumes fields. After a malformed one it returns zero values, and failed stays set.
type fieldReader struct {
	data   []byte
	offset int
	failed bool
}

func (r *fieldReader) require(condition bool) {
	if !condition {
		r.offset, r.failed = len(r.data), true
	}
}

func (r *fieldReader) readUvarint() uint64 {
	if offset := uint(r.offset); offset < uint(len(r.data)) && r.data[offset] < 0x80 {
		r.offset++
		return uint64(r.data[offset])
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	r.offset += size
	r.require(size > 0)
	return value
}

// readBelow reads a number that must be less than end.
func (r *fieldReader) readBelow(end int) int {
	value := r.readUvarint()
	if value >= uint64(end) {
		r.require(false)
		return 0
	}
	return int(value)
}

// readCount reads a number of elements that each take at least elementBytes.
func (r *fieldReader) readCount(elementBytes int) int {
	return r.readBelow((len(r.data)-r.offset)/elementBytes + 1)
}

func (r *fieldReader) readBytes(length uint64) []byte {
	if length > uint64(len(r.data)-r.offset) {
		r.require(false)
		return nil
	}
	r.offset += int(length)
	return r.data[r.offset-int(length) : r.offset : r.offset]
}

func (r *fieldReader) readFixed64() uint64 {
	if len(r.data)-r.offset < 8 {
		r.require(false)
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

func (r *fieldReader) readFingerprints(buffer []Fingerprint) []Fingerprint {
	return DecodeFingerprints(buffer[:0], r.readBytes(uint64(r.readCount(FingerprintBytes))*FingerprintBytes))
}

// AppendFingerprints appends FingerprintBytes for each of fingerprints to buffer.
func AppendFingerprints(buffer []byte, fingerprints ...Fingerprint) []byte {
	for _, fingerprint := range fingerprints {
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, fingerprint.High), fingerprint.Low)
	}
	return buffer
}

// DecodeFingerprints appends the fingerprints of data to buffer.
func DecodeFingerprints(buffer []Fingerprint, data []byte) []Fingerprint {
	buffer = slices.Grow(buffer, len(data)/FingerprintBytes)
	for ; len(data) >= FingerprintBytes; data = data[FingerprintBytes:] {
		buffer = append(buffer, Fingerprint{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])})
	}
	return buffer
}
