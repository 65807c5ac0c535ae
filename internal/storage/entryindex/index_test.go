package entryindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/format"
)

func TestOpenRejectsInvalidSizes(t *testing.T) {
	t.Parallel()
	for expected, config := range map[string]Config{
		"PartitionCount is 0": {},
		"MergeFanIn is 1":     {PartitionCount: 1, MergeFanIn: 1},
		"BlockBytes is 40000": {PartitionCount: 1, BlockBytes: 40000},
		"MemoryBytes -1":      {PartitionCount: 1, MemoryBytes: -1},
	} {
		_, err := Open(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestScanRejectsPositionsThatAreNotApplied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallConfig(vfs.NewMem()), 1)
	_, _, err := f.index.Scan(ScanQuery{Query: f.queries[0], Through: 1, MaxCount: 1}, nil)
	require.ErrorContains(t, err, "Through 1")
}

func TestFlushWaitsForTheDurablePosition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallConfig(vfs.NewMem()), 1)
	f.index.Apply(allTestPartitions, nil, nil, 10)
	f.index.RequestFlush()
	require.Nil(t, f.index.startJobThrough(9))
	require.NotNil(t, f.index.startJobThrough(10))
}

func TestEqualCallsWriteEqualFiles(t *testing.T) {
	t.Parallel()
	writeFiles := func() map[string][]byte {
		f := newFixture(t, newSmallConfig(vfs.NewCrashableMem()), 4)
		for range 100 {
			f.appendEvents(4)
			require.NoError(t, f.checkRandomLookups())
			require.NoError(t, f.runJobs())
		}
		return readFiles(t, f.config.FS, f.config.Directory)
	}
	require.Equal(t, writeFiles(), writeFiles())
}

// newUniformFixture returns a fixture with default sizes, for histories that addEvent builds.
func newUniformFixture(t *testing.T, memoryBytes int64) *fixture {
	return newFixture(t, Config{FS: vfs.NewMem(), Directory: "index", PartitionCount: testPartitionCount, MemoryBytes: memoryBytes}, 1)
}

// applyEvents applies count events with a key each, and runs the jobs that become due.
func (f *fixture) applyEvents(count int, getEvent func(position uint64) Event) {
	start := len(f.events)
	for range count {
		f.head++
		event := getEvent(f.head)
		event.Position, event.Quantity = f.head, int64(f.head%5)
		f.events, f.keys = append(f.events, event), append(f.keys, Key{newName(spaceKey + f.head), KeyResult{Position: f.head}})
	}
	f.index.Apply(allTestPartitions, f.keys[start:], f.events[start:], f.head)
	require.NoError(f.t, f.runJobs())
}

// countReads returns the pages and the blocks that check reads.
func (f *fixture) countReads(check func() error) (pageCount, blockCount uint64) {
	before := f.index.GetStatistics()
	require.NoError(f.t, check())
	after := f.index.GetStatistics()
	return after.PageReadCount - before.PageReadCount, after.BlockReadCount - before.BlockReadCount
}

func TestReadsDoNotGrowWithTheRunsOrBeyondTheMemory(t *testing.T) {
	t.Parallel()
	const memoryBytes = 128 << 10
	f := newUniformFixture(t, memoryBytes)
	f.config.MergeFanIn = 1000
	f.reopenIndex()
	show, other := newName(spaceShow), newName(spaceShow+1)
	repeated := []Query{{Tags: []Fingerprint{show}}, {Tags: []Fingerprint{show, other}}}
	for range 300 {
		f.applyEvents(100, func(position uint64) Event {
			return Event{Tags: []Fingerprint{show, other, newName(spaceCustomer + position)}}
		})
		require.NoError(t, f.index.LookupTotals(repeated, make([]TotalResult, 2)))
		require.LessOrEqual(t, f.index.GetStatistics().MemoryBytes, uint64(memoryBytes))
	}
	statistics := f.index.GetStatistics()
	require.Greater(t, statistics.RunCount, 90*testPartitionCount)
	require.Greater(t, statistics.RoutingBytes, uint64(2*memoryBytes))
	require.LessOrEqual(t, statistics.RoutingTableCount, DefaultMaxRoutingTables*testPartitionCount)

	_, blockCount := f.countReads(func() error { return f.checkTotals(repeated[:1]) })
	require.Zero(t, blockCount, "a cached total")

	f.flushAll()
	f.reopenIndex()
	_, blockCount = f.countReads(func() error { return f.checkTotals(repeated[:1]) })
	require.LessOrEqual(t, blockCount, uint64(minSavedCost), "a saved total")
	_, blockCount = f.countReads(func() error { return f.checkTotals(repeated[1:]) })
	require.LessOrEqual(t, blockCount, uint64(20), "a saved total of two tags")

	var absent []Query
	for number := range uint64(100) {
		absent = append(absent, Query{Tags: []Fingerprint{newName(spaceOther + number)}}, Query{Tags: []Fingerprint{newName(spaceCustomer + 1 + number), newName(spaceShow + 2 + number)}})
	}
	pageCount, blockCount := f.countReads(func() error { return f.checkTotals(absent) })
	require.LessOrEqual(t, blockCount, uint64(3), "absent tags and pairs")
	require.LessOrEqual(t, pageCount, uint64(DefaultMaxRoutingTables*len(absent)))
}

