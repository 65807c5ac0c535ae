package lane

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// appendLargeEvents commits appendCount appends of four events, and returns queries that select them all by one tag, by several, and by none.
func appendLargeEvents(c *testCluster, appendCount, dataBytes int) []dcb.Query {
	event := dcb.Event{Type: "T", Tags: []string{"a", "b", "c", "d"}, Data: newRandomData(1, dataBytes)}
	var byTags dcb.Query
	for _, tag := range event.Tags {
		byTags.Items = append(byTags.Items, dcb.QueryItem{Tags: []string{tag}})
	}
	for range appendCount {
		c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{event, event, event, event}})
	}
	return []dcb.Query{{Items: byTags.Items[:1]}, byTags, {}, {Items: []dcb.QueryItem{{Types: []string{"T"}}}}}
}

func TestSmallPageFetchesNoAppendBeyondItsReservation(t *testing.T) {
	const reservedBytes, dataBytes = 16 << 10, 100_000
	c := startCluster(t, 1, 3, Config{})
	for _, query := range appendLargeEvents(c, 1, dataBytes) {
		for _, isBackward := range []bool{false, true} {
			fetchedCount := c.countFetchedEvents()
			// Both an empty page and backend.ErrNoMemory are valid answers.
			_, _ = startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{
				Request: &dcb.ReadRequest{Query: query, Backwards: isBackward}, MaxResultBytes: reservedBytes,
				ReserveMemory: func(frameBytes, decodedBytes int) bool { return frameBytes+decodedBytes <= reservedBytes },
			}).awaitAnswer(c)
			require.Zero(t, *fetchedCount, "%+v", query)
		}
	}
}

func TestSmallPageMakesNoReplicaLoadALargeBlock(t *testing.T) {
	c := startCluster(t, 1, 3, Config{})
	appendLargeEvents(c, 2, 300_000)
	require.Len(t, c.readLog(), 8)
	require.Zero(t, c.probes["blockstore.large_block_avoided"])
	page, err := startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{Request: new(dcb.ReadRequest), MaxResultBytes: 100_000}).awaitAnswer(c)
	require.NoError(t, err)
	require.True(t, page.HasMore && len(page.Events) == 0)
	require.Positive(t, c.probes["blockstore.large_block_avoided"])
}

func TestFullPageReservesALargeAppendBeforeItIsFetched(t *testing.T) {
	const reservedBytes, dataBytes = 3 << 20, 1_000_000
	c := startCluster(t, 1, 6, Config{})
	queries, log := appendLargeEvents(c, 3, dataBytes), c.readLog()
	for _, query := range queries[1:] {
		for _, isBackward := range []bool{false, true} {
			request, fetchedCount := dcb.ReadRequest{Query: query, Backwards: isBackward}, c.countFetchedEvents()
			readWithin := func(maxBytes int) (dcb.ReadPage, error) {
				return startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{
					Request: new(request), ReserveMemory: func(frameBytes, decodedBytes int) bool { return frameBytes+decodedBytes <= maxBytes },
				}).awaitAnswer(c)
			}
			_, err := readWithin(reservedBytes)
			require.ErrorIs(t, err, backend.ErrNoMemory)
			require.LessOrEqual(t, *fetchedCount*dataBytes, reservedBytes)
			page, err := readWithin(10 * reservedBytes)
			require.NoError(t, err)
			require.Len(t, page.Events, 4)
			checkRead(c, log, request, 5*dataBytes)
		}
	}
}

func TestReadWithoutItemsOfManyReplicaSetsReturnsAnAppendAboveAPage(t *testing.T) {
	const eventCount, dataBytes, smallAppendCount = 20, 400_000, 120
	c := startCluster(t, 1, 18, Config{})
	// Each replica set has more events on both sides of the large append than the rounds of a page fetch.
	appendSmallEvents := func() {
		for index := range smallAppendCount {
			c.runAppend(&dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "T", Tags: []string{fmt.Sprint("tag:", index)}}}, eventCount)})
		}
	}
	appendSmallEvents()
	c.runAppend(&dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "T", Data: newRandomData(1, dataBytes)}}, eventCount)})
	appendSmallEvents()
	const after = smallAppendCount * eventCount
	for _, request := range []dcb.ReadRequest{{After: after, Limit: eventCount}, {Before: after + eventCount + 1, Backwards: true, Limit: eventCount}} {
		page, err := startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{Request: &request, ReserveMemory: func(int, int) bool { return true }}).awaitAnswer(c)
		require.NoError(t, err)
		require.Equal(t, eventCount, len(page.Events))
		require.Equal(t, dataBytes, len(page.Events[0].Data))
	}
}
