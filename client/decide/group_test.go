package decide_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/dispatch"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// Two clusters name the same gateway address, as after a restore on the same machines.
func TestCommandsAreNotForwardedToAnotherCluster(t *testing.T) {
	const callerCount, commandsPerCaller = 16, 20
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	dispatcher, server := dispatch.New(), grpc.NewServer()
	dispatcher.Register(server)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	defer dispatcher.Close()

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var stores [2]apitest.Store
	var callers sync.WaitGroup
	for index := range stores {
		gateway := dcb.NodeStatus{GRPCAddress: listener.Addr().String(), Alive: true, PreferredGateway: true}
		status := dcb.Status{ClusterID: fmt.Sprint(index), Ready: true, Nodes: []dcb.NodeStatus{gateway}}
		lane := stores[index].NewLane()
		lane.Append = func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
			return stores[index].Append(&dcb.AppendRequest{Events: request.Events, IdempotencyKey: request.IdempotencyKey})
		}
		endpoint := apitest.StartServer(t, lane, api.Config{GetStatus: func() dcb.Status { return status }}).GRPCAddress
		connection := apitest.Connect(t, client.Config{}, endpoint)
		handle, err := decide.Register(connection, new(process).buildDecider(t.Name()), decide.Options{DisableChains: true})
		require.NoError(t, err)
		t.Cleanup(handle.Close)
		for range callerCount {
			callers.Go(func() {
				for range commandsPerCaller {
					_, err := handle.Decide(ctx, reservation{ID: "1", Tags: []string{"hot"}})
					assert.NoError(t, err)
				}
			})
		}
	}
	callers.Wait()
	for index := range stores {
		eventCount := len(stores[index].GetEvents())
		require.Equal(t, callerCount*commandsPerCaller, eventCount)
	}
}
