package protocol

import "encoding/binary"

// fieldReader consumes length-prefixed fields. After a malformed field it
// returns zero values and failed stays set.
type fieldReader struct {
	// Reading advances offset. Reslicing data would take a write barrier per field.
	data   []byte
	offset int
	failed bool
}

func (r *fieldReader) markFailed() { r.offset, r.failed = len(r.data), true }

// getRest returns the unread input.
func (r *fieldReader) getRest() []byte { return r.data[r.offset:] }

func (r *fieldReader) readByte() byte {
	if r.offset >= len(r.data) {
		r.markFailed()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

func (r *fieldReader) readFixed64() uint64 {
	rest := r.getRest()
	if len(rest) < 8 {
		r.markFailed()
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(rest)
}

func (r *fieldReader) readUvarint() uint64 {
	if offset := uint(r.offset); offset < uint(len(r.data)) && r.data[offset] < 0x80 {
		r.offset++
		return uint64(r.data[offset])
	}
	value, size := binary.Uvarint(r.getRest())
	if size <= 0 {
		r.markFailed()
		return 0
	}
	r.offset += size
	return value
}

func (r *fieldReader) readVarint() int64 {
	value := r.readUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// readLength reads a count of elements that each take at least one byte.
func (r *fieldReader) readLength() int { return r.checkLength(r.readUvarint()) }

func (r *fieldReader) checkLength(length uint64) int {
	if length > uint64(len(r.data)-r.offset) {
		r.markFailed()
		return 0
	}
	return int(length)
}

func (r *fieldReader) readBytes() []byte {
	length := r.readLength()
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}
