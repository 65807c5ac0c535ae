package decide

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func newCountFold() *Fold[int] {
	return NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
}

func useItems(c *cache, fold *Fold[int], itemCount int, eventCount uint64) {
	for i := range itemCount {
		item := c.pinEntry(fold.Select(fmt.Sprint(eventCount, i)))
		item.eventCount = eventCount
		c.unpinEntry(item)
	}
}

func TestCacheKeepsLongHistoriesAndPinnedEntries(t *testing.T) {
	const capacity = 64
	fold, c := newCountFold(), newCache(capacity)
	long := c.pinEntry(fold.Select("a", "b"))
	long.eventCount = 1000
	c.unpinEntry(long)
	useItems(&c, fold, 100*capacity, 1)
	require.Same(t, long, c.pinEntry(fold.Select("b", "a")))
	useItems(&c, fold, 100*capacity, 1000)
	require.Same(t, long, c.pinEntry(fold.Select("a", "b")))
	c.unpinEntry(long)
	c.unpinEntry(long)
	require.Len(t, c.entries, capacity)
	require.NotSame(t, long, c.pinEntry(newCountFold().Select("a", "b")))
}

func TestHistoryKnowsOnlyProvenPositions(t *testing.T) {
	var h history
	item := &entry{version: version{state: "empty"}}
	h.replaceVersion(item, 4, version{state: "first"}, 5)
	h.replaceVersion(item, 6, version{state: "third"}, 9)
	for position, expected := range map[uint64]any{0: "empty", 4: "empty", 5: "first", 6: "first", 7: nil, 8: nil, 9: "third", 10: nil} {
		state, isKnown := h.findState(item, position)
		require.Equal(t, expected != nil, isKnown, "position %d", position)
		if isKnown {
			require.Equal(t, expected, state)
		}
	}
	for range maxHistoryRecords {
		h.replaceVersion(&entry{}, 100, version{}, 101)
	}
	_, isKnown := h.findState(item, 5)
	require.False(t, isKnown, "the record was overwritten")
}

func TestRouteFollowsTheMostContendedFold(t *testing.T) {
	promos, shows := newCountFold(), newCountFold()
	h := heat{foldScores: map[*untypedFold]uint64{}}
	for i := range 3 * heatHalfLife {
		h.chooseRoute([]Item{promos.Select(fmt.Sprint("promo", i%20)), shows.Select("hot")})
	}
	require.Equal(t, 1, h.chooseRoute([]Item{promos.Select("promo0"), shows.Select("cold")}))
	require.Equal(t, 1, h.chooseRoute([]Item{shows.Select("cold"), shows.Select("hot")}))
}

func TestDefaultCodecRejectsLossyValues(t *testing.T) {
	type command struct{ Exported, unexported int }
	_, err := encodeJSON(command{Exported: 1})
	require.NoError(t, err)
	_, err = encodeJSON(command{unexported: 1})
	require.ErrorContains(t, err, "round trip")
}

func TestDedicatedOwnerKeepsOnlyItsHotKey(t *testing.T) {
	const hotKey = 7
	var d dedication
	for i := range uint64(dedicationLead) {
		d.recordDecision(hotKey)
		d.recordDecision(hotKey)
		d.recordDecision(100 + i)
	}
	require.True(t, d.updateKey(minDedicationGroupSize))
	s := session{peers: map[uint64]*peer{1: {processID: 1, dedicatedKey: d.key}, 2: {processID: 2}, 3: {processID: 3}}}
	for key := range uint64(ownerSlotCount) {
		require.Equal(t, key == hotKey, s.findOwner(key) == s.peers[1], "key %d", key)
	}
	for range maxCoolHeartbeats {
		require.False(t, d.updateKey(minDedicationGroupSize))
	}
	require.True(t, d.updateKey(minDedicationGroupSize))
	require.Zero(t, d.key)
}
