package window

import (
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

// Prefetch is a hint that requests with keys and tags are decided after the next skippedCount. It adds their slots,
// and the memory that they would fill, to PrefetchQueue. The window starts those loads while it decides the earlier requests.
func (w *Window) Prefetch(skippedCount int, keys []protocol.Identity, tags []protocol.EncodedName) {
	if len(keys) == 0 {
		return
	}
	w.prefetchTails(skippedCount, len(keys), len(keys)+len(tags))
	addresses := w.PrefetchQueue.Addresses
	for index, slots := 0, w.keys.slots; index < len(keys); index++ {
		addresses = append(addresses, prefetch.GetAddress(findSlot(slots, keys[index].GetKey())))
	}
	for index, slots := 0, w.postings.slots; index < len(tags); index++ {
		addresses = append(addresses, prefetch.GetAddress(findSlot(slots, tags[index].Decode())))
	}
	w.PrefetchQueue.Addresses = addresses
}

// prefetchTails adds the memory that count appends with postingCount postings would fill. count must not be 0.
func (w *Window) prefetchTails(skippedCount, count, postingCount int) {
	q, skippedPostingCount := &w.PrefetchQueue, skippedCount*postingCount/count
	w.keys.prefetchRange(q, w.keys.end+uint64(skippedCount), count)
	w.postings.prefetchRange(q, w.postings.end+uint64(skippedPostingCount), postingCount)
	w.boundaries.prefetchRange(q, w.boundaries.end+uint64(skippedCount), count)
	w.keys.links.prefetchRange(q, w.keys.end+uint64(skippedCount), count)
	w.postings.links.prefetchRange(q, w.postings.end+uint64(skippedPostingCount), postingCount)
}

// prefetchRange adds count elements from index on, as far as they are in one allocated page.
func (r *ring[T]) prefetchRange(q *prefetch.Queue, index uint64, count int) {
	page, offset := *r.getPageSlot(index / pageLength), int(index%pageLength)
	prefetch.AddElements(q, page[min(offset, len(page)):min(offset+count, len(page))])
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
