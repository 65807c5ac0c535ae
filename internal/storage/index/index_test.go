package index

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func newMemoryFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t, newSmallConfig(vfs.NewMem(), "index"))
}

func TestCommonFirstTagIsRefusedWithoutReadingTheLog(t *testing.T) {
	f := newMemoryFixture(t)
	for range 5 {
		f.appendRecord(0, dcb.Event{Type: "A", Tags: localTags[:1]})
	}
	lookup := protocol.Lookup{Kind: protocol.LookupTotal, Item: hashItem(dcb.QueryItem{Tags: localTags[:2]}), MaxPostings: 4}
	result, err := f.index.ExecuteLookup(&lookup, f.head, nil)
	require.NoError(t, err)
	require.Equal(t, protocol.LookupResult{Status: protocol.LookupTooCommon, Covered: 5, PostingCount: 5}, result)

	lookup.After = 1
	result, err = f.index.ExecuteLookup(&lookup, f.head, f.readLog)
	require.NoError(t, err)
	require.Equal(t, protocol.LookupResult{Status: protocol.LookupComplete, Covered: 5, PostingCount: 4}, result)
}

func TestKeyLookupHonoursThrough(t *testing.T) {
	f := newMemoryFixture(t)
	require.NoError(t, f.appendRandomRecords(newRandom(), 30))
	for _, record := range f.records[1:] {
		lookup := protocol.Lookup{Kind: protocol.LookupKey, Key: testHasher.HashKey(record.key), Through: record.Position - 1}
		result, err := f.index.ExecuteLookup(&lookup, f.head, nil)
		require.NoError(t, err)
		require.Zero(t, result.Position)
	}
}

func TestFindRecordLocatesEveryEvent(t *testing.T) {
	f := newMemoryFixture(t)
	require.NoError(t, f.appendRandomRecords(newRandom(), 50))
	for _, record := range f.records {
		for _, stored := range record.stored {
			location, found, err := f.index.FindRecord(stored.Position)
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, record.RecordLocation, location)
		}
	}
}

func TestTagWithManyTypesSpansBlocks(t *testing.T) {
	f := newMemoryFixture(t)
	for number := range 600 {
		f.appendRecord(0, dcb.Event{Type: fmt.Sprint("type:", number%200), Tags: localTags[:1]})
		require.NoError(t, runJobs(f.index, false))
	}
	require.NoError(t, f.checkItem(dcb.QueryItem{Tags: localTags[:1]}, protocol.Lookup{Kind: protocol.LookupBackward}))
	for number := range 220 {
		item := dcb.QueryItem{Types: []string{fmt.Sprint("type:", number)}, Tags: localTags[:1]}
		require.NoError(t, f.checkItem(item, protocol.Lookup{Kind: protocol.LookupTotal}))
	}
}

func TestScanStopsAtTheByteBound(t *testing.T) {
	f := newMemoryFixture(t)
	for range 6 {
		f.appendRecord(0, dcb.Event{Type: "A", Tags: localTags[:2], Data: make([]byte, dcb.MaxEventDataBytes)})
	}
	lookup := protocol.Lookup{Kind: protocol.LookupTotal, Item: hashItem(dcb.QueryItem{Tags: localTags[:2]})}
	result, err := f.index.ExecuteLookup(&lookup, f.head, f.readLog)
	require.NoError(t, err)
	require.Equal(t, protocol.LookupResult{
		Status: protocol.LookupPartial, Covered: 4, PostingCount: 6, Position: 4, Total: protocol.Total{Count: 4, QuantityLow: 4},
	}, result)
}

func TestSignaturesSkipABoundedNumberOfPostingsWithoutReadingTheLog(t *testing.T) {
	f := newMemoryFixture(t)
	for range 100 {
		f.appendRecord(0, dcb.Event{Type: "A", Tags: []string{localTags[0], remoteTags[0]}}, dcb.Event{Type: "A", Tags: []string{localTags[0], remoteTags[1]}})
		require.NoError(t, runJobs(f.index, false))
	}
	lookup := protocol.Lookup{Kind: protocol.LookupForward, Item: hashItem(dcb.QueryItem{Tags: []string{localTags[0], remoteTags[0], remoteTags[1]}})}
	result, err := f.index.ExecuteLookup(&lookup, f.head, nil)
	require.NoError(t, err)
	require.Equal(t, protocol.LookupResult{
		Status: protocol.LookupPartial, Covered: uint64(f.config.MaxScanPostings * skipsPerRead), PostingCount: 200,
	}, result)
}

