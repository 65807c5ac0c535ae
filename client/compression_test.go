package client_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestOnlyRemoteGatewaysUseCompression(t *testing.T) {
	const eventCount, dataBytes = 1000, 1000
	for _, isRemote := range []bool{false, true} {
		if isRemote {
			client.TreatGatewaysAsRemote(t)
		}
		var store apitest.Store
		gateways, addresses := startGateways(t, &store)
		checkTraffic := func(operation string) {
			byteCount := gateways[0].byteCount.Swap(0)
			require.Equal(t, isRemote, byteCount < eventCount*dataBytes/4, "%s transferred %d bytes", operation, byteCount)
		}
		c := apitest.Connect(t, client.Config{DisableDiscovery: true}, addresses[0])
		request := apitest.NewAppend(eventCount)
		for index := range request.Events {
			request.Events[index].Data = bytes.Repeat([]byte{byte(index)}, dataBytes)
		}
		_, err := c.Append(t.Context(), *request)
		require.NoError(t, err)
		checkTraffic("Append")

		page, err := c.Read(t.Context(), dcb.ReadRequest{})
		require.NoError(t, err)
		require.Equal(t, store.GetEvents(), page.Events)
		checkTraffic("Read")

		var events []dcb.SequencedEvent
		for update, err := range c.Subscribe(t.Context(), client.SubscribeRequest{}) {
			require.NoError(t, err)
			if events = append(events, update.Events...); update.CaughtUp {
				break
			}
			require.NotEmpty(t, update.Events)
		}
		require.Equal(t, store.GetEvents(), events)
		checkTraffic("Subscribe")
	}
}

func TestCallsWorkWithoutSocketTuning(t *testing.T) {
	_, addresses := startGateways(t, new(apitest.Store))
	result, err := apitest.Connect(t, client.Config{DisableSocketTuning: true}, addresses...).Append(t.Context(), *apitest.NewAppend(3))
	require.NoError(t, err)
	require.EqualValues(t, 3, result.LastPosition)
}
