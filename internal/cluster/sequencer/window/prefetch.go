package window

import (
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Prefetch is a hint that requests with keys and tags are decided after the next skippedCount. It loads their slots, and the memory that they would fill.
//
// Cache and TLB misses cost a tenth as much when a short loop of independent loads lets the processor overlap them.
func (w *Window) Prefetch(skippedCount int, keys []protocol.Identity, tags []protocol.EncodedName) {
	var checksum uint64
	for index, slots := 0, w.keys.slots; index < len(keys); index++ {
		checksum += uint64(*findSlot(slots, keys[index].GetKey()))
	}
	for index, slots := 0, w.postings.slots; index < len(tags); index++ {
		checksum += uint64(*findSlot(slots, tags[index].Decode()))
	}
	// Stores that miss the cache would wait for each other.
	count := skippedCount + len(keys)
	for _, tail := range [...][]posting{w.keys.getTail(count), w.postings.getTail(count + count*len(tags)/max(len(keys), 1))} {
		for index := 0; index < len(tail); index += 2 {
			checksum += tail[index].location
		}
	}
	for index, tail := 0, w.boundaries.getTail(count); index < len(tail); index += 2 {
		checksum += tail[index].magnitude
	}
	runtime.KeepAlive(checksum)
}

// loadChain loads the next postings of a chain, down to lowest, with those of their types. It returns the index that follows them.
func (t *postingTable) loadChain(index, lowest uint64) uint64 {
	var indexes [32]uint64
	var checksum uint64
	count := 0
	for ; count < len(indexes) && index >= lowest; count++ {
		indexes[count], index = index, t.getPrevious(index)
	}
	// Most tags are the first or second of their event, so this is usually the type's cache line.
	for _, loaded := range indexes[:count] {
		checksum += t.getElement(loaded).location + t.getElement(max(loaded-1, lowest)).location
	}
	runtime.KeepAlive(checksum)
	return index
}
