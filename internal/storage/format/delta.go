package format

import (
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Small events of one type differ mostly in their values. A delta encodes one against a single earlier item, its base, so a reader decodes no other:
//
//	delta    = (token [uvarint(2 × literal count + isPacked)] literals [varint(move) uvarint(copy length)])...
//	token    = literal code × copyCodeCount + copy code
//
// A copy continues in the base where the previous one ended, plus the literal count and the move. The last token may have no copy.
// Packed literals are characters of base64url, which covers numbers and most identifiers, at 3 bytes for 4. Up to 3 further ones follow unchanged.
const (
	// A literal code below explicitLiteralCode is the count.
	explicitLiteralCode = 9
	// The copy code 0 precedes a move and a length. Any other is a length from minCopyBytes on.
	copyCodeCount = 25
	minCopyBytes  = 3
	// minMovedCopyBytes outweigh a move.
	minMovedCopyBytes = 6
	// searchStride is the distance between two searches for a copy, each of which loads wordBytes. It grows by 1 with each strideDivisor literals.
	searchStride  = 3
	strideDivisor = 4
	wordBytes     = 8
	hashBits      = 10
	// slackBytes cover the literals and the copy of a token without explicit lengths, which are moved as whole words.
	slackBytes = 32
)

// deltaBase is an item that is no delta.
type deltaBase struct {
	ordinal, start, end int
	// offsets maps hashWord to an offset in the item. It is filled at its first use.
	offsets    [1 << hashBits]uint16
	hasOffsets bool
}

func loadWord(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(data[offset : offset+wordBytes])
}

// hashWord covers the first 5 bytes of word.
func hashWord(word uint64) uint64 { return (word << 24) * 0x9e3779b97f4a7c15 >> (64 - hashBits) }

// markZeroBytes sets the high bit of each zero byte of word, and clears all others.
func markZeroBytes(word uint64) uint64 {
	const low = 0x7f7f7f7f7f7f7f7f
	return ^((word&low + low) | word | low)
}

// estimateSimilarity compares the starts, where events have their type, and the lengths.
func estimateSimilarity(data, base []byte) int {
	score := -max(len(data)-len(base), len(base)-len(data)) / 16
	for offset := 0; offset+wordBytes <= min(len(data), len(base), 4*wordBytes); offset += wordBytes {
		score += bits.OnesCount64(markZeroBytes(loadWord(data, offset) ^ loadWord(base, offset)))
	}
	return score
}

func countEqualBytes(left, right []byte) (count int) {
	length := min(len(left), len(right))
	for ; count+wordBytes <= length; count += wordBytes {
		if difference := loadWord(left, count) ^ loadWord(right, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < length && left[count] == right[count] {
		count++
	}
	return count
}

// findCopy returns the next range of data from offset on that base has at its start + shift, or an empty one at the end.
// It prefers the shift of the previous copy.
func (b *deltaBase) findCopy(data, base []byte, offset, previousShift int) (start, end, shift int) {
	for next := offset; next+wordBytes <= len(data); next += min(searchStride+(next-offset)/strideDivisor, 2*wordBytes) {
		word, source := loadWord(data, next), next+previousShift
		var equal uint64
		if source+wordBytes <= len(base) {
			equal = markZeroBytes(word ^ loadWord(base, source))
			equal &= equal >> 8 & (equal >> 16)
		}
		minBytes := minCopyBytes
		if start, shift = next+bits.TrailingZeros64(equal)/8, previousShift; equal == 0 {
			if source = int(b.offsets[hashWord(word)]); source+wordBytes > len(base) || uint32(word) != uint32(loadWord(base, source)) {
				continue
			}
			start, shift, minBytes = next, source-next, minMovedCopyBytes
		}
		end = start + countEqualBytes(data[start:], base[start+shift:])
		for start > offset && start+shift > 0 && data[start-1] == base[start+shift-1] {
			start--
		}
		if end-start >= minBytes {
			return start, end, shift
		}
	}
	return len(data), len(data), previousShift
}

// appendDelta takes the content of b as base. It also returns the number of bytes that it has copied from there.
func (b *deltaBase) appendDelta(output, data, base []byte) (_ []byte, copiedBytes int) {
	for offset := 0; !b.hasOffsets && offset+wordBytes <= len(base); offset++ {
		b.offsets[hashWord(loadWord(base, offset))] = uint16(offset)
	}
	b.hasOffsets = true
	for offset, previousShift := 0, 0; offset < len(data); {
		start, end, shift := b.findCopy(data, base, offset, previousShift)
		literals, copyCode := data[offset:start], end-start-minCopyBytes+1
		if shift != previousShift || copyCode >= copyCodeCount || start == end {
			copyCode = 0
		}
		switch output = append(output, byte(min(len(literals), explicitLiteralCode)*copyCodeCount+copyCode)); {
		case len(literals) >= explicitLiteralCode:
			output = appendLongLiterals(output, literals)
		case offset+wordBytes <= len(data):
			output = binary.LittleEndian.AppendUint64(output, loadWord(data, offset))[:len(output)+len(literals)]
		default:
			output = append(output, literals...)
		}
		if copyCode == 0 && start < end {
			output = binary.AppendUvarint(binary.AppendVarint(output, int64(shift-previousShift)), uint64(end-start))
		}
		offset, previousShift, copiedBytes = end, shift, copiedBytes+end-start
	}
	return output, copiedBytes
}

func appendLongLiterals(output, literals []byte) []byte {
	countStart, packedCount := len(output), len(literals)&^3
	output = slices.Grow(binary.AppendUvarint(output, uint64(2*len(literals))), len(literals))
	// The decoder of base64 skips line ends, and its result is then shorter.
	if length, err := base64.RawURLEncoding.Decode(output[len(output):cap(output)], literals[:packedCount]); err == nil && length == packedCount/4*3 {
		output[countStart]++
		output, literals = output[:len(output)+length], literals[packedCount:]
	}
	return append(output, literals...)
}

// characterPairs has the two characters for each 12 packed bits.
var characterPairs = func() (pairs [1 << 12]uint16) {
	for value := range pairs {
		pairs[value] = binary.LittleEndian.Uint16(base64.RawURLEncoding.AppendEncode(nil, []byte{byte(value >> 4), byte(value << 4), 0}))
	}
	return pairs
}()

// unpackLiterals is base64.RawURLEncoding.Encode in a third of its time.
func unpackLiterals(output, packed []byte) {
	for ; len(packed) >= wordBytes && len(output) >= wordBytes; packed, output = packed[6:], output[wordBytes:] {
		word := binary.BigEndian.Uint64(packed)
		binary.LittleEndian.PutUint64(output, uint64(characterPairs[word>>52])|uint64(characterPairs[word>>40&0xfff])<<16|
			uint64(characterPairs[word>>28&0xfff])<<32|uint64(characterPairs[word>>16&0xfff])<<48)
	}
	base64.RawURLEncoding.Encode(output, packed)
}

// deltaBuffer has capacity for the longest item.
type deltaBuffer [maxDeltaItemBytes + wordBytes + slackBytes]byte

// applyDelta returns the length of the item, which it puts into output. It may load bytes of the capacities of delta and base.
func applyDelta(output *deltaBuffer, delta, base []byte) (length int, isValid bool) {
	fields, source := fieldReader{data: delta}, 0
	for fields.offset < len(delta) && length <= maxDeltaItemBytes {
		token := uint(delta[fields.offset])
		count, copyCode := int(token/copyCodeCount), int(token%copyCodeCount)
		if fields.offset++; count < explicitLiteralCode && fields.offset+wordBytes <= cap(delta) {
			*(*[wordBytes]byte)(output[length:]) = [wordBytes]byte(delta[fields.offset : fields.offset+wordBytes])
			fields.offset += count
		} else {
			count = readLiterals(output[length:maxDeltaItemBytes], &fields, count)
		}
		length, source = length+count, source+count
		count = copyCode + minCopyBytes - 1
		if copyCode == 0 {
			if fields.offset >= len(delta) {
				break
			}
			move := fields.readBelow(4 * maxDeltaItemBytes)
			source, count = source+(move>>1^-(move&1)), fields.readBelow(maxDeltaItemBytes+1)
		}
		switch {
		case source < 0 || source+count > len(base) || length+count > maxDeltaItemBytes:
			return 0, false
		case count <= slackBytes && source+slackBytes <= cap(base):
			target, copied := (*[slackBytes]byte)(output[length:]), (*[slackBytes]byte)(base[source:source+slackBytes])
			*(*[16]byte)(target[:16]), *(*[16]byte)(target[16:]) = [16]byte(copied[:16]), [16]byte(copied[16:])
		default:
			copy(output[length:], base[source:source+count])
		}
		length, source = length+count, source+count
	}
	return length, !fields.failed && fields.offset == len(delta) && length <= maxDeltaItemBytes
}

// readLiterals returns their count.
func readLiterals(output []byte, fields *fieldReader, literalCode int) int {
	flagged := 2 * literalCode
	if literalCode >= explicitLiteralCode {
		flagged = fields.readBelow(2*len(output) + 2)
	}
	count, packedCount := flagged/2, flagged/2&^3*(flagged%2)
	fields.require(count <= len(output))
	unpackLiterals(output, fields.readBytes(uint64(packedCount/4*3)))
	copy(output[packedCount:], fields.readBytes(uint64(count-packedCount)))
	return count
}
