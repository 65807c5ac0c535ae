package entryindex

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A flush prefetches flushLookahead entries ahead, or scanLookaheadBytes in the order of the arena.
const (
	flushLookahead     = 24
	scanLookaheadBytes = 1024
)

// jobBuffers are reused by consecutive jobs.
type jobBuffers struct {
	output []byte
	// An element of order is an entry's hash << 32 | its address.
	order, spare []uint64
	routes       []route
}

// flush writes a frozen memtable as a run and its routing table.
type flush struct {
	*jobBuffers
	// entries is the memtable's arena, followed by the saved totals.
	entries arena
	kinds   []kind
	// storedLists may be nil.
	storedLists *storedListFilter
}

// writeFlush advances totals, and saves those that are due in the run.
func (d *shardDirectory) writeFlush(m *memtable, totals []cachedTotal, storedLists *storedListFilter, blockBytes int, buffers *jobBuffers) (*run, *routingTable, error) {
	if m.after == 0 {
		// A failed or a concurrent flush may have created the parent without syncing it.
		if err := durablefs.CreateRootDirectory(d.fs, d.path); err != nil {
			return nil, nil, err
		}
	}
	f := &flush{jobBuffers: buffers, entries: m.forkArena(), storedLists: storedLists}
	advanceTotals(totals, m, &f.entries)
	header := runHeader{base: m.base, types: slices.SortedFunc(slices.Values(m.types), compareNames)}
	f.kinds = header.mapKinds(m.types)
	f.sortEntries()
	output, err := d.writeRun(m.positionRange, header, blockBytes, &f.output, f.writeTerms)
	if err != nil {
		return nil, nil, err
	}
	table, err := d.writeRoutingTable(m.after, []uint64{m.through}, blockBytes, &f.output, func(w *routingWriter) error {
		w.addRoutes(f.routes)
		return nil
	})
	if err == nil {
		err = d.syncName(&table.sealedFile)
	}
	if err != nil {
		output.closeFile()
		return nil, nil, err
	}
	return output, table, nil
}

// sortEntries fills order by a stable radix sort on the hashes.
func (f *flush) sortEntries() {
	const digitBits, digitCount = 11, 3
	var offsets [digitCount][1 << digitBits]uint32
	order := f.order[:0]
	for index, data := range f.entries.chunks {
		for start, end := address(index*chunkBytes+firstEntryOffset), f.entries.getChunkEnd(index); start < end; {
			e := entry(data[start%chunkBytes:])
			if ahead := start + scanLookaheadBytes; ahead < f.entries.end {
				prefetchSpan(f.entries.getEntry(ahead), 0)
			}
			hash := getHash(e.getName())
			offsets[0][hash%(1<<digitBits)]++
			offsets[1][hash>>digitBits%(1<<digitBits)]++
			offsets[2][hash>>(2*digitBits)]++
			order = append(order, uint64(hash)<<32|uint64(start))
			start += address(e.getSize())
		}
	}
	spare := slices.Grow(f.spare[:0], len(order))[:len(order)]
	for digit := range offsets {
		counts, sum := &offsets[digit], uint32(0)
		for value, count := range counts {
			counts[value], sum = sum, sum+count
		}
		for _, element := range order {
			value := element >> ((32 + digit*digitBits) & 63) % (1 << digitBits)
			spare[counts[value]] = element
			counts[value]++
		}
		order, spare = spare, order
	}
	f.order, f.spare = order, spare
}

func (f *flush) getTerm(element uint64) sortKey {
	e := f.entries.getEntry(address(element))
	return sortKey{name: e.getName(), kind: f.kinds[e.getKind()]}
}

