package window

import (
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// prefetchGroupLength is the number of requests prefetched together.
	prefetchGroupLength = 32
	// maxPrefetchCount bounds the cache lines that a group loads at once, to stay within the L1 cache.
	maxPrefetchCount = 256
)

// Prefetch is a hint that batch[index] is the next request to be decided, and
// that the rest of batch follows. It changes no verdict.
//
// A decision is dominated by cache and TLB misses. They cost a tenth as much
// when a short loop of independent loads lets the processor overlap them.
func (w *Window) Prefetch(batch []protocol.CommitRequest, index int) {
	if index%prefetchGroupLength == 0 {
		w.prefetchGroup(batch[index:min(index+prefetchGroupLength, len(batch))])
	}
}

// prefetchGroup loads the buckets that requests would extend, since their guards
// usually name the same tags, and the boundaries that they would read or evict.
func (w *Window) prefetchGroup(requests []protocol.CommitRequest) {
	start, head := w.Start(), w.Head()
	checksum := prefetchRequests(requests) + prefetchFingerprints(requests)
	words := make([]*uint64, 0, maxPrefetchCount)
	for index := range requests {
		words = append(words, &w.keys.getBucket(requests[index].Key).overflowHead, &w.boundaries.getElement(min(start+uint64(index)+1, head)).keyIndex)
	}
	for index := range requests {
		request := &requests[index]
		for guardIndex := range min(len(request.Guards), cap(words)-len(words)) {
			words = append(words, &w.boundaries.getElement(min(max(request.Guards[guardIndex].Checked, start), head)).postingIndex)
		}
		for eventIndex := range request.Events {
			tags := request.Events[eventIndex].Tags
			for _, tag := range tags[:min(len(tags), cap(words)-len(words))] {
				words = append(words, &w.postings.getBucket(tag).overflowHead)
			}
		}
	}
	for _, word := range words {
		checksum += *word
	}
	runtime.KeepAlive(checksum)
}

// prefetchRequests loads the requests themselves, which another core has written.
func prefetchRequests(requests []protocol.CommitRequest) (checksum uint64) {
	for index := range requests {
		request := &requests[index]
		checksum += request.Sequence + request.KeyChecked + uint64(len(request.Guards))
	}
	for index := range requests {
		request := &requests[index]
		if len(request.Partitions) > 0 && len(request.Events) > 0 {
			checksum += uint64(request.Partitions[0]) + request.Events[0].Type.High + uint64(request.Events[0].Quantity)
		}
		for guardIndex := range request.Guards {
			guard := &request.Guards[guardIndex]
			checksum += uint64(len(guard.Item.Types)) + guard.MaxCount
		}
	}
	return checksum
}

// prefetchFingerprints loads the lists of the requests' first events and of their guards.
func prefetchFingerprints(requests []protocol.CommitRequest) (checksum uint64) {
	loadList := func(list []protocol.Fingerprint) {
		if len(list) > 0 {
			checksum += list[0].Low + list[len(list)-1].Low
		}
	}
	for index := range requests {
		request := &requests[index]
		if len(request.Events) > 0 {
			loadList(request.Events[0].Tags)
		}
		for guardIndex := range request.Guards {
			loadList(request.Guards[guardIndex].Item.Tags)
		}
	}
	return checksum
}
