package entryindex

import (
	"encoding/binary"
	"slices"
)

// An arena holds the entries of a memtable in the order of their arrival, in chunks that all memtables share.
type arena struct {
	chunks chunkList
	// lengths has the used bytes of each chunk but the last, whose used bytes end at end.
	lengths []uint16
	end     address
}

// address is a chunk index times chunkBytes, plus an offset. No entry has the address 0.
type address uint32

const (
	chunkBytes = 8192
	// maxChunkCount keeps addresses below 2^32. A caller that heeds IsBacklogged stays far below it.
	maxChunkCount = 1<<32/chunkBytes - 1
	// firstEntryOffset is left unused in each chunk.
	firstEntryOffset = 8
)

type chunk [chunkBytes]byte

// chunkPool holds unused chunks, which are not zeroed.
type chunkPool struct{ free []*chunk }

func (p *chunkPool) takeChunk() *chunk {
	if len(p.free) == 0 {
		return new(chunk)
	}
	last := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return last
}

func (p *chunkPool) returnChunks(chunks []*chunk, maxBytes int) {
	p.free = append(p.free, chunks[:max(0, min(len(chunks), maxBytes/chunkBytes-len(p.free)))]...)
}

// allocateEntry returns size bytes, of which it has set only the size field.
func (a *arena) allocateEntry(size int, pool *chunkPool) (address, entry) {
	if a.end == 0 || int(a.end%chunkBytes)+size >= chunkBytes {
		a.addChunk(pool)
	}
	start := a.end
	a.end += address(size)
	data := a.getEntry(start)[:size]
	binary.LittleEndian.PutUint16(data[entrySize:], uint16(size))
	return start, data
}

func (a *arena) addChunk(pool *chunkPool) {
	if len(a.chunks) == maxChunkCount {
		panic("entryindex: a memtable exceeds 4 GiB because Apply was called while IsBacklogged")
	}
	if len(a.chunks) > 0 {
		a.lengths = append(a.lengths, uint16(a.end%chunkBytes))
	}
	a.end = address(len(a.chunks)*chunkBytes + firstEntryOffset)
	a.chunks = append(a.chunks, pool.takeChunk())
}

// forkArena returns an arena with the same entries, to which others can be added while a is read.
func (a *arena) forkArena() arena {
	fork := arena{slices.Clone(a.chunks), slices.Clone(a.lengths), a.end}
	fork.addChunk(new(chunkPool))
	return fork
}

func (a *arena) getEntry(start address) entry { return a.chunks.getEntry(start) }

// chunkList is only appended to, so a copy is a snapshot.
type chunkList []*chunk

// getEntry returns the entry at start, followed by the rest of its chunk.
func (l chunkList) getEntry(start address) entry {
	// Without this test, the compiler checks for nil by loading the chunk's first byte, which is a cache miss.
	if data := l[start/chunkBytes]; data != nil {
		return data[start%chunkBytes:]
	}
	return nil
}

// getChunkEnd returns the address behind the last entry of the chunk with that index.
func (a *arena) getChunkEnd(index int) address {
	if index == len(a.lengths) {
		return a.end
	}
	return address(index*chunkBytes) + address(a.lengths[index])
}

// entry is the encoding of an entry in an arena. A key ends at keyEntryBytes.
type entry []byte

// The offsets of an entry's fields, after its name. entryPrevious links the entries of one hash, newest first.
const (
	entryPosition  = 16
	entryPrevious  = 24
	entrySize      = 28
	entryQuantity  = 30
	entryLocator   = 38
	keyEntryBytes  = 46
	entryKind      = 46
	entryTimestamp = 50
	entryDetail    = 58
)

func (e entry) getName() Fingerprint { return loadName(e) }

func (e entry) getPosition() uint64 { return binary.LittleEndian.Uint64(e[entryPosition:]) }

func (e entry) getPrevious() address { return address(binary.LittleEndian.Uint32(e[entryPrevious:])) }

func (e entry) getSize() int { return int(binary.LittleEndian.Uint16(e[entrySize:])) }

func (e entry) getQuantity() int64 { return int64(binary.LittleEndian.Uint64(e[entryQuantity:])) }

func (e entry) getKind() kind {
	if e.getSize() == keyEntryBytes {
		return kindKey
	}
	return kind(binary.LittleEndian.Uint32(e[entryKind:]))
}

func (e entry) loadPosting(p *posting) {
	p.Position, p.Locator, p.quantity = e.getPosition(), binary.LittleEndian.Uint64(e[entryLocator:]), e.getQuantity()
	if size := e.getSize(); size == keyEntryBytes {
		p.Timestamp, p.detail = 0, nil
	} else {
		p.Timestamp, p.detail = int64(binary.LittleEndian.Uint64(e[entryTimestamp:])), e[entryDetail:size]
	}
}

func (e entry) storeKeyFields(name Fingerprint, position, locator uint64, quantity int64) {
	fields := (*[keyEntryBytes]byte)(e)
	storeName(fields[:], name)
	binary.LittleEndian.PutUint64(fields[entryPosition:], position)
	binary.LittleEndian.PutUint64(fields[entryQuantity:], uint64(quantity))
	binary.LittleEndian.PutUint64(fields[entryLocator:], locator)
}

// storePostingFields completes storeKeyFields, and returns the detail for the caller to fill.
func (e entry) storePostingFields(postingKind kind, timestamp int64) []byte {
	fields := (*[entryDetail]byte)(e)
	binary.LittleEndian.PutUint32(fields[entryKind:], uint32(postingKind))
	binary.LittleEndian.PutUint64(fields[entryTimestamp:], uint64(timestamp))
	return e[entryDetail:]
}
