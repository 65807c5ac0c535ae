package entryindex

// lookupBatchSize lookups are prefetched together.
const lookupBatchSize = 64

// lookup is a lookup whose memory is loaded ahead.
type lookup struct {
	shard *shard
	name  Fingerprint
	// The lookup needs the entries above after.
	after uint64
	// pages is the result for routeQuery.pages.
	pages []int32
}

// prefetchLookups loads what lookups will read, in stages. The loads of a stage depend only on the stage before, so
// their cache misses overlap.
func (x *Index) prefetchLookups(lookups []lookup) {
	for index := range lookups {
		l := &lookups[index]
		for _, m := range l.shard.getMemtables() {
			if m.through > l.after {
				m.prefetchSlot(getHash(l.name))
			}
		}
		for _, t := range l.shard.tables {
			if t.through > l.after {
				reference := &t.pages[t.estimatePage(getPrefix(l.name))]
				prefetchValue(reference, -cacheLineBytes/2)
				prefetchValue(reference, cacheLineBytes/2)
			}
		}
	}
	pages, chains := x.scratch.pages[:0], x.scratch.chains[:0]
	for index := range lookups {
		l := &lookups[index]
		for _, m := range l.shard.getMemtables() {
			if m.through > l.after {
				chains = appendChain(chains, m, m.findNewest(l.name), l.after)
			}
		}
		prefix, start := getPrefix(l.name), len(pages)
		for _, t := range l.shard.tables {
			pageIndex := 0
			if t.through > l.after {
				pageIndex = t.findPage(prefix)
				if reference := &t.pages[pageIndex]; reference.frame != 0 && reference.fence <= prefix {
					offset := int(getRouteOffset(t.estimateRoute(pageIndex, prefix), uint(reference.entryBits)))
					prefetchSpan(x.cache.getFrame(reference.frame), offset-cacheLineBytes/2)
				}
			}
			pages = append(pages, int32(pageIndex))
		}
		l.pages = pages[start:]
	}
	x.scratch.pages, x.scratch.chains = pages, chains
	prefetchChains(chains)
}

// chainCursor is an entry of a memtable, whose predecessors a lookup needs down to after.
type chainCursor struct {
	memtable *memtable
	entry    entry
	after    uint64
}

// appendChain prefetches and appends the entry at start, if that is not 0.
func appendChain(chains []chainCursor, m *memtable, start address, after uint64) []chainCursor {
	if start == 0 {
		return chains
	}
	e := m.getEntry(start)
	prefetchSpan(e, 0)
	return append(chains, chainCursor{m, e, after})
}

// prefetchChains follows chains in lockstep, for as long as there are several.
func prefetchChains(chains []chainCursor) {
	for step := 0; len(chains) > 1 && step < maxChainSteps; step++ {
		remaining := chains[:0]
		for _, chain := range chains {
			if chain.entry.getPosition() > chain.after {
				remaining = appendChain(remaining, chain.memtable, chain.entry.getPrevious(), chain.after)
			}
		}
		chains = remaining
	}
}

// LookupKeys sets results[i] to the entry of keys[i]. After an error, no result is valid.
func (x *Index) LookupKeys(keys []Fingerprint, results []KeyResult) error {
	for len(keys) > 0 {
		lookups := x.scratch.lookups[:min(len(keys), lookupBatchSize)]
		for index := range lookups {
			lookups[index] = lookup{shard: x.findShard(keys[index]), name: keys[index]}
		}
		x.prefetchLookups(lookups)
		for index := range lookups {
			l := &lookups[index]
			p, _, err := x.findEntry(l.shard, l.name, kindKey, l.pages)
			if err != nil {
				return l.shard.recordDamage(err)
			}
			results[index] = KeyResult{p.Position, uint64(p.quantity), p.Locator}
		}
		keys, results = keys[len(lookups):], results[len(lookups):]
	}
	return nil
}

// findEntry returns the newest entry of name and entryKind, which is no posting. It is valid until the next call.
func (x *Index) findEntry(s *shard, name Fingerprint, entryKind kind, pages []int32) (found posting, isFound bool, err error) {
	if s.damage != nil {
		return found, false, s.damage
	}
	memtables := s.getMemtables()
	for index := len(memtables) - 1; index >= 0; index-- {
		if e := memtables[index].findEntry(name, entryKind); e != nil {
			e.loadPosting(&found)
			return found, true, nil
		}
	}
	selection := &x.scratch.entryRuns
	if err := x.cache.selectRuns(s, routeQuery{prefix: getPrefix(name), check: getCheck(byte(name.Low)), pages: pages}, selection); err != nil {
		return found, false, err
	}
	for index := len(selection.runs) - 1; index >= 0; index-- {
		var source record
		r, key := selection.runs[index], sortKey{name: name, kind: entryKind}
		if isFound, err := x.entryReader.seekRecord(r, key, &source); err != nil {
			return found, false, err
		} else if isFound && source.key == key {
			var postings postingReader
			r.openRecord(&source, &postings)
			postings.readPosting()
			return postings.posting, true, nil
		}
	}
	return found, false, nil
}

// selectTermRuns returns the runs above after that may hold matches of query. They are valid until the next call.
func (x *Index) selectTermRuns(s *shard, query *Query, after uint64, pages []int32) (*runSelection, error) {
	routes := routeQuery{prefix: getPrefix(query.Tags[0]), after: after, pages: pages}
	if len(query.Tags) > 1 {
		routes.check = getCheck(byte(query.Tags[1].Low))
	}
	return &x.scratch.termRuns, x.cache.selectRuns(s, routes, &x.scratch.termRuns)
}
