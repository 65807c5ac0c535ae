package api

import (
	"context"
	"fmt"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/connlimit"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// pipeAcceptor has a new connection for each Accept.
type pipeAcceptor struct{ net.Listener }

func (pipeAcceptor) Accept() (net.Conn, error) {
	socket, _ := net.Pipe()
	return socket, nil
}

// connectionFixture has the limiter and the pool of streams of a node with 2 GiB.
type connectionFixture struct {
	t       *testing.T
	limiter *connlimit.Limiter
	pool    *credit.Pool
}

func newConnectionFixture(t *testing.T) connectionFixture {
	plan := memory.NewPlan(2<<30, memory.Roles{HasStorage: true, HasSequencer: true})
	limiter := connlimit.New(connlimit.Config{MaxCount: 1 << 20, AnonymousMemory: plan.AnonymousConnections, AuthenticatedMemory: plan.Connections, UsesTLS: true})
	return connectionFixture{t, limiter, newPools(plan, 1).streams}
}

// connectClient returns a client whose connection has a request.
func (f connectionFixture) connectClient(token string, credential context.Context) (*credit.Client, *connlimit.Connection) {
	socket, err := f.limiter.WrapListener(pipeAcceptor{}).Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.Close() })
	require.NoError(f.t, connlimit.Find(socket).Authenticate(credential))
	connlimit.Find(socket).BeginRequest()
	return &credit.Client{Token: token, Connection: socket}, connlimit.Find(socket)
}

// fillConnections opens all further connections that fit. Each has a request.
func (f connectionFixture) fillConnections(token string, credential context.Context) (connections []*connlimit.Connection) {
	statistics := f.limiter.GetStatistics()
	for range statistics.MaxAuthenticatedCount - statistics.AuthenticatedCount {
		_, connection := f.connectClient(token, credential)
		connections = append(connections, connection)
	}
	return connections
}

func countCharges(charge func(int64) error) (count int) {
	for charge(clientStreamCost) == nil {
		count++
	}
	return count
}

// countStreamsOfSecondToken returns how many streams a token gets after another has opened all that it can, and how many
// connections that has closed. If updateConnection is not nil, the other token first opens all connections that it can,
// and updateConnection takes each of them after that token's streams.
func countStreamsOfSecondToken(t *testing.T, updateConnection func(*connlimit.Connection)) (streamCount int, evictedCount uint64) {
	f := newConnectionFixture(t)
	first, _ := f.connectClient("first", t.Context())
	second, _ := f.connectClient("second", context.Background())
	var connections []*connlimit.Connection
	if updateConnection != nil {
		connections = f.fillConnections("first", t.Context())
	}
	countCharges(f.pool.OpenAccount(first).Charge)
	require.Zero(t, f.limiter.GetStatistics().EvictedCount)
	for _, connection := range connections {
		updateConnection(connection)
	}
	return countCharges(f.pool.OpenAccount(second).Charge), f.limiter.GetStatistics().EvictedCount
}

func TestIdleConnectionsOfOneTokenLeaveOthersTheirStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		baseline, _ := countStreamsOfSecondToken(t, nil)
		actual, evictedCount := countStreamsOfSecondToken(t, (*connlimit.Connection).EndRequest)
		require.Greater(t, actual, baseline*3/4)
		require.LessOrEqual(t, evictedCount, uint64(actual), "a stream needs less memory than a connection")
	})
}

func TestStreamsDisplaceNoConnectionWithARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, evictedCount := countStreamsOfSecondToken(t, func(*connlimit.Connection) {})
		require.Zero(t, evictedCount)
	})
}

func TestIdleConnectionsLeaveTheMarginToWriters(t *testing.T) {
	t.Run("OwnToken", func(t *testing.T) { checkMargin(t, "first") })
	t.Run("OtherToken", func(t *testing.T) { checkMargin(t, "second") })
}

func checkMargin(t *testing.T, idleToken string) {
	synctest.Test(t, func(t *testing.T) {
		f := newConnectionFixture(t)
		client, _ := f.connectClient("first", t.Context())
		for range 5000 {
			f.connectClient("first", t.Context())
		}
		account := f.pool.OpenAccount(client)
		countCharges(account.ChargeWithMargin)
		credentials := map[string]context.Context{"first": t.Context(), "second": context.Background()}
		for _, connection := range f.fillConnections(idleToken, credentials[idleToken]) {
			connection.EndRequest()
		}
		time.Sleep(time.Minute)
		require.Error(t, account.ChargeWithMargin(2*clientStreamCost))
		require.Zero(t, f.limiter.GetStatistics().EvictedCount, "a refused subscription has closed connections")
		require.NoError(t, account.Charge(clientStreamCost))
		require.Less(t, f.limiter.GetStatistics().EvictedCount, uint64(4))
	})
}

