package entryindex

import (
	"errors"
	"math"

	"github.com/wildgate/tagstore/internal/storage/format"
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

// coldTotal still lacks the runs from through to end.
type coldTotal struct {
	totalLookup
	shard, snapshot *shard
	end             uint64
	recentTotal
	// isCacheable is clear if the total ends before the last run does.
	isCacheable bool
	result      *PartialTotal
}

// recentTotal describes the matches in the memtables, which end at applied. excess is those beyond the requested range.
type recentTotal struct {
	recent  TotalResult
	excess  format.Total
	applied uint64
}

// AddTotals sets results[i] to the exact total of queries[i] up to through, or to the applied position if that is lower.
// The first total of several tags visits every posting of Tags[0] in the runs that may hold a match.
func (r *Reader) AddTotals(queries []Query, through uint64, results []PartialTotal) {
	defer recoverDamage(&r.err, AllPartitions)
	x := r.index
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
	x.collectReads(&x.searcher)
}

// addTotal clears total.query unless it has advanced total to the applied position.
func (r *Reader) addTotal(l *lookup, total *totalLookup, through uint64, result *PartialTotal) error {
	x, s, query, flushed := r.index, l.shard, total.query, l.shard.getFlushedPosition()
	if s.damage != nil || through <= query.After {
		*result, total.query = PartialTotal{}, nil
		return s.damage
	}
	if through < flushed {
		r.coldTotals = append(r.coldTotals, coldTotal{totalLookup: totalLookup{prefixTotal: prefixTotal{through: query.After}, query: query}, snapshot: s.getSnapshot(), end: through, result: result})
		total.query = nil
		return nil
	}
	recent, err := x.searcher.sumMemtables(s, total, through)
	if errors.Is(err, errDeclined) {
		*result, total.query, err = PartialTotal{IsDeclined: true}, nil, nil
	} else if total.through < flushed && !x.excludesTerms(s, query, total.through, l.pages) {
		r.coldTotals = append(r.coldTotals, coldTotal{*total, s, s.getSnapshot(), flushed, recent, true, result})
		total.query = nil
	} else if *result = total.addRecent(&recent); total.cached != nil && err == nil {
		total.cached.updateTotal(total.prefixTotal, total.cost)
	}
	return err
}

// sumMemtables sums the memtables of s above total.through.
func (x *searcher) sumMemtables(s *shard, total *totalLookup, through uint64) (sum recentTotal, err error) {
	query, after, maxSteps := total.query, min(total.through, through), maxChainSteps
	if total.cached != nil && after == total.through {
		// A cached total visits each posting once.
		maxSteps = math.MaxInt
	}
	x.work, sum.applied = 0, s.active.through
	for _, m := range s.getMemtables() {
		if m.through > after && m.findNewest(query.Tags[0]) != 0 {
			list, err := x.listMatches(m, query, after, maxSteps)
			if err != nil {
				return sum, err
			}
			if sum.recent.addResult(list.sumAbove(total.through)); through < m.through {
				sum.excess = sum.excess.Add(list.sumAbove(through).Total)
			}
		}
	}
	total.addWork(x.work)
	return sum, nil
}

func (t *totalLookup) addWork(postingCount int) {
	if len(t.query.Tags) > 1 {
		t.cost += uint32(min(postingCount/postingsPerRead, minSavedCost))
	}
}

// addRecent takes a total that has all runs.
func (t *totalLookup) addRecent(sum *recentTotal) PartialTotal {
	t.addResult(sum.recent)
	t.through = max(t.through, sum.applied)
	if total := t.Total.Subtract(sum.excess); total.Count > 0 {
		return PartialTotal{TotalResult: TotalResult{total, t.Position}}
	}
	return PartialTotal{}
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

func (x *searcher) completeTotal(total *coldTotal) error {
	x.work = 0
	isComplete, err := x.addRuns(total)
	if total.addWork(x.work); isComplete {
		*total.result = total.addRecent(&total.recentTotal)
	} else {
		*total.result, total.cost = PartialTotal{TotalResult: total.TotalResult, Resume: total.through}, total.cost+minSavedCost
	}
	return err
}

// addRuns adds the matches in the runs to total. If it stops early, it has advanced total.through.
func (x *searcher) addRuns(total *coldTotal) (isComplete bool, err error) {
	query, selection := total.query, &x.termRuns
	if err := x.selectRuns(total.snapshot, newTermRoutes(query, total.through), selection); err != nil {
		return false, err
	}
	if total.isCacheable && total.cached == nil && (len(selection.runs) >= minSavedCost || selection.hasAnyCheck && len(query.Tags) > 1) {
		saved, isFound, err := x.findEntry(total.snapshot, total.name, kindSavedTotal)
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
		if total.cost++; len(query.Tags) == 1 {
			err = x.addTerms(r, total, end)
		}
		for len(query.Tags) > 1 && total.through < end && err == nil {
			if query.MaxPostings != 0 && x.work >= x.getMaxPostings(query) {
				return false, nil
			}
			c := x.startScan(query, positionRange{total.through, end}, math.MaxInt, false)
			err = c.scanRun(r)
			for _, match := range c.matches {
				total.addEvent(match.Position, match.quantity)
			}
			total.through = c.through
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// addTerms adds the matches in r of a query with one tag, through end.
func (x *searcher) addTerms(r *run, total *coldTotal, end uint64) error {
	err := x.termReader.visitTerms(r, total.query, total.through+1, func(source record) error {
		total.addResult(r.sumRecord(&source, total.through))
		return nil
	})
	if err != nil || end == r.through {
		return err
	}
	return x.termReader.visitTerms(r, total.query, end+1, func(source record) error {
		total.excess = total.excess.Add(r.sumRecord(&source, end).Total)
		return nil
	})
}
