package window

import (
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Prefetch is a hint that requests with keys and tags are decided next. It loads their buckets, and the memory that they would fill.
//
// Cache and TLB misses cost a tenth as much when a short loop of independent loads lets the processor overlap them.
func (w *Window) Prefetch(keys, tags []protocol.Fingerprint) {
	checksum := w.keys.loadBuckets(keys) + w.postings.loadBuckets(tags)
	// Stores that miss the cache would wait for each other.
	for _, tail := range [...][]posting{w.keys.getTail(len(keys)), w.postings.getTail(len(keys) + len(tags))} {
		for index := 0; index < len(tail); index += 2 {
			checksum += tail[index].location
		}
	}
	for index, tail := 0, w.boundaries.getTail(len(keys)); index < len(tail); index += 2 {
		checksum += tail[index].magnitude
	}
	runtime.KeepAlive(checksum)
}

func (t *postingTable) loadBuckets(names []protocol.Fingerprint) (checksum uint64) {
	for _, name := range names {
		checksum += t.getBucket(name).signatures
	}
	return checksum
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
