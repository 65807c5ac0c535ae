package entryindex

import (
	"math"
)

// postingsPerRead converts between visited postings and reads.
const postingsPerRead = 32

// PartialTotal is the result of AddTotals. Its Position may follow the end of the range, but is 0 if that has no match.
type PartialTotal struct {
	TotalResult
	// Resume, unless 0, is the position above After at which the total has stopped.
	Resume uint64
	// IsDeclined replaces the other fields. See Query.MayDecline.
	IsDeclined bool
}

// totalLookup is the state of one query of a batch.
type totalLookup struct {
	prefixTotal
	query *Query
	name  Fingerprint
	// cached is nil if the query starts from nothing. It is valid until the next addition to its cache.
	cached *cachedTotal
	// cost counts the reads of this lookup.
	cost uint32
}

// coldTotal still lacks the positions between through and end, in either order.
type coldTotal struct {
	totalLookup
	// shard is nil if the total is not to be cached, and snapshot if it needs no run.
	shard, snapshot *shard
	chains          []tagChain
	end             uint64
	result          *PartialTotal
}

// AddTotals sets results[i] to the exact total of queries[i] up to through, or to the applied position if that is lower.
// The first total of several tags visits every posting of Tags[0] in the runs that may hold a match.
func (r *Reader) AddTotals(queries []Query, through uint64, results []PartialTotal) {
	defer recoverDamage(&r.err, AllPartitions)
	x := r.index
	x.searcher.remainingWork += ownerWorkPerTotal * len(queries)
	for len(queries) > 0 && r.err == nil {
		count := min(len(queries), lookupBatchSize)
		lookups, totals := x.scratch.lookups[:count], x.scratch.totals[:count]
		x.findCachedTotals(queries[:count], lookups, totals)
		x.prefetchLookups(lookups)
		for index := 0; index < count && r.err == nil; index++ {
			r.err = r.addTotal(&lookups[index], &totals[index], through, &results[index])
		}
		// Additions come last, because they invalidate the batch's cached totals.
		for index := 0; index < count && r.err == nil; index++ {
			if total := &totals[index]; total.query != nil && total.cached == nil && total.isWorthCaching() {
				x.cacheTotal(lookups[index].shard, total)
			}
		}
		queries, results = queries[count:], results[count:]
	}
}

// addTotal clears total.query unless it has advanced total.
func (r *Reader) addTotal(l *lookup, total *totalLookup, through uint64, result *PartialTotal) error {
	x, s, query, flushed := r.index, l.shard, total.query, l.shard.getFlushedPosition()
	cold := coldTotal{totalLookup: *total, shard: s, end: min(through, s.active.through), result: result}
	if total.query = nil; s.damage != nil || cold.end <= query.After {
		*result = PartialTotal{}
		return s.damage
	}
	if through < flushed {
		cold.totalLookup, cold.shard, cold.snapshot = totalLookup{prefixTotal: prefixTotal{through: query.After}, query: query}, nil, s.getSnapshot()
		r.coldTotals = append(r.coldTotals, cold)
		return nil
	}
	chainCount := len(r.chains)
	cold.chains = r.listChains(s, query, min(cold.through, cold.end))
	if cold.through >= flushed || x.excludesTerms(s, query, cold.through, l.pages) {
		// A cached total visits each posting once, so it needs no lists.
		if x.searcher.maxSteps = maxChainSteps; cold.cached != nil && cold.through <= cold.end {
			x.searcher.maxSteps = math.MaxInt
		}
		attempt := cold
		if isComplete, err := x.searcher.advanceTotal(&attempt); isComplete && err == nil {
			if *total, r.chains = attempt.totalLookup, r.chains[:chainCount]; total.cached != nil {
				total.cached.updateTotal(total.prefixTotal, total.cost)
			}
			clear(cold.chains)
			return nil
		}
	} else {
		cold.snapshot = s.getSnapshot()
	}
	if cold.through > cold.end && len(query.Tags) > 1 {
		// It may have to start again.
		r.chains = r.chains[:chainCount]
		cold.snapshot, cold.chains = s.getSnapshot(), r.listChains(s, query, query.After)
	}
	r.coldTotals = append(r.coldTotals, cold)
	return nil
}

// cacheTotal adds total to the cache of s, or advances it there.
func (x *Index) cacheTotal(s *shard, total *totalLookup) {
	if cached := s.totals.findCandidate(total.name); cached != nil && cached.name == total.name {
		if cached.through <= total.through {
			cached.updateTotal(total.prefixTotal, total.cost)
		}
	} else if total.isWorthCaching() {
		maxCount := max(1, x.budget.totalBytes/cachedTotalBytes/max(1, len(x.usedShards)))
		if len(s.totals.totals) < maxCount {
			x.addedTotalCount++
		}
		if s.totals.addTotal(total.name, total.query, total.prefixTotal, total.cost, maxCount); x.addedTotalCount >= maxAddedTotals {
			x.measureFiles()
		}
	}
}

// isWorthCaching leaves out the cheap queries that are rarely repeated.
func (t *totalLookup) isWorthCaching() bool {
	return t.cost >= minCachedCost || t.Total.Count > 0 && t.query.After == 0 && len(t.query.Tags) == 1
}

