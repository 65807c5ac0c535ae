package entryindex

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

// A routing table is a filter that also says which runs to read. It is a sealed file with the routes of
// consecutive runs, sorted by prefix and run:
//
//	table    = page... metadata footer
//	page     = header route...
//	route    = prefix minus the page's fence, run ordinal, check(8 bits); packed in the bits that the header names
//	metadata = route count, run count, through of each run..., fence of each page...
//
// The prefix is the first 36 bits of an entry's name. A posting has a route for each of its other tags, with 8 bits of
// that tag as the check, so a query with two tags reads no run in which they do not occur together.
// Routes are a tenth of the size of their entries. They can therefore be merged often enough to keep
// the number of tables constant, while runs are merged rarely.
const (
	prefixBits  = 36
	ordinalBits = 20
	checkBits   = 8
	// anyCheck matches every check. It stands for the routes of a wide event or of a frequent tag.
	anyCheck = 0
	// maxRouteBits is the widest route that one 8-byte load holds at any bit offset.
	maxRouteBits = 56
)

// route is the form of a route in memory.
type route = uint64

const prefixShift = ordinalBits + checkBits

func getPrefix(name Fingerprint) uint64 { return name.Low >> prefixShift }

// getCheck takes the first byte of a name or of a short tag.
func getCheck(firstByte byte) uint8 { return max(firstByte, 1) }

// routingTable is an open table. Only the frames of pages and mergedAbove change, and belong to the index's owner.
type routingTable struct {
	sealedFile
	routeCount int
	// runEnds has the through of the run of each ordinal. Runs may have been merged since.
	runEnds []uint64
	// valueBits is the size of a packed route without its prefix.
	valueBits uint
	// The fence of a page is its first prefix. The last element is no page, and has a fence above all prefixes. A sparse table has none.
	pages []pageReference
	// groupFences has the fence of the first page of each group.
	groupFences []uint64
	// mergedAbove counts the routes that merges of newer tables have written since this one was opened.
	mergedAbove int
}

func getValueBits(runCount int) uint { return uint(bits.Len(uint(runCount-1))) + checkBits }

func (d *shardDirectory) openRoutingTable(positions positionRange) (_ *routingTable, err error) {
	defer recoverDamage(&err, d.partition)
	t := &routingTable{sealedFile: d.describeFile(positions, routingFileType)}
	words, err := t.openFile(d.fs)
	if err != nil {
		return nil, err
	}
	t.routeCount, t.runEnds, t.valueBits = int(words[0]), append(t.runEnds, words[2:2+words[1]]...), getValueBits(int(words[1]))
	fences := words[2+words[1]:]
	t.describePageWords(fences, 1)
	for group := range slices.Chunk(fences, groupPageCount) {
		t.groupFences = append(t.groupFences, group[0])
	}
	fences = append(fences, 1<<prefixBits)
	t.pages = make([]pageReference, len(fences))
	for index, fence := range fences {
		t.pages[index].fence = fence
	}
	return t, nil
}

func (t *routingTable) isSparse() bool { return t.pages == nil }

// loadFence returns one above all prefixes for the index that follows the last page.
func (t *routingTable) loadFence(groups *groupReader, pageIndex int) (uint64, error) {
	switch {
	case pageIndex == t.pageCount:
		return 1 << prefixBits, nil
	case !t.isSparse():
		return t.pages[pageIndex].fence, nil
	case pageIndex%groupPageCount == 0:
		return t.groupFences[pageIndex/groupPageCount], nil
	}
	words, err := groups.readWords(&t.sealedFile, pageIndex)
	if err != nil {
		return 0, err
	}
	return words[0], nil
}

func (t *routingTable) getMetadataBytes() int {
	return 8*len(t.runEnds) + (8+checksumBytes)*len(t.groupFences) + pageReferenceBytes*len(t.pages)
}

