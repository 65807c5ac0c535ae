package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestFastSubscriptionOmitsWhatAPreviousGroupHasReceived(t *testing.T) {
	client.SetRateSampleBytes(t, 1)
	var store apitest.Store
	for index := range 200 {
		_, err := store.Append(apitest.NewAppend(10, fmt.Sprint("a", index)))
		require.NoError(t, err)
	}
	gateways, addresses := startGateways(t, &store)
	c := apitest.Connect(t, client.Config{}, addresses...)
	previous := cursor.Cursor{ClusterID: c.ClusterID(), Marks: []cursor.Mark{
		{Position: 100, Member: &dcb.Group{TagPrefix: "a", MemberCount: 2}},
		{Position: 1900, Member: &dcb.Group{TagPrefix: "a", MemberCount: 2, MemberIndex: 1}},
	}}
	var expected, events []dcb.SequencedEvent
	for _, event := range store.GetEvents() {
		if event.Position > previous.Marks[previous.Marks[0].Member.FindMember(event.Tags)].Position {
			expected = append(expected, event)
		}
	}
	for update, err := range c.Subscribe(t.Context(), client.SubscribeRequest{Cursor: previous.String()}) {
		require.NoError(t, err)
		if events = append(events, update.Events...); update.CaughtUp {
			require.Equal(t, c.NewCursor(2000), update.Cursor)
			break
		}
	}
	require.Equal(t, expected, events)
	require.Positive(t, gateways[1].readCount.Load(), "the subscription must have used ranges")
}
