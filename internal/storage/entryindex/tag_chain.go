package entryindex

import (
	"math"
	"slices"
	"sort"

	"github.com/wildgate/tagstore/internal/storage/format"
)

// maxChainSteps is the number of links beyond which a lookup uses the lists of its tag instead.
const maxChainSteps = 128

// tagChain is a snapshot of the entries with the hash of one tag in one memtable, which are linked newest first.
// Entries never change, so any goroutine may read it while the memtable grows.
type tagChain struct {
	positionRange
	chunkList
	types  []Fingerprint
	newest address
	lists  *listCache
}

// appendChain appends the chain of query in m, unless it evidently has no match above after. That takes constant time.
func (x *searcher) appendChain(chains []tagChain, m *memtable, query *Query, after uint64) []tagChain {
	if after >= m.through {
		return chains
	}
	newest := m.findNewest(query.Tags[0])
	if newest == 0 {
		return chains
	}
	if e := m.getEntry(newest); e.getPosition() <= after && e.getName() == query.Tags[0] && e.getKind() >= firstTypeKind {
		return chains
	}
	if len(query.Types) > 0 && max(len(query.Types), len(m.types)) <= maxSearchedTypes && x.spendWork(len(query.Types)) == nil &&
		!slices.ContainsFunc(query.Types, func(eventType Fingerprint) bool { return slices.Contains(m.types, eventType) }) {
		return chains
	}
	return append(chains, tagChain{m.positionRange, m.chunks, m.types, newest, &m.lists})
}

func (c *tagChain) getType(e entry) Fingerprint { return c.types[e.getKind()-firstTypeKind] }

// selectPostings returns disjoint lists with at least the newest maxCount postings in positions that have the
// first tag and one of the types of query. They are valid until the next call.
func (x *searcher) selectPostings(chain *tagChain, query *Query, positions positionRange, maxCount int) ([]postingList, error) {
	if err := x.loadTypes(query); err != nil {
		return nil, err
	}
	tag, stepCount, maxSteps := query.Tags[0], 0, min(x.maxSteps, x.remainingWork)
	addresses, next := x.addresses[:0], chain.newest
	for ; next != 0 && stepCount < maxSteps; stepCount++ {
		e := chain.getEntry(next)
		if e.getKind() >= firstTypeKind && e.getName() == tag {
			if e.getPosition() <= positions.after || len(addresses) == maxCount {
				next = 0
				break
			} else if e.getPosition() <= positions.through && x.types.SelectsType(chain.getType(e)) {
				addresses = append(addresses, next)
			}
		}
		next = e.getPrevious()
	}
	x.addresses, x.remainingWork = addresses, x.remainingWork-stepCount
	if next == 0 {
		slices.Reverse(addresses)
		x.selected = append(x.selected[:0], postingList{addresses: addresses})
		return x.selected, nil
	} else if x.isOwner {
		return nil, errWorkLimit
	}
	return x.selectLists(chain, query)
}

// findAbove returns the index of the first of addresses whose position is above position.
func (c *tagChain) findAbove(addresses []address, position uint64) int {
	if position >= c.through {
		return len(addresses)
	} else if len(addresses) == 0 || c.getEntry(addresses[0]).getPosition() > position {
		return 0
	}
	return sort.Search(len(addresses), func(index int) bool { return c.getEntry(addresses[index]).getPosition() > position })
}

// sumPrefix returns the total of the first count postings of list.
func (c *tagChain) sumPrefix(list *postingList, count int) (total format.Total) {
	summedCount := min(count/sumInterval, len(list.sums))
	if summedCount > 0 {
		total = list.sums[summedCount-1]
	}
	for _, start := range list.addresses[summedCount*sumInterval : count] {
		total = total.Add(format.NewTotal(c.getEntry(start).getQuantity()))
	}
	return total
}

// sumPostings describes the matches in chain and positions of a query with one tag.
func (x *searcher) sumPostings(chain *tagChain, query *Query, positions positionRange) (sum TotalResult, err error) {
	lists, err := x.selectPostings(chain, query, positions, math.MaxInt)
	for index := range lists {
		list := &lists[index]
		if start, end := chain.findAbove(list.addresses, positions.after), chain.findAbove(list.addresses, positions.through); start < end {
			sum.addResult(TotalResult{chain.sumPrefix(list, end).Subtract(chain.sumPrefix(list, start)), chain.getEntry(list.addresses[end-1]).getPosition()})
		}
	}
	return sum, err
}
