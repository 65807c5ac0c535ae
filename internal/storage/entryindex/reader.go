package entryindex

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
)

// maxFreeReaders keep their buffers.
const maxFreeReaders = 16

// Work is counted in visited postings, which take 5 to 100 ns each.
const (
	// The Add methods of one reader spend at most ownerWork, and ownerWorkPerTotal for each total.
	ownerWork         = 4096
	ownerWorkPerTotal = 8
	// The lookups of RunShort share shortRunWork for what each needs beyond cheapLookupWork.
	shortRunWork = 32 << 10
	// shortScanWork replaces shortRunWork for scans, of which one read has many running at once.
	shortScanWork   = 2048
	cheapLookupWork = 512
)

// searcher holds the buffers of lookups on one goroutine.
type searcher struct {
	pageReader
	// isOwner forbids files and lists. A lookup that needs them, or more than remainingWork, fails with errWorkLimit.
	isOwner       bool
	remainingWork int
	// maxSteps bounds the links that a lookup follows in one memtable.
	maxSteps        int
	maxScanPostings int
	// tagListRuns is a snapshot, which tagListMemtables follow. The first of those may be nil.
	tagListRuns      *shard
	tagListMemtables [2]*memtable
	tagListMutex     *sync.RWMutex
	// entryReader reads tag lists while termReader is in a block of postings.
	termReader, entryReader blockReader
	termRuns, entryRuns     runSelection
	addresses               []address
	selected                []postingList
	types                   TypeSet
	scan                    scan
	// work counts the postings that the current lookup has visited.
	work         int
	hasUsedLists bool
}

func (x *Index) initializeSearcher(s *searcher) {
	s.cache, s.maxScanPostings, s.maxSteps, s.tagListMutex = &x.cache, x.config.MaxScanPostings, maxChainSteps, &x.tagListMutex
	s.termReader.pages, s.entryReader.pages = &s.pageReader, &s.pageReader
}

func (x *searcher) spendWork(work int) error {
	if work > x.remainingWork {
		return errWorkLimit
	}
	x.remainingWork -= work
	return nil
}

// getMaxPostings returns the bound of one step of query.
func (x *searcher) getMaxPostings(query *Query) int {
	if query.MaxPostings == 0 || len(query.Tags) == 1 {
		return x.maxScanPostings
	}
	return min(x.maxScanPostings, int(query.MaxPostings))
}

// Reader splits lookups between the index's owner and another goroutine. The Add methods answer what takes no file and little work,
// so their time is linear in their arguments, whatever the index holds. They leave the rest to RunShort and Run.
// All results hold for the positions that were applied at their Add, whatever the index does
// until Close. They follow OpenReader directly, and their arguments must not change until Close. After an error, no result is valid.
type Reader struct {
	index *Index
	// number orders the readers of an index.
	number uint64
	searcher
	// coldKeys, coldTotals and coldScans are incomplete. completedTotals wait for the cache.
	coldKeys                    []coldKey
	coldTotals, completedTotals []coldTotal
	coldScans                   []coldScan
	chains                      []tagChain
	err                         error
}

// OpenReader returns a reader, which keeps the current files open until its Close.
func (x *Index) OpenReader() (r *Reader) {
	if count := len(x.freeReaders); count > 0 {
		r, x.freeReaders = x.freeReaders[count-1], x.freeReaders[:count-1]
	} else {
		r = &Reader{index: x}
		x.initializeSearcher(&r.searcher)
	}
	x.readerCount++
	shared := x.getSharedShard()
	r.number, x.openReaders = x.readerCount, append(x.openReaders, x.readerCount)
	r.tagListRuns, r.tagListMemtables = shared.getSnapshot(), shared.memtables
	x.searcher.remainingWork, x.searcher.tagListMemtables = ownerWork, shared.memtables
	return r
}

// listChains returns those of query in the memtables of s, oldest first.
func (r *Reader) listChains(s *shard, query *Query, after uint64) []tagChain {
	start := len(r.chains)
	for _, m := range s.getMemtables() {
		r.chains = r.index.searcher.appendChain(r.chains, m, query, after)
	}
	return r.chains[start:]
}

// IsComplete reports that all results are set without a further call of Run.
func (r *Reader) IsComplete() bool {
	return r.err != nil || len(r.coldKeys)+len(r.coldTotals)+len(r.coldScans) == 0
}

// Run completes the results, and may be called on any goroutine.
func (r *Reader) Run() { r.runLookups(math.MaxInt / 2) }

// RunShort may precede Run, on any goroutine. It completes the cheap lookups, and as many others as take up to about a
// millisecond. Of the remaining totals, it declines those that allow it.
func (r *Reader) RunShort() {
	if len(r.coldScans) > 0 {
		r.runLookups(shortScanWork)
	} else {
		r.runLookups(shortRunWork)
	}
}

