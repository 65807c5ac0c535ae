package recordlog

import (
	"encoding/binary"
	"math"
)

// An S2 block is its decoded length, followed by literals and by copies of earlier
// output. A damaged copy can yield another event, whose own checksum is valid, so
// the block's structure needs a hash. Damaged literal bytes are left to the checksums
// of entries and events, which keeps the block's other records readable.

// The low two bits of an element's first byte are its type.
const (
	literalType = iota
	shortCopyType
	mediumCopyType
)

const (
	// A length code above these is followed by as many bytes of length as it exceeds them.
	maxInlineLiteralCode = 59
	maxInlineRepeatCode  = 4
	// hashMultiplier is odd, so a change within one element's header changes the hash.
	hashMultiplier = 0x9e3779b1
)

// elementShape holds the size of an element, and the bits of its first four bytes that are its header.
type elementShape struct{ byteCount, headerMask uint32 }

func newElementShape(word uint32) elementShape {
	headerBytes, literalBytes := measureElement(word)
	return elementShape{byteCount: headerBytes + literalBytes, headerMask: keepLowBytes(math.MaxUint32, headerBytes)}
}

// fixedShapes holds the shape for each first byte that determines it, and is otherwise zero.
// It replaces a branch on the type, which the processor cannot predict.
var fixedShapes = func() (shapes [256]elementShape) {
	for first := range uint32(len(shapes)) {
		if shape := newElementShape(first); shape == newElementShape(first|0xffffff00) {
			shapes[first] = shape
		}
	}
	return shapes
}()

// hashStructure covers all bytes of an S2 block but the contents of its literals.
// In stored, checksumBytes follow the block.
func hashStructure(stored []byte) (hash uint32) {
	_, offset := binary.Uvarint(stored)
	for offset > 0 && offset < len(stored)-checksumBytes {
		word := binary.LittleEndian.Uint32(stored[offset:])
		shape := fixedShapes[byte(word)]
		if shape.byteCount == 0 {
			shape = newElementShape(word)
		}
		hash = (hash + word&shape.headerMask + 1) * hashMultiplier
		offset += int(shape.byteCount)
	}
	return hash
}

// measureElement takes the first four bytes of an element.
func measureElement(word uint32) (headerBytes, literalBytes uint32) {
	switch code := word >> 2 & 63; word & 3 {
	case literalType:
		if code <= maxInlineLiteralCode {
			return 1, code + 1
		}
		return 1 + code - maxInlineLiteralCode, keepLowBytes(word>>8, code-maxInlineLiteralCode) + 1
	case shortCopyType:
		// An offset of 0 repeats the previous one.
		if offset := word >> 5 & 0x7ff; offset == 0 && code > maxInlineRepeatCode {
			return 2 + code - maxInlineRepeatCode, 0
		}
		return 2, 0
	case mediumCopyType:
		return 3, 0
	default:
		return 5, 0
	}
}

func keepLowBytes(word, count uint32) uint32 { return word & (1<<(8*count) - 1) }
