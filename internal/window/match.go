package window

import (
	"math"

	"github.com/wildgate/tagstore/internal/protocol"
)

// typicalTypeCount is the number of types in an item up to which matching does not allocate.
const typicalTypeCount = 4

// maxScanCost bounds the postings that intersectTags compares for one request,
// to about 10 ms. Every other request of the cluster waits for that work.
const maxScanCost = 1 << 22

// matches summarizes a set of events.
type matches struct {
	total          protocol.Total
	latestPosition uint64
}

func (m matches) mergeMatches(other matches) matches {
	return matches{total: m.total.Add(other.total), latestPosition: max(m.latestPosition, other.latestPosition)}
}

// matchItem returns the events in (after, head] that match item. after must be
// in [Start, Head].
func (w *Window) matchItem(item *protocol.Item, after uint64) matches {
	if after == w.Head() {
		return matches{}
	}
	from := w.boundaries.getElement(after)
	switch {
	case len(item.Tags) > 1:
		return w.intersectTags(item, from.postingIndex)
	case len(item.Tags) == 1:
		return w.sumTag(item.Tags[0], item.Types, from.postingIndex)
	case len(item.Types) == 0:
		return matches{total: w.boundaries.getElement(w.Head()).total.Subtract(from.total), latestPosition: w.Head()}
	}
	var result matches
	for _, eventType := range item.Types {
		if latest := w.postings.findLatest(eventType, from.postingIndex); latest != noPosting {
			result = result.mergeMatches(w.postings.sumList(latest, from.postingIndex))
		}
	}
	return result
}

func (w *Window) sumTag(tag protocol.Fingerprint, types []protocol.Fingerprint, lowest uint64) matches {
	var result matches
	for _, latest := range w.postings.findTagLists(make([]uint64, 0, typicalTypeCount), tag, types, lowest) {
		result = result.mergeMatches(w.postings.sumList(latest, lowest))
	}
	return result
}

// intersectTags tests each event of the item's rarest tag for the other tags.
// The result is incomplete if scanCost then exceeds maxScanCost.
func (w *Window) intersectTags(item *protocol.Item, lowest uint64) matches {
	var result matches
	// Usually one tag is absent, which is cheaper to detect than to count a hot one.
	for _, tag := range item.Tags {
		if w.postings.findLatest(tag, lowest) == noPosting {
			return result
		}
	}
	rarest := w.findRarestTag(item, lowest)
	for _, index := range w.postings.findTagLists(make([]uint64, 0, typicalTypeCount), rarest, item.Types, lowest) {
		for index != noPosting && w.scanCost <= maxScanCost {
			entry := w.postings.getElement(index)
			if w.hasAllTags(entry.position, item.Tags) {
				result = result.mergeMatches(matches{total: protocol.NewTotal(entry.value), latestPosition: entry.position})
			}
			index = entry.previous.followLink(index, lowest)
		}
	}
	return result
}

func (w *Window) findRarestTag(item *protocol.Item, lowest uint64) (rarest protocol.Fingerprint) {
	lowestCount := uint64(math.MaxUint64)
	for _, tag := range item.Tags {
		if count := w.sumTag(tag, item.Types, lowest).total.Count; count < lowestCount {
			rarest, lowestCount = tag, count
		}
	}
	return rarest
}

// hasAllTags searches the postings of the event at position, which are contiguous.
func (w *Window) hasAllTags(position uint64, tags []protocol.Fingerprint) bool {
	start, end := w.boundaries.getElement(position-1).postingIndex, w.boundaries.getElement(position).postingIndex
	for _, tag := range tags {
		index := w.postings.findTagPosting(start, end, tag)
		if w.scanCost += index - start + 1; index == end {
			return false
		}
	}
	return true
}