func TestSaturatedSignatureIsResolvedFromTheLog(t *testing.T) {
	f := newMemoryFixture(t)
	tags := findTags(0, dcb.MaxEventTags)
	f.appendRecord(0, dcb.Event{Type: "A", Tags: tags})
	require.Equal(t, uint64(1<<signatureWidth-1), computeSignature(hashItem(dcb.QueryItem{Tags: tags[1:]}).Tags))
	for _, other := range []string{remoteTags[0], tags[40]} {
		require.NoError(t, f.checkItem(dcb.QueryItem{Tags: []string{tags[0], other}}, protocol.Lookup{Kind: protocol.LookupForward}))
	}
}

func TestMalformedRecordChangesNothing(t *testing.T) {
	f := newMemoryFixture(t)
	event := dcb.Event{Type: "A", Tags: localTags}
	record := protocol.EncodeRecord("key", []dcb.Event{event, event})
	record[len(record)-1] ^= 1
	var damage *DamageError
	require.ErrorAs(t, f.index.ApplyRecord(3, 0, 100, record), &damage)
	require.Equal(t, DamageError{InLog: true, Position: 3, Address: 100, Length: uint32(len(record)), Cause: protocol.ErrCorruptRecord}, *damage)
	require.Zero(t, f.index.GetLastPosition())
	require.Zero(t, f.index.GetStatistics())
}

func TestBacklogEndsWhenTheFlushIsInstalled(t *testing.T) {
	f := newMemoryFixture(t)
	f.appendRecord(0, dcb.Event{Type: "A"})
	job := f.index.PlanFlush(true, nil)
	for !f.index.IsBacklogged() {
		f.appendRecord(0, dcb.Event{Type: "A"})
		require.Less(t, f.index.GetStatistics().MemtableBytes, uint64(2*f.config.MemtableBytes))
	}
	require.NoError(t, runJob(f.index, job))
	require.False(t, f.index.IsBacklogged())
	require.Equal(t, uint64(1), f.index.GetFlushedPosition())
}

func TestPartitionsFlushAtDifferentSizes(t *testing.T) {
	t.Parallel()
	thresholds := map[int]bool{}
	for partition := range protocol.PartitionID(64) {
		x, err := Open(Config{FS: vfs.NewMem(), Directory: "index", Hasher: testHasher, Partition: partition})
		require.NoError(t, err)
		thresholds[(x.flushBytes-1)*64/DefaultMemtableBytes] = true
	}
	require.Len(t, thresholds, 64)
}

func TestMergeBecomesOverdue(t *testing.T) {
	f := newMemoryFixture(t)
	for range f.index.getFanIn() + f.config.MergeFanIn {
		require.Zero(t, f.index.GetMergeUrgency())
		f.appendRecord(0, dcb.Event{Type: "A"})
		require.NoError(t, runJob(f.index, f.index.PlanFlush(true, nil)))
	}
	require.Equal(t, 1, f.index.GetMergeUrgency())
	require.NoError(t, runJobs(f.index, false))
	require.Zero(t, f.index.GetMergeUrgency())
}

func TestMergesKeepFilesLogarithmic(t *testing.T) {
	f := newMemoryFixture(t)
	require.NoError(t, f.appendRandomRecords(newRandom(), 1500))
	names, err := f.config.FS.List(f.config.Directory)
	require.NoError(t, err)
	require.Len(t, names, f.index.GetStatistics().RunCount)
	require.LessOrEqual(t, len(names), 12)
}

func TestJobsRunConcurrentlyWithLookups(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallConfig(vfs.Default, t.TempDir()))
	for round := range 40 {
		jobs := []*Job{f.index.PlanFlush(true, nil), f.index.PlanMerge(nil), f.index.PlanScrub(1000)}
		jobs = slices.DeleteFunc(jobs, func(job *Job) bool { return job == nil })
		var group sync.WaitGroup
		for _, job := range jobs {
			group.Go(job.Run)
		}
		f.appendRecord(0, dcb.Event{Type: allTypes[round%len(allTypes)], Tags: localTags})
		require.NoError(t, f.checkAll())
		group.Wait()
		for _, job := range jobs {
			require.NoError(t, f.index.InstallJob(job))
		}
	}
	require.NoError(t, f.openIndex())
	require.NoError(t, f.checkAll())
	f.index.Close()
}

