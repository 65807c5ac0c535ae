package history

import (
	"math"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// noBound is above every position.
	noBound = math.MaxUint64
	// maxScannedPostings is the size up to which a list is filtered on each use
	// instead of being given children.
	maxScannedPostings = 8
)

// postings lists the events that have a set of tags. The lists form a trie over
// sorted tags, with types as leaves. A node is split once, on first use, so the
// cost of the index does not grow with the number of distinct query items.
type postings struct {
	positions []uint64
	// lastTag is the greatest tag on the path from the root.
	lastTag       string
	byTag, byType map[string]*postings
	// states[i] folds the first i events. It is built on first use.
	states []State
}

// logIndex answers queries on a log whose positions are dense.
type logIndex struct {
	log  []logEvent
	root postings
}

// boundedItem selects the events that match item after a position.
type boundedItem struct {
	item  dcb.QueryItem
	after uint64
}

func newLogIndex(log []logEvent) *logIndex {
	index := &logIndex{log: log, root: postings{positions: make([]uint64, len(log))}}
	for offset := range log {
		index.root.positions[offset] = uint64(offset) + 1
	}
	return index
}

// listBoundedItems represents a query without items by one item without constraints.
func listBoundedItems(query dcb.Query, after uint64, itemAfter []uint64) []boundedItem {
	if len(query.Items) == 0 {
		return []boundedItem{{after: after}}
	}
	items := make([]boundedItem, len(query.Items))
	for index, item := range query.Items {
		items[index] = boundedItem{item, after}
		if index < len(itemAfter) {
			items[index].after = max(after, itemAfter[index])
		}
	}
	return items
}

func (x *logIndex) getEvent(position uint64) *logEvent { return &x.log[position-1] }

// findPostings returns disjoint lists that together hold the matches of item.
func (x *logIndex) findPostings(item dcb.QueryItem) []*postings {
	node, tags := &x.root, normalizeNames(item.Tags)
	for ; len(tags) > 0 && len(node.positions) > maxScannedPostings; tags = tags[1:] {
		x.splitNode(node)
		if node = node.byTag[tags[0]]; node == nil {
			return nil
		}
	}
	if len(node.positions) <= maxScannedPostings {
		isOther := func(position uint64) bool { return !x.getEvent(position).matchesItem(item) }
		return []*postings{{positions: slices.DeleteFunc(slices.Clone(node.positions), isOther)}}
	}
	if len(item.Types) == 0 {
		return []*postings{node}
	}
	x.splitNode(node)
	var lists []*postings
	for _, eventType := range normalizeNames(item.Types) {
		if child := node.byType[eventType]; child != nil {
			lists = append(lists, child)
		}
	}
	return lists
}

func (x *logIndex) splitNode(node *postings) {
	if node.byTag != nil {
		return
	}
	node.byTag, node.byType = map[string]*postings{}, map[string]*postings{}
	for _, position := range node.positions {
		stored := x.getEvent(position)
		addPosting(node.byType, stored.Type, position)
		for _, tag := range stored.Tags {
			if tag > node.lastTag {
				addPosting(node.byTag, tag, position).lastTag = tag
			}
		}
	}
}

func addPosting(children map[string]*postings, name string, position uint64) *postings {
	child := children[name]
	if child == nil {
		child = &postings{}
		children[name] = child
	}
	child.positions = append(child.positions, position)
	return child
}

// findRange returns the bounds in p.positions of the range (after, through].
func (p *postings) findRange(after, through uint64) (low, high int) {
	high = sort.Search(len(p.positions), func(index int) bool { return p.positions[index] > through })
	low = sort.Search(high, func(index int) bool { return p.positions[index] > after })
	return low, high
}

// foldItem returns the state of the matches of item in (after, through].
func (x *logIndex) foldItem(item dcb.QueryItem, after, through uint64) (state State) {
	for _, list := range x.findPostings(item) {
		if list.states == nil {
			list.states = make([]State, len(list.positions)+1)
			for index, position := range list.positions {
				list.states[index+1] = list.states[index].addEvent(&x.getEvent(position).event)
			}
		}
		low, high := list.findRange(after, through)
		state.Count += list.states[high].Count - list.states[low].Count
		state.Quantity += list.states[high].Quantity - list.states[low].Quantity
		state.Checksum += list.states[high].Checksum - list.states[low].Checksum
	}
	return state
}

// listMatches returns the positions that items select up to through, in read
// order. limit bounds their number.
func (x *logIndex) listMatches(items []boundedItem, through uint64, backwards bool, limit uint64) []uint64 {
	var positions []uint64
	for _, bounded := range items {
		for _, list := range x.findPostings(bounded.item) {
			low, high := list.findRange(bounded.after, through)
			count := int(min(uint64(high-low), limit))
			if backwards {
				low = high - count
			}
			positions = append(positions, list.positions[low:low+count]...)
		}
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	if backwards {
		slices.Reverse(positions)
	}
	return positions[:min(uint64(len(positions)), limit)]
}

// findHeadWithCount returns the lowest head at which bounded has at least count
// matches, or noBound.
func (x *logIndex) findHeadWithCount(bounded boundedItem, count uint64) uint64 {
	lists := x.findPostings(bounded.item)
	head := sort.Search(len(x.log)+1, func(head int) bool {
		matchCount := 0
		for _, list := range lists {
			low, high := list.findRange(bounded.after, uint64(head))
			matchCount += high - low
		}
		return uint64(matchCount) >= count
	})
	if head > len(x.log) {
		return noBound
	}
	return uint64(head)
}

func (x *logIndex) summarizePositions(positions []uint64) (result summary) {
	for _, position := range positions {
		stored := x.getEvent(position)
		result.addEvent(position, stored.Timestamp, stored.Digest)
	}
	return result
}

// hasEventsAt reports whether events are in the log, consecutively from first.
func (x *logIndex) hasEventsAt(first uint64, events []event) bool {
	stored := x.log[first-1:]
	return len(stored) >= len(events) &&
		slices.EqualFunc(stored[:len(events)], events, func(a logEvent, b event) bool { return a.Digest == b.Digest })
}
