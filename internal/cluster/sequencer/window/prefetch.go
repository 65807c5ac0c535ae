package window

import (
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxPrefetchCount bounds the cache lines that a group loads at once, to stay within the L1 cache.
const maxPrefetchCount = 256

// Prefetch is a hint that requests are decided next. It loads the buckets that they would extend,
// since their guards usually name the same tags, what those guards would read, and the boundaries to evict.
//
// A decision is dominated by cache and TLB misses. They cost a tenth as much
// when a short loop of independent loads lets the processor overlap them.
func (w *Window) Prefetch(requests []protocol.CommitRequest) {
	start, head := w.Start(), w.Head()
	words, halfWords := make([]*uint64, 0, maxPrefetchCount), make([]*uint32, 0, maxPrefetchCount/2)
	for index := range requests {
		request := &requests[index]
		words = append(words, &w.keys.getBucket(request.Key).overflowHead)
		for guardIndex := range min(len(request.Guards), cap(halfWords)-len(halfWords)) {
			guard := &request.Guards[guardIndex]
			checked := min(max(guard.Checked, start), head)
			if halfWords = append(halfWords, &w.boundaries.getElement(checked).postingIndex); guard.IsLimit {
				words = append(words, &w.sums.getElement(checked).magnitude)
			}
		}
		for eventIndex := range request.Events {
			tags := request.Events[eventIndex].Tags
			for _, tag := range tags[:min(len(tags), cap(words)-len(words))] {
				words = append(words, &w.postings.getBucket(tag).overflowHead)
			}
		}
	}
	const boundariesPerLine = 8
	for offset := 0; offset < len(requests); offset += boundariesPerLine {
		halfWords = append(halfWords, &w.boundaries.getElement(min(start+uint64(offset)+boundariesPerLine, head)).keyIndex)
	}
	loadAll(words)
	loadAll(halfWords)
	w.prefetchLinks(requests)
	// Stores that miss the cache would wait for each other.
	const typicalPostingCount = 4
	var checksum uint64
	for _, tail := range [...][]posting{w.keys.getTail(len(requests)), w.postings.getTail(typicalPostingCount * len(requests))} {
		for index := 0; index < len(tail); index += 2 {
			checksum += tail[index].location
		}
	}
	for index, tail := 0, w.sums.getTail(len(requests)); index < len(tail); index += 2 {
		checksum += tail[index].magnitude
	}
	runtime.KeepAlive(checksum)
}

// prefetchLinks makes the walks of hasShortChain in lockstep, so that their misses overlap.
func (w *Window) prefetchLinks(requests []protocol.CommitRequest) {
	type walk struct{ index, remainingCount uint64 }
	walks := make([]walk, 0, maxPrefetchCount/8)
	for index := range requests {
		for guardIndex := range min(len(requests[index].Guards), cap(walks)-len(walks)) {
			guard := &requests[index].Guards[guardIndex]
			if count, isSmall := getSpareCount(guard); isSmall && count > 0 {
				walks = append(walks, walk{w.postings.findChain(guard.Item.Tags[0]), count})
			}
		}
	}
	// A branch on a loaded link would serialize the misses.
	for t := &w.postings; len(walks) > 0 && t.start < t.end; {
		unfinishedCount := uint64(0)
		for _, next := range walks {
			walks[unfinishedCount] = walk{t.getPrevious(max(next.index, t.start)), next.remainingCount - 1}
			unfinishedCount += (1 - next.remainingCount) >> 63
		}
		walks = walks[:unfinishedCount]
	}
}

func loadAll[T uint32 | uint64](words []*T) {
	var checksum T
	for _, word := range words {
		checksum += *word
	}
	runtime.KeepAlive(checksum)
}
