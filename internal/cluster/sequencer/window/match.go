package window

import (
	"math"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// DefaultScanLimit bounds the work on the guards of one request, to about 10 ms.
	// Every other request of the cluster waits for that work. Comparing a posting
	// costs 1, and following a link its length, up to cacheMissCost.
	DefaultScanLimit = 1 << 22
	cacheMissCost    = 64
	// The intersections of all requests share one ScanLimit, and each new posting returns intersectionCostPerPosting
	// of it. When it is spent, an intersection still gets the part 1/minIntersectionDivisor.
	intersectionCostPerPosting = 32
	minIntersectionDivisor     = 32
	// maxUncachedCount is the number of postings above which a sum creates a listCache.
	maxUncachedCount = 8
	// maxLinkCount bounds the walks that need no budget. Beyond it a cache is faster.
	maxLinkCount = 24
)

// matches summarizes a set of events.
type matches struct {
	total          protocol.Total
	latestPosition uint64
}

func (m matches) mergeMatches(other matches) matches {
	return matches{total: m.total.Add(other.total), latestPosition: max(m.latestPosition, other.latestPosition)}
}

func (m matches) addPosting(entry *posting) matches {
	return m.mergeMatches(matches{total: protocol.NewTotal(entry.value), latestPosition: entry.getPosition()})
}

// rangeStart selects the events after a position. Their postings start at postingIndex.
type rangeStart struct{ after, postingIndex uint64 }

// findPostingAfter returns the index of the first posting after position.
func (w *Window) findPostingAfter(position uint64) uint64 {
	return w.postings.widenIndex(w.boundaries.getElement(position).postingIndex)
}

// hasShortChain reports whether a condition holds even if every recent posting in the chain of one of its tags matches.
// That needs no posting, and is true of most conditions that hold.
func (w *Window) hasShortChain(guard *protocol.Guard) bool {
	// The intersection of several tags usually has far fewer events than the history of one.
	if guard.IsLimit || guard.Base.Count > guard.MaxCount || len(guard.Item.Tags) > 1 && guard.MaxCount > maxWalkedCount {
		return false
	}
	return slices.ContainsFunc(guard.Item.Tags, func(tag protocol.Fingerprint) bool {
		return w.hasAtMostPostings(tag, w.findPostingAfter(guard.Checked), guard.MaxCount-guard.Base.Count)
	})
}

// lacksTombstones reports whether a condition on tombstones holds because there is no recent one.
func (w *Window) lacksTombstones(guard *protocol.Guard) bool {
	return !guard.IsLimit && guard.Checked >= w.tombstonePosition && guard.Base.Count <= guard.MaxCount && guard.Item.MatchesOnlyTombstones()
}

// lacksTag reports whether guard holds because no recent event has one of its tags.
func (w *Window) lacksTag(guard *protocol.Guard) bool {
	first := w.findPostingAfter(guard.Checked)
	for _, tag := range guard.Item.Tags {
		if w.postings.findChain(tag) < first {
			return guard.Admits(guard.Base)
		}
	}
	return false
}

// lacksTypes reports whether a plain condition holds because no recent event has one of its types.
// The tag of a fold that rarely changes, such as the prices of a show, is often busy with other types.
func (w *Window) lacksTypes(guard *protocol.Guard) bool {
	types := guard.Item.Types
	if guard.IsLimit || guard.Base.Count > guard.MaxCount || len(types) == 0 || len(types) > maxUncachedCount {
		return false
	}
	first := w.findPostingAfter(guard.Checked)
	return !slices.ContainsFunc(types, func(eventType protocol.Fingerprint) bool { return w.postings.findChain(eventType) >= first })
}

// matchItem returns the events in (after, head] that match item. after must be
// in [Start, Head]. The result is incomplete if scanCost then exceeds ScanLimit.
func (w *Window) matchItem(item *protocol.Item, after uint64) matches {
	from := rangeStart{after, w.findPostingAfter(after)}
	switch {
	case len(item.Tags) > 1:
		return w.intersectWithinBudget(item, from)
	case len(item.Tags) == 1:
		return w.sumList(item.Tags[0], item.Types, from)
	case len(item.Types) == 0 && after < w.Head():
		return matches{total: w.getTotalThrough(w.Head()).Subtract(w.getTotalThrough(after)), latestPosition: w.Head()}
	}
	var result matches
	for _, eventType := range item.Types {
		result = result.mergeMatches(w.sumList(eventType, nil, from))
	}
	return result
}