func TestStreamsDisplaceTheLongestIdleConnectionsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newConnectionFixture(t)
		client, _ := f.connectClient("heavy", t.Context())
		recentConnections := make([]*connlimit.Connection, 300)
		for index := range recentConnections {
			_, recentConnections[index] = f.connectClient("light", context.Background())
		}
		for _, connection := range f.fillConnections("heavy", t.Context()) {
			connection.EndRequest()
		}
		time.Sleep(time.Second)
		for _, recent := range recentConnections {
			require.NoError(t, recent.SetReadDeadline(time.Now()))
			_, err := recent.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			recent.EndRequest()
		}
		for account := f.pool.OpenAccount(client); f.limiter.GetStatistics().EvictedCount < 500; {
			require.NoError(t, account.Charge(clientStreamCost))
		}
		for _, recent := range recentConnections {
			require.NoError(t, recent.SetReadDeadline(time.Time{}), "the connection was closed")
		}
	})
}

func TestSubscriptionsDisplaceNoRecentlyUsedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newConnectionFixture(t)
		client, _ := f.connectClient("first", t.Context())
		for _, connection := range f.fillConnections("first", t.Context()) {
			connection.EndRequest()
		}
		account := f.pool.OpenAccount(client)
		countCharges(account.ChargeWithMargin)
		require.Zero(t, f.limiter.GetStatistics().EvictedCount)
		time.Sleep(time.Minute)
		require.NoError(t, account.ChargeWithMargin(clientStreamCost))
	})
}

// fillWithRecentlyUsedConnections returns a client of the token "first", whose other connections take all common memory.
func (f connectionFixture) fillWithRecentlyUsedConnections() *credit.Client {
	client, _ := f.connectClient("first", f.t.Context())
	for _, connection := range f.fillConnections("first", f.t.Context()) {
		connection.EndRequest()
	}
	return client
}

func TestRecentlyUsedConnectionsLeaveAnotherTokenItsShareOfSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newConnectionFixture(t)
		second, _ := f.connectClient("second", context.Background())
		countCharges(f.pool.OpenAccount(f.fillWithRecentlyUsedConnections()).ChargeWithMargin)
		connectionCount := f.limiter.GetStatistics().AuthenticatedCount
		require.Greater(t, countCharges(f.pool.OpenAccount(second).ChargeWithMargin), connectionCount/8)
		require.Less(t, f.limiter.GetStatistics().EvictedCount, uint64(connectionCount/6))
	})
}

func TestSubscriptionsDisplaceNoWriterBesideConnectionsWithRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newConnectionFixture(t)
		second, _ := f.connectClient("second", context.Background())
		for _, connection := range f.fillConnections("first", t.Context())[:40] {
			connection.EndRequest()
		}
		countCharges(f.pool.OpenAccount(second).ChargeWithMargin)
		require.Zero(t, f.limiter.GetStatistics().EvictedCount)
	})
}

func TestKnownBugRecentlyUsedConnectionsLeaveTheirTokenFewSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newConnectionFixture(t)
		account := f.pool.OpenAccount(f.fillWithRecentlyUsedConnections())
		var err error
		for count := 0; count < 2000 && err == nil; count++ {
			err = account.ChargeWithMargin(clientStreamCost)
		}
		knownbug.Expect(t, "exceed its share", err)
	})
}

func TestKnownBugSubscriptionsOfTwoTokensLeaveNoBufferToAWaitingMessage(t *testing.T) {
	f := newConnectionFixture(t)
	first, _ := f.connectClient("first", t.Context())
	second, _ := f.connectClient("second", context.Background())
	countCharges(f.pool.OpenAccount(first).ChargeWithMargin)
	countCharges(f.pool.OpenAccount(second).ChargeWithMargin)
	knownbug.Expect(t, "exceed its share", f.pool.OpenAccount(first).ChargeWithAllowance(4<<20))
}

// gRPC fills the window of a stream whether or not its handler reads.
func TestKnownBugWindowsOfAdmittedStreamsExceedTheMemorySetting(t *testing.T) {
	const settingBytes = 512 << 20
	plan := memory.NewPlan(settingBytes, memory.Roles{HasStorage: true, HasSequencer: true})
	streamCount := countCharges(newPools(plan, 1).streams.OpenAccount(&credit.Client{}).ChargeWithAllowance)
	var checkError error
	if windowBytes := int64(streamCount) * plan.StreamWindowBytes; windowBytes > settingBytes {
		checkError = fmt.Errorf("the windows of %d streams have %d bytes, which exceeds the setting", streamCount, windowBytes)
	}
	knownbug.Expect(t, "exceeds the setting", checkError)
}
