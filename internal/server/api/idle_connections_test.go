package api

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/connlimit"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// pipeAcceptor has a new connection for each Accept.
type pipeAcceptor struct{ net.Listener }

func (pipeAcceptor) Accept() (net.Conn, error) {
	socket, _ := net.Pipe()
	return socket, nil
}

// countStreamsOfSecondToken returns how many streams a token gets after another has opened all that it can, and how many
// connections that has closed. If prepareConnection is not nil, the other token first opens all connections that it can.
func countStreamsOfSecondToken(t *testing.T, prepareConnection func(*connlimit.Connection)) (streamCount int, evictedCount uint64) {
	plan := memory.NewPlan(2<<30, memory.Roles{HasStorage: true, HasSequencer: true})
	limiter := connlimit.New(connlimit.Config{MaxCount: 1 << 20, AnonymousMemory: plan.AnonymousConnections, AuthenticatedMemory: plan.Connections, UsesTLS: true})
	connectClient := func(token string, credential context.Context) (*credit.Client, *connlimit.Connection) {
		socket, err := limiter.WrapListener(pipeAcceptor{}).Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, connlimit.Find(socket).Authenticate(credential))
		return &credit.Client{Token: token, Connection: socket}, connlimit.Find(socket)
	}
	first, _ := connectClient("first", t.Context())
	second, _ := connectClient("second", context.Background())
	for i := 2; prepareConnection != nil && i < limiter.GetStatistics().MaxAuthenticatedCount; i++ {
		_, connection := connectClient("first", t.Context())
		prepareConnection(connection)
	}
	pool := newPools(plan, 1).streams
	countStreams := func(client *credit.Client) (count int) {
		connlimit.Find(client.Connection.(net.Conn)).BeginRequest()
		for account := pool.OpenAccount(client); account.Charge(clientStreamCost) == nil; {
			count++
		}
		return count
	}
	countStreams(first)
	require.Zero(t, limiter.GetStatistics().EvictedCount, "a token has displaced its own connections")
	return countStreams(second), limiter.GetStatistics().EvictedCount
}

func TestIdleConnectionsOfOneTokenLeaveOthersTheirStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		baseline, _ := countStreamsOfSecondToken(t, nil)
		actual, evictedCount := countStreamsOfSecondToken(t, func(*connlimit.Connection) {})
		require.Greater(t, actual, baseline*3/4)
		require.Less(t, actual, baseline*5/4, "the second token has displaced %d connections", evictedCount)
	})
}

func TestStreamsDisplaceNoConnectionWithARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, evictedCount := countStreamsOfSecondToken(t, (*connlimit.Connection).BeginRequest)
		require.Zero(t, evictedCount)
	})
}
