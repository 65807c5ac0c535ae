package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// Appends to a lost partition move the client repeatedly, and a large update on a slow link outlasts each session.
func TestMoveLetsASubscriptionReceiveItsPendingUpdate(t *testing.T) {
	var store apitest.Store
	_, err := store.Append(apitest.NewAppend(1))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first, second := store.NewLane(), store.NewLane()
	first.Append = func(*dcb.AppendRequest) (dcb.AppendResult, error) {
		return dcb.AppendResult{}, dcb.Errorf(dcb.CodeUnavailable, "no quorum")
	}
	var hasSecondRead atomic.Bool
	readStarted, moved := make(chan struct{}), make(chan struct{})
	signalRead := sync.OnceFunc(func() { close(readStarted) })
	first.Read = func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		page, err := store.Read(request)
		signalRead()
		<-moved
		return page, err
	}
	second.Read = func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
		hasSecondRead.Store(true)
		return store.Read(request)
	}
	c := apitest.Connect(t, client.Config{DisableDiscovery: true},
		apitest.StartServer(t, first, api.Config{}).GRPCAddress, apitest.StartServer(t, second, api.Config{}).GRPCAddress)
	go func() {
		defer close(moved)
		<-readStarted
		_, err := c.Append(ctx, *apitest.NewAppend(1))
		assert.NoError(t, err)
		time.Sleep(300 * time.Millisecond) // A session without users would end within one tick.
		assert.False(t, hasSecondRead.Load(), "the subscription abandoned its update")
	}()
	eventCount := 0
	for update, err := range c.Subscribe(ctx, client.SubscribeRequest{}) {
		require.NoError(t, err)
		if eventCount += len(update.Events); eventCount >= 2 {
			break
		}
	}
	<-moved
	require.Equal(t, 2, eventCount)
	require.True(t, hasSecondRead.Load(), "the subscription must follow the client after that update")
}
