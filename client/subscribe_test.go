package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestStreamWithoutHeartbeatsIsReplaced(t *testing.T) {
	client.SetHeartbeatTimeout(t, 50*time.Millisecond)
	var store apitest.Store
	var hasStalled atomic.Bool
	lane := store.NewLane()
	lane.Read = func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		if !hasStalled.Swap(true) {
			<-t.Context().Done()
		}
		return store.Read(request)
	}
	c := apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
	_, err := c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
	for update, err := range c.Subscribe(t.Context(), client.SubscribeRequest{}) {
		require.NoError(t, err)
		require.Len(t, update.Events, 1)
		break
	}
}

func TestClientLeavesANodeThatOutlivedItsCluster(t *testing.T) {
	gateways, addresses := startGateways(t, new(apitest.Store))
	c := apitest.Connect(t, client.Config{}, addresses[1], addresses[0])
	for update, err := range c.Subscribe(t.Context(), client.SubscribeRequest{}) {
		if update.CaughtUp {
			gateways[0].isForeign.Store(true)
			gateways[2].isForeign.Store(true)
			gateways[1].isNotReady.Store(true)
			continue
		}
		require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err))
	}
}
