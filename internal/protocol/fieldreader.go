package protocol

import "encoding/binary"

// fieldReader consumes length-prefixed fields. After a malformed field it
// returns zero values and failed stays set.
type fieldReader struct {
	rest   []byte
	failed bool
}

func (r *fieldReader) markFailed() { r.rest, r.failed = nil, true }

func (r *fieldReader) readByte() byte {
	if len(r.rest) == 0 {
		r.markFailed()
		return 0
	}
	value := r.rest[0]
	r.rest = r.rest[1:]
	return value
}

func (r *fieldReader) readFixed64() uint64 {
	if len(r.rest) < 8 {
		r.markFailed()
		return 0
	}
	value := binary.LittleEndian.Uint64(r.rest)
	r.rest = r.rest[8:]
	return value
}

func (r *fieldReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.markFailed()
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *fieldReader) readVarint() int64 {
	value := r.readUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// readLength reads a count of elements that each take at least one byte.
func (r *fieldReader) readLength() int {
	length := r.readUvarint()
	if length > uint64(len(r.rest)) {
		r.markFailed()
		return 0
	}
	return int(length)
}

func (r *fieldReader) readBytes() []byte {
	length := r.readLength()
	value := r.rest[:length:length]
	r.rest = r.rest[length:]
	return value
}