// estimatePage interpolates, because prefixes are uniform.
func (t *routingTable) estimatePage(prefix uint64) int {
	return int(prefix * uint64(t.pageCount) >> prefixBits)
}

// findPage returns the first page that can hold prefix.
func (t *routingTable) findPage(prefix uint64) int {
	index := t.estimatePage(prefix)
	for t.pages[index].fence < prefix {
		index++
	}
	for index > 0 && t.pages[index].fence >= prefix {
		index--
	}
	return index
}

// The routes of frequent tags make a page too uneven for plain interpolation. Its header therefore has a byte for each
// eighth of the prefixes up to the next fence: the share of the page's routes through that eighth, from 0 to 255.
const (
	octileCount  = 8
	fractionBits = 13
)

// getOctile returns the eighth of (fence, nextFence) that has prefix, with fractionBits.
func getOctile(prefix, fence, nextFence uint64) uint64 {
	return (prefix - fence) * octileCount << fractionBits / (nextFence - fence + 1)
}

// estimateRoute returns the likely index of prefix in a page, whose header reference has, and whose fence is at most prefix.
func estimateRoute(reference *pageReference, nextFence, prefix uint64) uint {
	octile := getOctile(prefix, reference.fence, nextFence)
	shift := octile >> fractionBits * 8 & 63
	low, high := reference.octiles<<8>>shift&255, reference.octiles>>shift&255
	return uint((low<<fractionBits + (high-low)*(octile%(1<<fractionBits))) * uint64(reference.entryCount) >> (8 + fractionBits))
}

func getRouteOffset(index, routeBits uint) uint {
	return (pageHeaderBytes + index*routeBits/8) % pageBytes
}

func (p page) loadRoute(index, routeBits uint) uint64 {
	return binary.LittleEndian.Uint64(p[getRouteOffset(index, routeBits):]) >> (index * routeBits % 8) & (1<<(routeBits&63) - 1)
}

// routeQuery selects the runs that may hold a name above a position.
type routeQuery struct {
	prefix, after uint64
	check         uint8
}

func newEntryRoutes(name Fingerprint) routeQuery {
	return routeQuery{prefix: getPrefix(name), check: getCheck(byte(name.Low))}
}

func newTermRoutes(query *Query, after uint64) routeQuery {
	routes := routeQuery{prefix: getPrefix(query.Tags[0]), after: after}
	if len(query.Tags) > 1 {
		routes.check = getCheck(byte(query.Tags[1].Low))
	}
	return routes
}

// runSelection is the result of a routeQuery.
type runSelection struct {
	// runs is in ascending order.
	runs []*run
	// hasAnyCheck reports that a route had anyCheck.
	hasAnyCheck bool
}

