package window

import (
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The guard of a chain member admits the events of its tag that were in flight, which can be thousands. This file
// keeps the indexes of the recent postings of such a tag in an array, so that testing their count takes one comparison.

const (
	// maxWalkedCount is the greatest count that is tested by walking the chain.
	maxWalkedCount = 4
	// A window has one history per eventsPerHistory events of capacity, up to maxHistoryCount.
	eventsPerHistory, maxHistoryCount = 16, 1 << 13
	// Beyond maxLinkCount links each, all walks share maxWalkCredit links. Each new posting returns walkCreditPerPosting.
	maxWalkCredit, walkCreditPerPosting = 1 << 15, 4
)

// tagHistory has the postings of tag in (tail, head], which are both in its chain. It fills one cache line.
type tagHistory struct {
	tag protocol.Fingerprint
	// indexes has their low bits, oldest first.
	indexes    []uint32
	tail, head uint64
	// maxCount is that of the latest check.
	maxCount uint64
}

// tagHistories is a direct-mapped cache with a power-of-two length.
type tagHistories []tagHistory

func newTagHistories(capacity int) tagHistories {
	return make(tagHistories, min(roundUpToPowerOfTwo(capacity/eventsPerHistory+1), maxHistoryCount))
}

func (h tagHistories) findHistory(tag protocol.Fingerprint) *tagHistory {
	return &h[tag.Low>>8&uint64(len(h)-1)]
}

// sweepHistories drops the evicted postings of each history of which they are over half.
func (w *Window) sweepHistories() {
	t := &w.postings
	for index := range w.histories {
		if h := &w.histories[index]; h.head < t.start {
			*h = tagHistory{}
		} else if len(h.indexes) > 0 && t.widenIndex(h.indexes[len(h.indexes)/2]) < t.start {
			count := sort.Search(len(h.indexes), func(index int) bool { return t.widenIndex(h.indexes[index]) >= t.start })
			h.tail, h.indexes = t.widenIndex(h.indexes[count-1]), slices.Clone(h.indexes[count:])
		}
	}
}

// hasAtMostPostings reports whether tag is certain to have at most maxCount postings from lowest on.
func (w *Window) hasAtMostPostings(tag protocol.Fingerprint, lowest, maxCount uint64) bool {
	t := &w.postings
	head := t.findChain(tag)
	if maxCount > maxWalkedCount && head >= lowest {
		return w.checkHistory(tag, head, lowest, maxCount)
	}
	return t.isChainShort(head, lowest, maxCount) || w.collectPostings(tag, head, lowest, maxCount) < lowest
}

// collectPostings sets w.collected to the postings of tag from index down to lowest, oldest first. It returns the
// first index that it has not passed. That is at least lowest if they exceed maxCount, or if the credit has ended.
func (w *Window) collectPostings(tag protocol.Fingerprint, index, lowest, maxCount uint64) uint64 {
	t, collected := &w.postings, w.collected[:0]
	w.walkCredit, w.creditedIndex = min(w.walkCredit+(t.end-w.creditedIndex)*walkCreditPerPosting, maxWalkCredit), t.end
	stepCount := maxLinkCount + w.walkCredit
	for ; index >= lowest && stepCount > 0; index, stepCount = t.getPrevious(index), stepCount-1 {
		if t.getElement(index).fingerprint == tag {
			if uint64(len(collected)) == maxCount {
				break
			}
			collected = append(collected, uint32(index))
		}
	}
	slices.Reverse(collected)
	w.collected, w.walkCredit = collected, min(w.walkCredit, stepCount)
	return index
}

// checkHistory is hasAtMostPostings for the chain from head, which is at least lowest.
func (w *Window) checkHistory(tag protocol.Fingerprint, head, lowest, maxCount uint64) bool {
	h := w.histories.findHistory(tag)
	switch isCurrent := h.head >= lowest; {
	case isCurrent && h.tag != tag && h.maxCount > maxCount/2:
		// Two busy tags must not replace each other's history at every request.
		return false
	case !isCurrent || h.tag != tag:
		h.tag, h.indexes, h.tail, h.head = tag, h.indexes[:0], head, head
	case h.head != head:
		if reached := w.collectPostings(tag, head, h.head+1, max(maxCount, h.maxCount)); reached != h.head {
			h.indexes, h.tail = h.indexes[:0], reached
		}
		h.indexes, h.head = append(h.indexes, w.collected...), head
	}
	h.maxCount = maxCount
	length := uint64(len(h.indexes))
	if length > maxCount {
		return w.postings.widenIndex(h.indexes[length-maxCount-1]) < lowest
	}
	if h.tail >= lowest {
		// It also keeps the postings of an incomplete walk, which the next one continues.
		h.tail = w.collectPostings(tag, h.tail, lowest, maxCount-length)
		h.indexes = slices.Insert(h.indexes, 0, w.collected...)
	}
	return h.tail < lowest
}

// extendHistory adds the latest posting, which has tag, if it follows the head of the history. The next check then walks no link.
func (w *Window) extendHistory(tag protocol.Fingerprint) {
	if h, index := w.histories.findHistory(tag), w.postings.end-1; h.tag == tag && w.postings.getPrevious(index) == h.head {
		h.indexes, h.head = append(h.indexes, uint32(index)), index
	}
}
