package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A suspect of a conflict, or a read of the tag filter, may still refer to an entry that the cache once kept.
func TestEntryThatWasEvictedWhilePinnedIsNotRecycled(t *testing.T) {
	const capacity = 4
	c := newCache(capacity, 1)
	item := c.pinEntry(newItem("show+customer"))
	item.committed.eventCount = minKeptEventCount
	c.unpinEntry(item)

	require.Same(t, item, c.pinEntry(item.Item))
	item.isNarrow = true
	useItems(&c, 3*capacity, minKeptEventCount)
	c.unpinEntry(item)
	c.recycleEntries(&Append{effects: []effect{{entry: item, isImplied: true}}})
	require.NotNil(t, item.Fold)
}
