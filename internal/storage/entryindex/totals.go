package entryindex

import (
	"errors"
	"math"
)

// postingsPerRead converts visited postings into the cost of a cached total.
const postingsPerRead = 32

// totalLookup is the state of one query of a batch.
type totalLookup struct {
	prefixTotal
	query *Query
	name  Fingerprint
	// cached is nil if the query starts from nothing.
	cached *cachedTotal
	// cost counts the reads of this lookup.
	cost uint32
}

// LookupTotals sets results[i] to the exact total of queries[i]. After an error, no result is valid. The first
// total of several tags visits every posting of Tags[0] in the runs that may hold a match.
func (x *Index) LookupTotals(queries []Query, results []TotalResult) error {
	return x.LookupTotalsWithin(queries, results, math.MaxInt)
}

// LookupTotalsWithin is LookupTotals, but returns ErrPostingLimit once its queries with several tags have visited more than
// maxPostings in runs. Their progress is cached, so the caller can serve others and then repeat the call.
func (x *Index) LookupTotalsWithin(queries []Query, results []TotalResult, maxPostings int) error {
	for x.scratch.postingBudget = maxPostings; len(queries) > 0; {
		count := min(len(queries), lookupBatchSize)
		if err := x.lookupTotalBatch(queries[:count], results); err != nil {
			return err
		}
		queries, results = queries[count:], results[count:]
	}
	return nil
}

func (x *Index) lookupTotalBatch(queries []Query, results []TotalResult) (err error) {
	lookups, totals := x.scratch.lookups[:len(queries)], x.scratch.totals[:len(queries)]
	x.findCachedTotals(queries, lookups, totals)
	x.prefetchLookups(lookups)
	count := 0
	for ; count < len(totals) && err == nil; count++ {
		l, total := &lookups[count], &totals[count]
		if err = x.completeTotal(l, total); err != nil && !errors.Is(err, ErrPostingLimit) {
			return l.shard.recordDamage(err)
		}
		if results[count] = total.TotalResult; total.cached != nil {
			total.cached.updateTotal(total.prefixTotal, total.cost)
		}
	}
	// Additions come last, because they invalidate the batch's cached totals.
	for index := range count {
		if total := &totals[index]; total.cached == nil && total.isWorthCaching() {
			maxCount := max(1, x.budget.totalBytes/cachedTotalBytes/len(x.usedShards))
			cache := &lookups[index].shard.totals
			if len(cache.totals) < maxCount {
				x.addedTotalCount++
			}
			cache.addTotal(total.name, total.query, total.prefixTotal, total.cost, maxCount)
		}
	}
	if x.addedTotalCount >= maxAddedTotals {
		x.measureFiles()
	}
	return err
}

// isWorthCaching leaves out the cheap queries that are rarely repeated.
func (t *totalLookup) isWorthCaching() bool {
	return t.cost > 1 || t.Total.Count > 0 && t.query.After == 0 && len(t.query.Tags) == 1
}

// findCachedTotals fills lookups and totals, in stages like those of prefetchLookups.
func (x *Index) findCachedTotals(queries []Query, lookups []lookup, totals []totalLookup) {
	for index := range queries {
		query := &queries[index]
		s, name := x.findShard(query.Tags[0]), computeQueryName(query, query.After)
		lookups[index], totals[index] = lookup{shard: s, name: query.Tags[0]}, totalLookup{prefixTotal: prefixTotal{through: query.After}, query: query, name: name}
		s.totals.prefetchSlot(getHash(name))
	}
	for index := range totals {
		if cached := lookups[index].shard.totals.findCandidate(totals[index].name); cached != nil {
			totals[index].cached = cached
			prefetchValue(cached, 0)
			prefetchValue(cached, cacheLineBytes-1)
		}
	}
	for index := range totals {
		total := &totals[index]
		if total.cached != nil && total.cached.name == total.name {
			total.prefixTotal = total.cached.prefixTotal
		} else {
			total.cached = nil
		}
		lookups[index].after = total.through
	}
}

// completeTotal advances total to the applied position.
func (x *Index) completeTotal(l *lookup, total *totalLookup) error {
	s, query := l.shard, total.query
	if s.damage != nil {
		return s.damage
	}
	x.scratch.work = 0
	if total.through < s.getFlushedPosition() {
		if err := x.addRuns(l, total); err != nil {
			return err
		}
	}
	maxSteps := maxChainSteps
	if total.cached != nil {
		// A cached total visits each posting once.
		maxSteps = math.MaxInt
	}
	for _, m := range s.getMemtables() {
		if m.through > total.through && m.findNewest(l.name) != 0 {
			list, err := x.listMatches(m, query, total.through, maxSteps)
			if err != nil {
				return err
			}
			total.addResult(list.sumAbove(total.through))
		}
	}
	if total.through = max(total.through, s.active.through); len(query.Tags) > 1 {
		total.cost += uint32(min(x.scratch.work/postingsPerRead, minSavedCost))
	}
	return nil
}

// addRuns adds the matches in the runs to total.
func (x *Index) addRuns(l *lookup, total *totalLookup) error {
	query := total.query
	selection, err := x.selectTermRuns(l.shard, query, total.through, l.pages)
	if err != nil {
		return err
	}
	if total.cached == nil && (len(selection.runs) >= minSavedCost || selection.hasAnyCheck && len(query.Tags) > 1) {
		saved, isFound, err := x.findEntry(l.shard, total.name, kindSavedTotal, nil)
		if err != nil {
			return err
		} else if isFound {
			total.prefixTotal, total.cost = decodeSavedTotal(&saved), 1
		}
	}
	for _, r := range selection.runs {
		if r.through <= total.through {
			continue
		}
		if total.cost++; len(query.Tags) > 1 {
			err = x.addMatches(r, total)
		} else {
			err = x.termReader.visitTerms(r, query, total.through+1, func(source record) error {
				total.addResult(r.sumRecord(&source, total.through))
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addMatches adds the matches in r of a query with several tags to total.
func (x *Index) addMatches(r *run, total *totalLookup) error {
	for total.through < r.through {
		if x.scratch.postingBudget < 0 {
			total.cost += minSavedCost
			return ErrPostingLimit
		}
		c, earlierWork := x.startScan(total.query, positionRange{total.through, r.through}, math.MaxInt, false), x.scratch.work
		if err := c.scanRun(r); err != nil {
			return err
		}
		for _, match := range c.matches {
			total.addEvent(match.Position, match.quantity)
		}
		total.through = c.through
		x.scratch.postingBudget -= x.scratch.work - earlierWork
	}
	return nil
}
