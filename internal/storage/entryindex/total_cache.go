package entryindex

import (
	"encoding/binary"
	"math"

	"github.com/wildgate/tagstore/internal/storage/format"
)

// History never changes, so the total of a query through a position stays true. A shard caches such totals,
// and a repeated query adds only what is new. Each flush advances the simple ones, so they never read a run.
// It also saves in its run those that would take minSavedCost reads, so an eviction or a restart costs a
// bounded number of reads, however many runs have the tag.
const (
	minSavedCost  = 4
	minCachedCost = 2
	// cachedTotalBytes include its slots, and the copy that a flush takes.
	cachedTotalBytes = 160
	savedTotalBytes  = 32
)

// prefixTotal describes the matches of a query through a position.
type prefixTotal struct {
	TotalResult
	through uint64
}

type cachedTotal struct {
	name Fingerprint
	prefixTotal
	// cost estimates the reads that the total would take without the cache.
	cost uint32
	// isSimple is set for a query with one tag and at most one type, which the last three fields then describe.
	isSimple, isReferenced bool
	typeCount              uint8
	tag, eventType         [1]Fingerprint
}

// updateTotal takes the result of a lookup. The cost of a simple query is counted by the flushes instead.
func (t *cachedTotal) updateTotal(total prefixTotal, cost uint32) {
	if t.prefixTotal, t.isReferenced = total, true; !t.isSimple {
		t.cost = min(t.cost+cost, minSavedCost)
	}
}

// totalCache evicts with the CLOCK algorithm.
type totalCache struct {
	totals []cachedTotal
	// The value of a name's hash is 1 + an index into totals. Of two names with one hash, only one is cached.
	slotTable
	hand int
}

// findCandidate returns the total with the hash of name, or nil. It is valid until the next addTotal.
func (c *totalCache) findCandidate(name Fingerprint) *cachedTotal {
	if value := c.getValue(getHash(name)); value != 0 {
		return &c.totals[value-1]
	}
	return nil
}

func isSimpleQuery(query *Query) bool { return len(query.Tags) == 1 && len(query.Types) <= 1 }

func (c *totalCache) addTotal(name Fingerprint, query *Query, total prefixTotal, cost uint32, maxCount int) {
	added := cachedTotal{name: name, prefixTotal: total, cost: cost, isSimple: isSimpleQuery(query), tag: [1]Fingerprint(query.Tags)}
	added.typeCount = uint8(copy(added.eventType[:], query.Types))
	if len(c.totals) > 2*maxCount {
		*c = totalCache{slotTable: newSlotTable(0)}
	}
	if candidate := c.findCandidate(name); candidate != nil {
		*candidate = added
		return
	}
	if len(c.totals) < maxCount {
		c.totals = append(c.totals, added)
		c.swapValue(getHash(name), uint32(len(c.totals)))
		return
	}
	for c.hand = (c.hand + 1) % len(c.totals); c.totals[c.hand].isReferenced; c.hand = (c.hand + 1) % len(c.totals) {
		c.totals[c.hand].isReferenced = false
	}
	c.removeHash(getHash(c.totals[c.hand].name))
	c.totals[c.hand] = added
	c.swapValue(getHash(name), uint32(c.hand+1))
}

// advanceTotals adds m to totals, which were copied when m was frozen, and adds those that are due to saved.
func advanceTotals(totals []cachedTotal, m *memtable, saved *arena) {
	x := searcher{remainingWork: math.MaxInt, maxSteps: maxChainSteps}
	var chains []tagChain
	var pool chunkPool
	for index := range totals {
		if index+2*flushLookahead < len(totals) {
			m.prefetchSlot(getHash(totals[index+2*flushLookahead].tag[0]))
			if newest := m.findNewest(totals[index+flushLookahead].tag[0]); newest != 0 {
				prefetchSpan(m.getEntry(newest), 0)
			}
		}
		total := &totals[index]
		if total.isSimple && total.through >= m.after {
			query := Query{Tags: total.tag[:], Types: total.eventType[:total.typeCount]}
			if chains = x.appendChain(chains[:0], m, &query, total.through); len(chains) > 0 {
				sum, _ := x.sumPostings(&chains[0], &query, positionRange{total.through, m.through}) // Only a limit of the work can fail it.
				total.addResult(sum)
			}
			if total.through = m.through; total.Position > m.after {
				total.cost++
			}
		}
		if total.cost >= minSavedCost {
			total.cost = 0
			_, e := saved.allocateEntry(entryDetail+savedTotalBytes, &pool)
			e.storeKeyFields(total.name, total.through, 0, 0)
			detail := e.storePostingFields(kindSavedTotal, 0)
			for field, value := range [...]uint64{total.Total.Count, total.Total.QuantityLow, uint64(total.Total.QuantityHigh), total.Position} {
				binary.LittleEndian.PutUint64(detail[8*field:], value)
			}
		}
	}
}

func decodeSavedTotal(p *posting) prefixTotal {
	loadWord := func(field int) uint64 { return binary.LittleEndian.Uint64(p.detail[8*field:]) }
	return prefixTotal{TotalResult{format.Total{Count: loadWord(0), QuantityLow: loadWord(1), QuantityHigh: int64(loadWord(2))}, loadWord(3)}, p.Position}
}

// installTotals takes the result of advanceTotals.
func (c *totalCache) installTotals(advanced []cachedTotal) {
	for index := range min(len(advanced), len(c.totals)) {
		if total, source := &c.totals[index], &advanced[index]; total.name == source.name {
			if total.cost = source.cost; total.through < source.through {
				total.prefixTotal = source.prefixTotal
			}
		}
	}
}
