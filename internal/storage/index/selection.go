package index

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// selection names the postings of one tag in a position range. The methods
// that take one must run under catchDamage.
type selection struct {
	positionRange
	tag protocol.Fingerprint
	// types is empty to select every type.
	types []protocol.Fingerprint
	// Runs in which no posting has all bits of signature may be left out.
	signature uint64
}

// newSelection selects the candidates for item: exactly its matches unless it
// has several tags.
func newSelection(item *protocol.Item, positions positionRange) selection {
	selected := selection{positionRange: positions, tag: homeTag, types: item.Types}
	if len(item.Tags) > 0 {
		selected.tag, selected.signature = item.Tags[0], computeSignature(item.Tags[1:])
	} else if len(item.Types) > 0 {
		selected.tag = typedHomeTag
	}
	return selected
}

// lookupScratch holds buffers that are reused between lookups.
type lookupScratch struct {
	segments []segment
	lists    []postingList
	heap     cursorHeap
	header   protocol.EventHeader
	tags     []protocol.Fingerprint
	// arena is unused memory from which returned events are allocated.
	arena []byte
}

// PrefetchLookup loads the first cache lines that lookup needs in the memtable, so that the misses of several lookups overlap.
func (x *Index) PrefetchLookup(lookup *protocol.Lookup) (loaded uint64) {
	if len(lookup.Item.Tags) > 0 {
		return x.active.termTable.loadSlot(lookup.Item.Tags[0].Low)
	}
	return x.active.keyTable.loadSlot(lookup.Key.Low)
}

// findSegments returns, oldest first, the segments that overlap positions and
// may hold fingerprint with signature in table. The result is valid until the next call.
func (x *Index) findSegments(table int, fingerprint protocol.Fingerprint, signature uint64, positions positionRange) []segment {
	segments := x.scratch.segments[:0]
	start := len(x.runs)
	for start > 0 && x.runs[start-1].through > positions.after {
		start--
	}
	// Each filter line is a cache miss. Loading all of them first overlaps the misses.
	loaded := x.active.getHashTable(table).loadSlot(fingerprint.Low)
	for _, r := range x.runs[start:] {
		if filter := &r.filters[table]; filter.mapped != nil {
			loaded += uint64(filter.mapped[getFilterLineNumber(fingerprint, filter.unitCount)*filterLineBytes])
		}
	}
	keepLoaded(loaded)
	x.active.ensureLinked(fingerprint)
	plainMask, signatureMask := newFilterMask(fingerprint, 0), newFilterMask(fingerprint, signature)
	for _, r := range x.runs[start:] {
		filter, mask := &r.filters[table], &plainMask
		if r.hasSignatures {
			mask = &signatureMask
		}
		if r.overlapsRange(positions) && mask.matchesLine(filter.getUnit(getFilterLineNumber(fingerprint, filter.unitCount))) {
			segments = append(segments, r)
		}
	}
	for _, m := range [...]*memtable{x.frozen, x.active} {
		if m != nil && m.overlapsRange(positions) {
			segments = append(segments, m)
		}
	}
	x.scratch.segments = segments
	return segments
}

// findLists returns the whole lists of the selected tag and types in source.
// The result is valid until the next call.
func (x *Index) findLists(source segment, selected *selection) []postingList {
	x.scratch.lists = selected.appendLists(x.scratch.lists[:0], source)
	return x.scratch.lists
}

func (s *selection) appendLists(lists []postingList, source segment) []postingList {
	if len(s.types) == 0 {
		return source.appendLists(lists, s.tag)
	}
	for _, eventType := range s.types {
		if list, found := source.findList(s.tag, eventType); found {
			lists = append(lists, list)
		}
	}
	return lists
}

// clipList returns the part of list that lies in positions.
func clipList(source segment, list postingList, positions positionRange) postingList {
	covered := source.getRange()
	if covered.through = cmp.Or(list.lastPosition, covered.through); positions.after >= covered.through {
		return postingList{}
	}
	if positions.through < covered.through {
		list.end = source.searchAfter(list, positions.through)
	}
	if positions.after > covered.after {
		list.start = source.searchAfter(list, positions.after)
	}
	return list
}

func (x *Index) sumSegments(selected *selection) (sum postingSum) {
	for _, source := range x.findSegments(termTable, selected.tag, selected.signature, selected.positionRange) {
		sum = sum.addSum(sumLists(source, x.findLists(source, selected), selected.positionRange))
	}
	return sum
}

// sumLists describes the postings of lists in positions, from the running quantities at the two ends of each list.
func sumLists(source segment, lists []postingList, positions positionRange) (sum postingSum) {
	for _, whole := range lists {
		list := clipList(source, whole, positions)
		if list.start >= list.end {
			continue
		}
		if list.start > whole.start {
			previous := source.getPosting(list.start - 1)
			sum.total = sum.total.Subtract(previous.getQuantity())
		}
		last := source.getPosting(list.end - 1)
		sum = sum.addSum(postingSum{total: last.getQuantity(), latest: last[postingPosition]})
		sum.total.Count += uint64(list.end - list.start)
	}
	return sum
}

// visitPostings calls visit for the selected postings in position order, or
// in reverse, until it returns false.
func (x *Index) visitPostings(selected *selection, backward bool, visit func(posting *row) bool) {
	segments := x.findSegments(termTable, selected.tag, selected.signature, selected.positionRange)
	if backward {
		slices.Reverse(segments)
	}
	heap := &x.scratch.heap
	for _, source := range segments {
		heap.resetCursors(source, backward)
		for _, whole := range x.findLists(source, selected) {
			heap.addList(clipList(source, whole, selected.positionRange))
		}
		for heap.sortCursors(); len(heap.cursors) > 0; heap.advanceFirstCursor() {
			if !visit(&heap.cursors[0].posting) {
				return
			}
		}
	}
}
