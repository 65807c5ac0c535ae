package index

import (
	"encoding/binary"
	"math/bits"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A filter is a split-block Bloom filter over fingerprints. A fingerprint sets
// one bit in each of the seven 32-bit words of one line. The eighth word is the
// line's checksum, so a verified probe touches one cache line and nothing has
// to be read when a run is opened.
//
// A term also sets one bit for each bit in the signatures of its postings. An
// item with several tags therefore skips most runs that hold only its first tag.
const (
	filterLineBytes = 32
	filterLineWords = 7
	// filterBitsPerLine gives about 0.3% false positives, and 2 bytes per key.
	filterBitsPerLine = 16 * filterLineWords
)

// getFilterLineNumber grows with fingerprint.High, so a table's rows fill
// their filter sequentially.
func getFilterLineNumber(fingerprint protocol.Fingerprint, lineCount int) int {
	number, _ := bits.Mul64(fingerprint.High, uint64(lineCount))
	return int(number)
}

// filterMask holds the bits that an entry sets in its line, two words to an element.
type filterMask [filterLineBytes / 8]uint64

// spreadNibbles moves the bits of a 4-bit value to positions whose distances
// differ, so two rotations of them share at most one bit.
var spreadNibbles = func() (spread [16]uint32) {
	for nibble := range uint32(len(spread)) {
		spread[nibble] = nibble&1 | nibble&2<<2 | nibble&4<<6 | nibble&8<<15
	}
	return spread
}()

func newFilterMask(fingerprint protocol.Fingerprint, signature uint64) filterMask {
	getWord := func(word uint) uint64 {
		signatureBits := bits.RotateLeft32(spreadNibbles[signature>>(4*word)&15], int(fingerprint.Low>>(34+5*word)))
		return uint64(signatureBits | 1<<(fingerprint.Low>>(5*word)&31))
	}
	return filterMask{getWord(0) | getWord(1)<<32, getWord(2) | getWord(3)<<32, getWord(4) | getWord(5)<<32, getWord(6)}
}

// getFilterSize returns the size of a filter whose entries set at most bitCount bits.
func getFilterSize(bitCount int) int { return (bitCount/filterBitsPerLine + 1) * filterLineBytes }

func addToFilter(filter []byte, fingerprint protocol.Fingerprint, signature uint64) {
	line := (*[filterLineBytes]byte)(filter[getFilterLineNumber(fingerprint, len(filter)/filterLineBytes)*filterLineBytes:])
	mask := newFilterMask(fingerprint, signature)
	for index := range mask {
		field := line[8*index : 8*index+8]
		binary.LittleEndian.PutUint64(field, binary.LittleEndian.Uint64(field)|mask[index])
	}
}

// matchesLine returns false only if no entry of line has all bits of the mask.
func (m *filterMask) matchesLine(line []byte) bool {
	var missing uint64
	for index := range m {
		missing |= m[index] &^ binary.LittleEndian.Uint64(line[8*index:])
	}
	return missing == 0
}

// A signature is a small Bloom filter over the tags of one event. It lets an
// item with several tags skip most candidates without reading the log.
const (
	signatureWidth      = 24
	signatureBitsPerTag = 4
)

func computeSignature(tags []protocol.Fingerprint) (signature uint64) {
	for _, tag := range tags {
		for field := range signatureBitsPerTag {
			signature |= 1 << (tag.Low >> (16 * field) & 0xffff * signatureWidth >> 16)
		}
	}
	return signature
}
