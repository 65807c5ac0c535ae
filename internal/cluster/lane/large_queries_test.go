package lane

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// newLargeItems returns items with tags and typeCount types of their own.
func newLargeItems(itemCount, typeCount int, tags ...string) []dcb.QueryItem {
	items := make([]dcb.QueryItem, itemCount)
	for index := range items {
		items[index].Tags = tags
		for number := range typeCount {
			items[index].Types = append(items[index].Types, fmt.Sprint(index, "-", number))
		}
	}
	return items
}

func TestQueryWithManyNamesIsNotHedgedForItsOwnWork(t *testing.T) {
	h, items := newHarness(t), newLargeItems(maxShortNames, 2, "hot")
	h.startCount(dcb.CountRequest{Items: items})
	// Items with equal tags would share a request.
	for index := range items {
		items[index].Tags = []string{fmt.Sprint(index)}
	}
	h.startRead(dcb.ReadRequest{Query: dcb.Query{Items: items}, Limit: 1}, 0)
	h.answerHeads(initialHead)
	h.answerHeads(initialHead)
	require.Len(t, machinetest.TakeMessages[*protocol.EventRequest](h.env), len(items))
	require.Len(t, h.takeCheckTargets(), 1)
	h.advanceTime(minHedgeDelays[longClass] / 2)
	require.Empty(t, machinetest.TakeMessages[*protocol.EventRequest](h.env))
	require.Empty(t, h.takeCheckTargets())
}

func TestDeclinedTotalsOfALargeCountHaveFewRequestsOutstanding(t *testing.T) {
	h := newHarness(t)
	count := h.startCount(dcb.CountRequest{Items: newLargeItems(200, 50, "hot")})
	for h.answerHeads(initialHead); !count.isDone(); {
		longCount := 0
		require.NotZero(t, h.fillChecks(initialHead, func(request *protocol.EpochRequest, reply *protocol.EpochReply) {
			if request.IsLong {
				longCount++
			}
			for index := range reply.Totals {
				if reply.Totals[index].IsDeclined = !request.IsLong; request.IsLong {
					reply.Totals[index].Total.Count = 7
				}
			}
		}))
		require.LessOrEqual(t, longCount, maxLongRequests)
	}
	require.Len(t, count.result.Totals, 200)
	for _, total := range count.result.Totals {
		require.Equal(t, uint64(7), total.Count)
	}
}

func TestTypesOfAnItemWithoutTagsAreDividedAmongRequests(t *testing.T) {
	const partitionCount = 128
	h := newHarness(t)
	h.changeMap(func(m *protocol.ClusterMap) {
		for m.Hasher.PartitionCount = partitionCount; len(m.Partitions) < partitionCount; {
			m.Partitions = append(m.Partitions, m.Partitions[0])
		}
	})
	count := h.startCount(dcb.CountRequest{Items: newLargeItems(2, dcb.MaxItemTypes)})
	for h.answerHeads(initialHead); !count.isDone(); {
		require.NotZero(t, h.fillChecks(initialHead, func(request *protocol.EpochRequest, reply *protocol.EpochReply) {
			require.LessOrEqual(t, len(request.Names)*partitionCount, maxHomeQueries)
			for index, total := range request.Totals {
				reply.Totals[index].Total.Count = uint64(total.TypeCount)
			}
		}))
	}
	require.Equal(t, []dcb.Total{{Count: dcb.MaxItemTypes}, {Count: dcb.MaxItemTypes}}, count.result.Totals)
}