// findCachedTotals fills lookups and totals, in stages like those of prefetchLookups.
func (x *Index) findCachedTotals(queries []Query, lookups []lookup, totals []totalLookup) {
	var types []Fingerprint
	var typeSum Fingerprint
	for index := range queries {
		query := &queries[index]
		if !isSameSlice(types, query.Types) {
			types, typeSum = query.Types, sumTypeNames(query.Types)
		}
		s, name := x.findShard(query.Tags[0]), addNames(typeSum, computeQueryName(&Query{Tags: query.Tags}, query.After))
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

// completeTotal sets the result of cold, and caches nothing. After an error, cold is unchanged.
func (x *searcher) completeTotal(cold *coldTotal) error {
	total := *cold
	isComplete, err := x.advanceTotal(&total)
	if err == nil && !isComplete && total.through > total.end {
		// The cached total is too far ahead.
		if total.shard = nil; total.query.MayDecline {
			*total.result = PartialTotal{IsDeclined: true}
		} else {
			total.prefixTotal = prefixTotal{through: total.query.After}
			_, err = x.advanceTotal(&total)
		}
	}
	if err == nil {
		*cold = total
	}
	return err
}

// advanceTotal sets the result of total, unless it is ahead of its end and cannot go back within the limit of its query.
func (x *searcher) advanceTotal(total *coldTotal) (isComplete bool, err error) {
	x.work, x.hasUsedLists = 0, false
	var excess TotalResult
	if total.through > total.end {
		later := totalLookup{prefixTotal: prefixTotal{through: total.end}, query: total.query}
		if isComplete, err = x.addChains(&later, total.chains, total.through); !isComplete {
			return false, err
		}
		excess = later.TotalResult
	} else if isComplete, err = x.addRuns(total); isComplete {
		isComplete, err = x.addChains(&total.totalLookup, total.chains, total.end)
	}
	if len(total.query.Tags) > 1 {
		total.cost += uint32(min(x.work/postingsPerRead, minSavedCost))
	}
	if x.hasUsedLists {
		total.cost += minCachedCost
	}
	if *total.result = (PartialTotal{}); total.Total.Count > excess.Total.Count {
		total.result.TotalResult = TotalResult{total.Total.Subtract(excess.Total), total.Position}
	}
	if !isComplete {
		total.result.Resume, total.cost = total.through, total.cost+minSavedCost
	}
	return isComplete, err
}

// shouldStop reports whether the total of query has reached the work after which it is partial.
func (x *searcher) shouldStop(query *Query) bool {
	return query.MaxPostings != 0 && !query.isOfHome() && x.work >= x.getMaxPostings(query)
}

// addChains advances total, which has all runs, to end. If it stops early, it has advanced total.through.
func (x *searcher) addChains(total *totalLookup, chains []tagChain, end uint64) (isComplete bool, err error) {
	for index := range chains {
		chain := &chains[index]
		positions := positionRange{max(total.through, chain.after), min(chain.through, end)}
		if positions.after >= positions.through {
			continue
		}
		if len(total.query.Tags) == 1 {
			sum, err := x.sumPostings(chain, total.query, positions)
			if total.addResult(sum); err != nil {
				return false, err
			}
		} else if isComplete, err := x.addMatches(total, positions.through, nil, chain); !isComplete {
			return false, err
		}
	}
	total.through = end
	return true, nil
}

// addMatches advances a total of several tags through end, with the matches in either r or chain.
func (x *searcher) addMatches(total *totalLookup, end uint64, r *run, chain *tagChain) (isComplete bool, err error) {
	for total.through < end {
		if x.shouldStop(total.query) {
			return false, nil
		}
		c := x.startScan(total.query, positionRange{total.through, end}, math.MaxInt, false)
		if r != nil {
			err = c.scanRun(r)
		} else {
			err = c.scanChain(chain)
		}
		if err != nil {
			return false, err
		}
		for _, match := range c.matches {
			total.addEvent(match.Position, match.quantity)
		}
		total.through = c.through
	}
	return true, nil
}

// addRuns adds the matches in the runs to total. If it stops early, it has advanced total.through.
func (x *searcher) addRuns(total *coldTotal) (isComplete bool, err error) {
	if total.snapshot == nil {
		return true, nil
	}
	query, selection := total.query, &x.termRuns
	if err := x.selectRuns(total.snapshot, newTermRoutes(query, total.through), selection); err != nil {
		return false, err
	}
	if total.shard != nil && total.cached == nil && (len(selection.runs) >= minSavedCost || selection.hasAnyCheck && len(query.Tags) > 1) {
		saved, isFound, err := x.findInRuns(total.snapshot, total.name, kindSavedTotal)
		if err != nil {
			return false, err
		} else if isFound {
			total.prefixTotal, total.cost = decodeSavedTotal(&saved), total.cost+1
		}
	}
	for _, r := range selection.runs {
		end := min(r.through, total.end)
		if end <= max(total.through, r.after) {
			continue
		}
		if x.shouldStop(query) {
			return false, nil
		}
		if total.cost++; len(query.Tags) == 1 {
			if err := x.addTerms(r, &total.totalLookup, end); err != nil {
				return false, err
			}
		} else if isComplete, err := x.addMatches(&total.totalLookup, end, r, nil); !isComplete {
			return false, err
		}
	}
	return true, nil
}

// addTerms advances a total of one tag through end, with the matches in r.
func (x *searcher) addTerms(r *run, total *totalLookup, end uint64) error {
	remainingWork := x.remainingWork
	err := x.visitTerms(r, total.query, total.through+1, func(source record) error {
		total.addResult(r.sumRecord(&source, total.through))
		return nil
	})
	if err == nil && end < r.through {
		err = x.visitTerms(r, total.query, end+1, func(source record) error {
			total.Total = total.Total.Subtract(r.sumRecord(&source, end).Total)
			return nil
		})
	}
	total.through, x.work = end, x.work+remainingWork-x.remainingWork
	return err
}
