package entryindex

import (
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func listNames(space uint64, count int) (names []Fingerprint) {
	for number := range uint64(count) {
		names = append(names, newName(space+number))
	}
	return names
}

// applyHotEvents applies count events that have tags, and each of types in turn.
func (f *fixture) applyHotEvents(count int, tags, types []Fingerprint) {
	f.applyEvents(count, func(position uint64) Event { return Event{Tags: tags, Type: types[position%uint64(len(types))]} })
}

// measureWork returns the work of the only incomplete lookup of r.
func measureWork(t *testing.T, r *Reader) int {
	r.Run()
	work := math.MaxInt/2 + cheapLookupWork - r.remainingWork
	require.NoError(t, r.Close())
	return work
}

func TestOwnerLeavesLongChainsToTheReader(t *testing.T) {
	t.Parallel()
	const eventCount = 20_000
	f, types := newUniformFixture(t, 0), listNames(spaceOther, 8)
	f.applyHotEvents(eventCount, f.tags[:2], types)
	for _, tags := range [][]Fingerprint{f.tags[:1], f.tags[:2], {GetHomeTag(0)}} {
		var queries []Query
		for _, absent := range listNames(spacePromo, dcb.MaxQueryItems) {
			queries = append(queries, Query{Tags: tags, Types: []Fingerprint{types[0], absent}})
		}
		var scan ScanResult
		totals, r := make([]PartialTotal, len(queries)), f.index.OpenReader()
		r.AddTotals(queries, f.head, totals)
		r.AddScan(ScanQuery{Query: queries[0], Through: f.head, MaxCount: 1}, 0, &scan)
		require.Len(t, r.coldTotals, len(queries))
		require.Len(t, r.coldScans, 1)
		r.Run()
		require.NoError(t, r.Close())
		require.Equal(t, uint64(8), scan.Matches[0].Position)
		require.False(t, slices.ContainsFunc(totals, func(total PartialTotal) bool { return total.Total.Count != eventCount/8 }))
	}
	require.Less(t, f.index.findShard(f.tags[0]).active.lists.byteCount.Load(), int64(3*eventCount*listedPostingBytes), "the queries of a tag share its lists")

	// Cached totals visit only what is new, but that can be as much.
	f.applyHotEvents(eventCount, f.tags[:2], types)
	r := f.index.OpenReader()
	r.AddTotals([]Query{{Tags: f.tags[:1], Types: []Fingerprint{types[0], newName(spacePromo)}}}, f.head, make([]PartialTotal, 1))
	require.False(t, r.IsComplete())
	require.NoError(t, r.Close())
}

func TestShortRunDeclinesOnlyTheExpensiveTotalsBeyondItsWork(t *testing.T) {
	t.Parallel()
	f, hot, rare := newUniformFixture(t, 0), listNames(spaceShow, 2), newName(spaceCustomer)
	f.applyHotEvents(1, []Fingerprint{rare}, f.types)
	f.flushAll()
	f.applyHotEvents(shortRunWork, hot, f.types)
	var queries []Query
	for _, tag := range []Fingerprint{hot[0], hot[1], rare, GetHomeTag(0)} {
		queries = append(queries, Query{Tags: []Fingerprint{tag}, MaxPostings: 2048, MayDecline: true})
	}
	totals, r := make([]PartialTotal, len(queries)), f.index.OpenReader()
	r.AddTotals(queries, f.head, totals)
	r.RunShort()
	require.Equal(t, []uint64{shortRunWork, 1}, []uint64{totals[0].Total.Count, totals[2].Total.Count})
	require.True(t, totals[1].IsDeclined)
	require.False(t, r.IsComplete(), "the total of a home is never declined")
	r.Run()
	require.NoError(t, r.Close())
	require.Equal(t, PartialTotal{TotalResult: TotalResult{totals[3].Total, f.head}}, totals[3])
	require.Equal(t, f.head, totals[3].Total.Count)
}

func TestScanOfATagWithManyTypesFollowsItsMatches(t *testing.T) {
	t.Parallel()
	const maxCount, maxPostings = 4096, 1024
	f := newUniformFixture(t, 0)
	types := listNames(spaceOther, 500)
	f.applyHotEvents(50_000, f.tags[:2], types)
	for range 2 {
		for _, query := range []ScanQuery{
			{Query: Query{Tags: f.tags[:1]}, MaxCount: maxCount},
			{Query: Query{Tags: f.tags[:1], Types: types}, MaxCount: maxCount, IsBackward: true},
			{Query: Query{Tags: f.tags[:2], Types: types, MaxPostings: maxPostings}, MaxCount: math.MaxInt32},
		} {
			var result ScanResult
			query.Through = f.head
			// This also builds the lists.
			require.NoError(t, f.checkScan(ScanQuery{Query{Tags: query.Tags, Types: query.Types, After: 45_000}, f.head, maxCount, query.IsBackward}))
			r := f.index.OpenReader()
			r.AddScan(query, 0, &result)
			work := measureWork(t, r)
			require.GreaterOrEqual(t, len(result.Matches), maxPostings)
			require.LessOrEqual(t, len(result.Matches), maxCount)
			require.Less(t, work, 30*len(result.Matches)+4*postingsPerRead*len(types))
		}
		f.flushAll()
	}
}

// The race detector is the second assertion of this test.
func TestReadersKeepTheirSnapshotWhileMemtablesGrowAndAreFlushed(t *testing.T) {
	t.Parallel()
	f := newUniformFixture(t, 0)
	f.tags, f.types = f.tags[:9], listNames(spaceOther, 2*maxSearchedTypes)
	f.queries = []Query{{Tags: f.tags[:1]}, {Tags: f.tags[:2]}, {Tags: f.tags[1:2], Types: f.types[1:]}, {Tags: f.tags[:2], Types: f.types[:3]}}
	for round := range 12 {
		f.appendEvents(600)
		var group sync.WaitGroup
		for index := range 8 {
			if f.readers = append(f.readers, f.openRandomReader()); index%2 == 0 {
				group.Go(f.readers[index].runReader)
			}
			f.appendEvents(20)
		}
		if round%3 == 2 {
			f.flushAll()
			f.appendEvents(600)
		}
		require.NoError(t, f.checkTotals(f.queries))
		for group.Wait(); len(f.readers) > 0; {
			f.finishReader(len(f.readers) - 1)
		}
	}
}
