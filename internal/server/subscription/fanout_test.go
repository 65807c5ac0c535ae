package subscription

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

func TestQueueIsTakenInWholeAppends(t *testing.T) {
	fanout := NewFanout(0, QueueLimits{MaxSpanBytes: 1 << 20, MaxLength: 100, MaxUpdateBytes: 1})
	follower, err := NewFollower(dcb.SubscribeRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Sold"}}}}}, 0, func() {})
	require.NoError(t, err)
	fanout.AttachFollower(follower)
	page := dcb.ReadPage{Position: 8}
	for index := range page.Position {
		event := dcb.Event{Type: []string{"Paid", "Sold"}[index%2]}
		page.Events = append(page.Events, dcb.SequencedEvent{Event: event, Position: index + 1, IndexInAppend: uint32(index % 4)})
	}
	fanout.PublishPage(page)
	for _, expectedPosition := range []uint64{4, 8} {
		events, position, _ := fanout.TakeQueue(follower)
		require.Len(t, events, 2)
		require.Equal(t, expectedPosition, position)
	}
}

func TestQueuesAndDeliveriesAreChargedUntilTheyEnd(t *testing.T) {
	const maxBytes, eventCount = 4 << 20, 4096
	share := memory.NewFixedShare(maxBytes)
	fanout := NewFanout(0, QueueLimits{Memory: share, MaxSpanBytes: 1 << 30, MaxLength: 1 << 20, MaxUpdateBytes: 1})
	followers := make([]*Follower, 200)
	for index := range followers {
		followers[index] = &Follower{wake: func() {}}
		fanout.AttachFollower(followers[index])
	}
	page := dcb.ReadPage{Position: eventCount, Events: make([]dcb.SequencedEvent, eventCount)}
	for index := range page.Events {
		page.Events[index].Position, page.Events[index].IndexInAppend = uint64(index+1), uint32(index%(eventCount/2))
	}
	fanout.PublishPage(page)
	require.True(t, fanout.FreeMemory())
	attachedCount := 0
	for _, f := range followers {
		if events, _, isAttached := fanout.TakeQueue(f); isAttached {
			attachedCount++
			require.Len(t, events, eventCount/2)
		}
	}
	require.Positive(t, attachedCount)
	require.Less(t, attachedCount*eventCount*8, maxBytes)

	fanout.RestartAt(eventCount)
	require.LessOrEqual(t, share.GetLimit(0), int64(maxBytes-memory.EstimatePageBytes(page.Events)), "deliveries still refer to the page")
	for _, f := range followers {
		f.ReleaseTakenPages()
	}
	require.EqualValues(t, maxBytes, share.GetLimit(0))
}

func TestIndexStaysWithinItsEstimateAndShrinks(t *testing.T) {
	getHeapBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	for _, group := range []*dcb.Group{nil, {TagPrefix: "show:", MemberCount: 2}} {
		followers, estimatedBytes := make([]*Follower, 60), 0
		for number := range followers {
			request := dcb.SubscribeRequest{Group: group}
			for index := range dcb.MaxQueryItems {
				request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(number, ":", index)}})
			}
			followers[number], estimatedBytes = &Follower{query: request.Query, group: group}, estimatedBytes+EstimateIndexBytes(&request)
		}
		index, initialBytes := newQueryIndex(), getHeapBytes()
		for _, f := range followers {
			index.addSubscriber(f)
		}
		require.Less(t, getHeapBytes()-initialBytes, estimatedBytes)
		for _, f := range followers[1:] {
			index.removeSubscriber(f)
		}
		require.Less(t, getHeapBytes()-initialBytes, estimatedBytes/10)
		runtime.KeepAlive([]any{index, followers})
	}
}