func (r *Reader) runLookups(spareWork int) {
	defer recoverDamage(&r.err, AllPartitions)
	for index := 0; index < len(r.coldKeys) && r.err == nil; index++ {
		r.err = r.completeKey(&r.coldKeys[index])
	}
	r.coldKeys = r.coldKeys[:0]
	// runLookup reports whether complete has ended within maxWork.
	runLookup := func(maxWork int, complete func() error) bool {
		if r.err != nil {
			return false
		}
		r.remainingWork = maxWork + cheapLookupWork
		err := complete()
		if spareWork = max(0, spareWork-max(0, maxWork-r.remainingWork)); !errors.Is(err, errWorkLimit) {
			r.err = err
		}
		return err == nil
	}
	totals, scans := r.coldTotals, r.coldScans
	r.coldTotals, r.coldScans = totals[:0], scans[:0]
	for index := range totals {
		total := &totals[index]
		maxWork, mayDecline := spareWork, total.query.MayDecline && !total.query.isOfHome()
		if mayDecline && spareWork > 0 {
			// MaxPostings bounds it. The first total of a hot tag then needs no second request.
			maxWork = math.MaxInt / 2
		}
		switch {
		case runLookup(maxWork, func() error { return r.completeTotal(total) }):
			r.completedTotals = append(r.completedTotals, *total)
		case mayDecline:
			*total.result = PartialTotal{IsDeclined: true}
		default:
			r.coldTotals = append(r.coldTotals, *total)
		}
	}
	for index := range scans {
		if !runLookup(spareWork, func() error { return r.completeScan(&scans[index]) }) {
			r.coldScans = append(r.coldScans, scans[index])
		}
	}
	clear(totals[len(r.coldTotals):])
	clear(scans[len(r.coldScans):])
}

// GetError returns the first error. It may be called where Run may be.
func (r *Reader) GetError() error { return r.err }

// Close caches what r has read, and returns its first error. It may replace Run, if nobody needs the results.
func (r *Reader) Close() error {
	x, err := r.index, r.err
	for index := range r.completedTotals {
		if total := &r.completedTotals[index]; total.shard != nil && err == nil {
			x.cacheTotal(total.shard, &total.totalLookup)
		}
	}
	x.collectReads(&r.searcher)
	// A partition that was dropped since has new files.
	if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
		s := x.shards[(damage.Partition+len(x.shards))%len(x.shards)]
		if s.droppedAt < r.number {
			s.damage = cmp.Or(s.damage, error(damage))
		}
	}
	x.openReaders = slices.DeleteFunc(x.openReaders, func(number uint64) bool { return number == r.number })
	x.mayNeedMaintenance = x.mayNeedMaintenance || r.number <= x.retiredAt
	x.searcher.tagListMemtables = [2]*memtable{}
	x.recycleChunks()
	if len(x.freeReaders) < maxFreeReaders {
		// A free reader must not keep memtables alive.
		r.coldKeys, r.coldTotals, r.completedTotals, r.coldScans = r.coldKeys[:0], clearSlice(r.coldTotals), clearSlice(r.completedTotals), clearSlice(r.coldScans)
		r.chains, r.selected, r.types, r.tagListMemtables, r.err = clearSlice(r.chains), clearSlice(r.selected), TypeSet{}, [2]*memtable{}, nil
		x.freeReaders = append(x.freeReaders, r)
	}
	return err
}

func clearSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// collectReads caches and counts what s has read.
func (x *Index) collectReads(s *searcher) {
	x.statistics.PageReadCount += s.readCount
	x.statistics.BlockReadCount += s.termReader.readCount + s.entryReader.readCount
	s.readCount, s.termReader.readCount, s.entryReader.readCount = 0, 0, 0
	x.cache.admitPages(&s.pageReader)
}

// hasReaderSince reports whether a reader that was opened while x.readerCount was at most number is still open.
func (x *Index) hasReaderSince(number uint64) bool {
	return len(x.openReaders) > 0 && x.openReaders[0] <= number
}

// runReader runs the lookups that addLookups adds on the caller's goroutine.
func (x *Index) runReader(addLookups func(*Reader)) error {
	r := x.OpenReader()
	addLookups(r)
	r.Run()
	return r.Close()
}

// LookupTotals is Reader.AddTotals, through the applied position, for an owner that can wait for the disk.
func (x *Index) LookupTotals(queries []Query, results []TotalResult) error {
	partial := make([]PartialTotal, len(queries))
	err := x.runReader(func(r *Reader) { r.AddTotals(queries, math.MaxUint64, partial) })
	for index := range partial {
		results[index] = partial[index].TotalResult
	}
	return err
}
