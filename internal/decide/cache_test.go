package decide

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func useItems(c *cache, itemCount int, eventCount uint64) {
	for i := range itemCount {
		item := c.pinEntry(newItem(fmt.Sprint(eventCount, i)))
		item.committed.eventCount = eventCount
		c.unpinEntry(item)
	}
}

func TestCacheKeepsLongHistoriesAndPinnedEntries(t *testing.T) {
	const capacity = 64
	c := newCache(capacity, 0x9e3779b97f4a7c15)
	long := c.pinEntry(newItem("a+b"))
	long.committed.eventCount = 1000
	c.unpinEntry(long)
	useItems(&c, 100*capacity, 1)
	require.Same(t, long, c.pinEntry(newItem("b+a")))
	useItems(&c, 100*capacity, 1000)
	require.Same(t, long, c.pinEntry(newItem("a+b")))
	c.unpinEntry(long)
	c.unpinEntry(long)
	require.Equal(t, capacity, c.entries.count+c.multiTagEntries.count)
	require.NotSame(t, long, c.pinEntry(NewItem(&Fold{}, long.Tags)))
}

func newTrackedShow() (*tagFilter, *entry) {
	f, route := &tagFilter{}, &entry{Item: newItem("show"), committed: version{eventCount: largeRouteEventCount}}
	f.trackRoute(route)
	return f, route
}

func TestFilterKeepsItsTagsWhileGrowing(t *testing.T) {
	const tagCount = 300_000
	f, route := newTrackedShow()
	for i := range tagCount {
		f.addEvent(route, &dcb.Event{Tags: []string{"show", fmt.Sprint(i)}}, 1)
	}
	isEmpty := func(customer int) bool {
		_, isKnown := f.findVersion(route, &entry{Item: newItem(fmt.Sprint("show+", customer))})
		return isKnown
	}
	falsePositiveCount := 0
	for i := range tagCount {
		require.False(t, isEmpty(i))
		if !isEmpty(tagCount + i) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, tagCount/200)
}

func TestNarrowVersionLastsUntilTheNextEventWithItsTag(t *testing.T) {
	const customerCount = 200_000
	f, route := newTrackedShow()
	addEvent := func(customer string, stamp uint64) {
		f.addEvent(route, &dcb.Event{Tags: []string{"show", customer}}, stamp)
	}
	storeState := func(customer string, state int, stamp uint64) {
		f.storeVersion(route, &entry{Item: newItem("show+" + customer), committed: version{state, 1, stamp}}, stamp)
		f.versions.storePending()
	}
	isKnown := func(item Item) bool {
		_, exists := f.findVersion(route, &entry{Item: item})
		return exists
	}
	addEvent("a", 1)
	addEvent("b", 1)
	storeState("a", 1, 1)
	require.True(t, isKnown(newItem("a+show")))
	require.False(t, isKnown(NewItem(&Fold{HasExactEquality: true}, []string{"a", "show"})), "another fold")
	require.False(t, isKnown(newItem("a+b+show")), "a further tag")
	addEvent("a", 2)
	require.False(t, isKnown(newItem("a+show")), "a later event")
	storeState("a", 1, 1)
	require.False(t, isKnown(newItem("a+show")), "a commit that precedes a tentative event")

	for i := range customerCount {
		addEvent(fmt.Sprint(i), 3)
		storeState(fmt.Sprint(i), i%100, 3)
	}
	evictedCount := 0
	for i := range customerCount {
		if stored, exists := f.findVersion(route, &entry{Item: newItem(fmt.Sprint("show+", i))}); exists {
			require.Equal(t, i%100, stored.state)
		} else {
			evictedCount++
		}
	}
	require.Less(t, evictedCount, customerCount/500)
}

func TestItemsThatShareAWriteStampAreDistinguished(t *testing.T) {
	table := newVersionTable()
	first, second := tagHash{high: 1}, tagHash{high: 1 + writeStampCount}
	table.removeVersion(first, 5)
	require.False(t, table.isWrittenAfter(second, 4))
	table.removeVersion(second, 6)
	table.removeVersion(second, 7)
	require.True(t, table.isWrittenAfter(first, 4))
	require.False(t, table.isWrittenAfter(first, 5))
	require.True(t, table.isWrittenAfter(second, 6))
}