// intersectWithinBudget keeps a series of expensive requests from taking the leader's time.
// Unlike a sum, an intersection leaves no cache that would make the next one cheap.
func (w *Window) intersectWithinBudget(item *protocol.Item, from rangeStart) matches {
	previousCost := w.scanCost
	w.scanCost += w.excessIntersectionCost
	result := w.intersectTags(item, from)
	if w.intersectionCost += w.scanCost - w.excessIntersectionCost - previousCost; w.scanCost <= w.ScanLimit {
		w.scanCost -= w.excessIntersectionCost
	}
	return result
}

// resetScanCost precedes the guards of a request.
func (w *Window) resetScanCost() {
	allowance := w.postings.end * intersectionCostPerPosting
	w.excessIntersectionCost = min(max(w.intersectionCost, allowance)-allowance, w.ScanLimit-w.ScanLimit/minIntersectionDivisor)
	w.scanCost, w.intersectionCost = 0, allowance+w.excessIntersectionCost
}

// walkChain calls visit with each posting of list in the chain from index down to
// lowest, until visit returns false or the scan budget is spent. It returns the
// first index that it has not passed, which is below lowest after a complete walk.
func (w *Window) walkChain(list protocol.Fingerprint, index, lowest uint64, visit func(index uint64, entry *posting) bool) uint64 {
	for loadedIndex := index; index >= lowest && w.scanCost <= w.ScanLimit; {
		if index == loadedIndex {
			loadedIndex = w.postings.loadChain(index, lowest)
		}
		entry := w.postings.getElement(index)
		if entry.fingerprint == list && !visit(index, entry) {
			break
		}
		previous := w.postings.getPrevious(index)
		w.scanCost, index = w.scanCost+min(index-previous, cacheMissCost), previous
	}
	return index
}

// sumList totals the events that have list as a tag or as their type, and one of types if there are any.
func (w *Window) sumList(list protocol.Fingerprint, types []protocol.Fingerprint, from rangeStart) (result matches) {
	head := w.postings.findChain(list)
	if head < from.postingIndex {
		return result
	}
	cache := w.caches.findCache(list)
	if cache == nil {
		visitCount := 0
		if w.walkChain(list, head, from.postingIndex, func(index uint64, entry *posting) bool {
			if w.hasAnyType(index, types) {
				result = result.addPosting(entry)
			}
			visitCount++
			return visitCount <= maxUncachedCount
		}) < from.postingIndex {
			return result
		}
		cache = w.caches.createCache(list, head)
	}
	w.extendCache(cache, list, head, from.postingIndex)
	return cache.sumEvents(types, from.after)
}

func (w *Window) hasAnyType(index uint64, types []protocol.Fingerprint) bool {
	w.scanCost += uint64(len(types))
	return len(types) == 0 || slices.Contains(types, w.postings.getEventType(index))
}

// intersectTags tests each event of the item's rarest tag for the other tags.
func (w *Window) intersectTags(item *protocol.Item, from rangeStart) (result matches) {
	// Usually one tag is absent, which is cheaper to detect than to count a hot one.
	for _, tag := range item.Tags {
		if w.postings.findChain(tag) < from.postingIndex {
			return result
		}
	}
	rarest := w.findRarestTag(item.Tags, from)
	w.walkChain(rarest, w.postings.findChain(rarest), from.postingIndex, func(index uint64, entry *posting) bool {
		if w.hasAnyType(index, item.Types) && w.hasAllTags(index-entry.getTypeDistance(), item.Tags) {
			result = result.addPosting(entry)
		}
		return true
	})
	return result
}

func (w *Window) findRarestTag(tags []protocol.Fingerprint, from rangeStart) (rarest protocol.Fingerprint) {
	// Any short chain will do, and then no hot tag needs a cache.
	for _, tag := range tags {
		if w.postings.isChainShort(w.postings.findChain(tag), from.postingIndex, maxUncachedCount) {
			return tag
		}
	}
	lowestCount := uint64(math.MaxUint64)
	for _, tag := range tags {
		if count := w.sumList(tag, nil, from).total.Count; count < lowestCount {
			rarest, lowestCount = tag, count
		}
	}
	return rarest
}

// hasAllTags searches the tags of the event whose type is the posting typeIndex.
func (w *Window) hasAllTags(typeIndex uint64, tags []protocol.Fingerprint) bool {
	t, foundCount := &w.postings, 0
	for index := typeIndex + 1; index < t.end && t.getElement(index).getTypeDistance() != 0; index++ {
		if w.scanCost += uint64(len(tags)); slices.Contains(tags, t.getElement(index).fingerprint) {
			foundCount++
		}
	}
	return foundCount == len(tags)
}
