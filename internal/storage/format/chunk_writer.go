package format

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
)

const (
	// A chunk ends at targetChunkBytes, or when its items have targetDecodedBytes.
	targetChunkBytes   = 6000
	targetDecodedBytes = 24000
	minCompressedBytes = 16
	maxItemStart       = math.MaxUint16 - MaxChunkItems*itemOffsetBytes
	// An item above maxDeltaItemBytes is compressed alone.
	maxDeltaItemBytes = 2000
	// An item of minBaseBytes becomes one of maxBaseCount bases unless 1/minCopiedDivisor of it is in another. Shorter ones need one such base.
	minBaseBytes     = 48
	maxBaseCount     = 8
	minCopiedDivisor = 3
)

// ChunkWriter collects the items of one chunk. Its zero value is empty.
type ChunkWriter struct {
	// ShouldCompress must not change while the chunk has items.
	ShouldCompress bool

	// starts has the offset of each item in items.
	items        []byte
	starts       []uint16
	decodedBytes int
	// bases refer to baseData.
	bases                       []deltaBase
	baseData, delta, compressed []byte
}

// AddItem returns the ordinal of item. The chunk must not be full.
func (w *ChunkWriter) AddItem(item Item) uint8 {
	if len(w.items) > maxItemStart {
		panic(fmt.Sprintf("format: a chunk with %d bytes has got a further item, expected at most %d", len(w.items), maxItemStart))
	}
	encoding, data := encodingNone, item.Data
	if w.ShouldCompress && len(data) >= minCompressedBytes {
		encoding, data = w.compressData(data)
	}
	w.starts = append(w.starts, uint16(len(w.items)))
	flags := uint64(encoding) << itemFlagCount
	if item.EndsAppend {
		flags |= flagEndsAppend
	}
	if item.IndexInAppend == 0 {
		w.items = binary.AppendUvarint(w.items, flags)
	} else {
		w.items = binary.AppendUvarint(binary.AppendUvarint(w.items, flags|flagHasIndex), uint64(item.IndexInAppend))
	}
	w.items, w.decodedBytes = append(w.items, data...), w.decodedBytes+len(item.Data)
	return uint8(len(w.starts) - 1)
}

// compressData returns data, or a result that is valid until its next call.
func (w *ChunkWriter) compressData(data []byte) (encoding int, stored []byte) {
	encoding, stored = encodingNone, data
	if len(data) <= maxDeltaItemBytes {
		if base := w.encodeDelta(data); base == nil {
			w.baseData = append(w.baseData, data...)
			w.bases = append(w.bases, deltaBase{ordinal: len(w.starts), start: len(w.baseData) - len(data), end: len(w.baseData)})
		} else if len(w.delta) < len(data) {
			encoding, stored = firstDeltaEncoding+base.ordinal, w.delta
		}
	}
	// An item may repeat itself and no other. A small gain does not pay for decoding a base before each of its deltas.
	if len(data) >= minBaseBytes && 3*len(stored) > 2*len(data) {
		w.compressed = slices.Grow(w.compressed[:0], s2.MaxEncodedLen(len(data)))
		if compressed := s2.Encode(w.compressed[:cap(w.compressed)], data); len(compressed) < len(stored)-len(stored)/8 {
			return encodingS2, compressed
		}
	}
	return encoding, stored
}

// encodeDelta fills w.delta, and returns its base. It returns nil if data should become a base itself.
func (w *ChunkWriter) encodeDelta(data []byte) (best *deltaBase) {
	bestScore := math.MinInt
	for index := range w.bases {
		base := &w.bases[index]
		if score := estimateSimilarity(data, w.baseData[base.start:base.end]); score >= bestScore {
			best, bestScore = base, score
		}
	}
	if best == nil {
		return nil
	}
	var copiedBytes int
	w.delta, copiedBytes = best.appendDelta(w.delta[:0], data, w.baseData[best.start:best.end])
	if copiedBytes*minCopiedDivisor < len(data) && len(w.bases) < maxBaseCount && max(len(data), best.end-best.start) >= minBaseBytes {
		return nil
	}
	return best
}

// IsEmpty reports whether the chunk has no item.
func (w *ChunkWriter) IsEmpty() bool { return len(w.starts) == 0 }

// IsFull reports whether the chunk must end before an item of itemBytes.
func (w *ChunkWriter) IsFull(itemBytes int) bool {
	return len(w.starts) == MaxChunkItems || len(w.starts) > 0 && (len(w.items)+itemBytes > targetChunkBytes || w.decodedBytes+itemBytes > targetDecodedBytes)
}

// AppendChunk appends the chunk to buffer, and empties w.
func (w *ChunkWriter) AppendChunk(buffer []byte) []byte {
	start, tableBytes := len(buffer), len(w.starts)*itemOffsetBytes
	buffer = binary.LittleEndian.AppendUint64(slices.Grow(buffer, ChunkHeaderBytes+tableBytes+len(w.items)), uint64(tableBytes+len(w.items))<<32)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(w.decodedBytes)), chunkVersion)
	for _, itemStart := range w.starts {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(tableBytes)+itemStart)
	}
	buffer = append(buffer, w.items...)
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+lengthOffset:], castagnoliTable))
	w.dropItems()
	return buffer
}

func (w *ChunkWriter) dropItems() {
	w.items, w.bases, w.baseData, w.starts, w.decodedBytes = w.items[:0], w.bases[:0], w.baseData[:0], w.starts[:0], 0
}

// encodeChunk may return a larger chunk than one with longer items: those may have been the bases of the others.
func encodeChunk(items []Item) Chunk {
	writer := ChunkWriter{ShouldCompress: true}
	for _, item := range items {
		writer.AddItem(item)
	}
	return writer.AppendChunk(nil)
}
