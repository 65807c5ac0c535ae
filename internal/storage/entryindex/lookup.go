package entryindex

import "slices"

// lookupBatchSize lookups are prefetched together.
const lookupBatchSize = 64

// lookup is a lookup whose memory is loaded ahead.
type lookup struct {
	shard *shard
	name  Fingerprint
	// The lookup needs the entries above after.
	after uint64
	// pages is the argument for excludesRuns.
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
			if t.through > l.after && !t.isSparse() {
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
			// The chain of a home is too long to be followed.
			if m.through > l.after && l.name.Low != homeTagLow {
				chains = appendCursor(chains, m, m.findNewest(l.name), l.after)
			}
		}
		prefix, start := getPrefix(l.name), len(pages)
		for _, t := range l.shard.tables {
			pageIndex := 0
			if t.through > l.after && !t.isSparse() {
				pageIndex = t.findPage(prefix)
				if reference := &t.pages[pageIndex]; reference.frame != 0 && reference.fence <= prefix {
					offset := int(getRouteOffset(estimateRoute(reference, t.pages[pageIndex+1].fence, prefix), uint(reference.entryBits)))
					prefetchSpan(x.cache.getFrame(reference.frame), offset-cacheLineBytes/2)
				}
			}
			pages = append(pages, int32(pageIndex))
		}
		l.pages = pages[start:]
	}
	x.scratch.pages, x.scratch.chains = pages, chains
	if x.searcher.remainingWork > 0 {
		prefetchChains(chains)
	}
}

// chainCursor is an entry of a memtable, whose predecessors a lookup needs down to after.
type chainCursor struct {
	memtable *memtable
	entry    entry
	after    uint64
}

// appendCursor prefetches and appends the entry at start, if that is not 0.
func appendCursor(chains []chainCursor, m *memtable, start address, after uint64) []chainCursor {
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
				remaining = appendCursor(remaining, chain.memtable, chain.entry.getPrevious(), chain.after)
			}
		}
		chains = remaining
	}
}

// coldKey is a key that no memtable has.
type coldKey struct {
	snapshot *shard
	key      Fingerprint
	result   *KeyResult
}

// AddKeys sets results[i] to the entry of keys[i].
func (r *Reader) AddKeys(keys []Fingerprint, results []KeyResult) {
	defer recoverDamage(&r.err, AllPartitions)
	for x := r.index; len(keys) > 0 && r.err == nil; {
		lookups := x.scratch.lookups[:min(len(keys), lookupBatchSize)]
		for index := range lookups {
			lookups[index] = lookup{shard: x.findShard(keys[index]), name: keys[index]}
		}
		x.prefetchLookups(lookups)
		for index := range lookups {
			l := &lookups[index]
			var p posting
			if l.shard.damage != nil {
				r.err = l.shard.damage
			} else if !l.shard.findInMemtables(l.name, kindKey, &p) && !x.excludesRuns(l.shard, newEntryRoutes(l.name), l.pages) {
				r.coldKeys = append(r.coldKeys, coldKey{l.shard.getSnapshot(), l.name, &results[index]})
			}
			results[index] = KeyResult{p.Position, uint64(p.quantity), p.Locator}
		}
		keys, results = keys[len(lookups):], results[len(lookups):]
	}
}

func (x *searcher) completeKey(cold *coldKey) error {
	p, _, err := x.findInRuns(cold.snapshot, cold.key, kindKey)
	*cold.result = KeyResult{p.Position, uint64(p.quantity), p.Locator}
	return err
}

func (s *shard) findInMemtables(name Fingerprint, entryKind kind, found *posting) bool {
	for _, m := range slices.Backward(s.getMemtables()) {
		if e := m.findEntry(name, entryKind); e != nil {
			e.loadPosting(found)
			return true
		}
	}
	return false
}

// findInRuns returns the newest entry of name and entryKind, which is no posting. It is valid until the next call.
func (x *searcher) findInRuns(s *shard, name Fingerprint, entryKind kind) (found posting, isFound bool, err error) {
	selection := &x.entryRuns
	if err := x.selectRuns(s, newEntryRoutes(name), selection); err != nil {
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
