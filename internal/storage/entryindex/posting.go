package entryindex

import (
	"encoding/binary"
	"math/bits"
)

// A kind says what an entry holds. Entries sort by name, kind and position.
type kind uint32

const (
	// kindKey is an idempotency key. Its quantity is the digest.
	kindKey kind = iota
	// kindSavedTotal is the total of a query through its position.
	kindSavedTotal
	// kindTagList holds the tags of one wide event.
	kindTagList
	// firstTypeKind + i is a posting of the type with index i in its memtable or run.
	firstTypeKind
)

// posting is the value of an entry of any kind.
type posting struct {
	Match
	quantity int64
	// detail is the event's other tags (see otherTags), a saved total or a tag list.
	detail []byte
}

// In a run, a posting is a control word and five fields of 0 to 6 or 8 bytes:
//
//	posting = control(2) position timestamp locator quantity [detail length(2)] detail
//
// The first three are differences from the previous posting, and all but position are zigzag encoded. The
// control word has 3 bits for the length of each number, and then 4 bits for an index into detailLengths.
const (
	// maxFieldBytes bounds a posting without its detail.
	maxFieldBytes = 2 + 4*8 + 2
	// loadSlackBytes of capacity follow every encoding, so that each field is one 8-byte load or store.
	loadSlackBytes     = 8
	explicitDetailCode = 15
)

var (
	fieldMasks    = [8]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<64 - 1}
	detailLengths = [16]int{0, shortTagBytes, 2 * shortTagBytes, 3 * shortTagBytes, signatureBytes}
	detailCodes   = func() (codes [3*shortTagBytes + 2]uint8) {
		for length := range codes {
			codes[length] = explicitDetailCode
		}
		for code, length := range detailLengths[:5] {
			codes[length] = uint8(code)
		}
		return codes
	}()
)

func encodeZigzag(value int64) uint64 { return uint64(value<<1 ^ value>>63) }

func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// fieldBuffer is masked instead of bounds-checked: no field starts at or beyond offset 32.
type fieldBuffer [32 + loadSlackBytes]byte

func (b *fieldBuffer) putField(offset uint, value uint64) (end, code uint) {
	binary.LittleEndian.PutUint64(b[offset&31:], value)
	code = min(uint(bits.Len64(value)+7)/8, 7)
	return offset + code + (code+1)/8, code
}

// appendPosting requires len(fieldBuffer) + len(p.detail) bytes of spare capacity in buffer.
func appendPosting(buffer []byte, p *posting, previous *Match) []byte {
	start := len(buffer)
	fields := (*fieldBuffer)(buffer[start : start+len(fieldBuffer{})])
	end, positionCode := fields.putField(2, p.Position-previous.Position)
	end, timestampCode := fields.putField(end, encodeZigzag(p.Timestamp-previous.Timestamp))
	end, locatorCode := fields.putField(end, encodeZigzag(int64(p.Locator-previous.Locator)))
	end, quantityCode := fields.putField(end, encodeZigzag(p.quantity))
	detailCode := uint(detailCodes[min(len(p.detail), len(detailCodes)-1)])
	binary.LittleEndian.PutUint16(fields[:], uint16(positionCode|timestampCode<<3|locatorCode<<6|quantityCode<<9|detailCode<<12))
	buffer = buffer[:start+int(end)]
	if detailCode == explicitDetailCode {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(p.detail)))
	}
	return append(buffer, p.detail...)
}

// postingReader decodes consecutive postings. The current one is the base of the next.
type postingReader struct {
	posting
	// data is followed by loadSlackBytes of capacity.
	data []byte
}

func loadField(data []byte, offset, code uint) (value uint64, end uint) {
	code &= 7
	return binary.LittleEndian.Uint64(data[offset:offset+8]) & fieldMasks[code], offset + code + (code+1)/8
}

func (r *postingReader) readPosting() bool {
	data := r.data
	if len(data) == 0 {
		return false
	}
	control := uint(binary.LittleEndian.Uint16(data))
	position, end := loadField(data, 2, control)
	timestamp, end := loadField(data, end, control>>3)
	locator, end := loadField(data, end, control>>6)
	quantity, end := loadField(data, end, control>>9)
	r.Position += position
	r.Timestamp += decodeZigzag(timestamp)
	r.Locator += uint64(decodeZigzag(locator))
	r.quantity = decodeZigzag(quantity)
	length := uint(detailLengths[control>>12])
	if control>>12 == explicitDetailCode {
		length, end = uint(binary.LittleEndian.Uint16(data[end:])), end+2
	}
	r.detail, r.data = data[end:end+length], data[end+length:]
	return true
}
