package window

import "github.com/wildgate/tagstore/internal/protocol"

const (
	// prefetchGroupLength is the number of requests prefetched together.
	prefetchGroupLength = 32
	// maxPrefetchCount bounds the lists per group, to stay within the L1 cache.
	maxPrefetchCount = 96
)

// Prefetch is a hint that batch[index] is the next request to be decided, and
// that the rest of batch follows. It changes no verdict.
//
// A decision is dominated by dependent cache and TLB misses: the bucket, the
// list's latest posting, then the target of that posting's jump. Loading one
// level at a time, in a short loop, lets the processor overlap the misses.
func (w *Window) Prefetch(batch []protocol.CommitRequest, index int) {
	if index%prefetchGroupLength == 0 {
		w.prefetchGroup(batch[index:min(index+prefetchGroupLength, len(batch))])
	}
}

// prefetchGroup covers the lists that requests would extend. Their guards usually name the same tags.
func (w *Window) prefetchGroup(requests []protocol.CommitRequest) {
	t := &w.postings
	for index := range requests {
		w.prefetchSink += t.buckets[t.getBucketIndex(requests[index].Key)].overflowIndex
	}
	tags, pairs := make([]protocol.Fingerprint, 0, maxPrefetchCount), make([]protocol.Fingerprint, 0, maxPrefetchCount)
	for index := range requests {
		for eventIndex := range requests[index].Events {
			event := &requests[index].Events[eventIndex]
			for _, tag := range event.Tags[:min(len(event.Tags), maxPrefetchCount-len(tags))] {
				tags, pairs = append(tags, tag), append(pairs, combineFingerprints(tag, event.Type))
			}
		}
	}
	splitPairs := pairs[:0]
	for index, latest := range w.prefetchLists(tags, make([]uint64, 0, maxPrefetchCount)) {
		if latest != noPosting && t.getSharedType(latest) == nil {
			splitPairs = append(splitPairs, pairs[index])
		}
	}
	w.prefetchLists(splitPairs, make([]uint64, 0, maxPrefetchCount))
}

// prefetchLists appends to latest the probable latest posting of each of lists, or noPosting.
func (w *Window) prefetchLists(lists []protocol.Fingerprint, latest []uint64) []uint64 {
	t, checksum := &w.postings, uint64(0)
	for _, list := range lists {
		checksum += t.buckets[t.getBucketIndex(list)].overflowIndex
	}
	live := make([]uint64, 0, maxPrefetchCount)
	for _, list := range lists {
		index := t.guessLatest(list)
		if latest = append(latest, index); index != noPosting {
			live = append(live, index)
		}
	}
	for _, index := range live {
		checksum += t.getElement(index).position
	}
	for _, index := range live {
		entry := t.getElement(index)
		// Clamping an evicted index avoids a branch, whose misprediction would end the overlap.
		checksum += t.getElement(max(index-uint64(entry.jump), t.start)).position + t.getElement(index-uint64(entry.sharedType)).position
	}
	w.prefetchSink += checksum
	return latest
}

// guessLatest is findLatest by signature alone, in the list's own bucket.
func (t *postingTable) guessLatest(list protocol.Fingerprint) uint64 {
	for _, candidate := range &t.buckets[t.getBucketIndex(list)].slots {
		if candidate.mayMatch(list, t.start) {
			return candidate.getIndex()
		}
	}
	return noPosting
}
