package window

import (
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxPrefetchCount bounds the cache lines that a group loads at once, to stay within the L1 cache.
const maxPrefetchCount = 256

// Prefetch is a hint that requests are decided next. It loads the buckets that they would extend,
// since their guards usually name the same tags, and the boundaries that they would read or evict.
//
// A decision is dominated by cache and TLB misses. They cost a tenth as much
// when a short loop of independent loads lets the processor overlap them.
func (w *Window) Prefetch(requests []protocol.CommitRequest) {
	start, head := w.Start(), w.Head()
	var checksum uint64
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
	// A guard that expects recent events walks their postings.
	words = words[:0]
	for index := range requests {
		for guardIndex := range min(len(requests[index].Guards), cap(words)-len(words)) {
			if guard := &requests[index].Guards[guardIndex]; !guard.IsLimit && guard.MaxCount > 0 && len(guard.Item.Tags) == 1 {
				if latest := w.postings.findChain(guard.Item.Tags[0]); latest >= w.postings.start {
					words = append(words, &w.postings.getElement(latest).position)
				}
			}
		}
	}
	for _, word := range words {
		checksum += *word
	}
	// Stores that miss the cache would wait for each other.
	const typicalPostingCount = 4
	for _, tail := range [...][]posting{w.keys.getTail(len(requests)), w.postings.getTail(typicalPostingCount * len(requests))} {
		for index := range tail {
			checksum += tail[index].position
		}
	}
	tail := w.boundaries.getTail(len(requests))
	for index := range tail {
		checksum += tail[index].keyIndex
	}
	runtime.KeepAlive(checksum)
}