func TestCloseCancelsAMergeAndDestroyIsDurable(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	f := newFixture(t, newSmallConfig(fs, "index"))
	for range f.config.MergeFanIn {
		f.appendRecord(0, dcb.Event{Type: "A"})
		require.NoError(t, runJob(f.index, f.index.PlanFlush(true, nil)))
	}
	merge := f.index.PlanMerge(nil)
	f.index.Close()
	require.NoError(t, runJob(f.index, merge))
	names, err := fs.List("index")
	require.NoError(t, err)
	require.Len(t, names, f.config.MergeFanIn)
	require.ErrorContains(t, f.checkAll(), "closed")

	require.NoError(t, Destroy(fs, "index"))
	require.NoError(t, Destroy(fs, "index"))
	f.config.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, f.openIndex())
	require.Zero(t, f.index.GetFlushedPosition())
}

func TestInvalidSizesAreRefused(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]Config{
		"MergeFanIn": {MergeFanIn: 1}, "BlockRows": {BlockRows: 5000}, "MemtableBytes": {MemtableBytes: -1},
	} {
		_, err := Open(config)
		require.ErrorContains(t, err, name)
	}
}

func TestFilterRejectsMostAbsentTagsAndTagPairs(t *testing.T) {
	t.Parallel()
	const entryCount = 100_000
	hashTag := func(prefix string, number int) protocol.Fingerprint {
		return testHasher.HashTag(fmt.Sprint(prefix, number))
	}
	signTag := func(prefix string, number int) uint64 {
		return computeSignature([]protocol.Fingerprint{hashTag(prefix, number)})
	}
	filter := make([]byte, getFilterSize(entryCount*(filterLineWords+signatureBitsPerTag)))
	for number := range entryCount {
		addToFilter(filter, hashTag("first", number), signTag("second", number))
	}
	countMatches := func(prefix string, getSignature func(number int) uint64) (matchCount int) {
		for number := range entryCount {
			tag := hashTag(prefix, number)
			mask := newFilterMask(tag, getSignature(number))
			if mask.matchesLine(filter[getFilterLineNumber(tag, len(filter)/filterLineBytes)*filterLineBytes:]) {
				matchCount++
			}
		}
		t.Logf("%d matches in %d probes", matchCount, entryCount)
		return matchCount
	}
	require.Equal(t, entryCount, countMatches("first", func(number int) uint64 { return signTag("second", number) }))
	require.Less(t, countMatches("absent", func(int) uint64 { return 0 }), entryCount/200)
	require.Less(t, countMatches("first", func(number int) uint64 { return signTag("absent", number) }), entryCount/8)
}

func TestMappingsStayWithinTheirLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newSmallConfig(vfs.Default, t.TempDir()))
	defer f.index.Close()
	require.NoError(t, f.appendRandomRecords(newRandom(), 100))
	for _, limit := range []int{1000, 0, 300} {
		f.index.SetMemoryLimits(f.config.MemtableBytes, limit)
		require.NoError(t, f.appendRandomRecords(newRandom(), 20))
		mappedBytes := 0
		for _, r := range f.index.runs {
			for _, array := range append(r.filters[:], r.keys.directory, r.terms.directory, r.postings.directory) {
				mappedBytes += len(array.mapped)
			}
		}
		require.LessOrEqual(t, mappedBytes, limit)
		require.Equal(t, limit > 0, mappedBytes > 0)
		require.NoError(t, f.checkAll())
	}
}

func TestGroupReadsEachEventAtMostOncePerTag(t *testing.T) {
	const eventCount, memberCount = 300, 32
	f := newMemoryFixture(t)
	for number := range eventCount {
		f.appendRecord(0, dcb.Event{Type: "A", Tags: []string{fmt.Sprint("customer:", number), fmt.Sprint("show:", number%40)}})
		require.NoError(t, runJobs(f.index, false))
	}
	for _, item := range []dcb.QueryItem{{}, {Types: []string{"A"}}} {
		readCount, matchCount := 0, 0
		for index := range uint32(memberCount) {
			lookup := protocol.Lookup{Kind: protocol.LookupForward, Item: hashItem(item), Group: &dcb.Group{TagPrefix: "show:", MemberCount: memberCount, MemberIndex: index}}
			for lookup.After < f.head {
				result, err := f.index.ExecuteLookup(&lookup, f.head, func(address uint64, buffer []byte) error {
					readCount++
					return f.readLog(address, buffer)
				})
				require.NoError(t, err)
				lookup.After, matchCount = result.Covered, matchCount+len(result.Events)
			}
		}
		require.Len(t, f.computeExpected(protocol.LookupForward, item, nil, 0, 0).events, matchCount)
		require.LessOrEqual(t, readCount, 2*matchCount)
	}
}
