package entryindex

import (
	"math"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/storage/format"
)

// A memtable links the postings of a tag newest first. A query that would follow more than maxChainSteps
// links gets a list of its matches instead, which later queries extend and search.
const (
	maxChainSteps  = 128
	listItemBytes  = 40
	matchListBytes = 96
)

type listItem struct {
	position uint64
	// preceding is the total of the earlier items.
	preceding format.Total
	address   address
}

// matchList holds the matches of a query in a memtable through a position, in ascending order.
type matchList struct {
	items   []listItem
	total   format.Total
	through uint64
}

// matchLists holds lists by the name of their query without After.
type matchLists struct {
	byName    map[Fingerprint]*matchList
	byteCount int
}

// findAbove returns the index of the first item above position.
func (l *matchList) findAbove(position uint64) int {
	return sort.Search(len(l.items), func(index int) bool { return l.items[index].position > position })
}

func (l *matchList) sumAbove(position uint64) TotalResult {
	if first := l.findAbove(position); first < len(l.items) {
		return TotalResult{l.total.Subtract(l.items[first].preceding), l.items[len(l.items)-1].position}
	}
	return TotalResult{}
}

// listMatches returns a list that has at least the matches of query above after. It is valid until the next call.
func (x *searcher) listMatches(m *memtable, query *Query, after uint64, maxSteps int) (*matchList, error) {
	list := &x.list
	*list = matchList{items: list.items[:0], through: after}
	mayDecline := query.MayDecline && len(query.Tags) > 1
	if mayDecline {
		maxSteps = x.getMaxPostings(query)
	}
	if isComplete, err := x.extendList(list, m, query, maxSteps); isComplete || err != nil {
		return list, err
	}
	if mayDecline && m.lists.byName[computeQueryName(query, 0)] == nil {
		return nil, errDeclined
	}
	if m.lists.byName == nil || m.lists.byteCount > int(m.end) {
		m.lists = matchLists{byName: map[Fingerprint]*matchList{}}
	}
	name := computeQueryName(query, 0)
	if list = m.lists.byName[name]; list == nil {
		list = new(matchList)
		m.lists.byName[name] = list
		m.lists.byteCount += matchListBytes
	}
	oldCapacity := cap(list.items)
	_, err := x.extendList(list, m, query, math.MaxInt)
	m.lists.byteCount += (cap(list.items) - oldCapacity) * listItemBytes
	return list, err
}

// extendList adds the matches above list.through. If that takes more than maxSteps, it adds none and returns false.
func (x *searcher) extendList(list *matchList, m *memtable, query *Query, maxSteps int) (isComplete bool, err error) {
	x.addresses, isComplete = m.collectPostings(x.addresses[:0], query, list.through, maxSteps)
	if !isComplete {
		return false, nil
	}
	x.work += len(x.addresses)
	var p posting
	for _, start := range slices.Backward(x.addresses) {
		m.getEntry(start).loadPosting(&p)
		if isMatch, err := x.matchesOtherTags(query, &p); err != nil {
			return false, err
		} else if isMatch {
			list.items = append(list.items, listItem{p.Position, list.total, start})
			list.total = list.total.Add(format.NewTotal(p.quantity))
		}
		list.through = p.Position
	}
	list.through = max(list.through, m.through)
	return true, nil
}