func (f *flush) writeTerms(w *runWriter) error {
	f.routes = f.routes[:0]
	order, start := f.order, 0
	for index, element := range order {
		if index+flushLookahead < len(order) {
			prefetchSpan(f.entries.getEntry(address(order[index+flushLookahead])), 0)
		}
		if index+1 == len(order) || order[index+1]>>32 != element>>32 {
			group := order[start : index+1]
			if start = index + 1; f.storedLists != nil {
				var err error
				if group, err = f.removeStoredLists(group); err != nil {
					return err
				}
			}
			f.writeHashGroup(w, group)
		}
	}
	return nil
}

// removeStoredLists takes the tag lists of one hash. Only the newest of a name counts, so all of that name go with it.
func (f *flush) removeStoredLists(group []uint64) ([]uint64, error) {
	for index := 0; index < len(group); index++ {
		term := f.getTerm(group[index])
		hasTerm := func(element uint64) bool { return f.getTerm(element) == term }
		if slices.ContainsFunc(group[index+1:], hasTerm) {
			continue
		}
		if isStored, err := f.storedLists.isStored(f.entries.getEntry(address(group[index]))); err != nil {
			return nil, err
		} else if isStored {
			laterCount := len(group) - index - 1
			group = slices.DeleteFunc(group, hasTerm)
			index = len(group) - laterCount - 1
		}
	}
	return group, nil
}

// writeHashGroup writes the entries of one hash. They are nearly always one term.
func (f *flush) writeHashGroup(w *runWriter, group []uint64) {
	if len(group) == 1 {
		term := f.getTerm(group[0])
		w.startShortTerm(term.name, term.kind)
		f.writePostings(w, group)
		return
	}
	for isSorted := false; len(group) > 0; {
		term, count := f.getTerm(group[0]), 0
		var sum TotalResult
		for ; count < len(group) && f.getTerm(group[count]) == term; count++ {
			e := f.entries.getEntry(address(group[count]))
			sum.addEvent(e.getPosition(), e.getQuantity())
		}
		if count < len(group) && !isSorted {
			f.sortByTerm(group)
			isSorted = true
			continue
		}
		if term.kind < firstTypeKind {
			// Only the newest of these entries counts.
			w.startShortTerm(term.name, term.kind)
			f.writePostings(w, group[count-1:count])
		} else {
			w.startTerm(term.name, term.kind, sum)
			f.writePostings(w, group[:count])
		}
		group = group[count:]
	}
}

// sortByTerm sorts the entries of one hash. Those of one name, such as a tag with several types, are read only once.
func (f *flush) sortByTerm(group []uint64) {
	name, hasOneName := f.getTerm(group[0]).name, true
	for index, element := range group {
		term := f.getTerm(element)
		group[index], hasOneName = uint64(term.kind)<<32|uint64(address(element)), hasOneName && term.name == name
	}
	if hasOneName {
		slices.Sort(group)
		return
	}
	slices.SortFunc(group, func(left, right uint64) int {
		return cmp.Or(compareNames(f.getTerm(left).name, f.getTerm(right).name), cmp.Compare(left, right))
	})
}

// writePostings writes the postings of the started term, and collects their routes.
func (f *flush) writePostings(w *runWriter, elements []uint64) {
	prefix, routes := getPrefix(w.term.name)<<prefixShift, f.routes
	isFrequent := len(elements) > maxPrefixRoutes
	if isFrequent {
		routes = append(routes, prefix|anyCheck)
	}
	var p posting
	for _, element := range elements {
		f.entries.getEntry(address(element)).loadPosting(&p)
		w.addPosting(&p)
		switch {
		case isFrequent:
		case w.term.kind < firstTypeKind || len(p.detail) == 0:
			routes = append(routes, prefix|route(getCheck(byte(w.term.name.Low))))
		case otherTags(p.detail).isSignature():
			routes = append(routes, prefix|anyCheck)
		default:
			for offset := 0; offset < len(p.detail); offset += shortTagBytes {
				routes = append(routes, prefix|route(getCheck(p.detail[offset])))
			}
		}
	}
	f.routes = routes
	w.finishTerm()
}
