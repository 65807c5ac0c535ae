package subscription

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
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
