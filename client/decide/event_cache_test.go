package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestEventCacheEvictsTheLeastRecentlyUsedHistory(t *testing.T) {
	event := &dcb.Event{Type: "Sold", Tags: []string{"show"}, Data: []byte("A1"), Metadata: map[string]string{"trace": "1"}, Quantity: new(int64(2))}
	detached, eventBytes := detachEvent(event)
	require.Equal(t, event, detached)
	cache := eventCache{maxByteCount: 4 * eventBytes}
	hot, cold := cache.addHistory(&eventHistory{}), cache.addHistory(&eventHistory{})
	cache.appendEvent(hot, event)
	cache.appendEvent(cold, event)
	cache.appendEvent(hot, event)
	copied := cache.addHistory(hot)
	require.False(t, cache.markUsed(cold))
	require.Len(t, hot.events, 2)
	require.Equal(t, 4*eventBytes, cache.byteCount)

	cache.appendEvent(copied, &dcb.Event{Data: make([]byte, 4*eventBytes)})
	cache.appendEvent(copied, event)
	require.Empty(t, copied.events, "an evicted history stays evicted")
	require.True(t, cache.markUsed(hot), "a history beyond the bound evicts only itself")
	require.Equal(t, 2*eventBytes, cache.byteCount)
}
