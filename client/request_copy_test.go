package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestPagesAndUpdatesDoNotUseTheCallersQuery(t *testing.T) {
	const eventCount = 3000
	var store apitest.Store
	_, err := store.Append(apitest.NewAppend(eventCount, "a"))
	require.NoError(t, err)
	c := connectToLane(t, store.NewLane(), client.Config{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()

	tags, receivedCount := []string{"a"}, 0
	query := dcb.Query{Items: []dcb.QueryItem{{Tags: tags}}}
	updates := c.Subscribe(ctx, client.SubscribeRequest{Query: query})
	for page, err := range c.ReadPages(ctx, dcb.ReadRequest{Query: query}) {
		require.NoError(t, err)
		tags[0], receivedCount = "b", receivedCount+len(page.Events)
	}
	require.Equal(t, eventCount, receivedCount)

	receivedCount = 0
	for update, err := range updates {
		require.NoError(t, err)
		if receivedCount += len(update.Events); update.CaughtUp {
			break
		}
	}
	require.Equal(t, eventCount, receivedCount)
}
