package entryindex

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// maxFreeReaders keep their buffers.
const maxFreeReaders = 16

// searcher holds the buffers of lookups on one goroutine.
type searcher struct {
	pageReader
	// shared has the tag lists.
	shared          *shard
	maxScanPostings int
	// entryReader reads tag lists while termReader is in a block of postings.
	termReader, entryReader blockReader
	termRuns, entryRuns     runSelection
	addresses               []address
	list                    matchList
	query                   Query
	scan                    scan
	// work counts the postings that the current lookup has visited.
	work int
}

func (x *Index) initializeSearcher(s *searcher) {
	s.cache, s.maxScanPostings = &x.cache, x.config.MaxScanPostings
	s.termReader.pages, s.entryReader.pages = &s.pageReader, &s.pageReader
}

// getMaxPostings returns the bound of one step of query.
func (x *searcher) getMaxPostings(query *Query) int {
	if query.MaxPostings == 0 || len(query.Tags) == 1 {
		return x.maxScanPostings
	}
	return min(x.maxScanPostings, int(query.MaxPostings))
}

// Reader splits lookups between the index's owner and another goroutine. The Add methods answer from memory, and leave
// what needs a file to Run. All results hold for the positions that were applied at their Add, whatever the index does
// until Close. They follow OpenReader directly, and their arguments must not change until Close. After an error, no result is valid.
type Reader struct {
	index *Index
	// number orders the readers of an index.
	number uint64
	searcher
	coldKeys   []coldKey
	coldTotals []coldTotal
	coldScans  []coldScan
	hasRun     bool
	err        error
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
	r.number, r.shared, x.openReaders = x.readerCount, x.getSharedShard().getSnapshot(), append(x.openReaders, x.readerCount)
	return r
}

// IsComplete reports that all results are set without a call of Run.
func (r *Reader) IsComplete() bool {
	return r.err != nil || len(r.coldKeys)+len(r.coldTotals)+len(r.coldScans) == 0
}

// Run completes the results, and may be called on any goroutine.
func (r *Reader) Run() {
	defer recoverDamage(&r.err, AllPartitions)
	for index := 0; index < len(r.coldKeys) && r.err == nil; index++ {
		r.err = r.completeKey(&r.coldKeys[index])
	}
	for index := 0; index < len(r.coldTotals) && r.err == nil; index++ {
		r.err = r.completeTotal(&r.coldTotals[index])
	}
	for index := 0; index < len(r.coldScans) && r.err == nil; index++ {
		r.err = r.completeScan(&r.coldScans[index])
	}
	r.hasRun = true
}

// GetError returns the first error. It may be called where Run may be.
func (r *Reader) GetError() error { return r.err }

// Close caches what r has read, and returns its first error. It may replace Run, if nobody needs the results.
func (r *Reader) Close() error {
	x, err := r.index, r.err
	for index := range r.coldTotals {
		if total := &r.coldTotals[index]; total.isCacheable && r.hasRun && err == nil {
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
	if clear(r.coldScans); len(x.freeReaders) < maxFreeReaders {
		r.coldKeys, r.coldTotals, r.coldScans, r.hasRun, r.err = r.coldKeys[:0], r.coldTotals[:0], r.coldScans[:0], false, nil
		x.freeReaders = append(x.freeReaders, r)
	}
	return err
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
