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
	for index, tail := 0, w.sums.getTail(len(keys)); index < len(tail); index += 2 {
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
