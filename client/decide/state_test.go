package decide

import (
	"fmt"
	"reflect"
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
	require.Equal(t, capacity, len(c.entries)+len(c.narrowEntries))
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
	h := frequencySketch{folds: map[*untypedFold]*foldFrequency{}}
	for i := range 3 * frequencyHalfLife {
		h.chooseRoute([]Item{promos.Select(fmt.Sprint("promo", i%20)), shows.Select("hot")})
	}
	require.Equal(t, 1, h.chooseRoute([]Item{promos.Select("promo0"), shows.Select("cold")}))
	require.Equal(t, 1, h.chooseRoute([]Item{shows.Select("cold"), shows.Select("hot")}))
}

func TestOptionalItemIsNotTheRoute(t *testing.T) {
	promos, shows := newCountFold(), newCountFold()
	h := frequencySketch{folds: map[*untypedFold]*foldFrequency{}}
	for i := range 3 * frequencyHalfLife {
		show := shows.Select(fmt.Sprint("show", i))
		h.chooseRoute([]Item{show})
		require.Equal(t, 1, h.chooseRoute([]Item{promos.Select("popular"), show}))
		require.Equal(t, 0, h.chooseRoute([]Item{show, promos.Select("popular")}))
	}
}

func TestDefaultCodecRejectsLossyValues(t *testing.T) {
	type command struct{ Exported, unexported int }
	_, err := encodeJSON(command{Exported: 1})
	require.NoError(t, err)
	_, err = encodeJSON(command{unexported: 1})
	require.ErrorContains(t, err, "round trip")
}

func TestHistoryFindsEveryStateAcrossMilestones(t *testing.T) {
	const eventCount = 10 * milestoneEventCount
	var h history
	item := &entry{version: version{state: uint64(0)}}
	for position := uint64(1); position <= eventCount; position++ {
		h.replaceVersion(item, position-1, version{position, position}, position)
	}
	for position := range uint64(eventCount) {
		state, isKnown := h.findState(item, position)
		require.True(t, isKnown)
		require.Equal(t, position, state)
	}
}

func TestGroupStaysWhenAGatewayReturns(t *testing.T) {
	peers := map[uint64]*peer{1: {}}
	current := &session{address: "a", peers: peers, homeCount: 2}
	returned := &session{address: "b", peers: peers, homeCount: 3, settlingHeartbeats: 1}
	g := group{sessions: map[string]*session{"a": current, "b": returned}, home: current}
	g.chooseHome()
	require.Same(t, current, g.home, "the returned gateway still counts dead sessions")
	returned.homeCount, returned.settlingHeartbeats = 0, 0
	g.chooseHome()
	require.Same(t, current, g.home)
	current.peers = nil
	g.chooseHome()
	require.Same(t, returned, g.home)
	require.True(t, returned.request.GetIsHome())
}

func TestFilterKeepsItsTagsWhileGrowing(t *testing.T) {
	const tagCount = 300_000
	fold, f := newCountFold(), tagFilter{}
	route := &entry{Item: fold.Select("show")}
	f.trackRoute(route, []Item{fold.Select("show", "customer")})
	for i := range tagCount {
		f.addEvent(route, &dcb.Event{Tags: []string{"show", fmt.Sprint(i)}}, 1)
	}
	falsePositiveCount := 0
	for i := range tagCount {
		require.False(t, f.provesEmpty(route, fold.Select("show", fmt.Sprint(i))))
		if !f.provesEmpty(route, fold.Select("show", fmt.Sprint(tagCount+i))) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, tagCount/200)
}

func TestRelaysAreAddedOnlyForBandwidth(t *testing.T) {
	const memberCount = 12
	countRelays := func(groupBytes int) int {
		addresses := map[string]bool{}
		for processID := range uint64(memberCount) {
			g := group{processID: processID, sessions: map[string]*session{}, relay: relay{byteCount: groupBytes / memberCount}}
			for _, address := range []string{"a", "b", "c"} {
				s := &session{address: address, peers: map[uint64]*peer{}}
				for id := range uint64(memberCount) {
					s.peers[id] = &peer{session: s, processID: id}
				}
				s.ownerTable, g.sessions[address], g.home = newOwnerTable(s.peers), s, s
			}
			g.chooseRelay()
			addresses[g.findRelayedOwner(g.home.findOwner(7), 7).session.address] = true
		}
		return len(addresses)
	}
	require.Equal(t, 1, countRelays(maxRelayBytes*9/10))
	require.Equal(t, 2, countRelays(maxRelayBytes*3/2))
	require.Equal(t, 3, countRelays(maxRelayBytes*10))
}

func TestNarrowVersionLastsUntilTheNextEventWithItsTag(t *testing.T) {
	const customerCount = 200_000
	fold, f := newCountFold(), tagFilter{}
	route := &entry{Item: fold.Select("show")}
	f.trackRoute(route, []Item{fold.Select("show", "customer")})
	addEvent := func(customer string, stamp uint64) {
		f.addEvent(route, &dcb.Event{Tags: []string{"show", customer}}, stamp)
	}
	storeState := func(customer string, state int, stamp uint64) {
		key, _ := f.findNarrowKey(route, fold.Select("show", customer))
		f.states.storeVersion(key, foldVersion{route.fold, version{state, 1}}, stamp, true)
	}
	isKnown := func(item Item) bool {
		_, exists := f.findVersion(route, item)
		return exists
	}
	addEvent("a", 1)
	addEvent("b", 1)
	storeState("a", 1, 1)
	require.True(t, isKnown(fold.Select("a", "show")))
	require.False(t, isKnown(newCountFold().Select("a", "show")), "another fold")
	require.False(t, isKnown(fold.Select("a", "b", "show")), "a further tag")
	addEvent("a", 2)
	require.False(t, isKnown(fold.Select("a", "show")), "a later event")
	storeState("a", 1, 1)
	require.False(t, isKnown(fold.Select("a", "show")), "a commit that precedes a tentative event")

	for i := range customerCount {
		addEvent(fmt.Sprint(i), 3)
		storeState(fmt.Sprint(i), i%100, 3)
	}
	evictedCount := 0
	for i := range customerCount {
		if stored, exists := f.findVersion(route, fold.Select("show", fmt.Sprint(i))); exists {
			require.Equal(t, i%100, stored.state)
		} else {
			evictedCount++
		}
	}
	require.Less(t, evictedCount, customerCount/20)
}

func TestOnlyPlainValuesAreInterned(t *testing.T) {
	require.True(t, hasExactEquality(reflect.TypeFor[struct {
		counts [2]int
		name   string
	}]()))
	for _, value := range []any{0.0, []int{}, new(int), struct{ field any }{}} {
		require.False(t, hasExactEquality(reflect.TypeOf(value)), "%T", value)
	}
}
