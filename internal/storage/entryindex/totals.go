package entryindex

import "math"

// postingsPerRead converts visited postings into the cost of a cached total.
const postingsPerRead = 32

// totalLookup is the state of one query of a batch.
type totalLookup struct {
	prefixTotal
	query *Query
	name  Fingerprint
	// cached is nil if the query starts from nothing.
	cached *cachedTotal
}

// LookupTotals sets results[i] to the exact total of queries[i]. After an error, no result is valid.
func (x *Index) LookupTotals(queries []Query, results []TotalResult) error {
	for len(queries) > 0 {
		count := min(len(queries), lookupBatchSize)
		if err := x.lookupTotalBatch(queries[:count], results); err != nil {
			return err
		}
		queries, results = queries[count:], results[count:]
	}
	return nil
}

func (x *Index) lookupTotalBatch(queries []Query, results []TotalResult) error {
	lookups, totals := x.scratch.lookups[:len(queries)], x.scratch.totals[:len(queries)]
	x.findCachedTotals(queries, lookups, totals)
	x.prefetchLookups(lookups)
	var costs [lookupBatchSize]uint32
	for index := range lookups {
		l, total := &lookups[index], &totals[index]
		cost, err := x.completeTotal(l, total)
		if err != nil {
			return l.shard.recordDamage(err)
		}
		if results[index], costs[index] = total.TotalResult, cost; total.cached != nil {
			total.cached.updateTotal(total.prefixTotal, cost)
		}
	}
	// Additions come last, because they invalidate the batch's cached totals.
	for index := range totals {
		// Other queries than these are rarely repeated.
		if total := &totals[index]; total.cached == nil && (costs[index] > 1 || total.Total.Count > 0 && total.query.After == 0 && len(total.query.Tags) == 1) {
			maxCount := max(1, x.budget.totalBytes/cachedTotalBytes/x.usedShardCount)
			lookups[index].shard.totals.addTotal(total.name, total.query, total.prefixTotal, costs[index], maxCount)
		}
	}
	return nil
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

// completeTotal advances total to the applied position, and returns the reads that this took.
func (x *Index) completeTotal(l *lookup, total *totalLookup) (cost uint32, err error) {
	s, query := l.shard, total.query
	if s.damage != nil {
		return 0, s.damage
	}
	x.scratch.work = 0
	if total.through < s.getFlushedPosition() {
		if cost, err = x.addRuns(l, total); err != nil {
			return 0, err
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
				return 0, err
			}
			total.addResult(list.sumAbove(total.through))
		}
	}
	if total.through = max(total.through, s.active.through); len(query.Tags) > 1 {
		cost += uint32(min(x.scratch.work/postingsPerRead, minSavedCost))
	}
	return cost, nil
}

// addRuns adds the matches in the runs to total, and returns the number of runs that it read.
func (x *Index) addRuns(l *lookup, total *totalLookup) (cost uint32, err error) {
	query := total.query
	selection, err := x.selectTermRuns(l.shard, query, total.through, l.pages)
	if err != nil {
		return 0, err
	}
	if total.cached == nil && (len(selection.runs) >= minSavedCost || selection.hasAnyCheck && len(query.Tags) > 1) {
		saved, isFound, err := x.findEntry(l.shard, total.name, kindSavedTotal, nil)
		if err != nil {
			return 0, err
		} else if isFound {
			total.prefixTotal, cost = decodeSavedTotal(&saved), 1
		}
	}
	for _, r := range selection.runs {
		if r.through <= total.through {
			continue
		}
		cost++
		if len(query.Tags) > 1 {
			err = x.addMatches(r, query, &total.prefixTotal)
		} else {
			err = x.termReader.visitTerms(r, query, total.through+1, func(source record) error {
				total.addResult(r.sumRecord(&source, total.through))
				return nil
			})
		}
		if err != nil {
			return 0, err
		}
	}
	return cost, nil
}

// addMatches adds the matches in r of a query with several tags to total.
func (x *Index) addMatches(r *run, query *Query, total *prefixTotal) error {
	for total.through < r.through {
		c := x.startScan(query, positionRange{total.through, r.through}, math.MaxInt, false)
		if err := c.scanRun(r); err != nil {
			return err
		}
		for _, match := range c.matches {
			total.addEvent(match.Position, match.quantity)
		}
		total.through = c.through
	}
	return nil
}
