package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/protocol"
)

func TestRepeatedConditionReadsNoRun(t *testing.T) {
	f := newMemoryFixture(t)
	item := dcb.QueryItem{Types: allTypes[:1], Tags: localTags[:1]}
	for round := range 2 {
		f.appendRecord(0, dcb.Event{Type: allTypes[0], Tags: localTags[:1]}, dcb.Event{Type: allTypes[1]})
		require.NoError(t, runJobs(f.index, true))
		if round > 0 {
			clear(f.index.runs[round].data)
		}
		require.NoError(t, f.checkItem(item, protocol.Lookup{Kind: protocol.LookupTotal, After: f.head - 1}))
	}
	requireIndexDamage(t, f.checkItem(item, protocol.Lookup{Kind: protocol.LookupTotal, After: f.head - 2}))
}

func TestTotalsOfRecentRangesMatchTheModel(t *testing.T) {
	f, random := newMemoryFixture(t), newRandom()
	for range 400 {
		require.NoError(t, f.appendRandomRecords(random, 1))
		for range 10 {
			first := random.IntN(len(allTypes) - 1)
			item := dcb.QueryItem{Types: allTypes[first : first+1+random.IntN(2)], Tags: localTags[:1+random.IntN(2)]}
			lookup := protocol.Lookup{Kind: protocol.LookupTotal, After: f.head - random.Uint64N(min(f.head, 60))}
			if random.IntN(2) == 0 {
				lookup.Through = lookup.After + random.Uint64N(f.head-lookup.After+1)
			}
			require.NoError(t, f.checkItem(item, lookup))
		}
	}
	require.NotEmpty(t, f.index.active.lastPositions)
}