func TestMergesKeepTheNewestSavedTotal(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	f.config.MergeFanIn = 1000
	f.reopenIndex()
	query := Query{Tags: f.tags[:1]}
	for range 4 * minSavedCost {
		f.applyEvents(1, func(uint64) Event { return Event{Tags: query.Tags} })
		require.NoError(t, f.checkTotals([]Query{query}))
		f.flushAll()
	}
	f.config.MergeFanIn = 2
	f.reopenIndex()
	f.flushAll()
	s := f.index.findShard(query.Tags[0])
	require.Len(t, s.runs, 1)
	saved, _, err := f.index.searcher.findInRuns(s, computeQueryName(&query, 0), kindSavedTotal)
	require.NoError(t, err)
	require.Equal(t, f.head, decodeSavedTotal(&saved).through)
}

func TestQueriesWithOneHashDoNotShareATotal(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	queries, byHash := make([]Query, 2), map[uint32]Query{}
	for number := uint64(0); queries[0].Tags == nil; number++ {
		queries[1] = Query{Tags: f.tags[:1], Types: []Fingerprint{newName(number)}}
		hash := getHash(computeQueryName(&queries[1], 0))
		queries[0], byHash[hash] = byHash[hash], queries[1]
	}
	f.applyEvents(5, func(position uint64) Event { return Event{Type: queries[position%2].Types[0], Tags: f.tags[:1]} })
	for index := range 4 {
		require.NoError(t, f.checkTotals(queries[index%2:][:1]))
	}
}

func TestSparseRoutesOfManyRunsFitTheirPages(t *testing.T) {
	t.Parallel()
	const runCount = 1 << 15
	directory, runEnds, routes := &shardDirectory{fs: vfs.NewMem(), descriptors: newDescriptorCache(1)}, make([]uint64, runCount), make([]route, 100)
	for index := range runEnds {
		runEnds[index] = uint64(index + 1)
	}
	for index := range uint64(len(routes)) {
		routes[index] = (index<<prefixBits/uint64(len(routes)))<<prefixShift | (runCount-1-index)<<checkBits | 0xff
	}
	table, err := directory.writeRoutingTable(0, runEnds, DefaultBlockBytes, new([]byte), func(w *routingWriter) error {
		w.addRoutes(slices.Clone(routes))
		return nil
	})
	require.NoError(t, err)
	actual, err := newRouteCursor(table, runEnds).readRoutes(1 << prefixBits)
	require.NoError(t, err)
	require.Equal(t, routes, actual)
}

func TestLimitedTotalsContinueWhereTheyStopped(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	f.config.BlockBytes = 1
	f.reopenIndex()
	f.applyEvents(1000, func(uint64) Event { return Event{Tags: f.tags[:2]} })
	f.flushAll()
	results := make([]PartialTotal, 1)
	for _, expected := range []PartialTotal{
		{TotalResult{format.Total{Count: 500, QuantityLow: 1000}, 500}, 500, false}, {TotalResult{format.Total{Count: 1000, QuantityLow: 2000}, 1000}, 0, false},
	} {
		r := f.index.OpenReader()
		r.AddTotals([]Query{{Tags: f.tags[:2], MaxPostings: 500}}, f.head, results)
		r.Run()
		require.NoError(t, r.Close())
		require.Equal(t, expected, results[0])
	}
}

func TestBusyIndexDefersAndPacesMerges(t *testing.T) {
	t.Parallel()
	pauseCount := 0
	f := newUniformFixture(t, 0)
	f.config.MergeFanIn, f.config.PauseMerge = 2, func() { pauseCount++ }
	f.reopenIndex()
	f.index.SetBusy(true)
	for range 4 {
		f.applyEvents(10_000, func(uint64) Event { return Event{Tags: f.tags[:1]} })
		f.flushAll()
	}
	require.Equal(t, 4*testPartitionCount, f.index.GetStatistics().RunCount)
	pauseCount = 0
	f.index.SetBusy(false)
	require.NoError(t, f.runJobs())
	require.Equal(t, testPartitionCount, f.index.GetStatistics().RunCount)
	require.Positive(t, pauseCount)
}

func TestReplicasFlushAtDifferentPositions(t *testing.T) {
	t.Parallel()
	findFirstFlush := func(staggerOffset int) uint64 {
		f := newUniformFixture(t, 4<<20)
		f.config.StaggerOffset = staggerOffset
		for f.reopenIndex(); f.index.GetStatistics().FlushedBytes == 0; require.NoError(t, f.runJobs()) {
			f.applyEvents(100, func(uint64) Event { return Event{} })
		}
		return f.head
	}
	require.Less(t, findFirstFlush(40), findFirstFlush(0))
}

