package window

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// newChainRequest returns an append with tag that admits maxCount events with that tag after checked.
func newChainRequest(w *Window, tag protocol.Fingerprint, checked, maxCount uint64) *protocol.CommitRequest {
	tags := []protocol.Fingerprint{tag}
	return &protocol.CommitRequest{
		Partitions: []protocol.PartitionID{0}, Key: protocol.Fingerprint{High: w.Head(), Low: w.Head() << 44}, KeyChecked: w.Head(),
		Events: []protocol.EventSummary{{Type: hasher.HashType("Sold"), Tags: tags}}, Guards: []protocol.Guard{{Item: protocol.Item{Tags: tags}, Checked: checked, MaxCount: maxCount}},
	}
}

func TestLongChainNeedsNoCacheAndBoundedMemory(t *testing.T) {
	const capacity, inFlightCount = 1 << 12, 1000
	w, tag := New(0, capacity), hasher.HashTag("show")
	for range 20 * capacity {
		checked := (max(w.Head(), inFlightCount) - inFlightCount) / 100 * 100
		require.Equal(t, protocol.VerdictCommitted, w.Decide(newChainRequest(w, tag, checked, w.Head()-checked), true).Code)
		require.Empty(t, w.caches.byList)
	}
	require.Less(t, len(w.histories.findHistory(tag).indexes), 3*capacity)
}

func TestWalksForHistoriesShareOneCredit(t *testing.T) {
	const eventCount = 3 * maxWalkCredit / 2
	w, tag := New(0, initialCapacity), hasher.HashTag("show")
	for range eventCount {
		w.Commit(newChainRequest(w, tag, 0, 0))
	}
	for range 10 {
		require.Equal(t, protocol.VerdictCommitted, w.Decide(newChainRequest(w, tag, 0, w.Head()), true).Code)
	}
	require.Less(t, len(w.histories.findHistory(tag).indexes), maxWalkCredit+1000)
}
