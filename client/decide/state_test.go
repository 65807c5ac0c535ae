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

func TestCacheKeepsLongHistoriesWithinItsBound(t *testing.T) {
	const capacity = 64
	fold, c := newCountFold(), newCache(capacity)
	long := c.getEntry(fold.Select("a", "b"))
	long.eventCount = 1000
	for i := range 100 * capacity {
		c.getEntry(fold.Select(fmt.Sprint("short", i)))
	}
	require.Same(t, long, c.getEntry(fold.Select("b", "a")))
	require.NotSame(t, long, c.getEntry(newCountFold().Select("a", "b")))
	for i := range 100 * capacity {
		c.getEntry(fold.Select(fmt.Sprint("long", i))).eventCount = 1000
	}
	require.Len(t, c.entries, capacity)
}

func TestCacheKeepsPinnedEntries(t *testing.T) {
	fold, c := newCountFold(), newCache(2)
	pinned := c.pinEntries([]Item{fold.Select("pinned")})
	for i := range 10 {
		c.getEntry(fold.Select(fmt.Sprint(i))).eventCount = 1000
	}
	require.Same(t, pinned[0], c.getEntry(fold.Select("pinned")))
	c.unpinEntries(pinned)
	require.Len(t, c.entries, 2)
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