func TestBytesAreLinearInTheTagsOfAnEvent(t *testing.T) {
	t.Parallel()
	for _, tagCount := range []int{4, 24, MaxEventTags} {
		f := newUniformFixture(t, 0)
		f.applyEvents(1000, func(position uint64) (event Event) {
			for number := range uint64(tagCount) {
				event.Tags = append(event.Tags, newName(number<<32+position))
			}
			return event
		})
		f.flushAll()
		statistics := f.index.GetStatistics()
		require.Less(t, statistics.RunBytes+statistics.RoutingBytes, uint64(1000*tagCount*90))
		tags := f.events[500].Tags
		require.NoError(t, f.checkTotals([]Query{{Tags: tags}, {Tags: []Fingerprint{tags[0], f.events[501].Tags[1]}}}))
	}
}

func TestLongChainsAndManyTypesMatchTheModel(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 4<<20)
	f.config.MergeFanIn = 2
	f.reopenIndex()
	f.tags, f.types = f.tags[:4], f.drawNames(100)
	for range 12 {
		f.applyEvents(1000, func(uint64) Event {
			return Event{Type: f.drawSubset(f.types, 1)[0], Tags: f.drawSubset(f.tags, 2)}
		})
		f.queries = []Query{f.drawQuery(), f.drawQuery()}
		require.NoError(t, f.checkTotals(f.queries))
		require.NoError(t, f.checkScan(ScanQuery{f.drawQuery(), f.head, 500, f.random.IntN(2) == 0}))
		if f.random.IntN(2) == 0 {
			f.flushAll()
		}
	}
	require.NotZero(t, f.index.GetStatistics().MergedBytes)
}

func TestIdlePartitionsAreFlushedByAge(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 64<<10)
	for range 20 {
		f.applyEvents(100, func(uint64) Event { return Event{} })
		f.index.Apply(allTestPartitions, nil, nil, f.head)
	}
	for range 20 {
		f.head += 100
		f.index.Apply(allTestPartitions, nil, make([]Event, 100), f.head)
		require.NoError(t, f.runJobs())
	}
	for partition := range testPartitionCount {
		require.Greater(t, f.index.GetFlushedPosition(partition), f.head-1500)
	}
}

func TestTotalsDoNotOverflow(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	events := make([]Event, 8)
	for index := range events {
		events[index] = Event{Match: Match{Position: uint64(index + 1)}, Quantity: -1 << 63, Tags: f.tags[:1]}
	}
	f.head = 8
	f.index.Apply(allTestPartitions, nil, events, f.head)
	f.flushAll()
	results := make([]TotalResult, 1)
	require.NoError(t, f.index.LookupTotals([]Query{{Tags: f.tags[:1], After: 2}}, results))
	require.Equal(t, TotalResult{format.Total{Count: 6, QuantityHigh: -3}, 8}, results[0])
}

func TestPageCacheFollowsItsCapacity(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	f.applyEvents(10, func(uint64) Event { return Event{} })
	f.flushAll()
	table, references := f.index.shards[0].tables[0], make([]pageReference, 3*slabFrameCount)
	var cache pageCache
	for _, frameCount := range []int{200, 3 * slabFrameCount, slabFrameCount, 2*slabFrameCount + 1} {
		cache.setCapacity(frameCount * (pageBytes + 8))
		for index := range references {
			reader := pageReader{cache: &cache}
			require.NoError(t, reader.visitPage(&table.sealedFile, &references[index], 0, func(page, *pageReference) {}))
			cache.admitPages(&reader)
		}
		var frames []uint32
		for index := range references {
			if frame := references[index].frame; frame != 0 {
				require.Same(t, &references[index], cache.owners[frame-1])
				require.Equal(t, cache.getFrame(1), cache.getFrame(frame))
				frames = append(frames, frame)
			}
		}
		require.Len(t, frames, frameCount)
		cache.evictPages(references[:100])
	}
}

func TestSlotTableMatchesAMap(t *testing.T) {
	t.Parallel()
	random, table, expected := rand.New(rand.NewPCG(1, 1)), newSlotTable(0), map[uint32]uint32{}
	// The hashes collide at both ends of the table, so that probes wrap around.
	hashes := slices.Repeat([]uint32{0}, 40)
	for index := range hashes {
		hashes[index] = uint32(index-20) << 24
	}
	for value := range uint32(2000) {
		if hash := drawElement(random, hashes...); expected[hash] != 0 && random.IntN(2) == 0 {
			table.removeHash(hash)
			delete(expected, hash)
		} else {
			require.Equal(t, expected[hash], table.swapValue(hash, value+1))
			expected[hash] = value + 1
		}
		require.Len(t, expected, table.usedCount)
	}
}
