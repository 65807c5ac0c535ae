package entryindex

import "math"

// postingsPerRead converts visited postings into the cost of a cached total.
const postingsPerRead = 32

// LookupTotals sets results[i] to the exact total of queries[i]. After an error, no result is valid.
func (x *Index) LookupTotals(queries []Query, results []TotalResult) error {
	var batch [lookupBatchSize]lookup
	var names [lookupBatchSize]Fingerprint
	var totals [lookupBatchSize]prefixTotal
	var isCached [lookupBatchSize]bool
	for len(queries) > 0 {
		lookups := batch[:min(len(queries), len(batch))]
		for index := range lookups {
			query := &queries[index]
			lookups[index], names[index] = lookup{shard: x.findShard(query.Tags[0]), name: query.Tags[0]}, computeQueryName(query, query.After)
		}
		for index := range lookups {
			cached := lookups[index].shard.totals.findTotal(names[index])
			if totals[index], isCached[index] = (prefixTotal{through: queries[index].After}), cached != nil; cached != nil {
				totals[index] = cached.prefixTotal
			}
			lookups[index].after = totals[index].through
		}
		x.prefetchLookups(lookups)
		for index := range lookups {
			l, query, total := &lookups[index], &queries[index], &totals[index]
			cost, err := x.completeTotal(l, query, names[index], total, isCached[index])
			if err != nil {
				return l.shard.recordDamage(err)
			}
			results[index] = total.TotalResult
			// Other queries than these are rarely repeated, unless they are costly.
			if isCached[index] || cost > 1 || total.Total.Count > 0 && query.After == 0 && len(query.Tags) == 1 {
				x.storeTotal(l.shard, query, names[index], *total, cost)
			}
		}
		queries, results = queries[len(lookups):], results[len(lookups):]
	}
	return nil
}

func (x *Index) storeTotal(s *shard, query *Query, name Fingerprint, total prefixTotal, cost uint32) {
	cached := s.totals.findTotal(name)
	if cached == nil {
		s.totals.addTotal(name, query, total, cost, max(1, x.budget.totalBytes/cachedTotalBytes/x.usedShardCount))
		return
	}
	// A flush counts the cost of a simple query.
	if cached.prefixTotal, cached.isReferenced = total, true; !cached.isSimple {
		cached.cost = min(cached.cost+cost, minSavedCost)
	}
}

// completeTotal advances total to the applied position, and returns the reads that this took.
func (x *Index) completeTotal(l *lookup, query *Query, name Fingerprint, total *prefixTotal, isCached bool) (cost uint32, err error) {
	s := l.shard
	if s.damage != nil {
		return 0, s.damage
	}
	x.scratch.work = 0
	if total.through < s.getFlushedPosition() {
		if cost, err = x.addRuns(l, query, name, total, isCached); err != nil {
			return 0, err
		}
	}
	maxSteps := maxChainSteps
	if isCached {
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
func (x *Index) addRuns(l *lookup, query *Query, name Fingerprint, total *prefixTotal, isCached bool) (cost uint32, err error) {
	selection, err := x.selectTermRuns(l.shard, query, total.through, l.pages)
	if err != nil {
		return 0, err
	}
	if !isCached && (len(selection.runs) >= minSavedCost || selection.hasAnyCheck && len(query.Tags) > 1) {
		saved, isFound, err := x.findEntry(l.shard, name, kindSavedTotal, nil)
		if err != nil {
			return 0, err
		} else if isFound {
			*total, cost = decodeSavedTotal(&saved), 1
		}
	}
	for _, r := range selection.runs {
		if r.through <= total.through {
			continue
		}
		cost++
		if len(query.Tags) > 1 {
			err = x.addMatches(r, query, total)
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
