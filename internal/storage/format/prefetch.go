package format

import (
	"encoding/binary"

	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

// ChunkStart is nil, or the bytes of a chunk through the offset of one item. The rest of the chunk follows it in memory.
type ChunkStart []byte

// MeasureChunkStart returns the length of the ChunkStart for the item with ordinal.
func MeasureChunkStart(ordinal uint8) int { return ChunkHeaderBytes + (int(ordinal)+1)*itemOffsetBytes }

// PrefetchOffsets starts to load the header and the offset of the item.
func (s ChunkStart) PrefetchOffsets() {
	if s != nil {
		prefetch.StartLine(prefetch.GetAddress(&s[0]))
		prefetch.StartLine(prefetch.GetAddress(&s[len(s)-1]))
	}
}

// PrefetchItem starts to load the item, and the first item of the chunk, which is usually its base.
func (s ChunkStart) PrefetchItem() {
	if s == nil {
		return
	}
	for _, offset := range [][]byte{s[len(s)-itemOffsetBytes:], s[ChunkHeaderBytes:]} {
		address := prefetch.GetAddress(&s[ChunkHeaderBytes]) + uintptr(binary.LittleEndian.Uint16(offset))
		prefetch.StartLinePair(address)
		prefetch.StartLinePair(address + 2*prefetch.LineBytes)
	}
}
