package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

const gatewayChangeTimeout = 40 * time.Second

// connectToFailingGateway returns a client whose first endpoint serves failing, and whose second serves store.
func connectToFailingGateway(t *testing.T, failing *apitest.Lane, store *apitest.Store) *client.Client {
	config := api.Config{GetStatus: func() dcb.Status { return dcb.Status{Ready: true} }}
	return apitest.Connect(t, client.Config{DisableDiscovery: true, RetryTimeout: gatewayChangeTimeout},
		apitest.StartServer(t, failing, config).GRPCAddress, apitest.StartServer(t, store.NewLane(), config).GRPCAddress)
}

func TestClientLeavesGatewayThatFailsOnlyAppends(t *testing.T) {
	t.Parallel()
	var store apitest.Store
	failing := store.NewLane()
	failing.Append = func(*dcb.AppendRequest) (dcb.AppendResult, error) {
		return dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeUnavailable}
	}
	c := connectToFailingGateway(t, failing, &store)
	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() {
		for t.Context().Err() == nil {
			_, _ = c.Read(t.Context(), dcb.ReadRequest{})
		}
	})
	_, err := c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
}

func TestSubscriberLeavesGatewayThatFailsItsSubscription(t *testing.T) {
	t.Parallel()
	var store apitest.Store
	_, err := store.Append(apitest.NewAppend(1))
	require.NoError(t, err)
	failing := store.NewLane()
	failing.Read = func(*dcb.ReadRequest) (dcb.ReadPage, error) {
		return dcb.ReadPage{}, &dcb.Error{Code: dcb.CodeUnavailable}
	}
	ctx, cancel := context.WithTimeout(t.Context(), gatewayChangeTimeout)
	defer cancel()
	for update, err := range connectToFailingGateway(t, failing, &store).Subscribe(ctx, client.SubscribeRequest{}) {
		require.NoError(t, err)
		if len(update.Events) > 0 {
			require.Equal(t, store.GetEvents(), update.Events)
			break
		}
	}
}
