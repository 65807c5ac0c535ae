package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestRepeatedTotalsStayExactAcrossFlushesAndMerges(t *testing.T) {
	f, random := newMemoryFixture(t), newRandom()
	f.index.config.MemtableBytes = 1 << 20
	items := []dcb.QueryItem{{Tags: localTags[:1]}, {Tags: localTags[:1], Types: []string{"A"}}, {Tags: localTags[1:2], Types: []string{"A", "B"}}, {Tags: localTags[1:2]}, {}}
	for range 30 {
		require.NoError(t, f.appendRandomRecords(random, 10))
		for _, item := range items {
			for _, lookup := range []protocol.Lookup{{}, {After: 3}, {Through: f.head / 2}} {
				lookup.Kind = protocol.LookupTotal
				require.NoError(t, f.checkItem(item, lookup))
			}
		}
		require.NoError(t, runJobs(f.index, true))
	}
	require.GreaterOrEqual(t, len(f.index.prefixSums.byKey), len(items))

	f.index.config.MemtableBytes = 1
	require.NoError(t, f.checkItem(items[0], protocol.Lookup{Kind: protocol.LookupTotal, After: 4}))
	require.Len(t, f.index.prefixSums.byKey, 1)
}

func TestRepeatedTotalReadsNoRun(t *testing.T) {
	f, random := newMemoryFixture(t), newRandom()
	f.index.config.MemtableBytes = 1 << 20
	for round := range 5 {
		require.NoError(t, f.appendRandomRecords(random, 50))
		require.NoError(t, runJobs(f.index, true))
		runs := f.index.runs
		if round > 0 {
			// A run without a file makes any access panic.
			f.index.runs = []*run{{positionRange: positionRange{through: f.index.GetFlushedPosition()}}}
		}
		for _, item := range []dcb.QueryItem{{Tags: localTags[:1]}, {Tags: localTags[:1], Types: []string{"A"}}, {}} {
			require.NoError(t, f.checkItem(item, protocol.Lookup{Kind: protocol.LookupTotal}))
		}
		f.index.runs = runs
	}
}
