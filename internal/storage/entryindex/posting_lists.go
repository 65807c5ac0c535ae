package entryindex

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wildgate/tagstore/internal/storage/format"
)

// The first lookup of a long chain lists its postings by type, and later ones add what is new. All queries of a tag share
// its lists, so a memtable's postings are visited once, however many different items ask for them.
const (
	// sumInterval postings lie between two running totals.
	sumInterval = 32
	// listedPostingBytes and postingListBytes estimate the memory, with spare capacity.
	listedPostingBytes = 12
	postingListBytes   = 160
	// listSearchWork is that of a binary search and of the postings up to the next running total.
	listSearchWork = 32
)

// postingList is in ascending order. It is only appended to, so a copy is a snapshot.
type postingList struct {
	addresses []address
	// sums[i] is the total of the first (i+1)×sumInterval postings. It may be empty.
	sums []format.Total
}

// growingList is a postingList with the total of all its postings.
type growingList struct {
	postingList
	eventType Fingerprint
	total     format.Total
}

func (l *growingList) addPosting(start address, quantity int64) {
	l.addresses, l.total = append(l.addresses, start), l.total.Add(format.NewTotal(quantity))
	if len(l.addresses)%sumInterval == 0 {
		l.sums = append(l.sums, l.total)
	}
}

// tagLists holds the postings of one tag up to the address newest.
type tagLists struct {
	mutex  sync.Mutex
	newest address
	all    growingList
	// typed has the values of byType in the order of their first postings.
	typed  []*growingList
	byType map[Fingerprint]*growingList
}

// listCache holds the lists of one memtable. The index's owner reads only byteCount, so it never waits for a lookup.
type listCache struct {
	mutex     sync.Mutex
	byTag     map[Fingerprint]*tagLists
	byteCount atomic.Int64
}

func (c *listCache) openLists(tag Fingerprint) *tagLists {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byTag == nil {
		c.byTag = map[Fingerprint]*tagLists{}
	}
	if c.byTag[tag] == nil {
		c.byTag[tag] = &tagLists{byType: map[Fingerprint]*growingList{}}
		c.byteCount.Add(2 * postingListBytes)
	}
	return c.byTag[tag]
}

// selectLists is selectPostings for a long chain, after loadTypes.
func (x *searcher) selectLists(chain *tagChain, query *Query) ([]postingList, error) {
	lists := chain.lists.openLists(query.Tags[0])
	lists.mutex.Lock()
	defer lists.mutex.Unlock()
	if err := x.extendLists(lists, chain, query.Tags[0]); err != nil {
		return nil, err
	}
	x.selected, x.hasUsedLists = x.selected[:0], true
	selectList := func(list *growingList) {
		// A lookup with a later snapshot may have added postings.
		count, _ := slices.BinarySearch(list.addresses, chain.newest+1)
		x.selected = append(x.selected, postingList{list.addresses[:count], list.sums})
	}
	switch {
	case len(query.Types) == 0:
		selectList(&lists.all)
	case len(query.Types) < len(lists.typed):
		for _, eventType := range query.Types {
			if list := lists.byType[eventType]; list != nil {
				selectList(list)
			}
		}
	default:
		for _, list := range lists.typed {
			if x.types.SelectsType(list.eventType) {
				selectList(list)
			}
		}
	}
	return x.selected, x.spendWork(min(len(query.Types), len(lists.typed)) + listSearchWork*len(x.selected))
}

// extendLists adds all postings of chain, or none.
func (x *searcher) extendLists(lists *tagLists, chain *tagChain, tag Fingerprint) error {
	added := x.addresses[:0]
	for next := chain.newest; next > lists.newest; {
		if err := x.spendWork(2); err != nil {
			return err
		}
		e := chain.getEntry(next)
		if e.getKind() >= firstTypeKind && e.getName() == tag {
			added = append(added, next)
		}
		next = e.getPrevious()
	}
	oldListCount := len(lists.typed)
	for _, start := range slices.Backward(added) {
		e := chain.getEntry(start)
		eventType := chain.getType(e)
		list := lists.byType[eventType]
		if list == nil {
			list = &growingList{eventType: eventType}
			lists.byType[eventType], lists.typed = list, append(lists.typed, list)
		}
		list.addPosting(start, e.getQuantity())
		lists.all.addPosting(start, e.getQuantity())
	}
	lists.newest = max(lists.newest, chain.newest)
	chain.lists.byteCount.Add(int64(len(added)*listedPostingBytes + (len(lists.typed)-oldListCount)*postingListBytes))
	return nil
}
