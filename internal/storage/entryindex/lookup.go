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

// prefetchLookups loads what lookups will read, in stages. The loads of a stage depend only on the stage before, and
// run in a loop of their own, so their cache misses overlap.
func (x *Index) prefetchLookups(lookups []lookup) {
	scratch := &x.scratch
	words, octets, pages, chains := scratch.words[:0], scratch.octets[:0], scratch.pages[:0], scratch.chains[:0]
	for index := range lookups {
		l := &lookups[index]
		for _, m := range l.shard.getMemtables() {
			if m.through > l.after {
				words = append(words, &m.slots[m.getHomeSlot(getHash(l.name))])
			}
		}
		for _, t := range l.shard.tables {
			if t.through > l.after {
				words = append(words, &t.pages[t.estimatePage(getPrefix(l.name))].fence)
			}
		}
	}
	scratch.loadedSum += loadAll(words)
	for index := range lookups {
		l := &lookups[index]
		for _, m := range l.shard.getMemtables() {
			if m.through > l.after {
				if newest := m.findNewest(l.name); newest != 0 {
					chains = append(chains, chainCursor{m, m.getEntry(newest), l.after})
				}
			}
		}
		prefix, start := getPrefix(l.name), len(pages)
		for _, t := range l.shard.tables {
			pageIndex := 0
			if t.through > l.after {
				pageIndex = t.findPage(prefix)
				if reference := &t.pages[pageIndex]; reference.frame != 0 && reference.fence <= prefix {
					data, offset := x.cache.getFrame(reference.frame), getRouteOffset(t.estimateRoute(pageIndex, prefix), uint(reference.entryBits))
					octets = append(octets, &data[(offset-32)%pageBytes], &data[(offset+32)%pageBytes])
				}
			}
			pages = append(pages, int32(pageIndex))
		}
		l.pages = pages[start:]
	}
	scratch.loadedSum += uint64(loadAll(octets))
	scratch.words, scratch.octets, scratch.pages, scratch.chains = words, octets, pages, chains
	x.prefetchChains(chains)
}

// chainCursor is an entry of a memtable, whose predecessors a lookup needs down to after.
type chainCursor struct {
	memtable *memtable
	entry    entry
	after    uint64
}

// prefetchChains follows chains in lockstep, for as long as there are several.
func (x *Index) prefetchChains(chains []chainCursor) {
	for step := 0; len(chains) > 1 && step < maxChainSteps; step++ {
		var sum byte
		for index := range chains {
			e := chains[index].entry
			sum += e[0] + e[min(entryDetail+shortTagBytes, len(e))-1]
		}
		x.scratch.loadedSum += uint64(sum)
		count := 0
		for _, chain := range chains {
			if previous := chain.entry.getPrevious(); previous != 0 && chain.entry.getPosition() > chain.after {
				chains[count] = chainCursor{chain.memtable, chain.memtable.getEntry(previous), chain.after}
				count++
			}
		}
		chains = chains[:count]
	}
}

//go:noinline
func loadAll[T uint64 | byte](pointers []*T) (sum T) {
	for _, pointer := range pointers {
		sum += *pointer
	}
	return sum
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