func (r *pageReader) selectRuns(s *shard, query routeQuery, selection *runSelection) error {
	selection.runs, selection.hasAnyCheck = selection.runs[:0], false
	for _, t := range s.tables {
		if t.through <= query.after {
			continue
		}
		if t.isSparse() {
			if err := r.searchSparseTable(t, &query, s.runs, selection); err != nil {
				return err
			}
			continue
		}
		for pageIndex := t.findPage(query.prefix); t.pages[pageIndex].fence <= query.prefix; pageIndex++ {
			err := r.visitPage(&t.sealedFile, &t.pages[pageIndex], pageIndex*pageBytes, func(data page, reference *pageReference) {
				t.searchPage(data, reference, t.pages[pageIndex+1].fence, &query, s.runs, selection)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// searchSparseTable visits each page whose fence and next fence enclose the prefix.
func (r *pageReader) searchSparseTable(t *routingTable, query *routeQuery, runs []*run, selection *runSelection) error {
	nextGroup, _ := slices.BinarySearch(t.groupFences, query.prefix)
	pageIndex := max(nextGroup-1, 0) * groupPageCount
	fence, err := t.loadFence(&r.groups, pageIndex)
	for ; err == nil && fence <= query.prefix; pageIndex++ {
		var nextFence uint64
		if nextFence, err = t.loadFence(&r.groups, pageIndex+1); err == nil && nextFence >= query.prefix {
			err = r.visitUncachedPage(&t.sealedFile, fence, pageIndex*pageBytes, func(data page, reference *pageReference) {
				t.searchPage(data, reference, nextFence, query, runs, selection)
			})
		}
		fence = nextFence
	}
	return err
}

// excludesRuns reports whether the cached pages show that query selects no run. Only the index's owner may
// call it. pages, if not nil, has the result of findPage for each table of s that ends above query.after.
func (x *Index) excludesRuns(s *shard, query routeQuery, pages []int32) bool {
	selection := &x.searcher.termRuns
	selection.runs = selection.runs[:0]
	for index, t := range s.tables {
		if t.through <= query.after {
			continue
		} else if t.isSparse() {
			return false
		}
		var pageIndex int
		if pages != nil {
			pageIndex = int(pages[index])
		} else {
			pageIndex = t.findPage(query.prefix)
		}
		for ; t.pages[pageIndex].fence <= query.prefix; pageIndex++ {
			reference := &t.pages[pageIndex]
			if reference.frame == 0 {
				return false
			}
			reference.isReferenced = true
			if t.searchPage(x.cache.getFrame(reference.frame), reference, t.pages[pageIndex+1].fence, &query, s.runs, selection); len(selection.runs) > 0 {
				return false
			}
		}
	}
	return true
}

// excludesTerms is excludesRuns for the matches of query above after. Every run has the tag of a home, but few may have a type.
func (x *Index) excludesTerms(s *shard, query *Query, after uint64, pages []int32) bool {
	if !query.isOfHome() || len(query.Types) == 0 {
		return x.excludesRuns(s, newTermRoutes(query, after), pages)
	}
	runs := s.runs[findRunAbove(s.runs, after):]
	return x.searcher.spendWork(len(runs)*len(query.Types)) == nil && !slices.ContainsFunc(runs, func(r *run) bool { return r.hasAnyType(query.Types) })
}

func (t *routingTable) searchPage(data page, reference *pageReference, nextFence uint64, query *routeQuery, runs []*run, selection *runSelection) {
	count, routeBits, valueBits := uint(reference.entryCount), uint(reference.entryBits), t.valueBits&63
	low := (query.prefix - reference.fence) << valueBits
	index := estimateRoute(reference, nextFence, query.prefix)
	for index > 0 && data.loadRoute(index-1, routeBits) >= low {
		index--
	}
	for ; index < count; index++ {
		packed := data.loadRoute(index, routeBits)
		if packed < low {
			continue
		}
		if packed -= low; packed>>valueBits != 0 {
			return
		}
		if check := uint8(packed); check == query.check || check == anyCheck || query.check == anyCheck {
			selection.hasAnyCheck = selection.hasAnyCheck || check == anyCheck
			selection.addRuns(runs, t.getRunRange(int(packed>>checkBits)), query.after)
		}
	}
}

func (t *routingTable) getRunRange(ordinal int) positionRange {
	if ordinal == 0 {
		return positionRange{t.after, t.runEnds[0]}
	}
	return positionRange{t.runEnds[ordinal-1], t.runEnds[ordinal]}
}

// addRuns adds the runs that overlap positions above after, and follow those that are already selected.
func (s *runSelection) addRuns(runs []*run, positions positionRange, after uint64) {
	if positions.after = max(positions.after, after); len(s.runs) > 0 {
		positions.after = max(positions.after, s.runs[len(s.runs)-1].through)
	}
	if positions.after >= positions.through {
		return
	}
	for _, r := range runs[findRunAbove(runs, positions.after):] {
		if r.after >= positions.through {
			break
		}
		s.runs = append(s.runs, r)
	}
}

// findRunAbove returns the index of the first run that ends above position.
func findRunAbove(runs []*run, position uint64) int {
	return sort.Search(len(runs), func(index int) bool { return runs[index].through > position })
}
