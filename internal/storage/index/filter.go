package index

import (
	"encoding/binary"
	"math/bits"

	"github.com/wildgate/tagstore/internal/protocol"
)

// A filter is a split-block Bloom filter over fingerprints. A fingerprint sets
// one bit in each of the seven 32-bit words of one line. The eighth word is the
// line's checksum, so a verified probe touches one cache line and nothing has
// to be read when a run is opened.
const (
	filterLineBytes = 32
	filterLineWords = 7
	// filterEntriesPerLine gives 2 bytes per entry and about 0.3% false positives.
	filterEntriesPerLine = 16
)

// getFilterLineOffset grows with fingerprint.High, so a table's rows fill
// their filter sequentially.
func getFilterLineOffset(fingerprint protocol.Fingerprint, lineCount uint64) int {
	line, _ := bits.Mul64(fingerprint.High, lineCount)
	return int(line) * filterLineBytes
}

func getFilterBit(fingerprint protocol.Fingerprint, word int) uint32 {
	return 1 << (fingerprint.Low >> (5 * word & 63) & 31)
}

// getFilterSize returns the size of a filter for at most entryCount entries.
func getFilterSize(entryCount int) int {
	return (entryCount/filterEntriesPerLine + 1) * filterLineBytes
}

func addToFilter(filter []byte, fingerprint protocol.Fingerprint) {
	line := (*[filterLineBytes]byte)(filter[getFilterLineOffset(fingerprint, uint64(len(filter)/filterLineBytes)):])
	for word := range filterLineWords {
		field := line[4*word : 4*word+4]
		binary.LittleEndian.PutUint32(field, binary.LittleEndian.Uint32(field)|getFilterBit(fingerprint, word))
	}
}

// matchesFilterLine returns false only if fingerprint was not added to line.
func matchesFilterLine(line *[filterLineBytes]byte, fingerprint protocol.Fingerprint) bool {
	var missing uint32
	for word := range filterLineWords {
		missing |= getFilterBit(fingerprint, word) &^ binary.LittleEndian.Uint32(line[4*word:4*word+4])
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
