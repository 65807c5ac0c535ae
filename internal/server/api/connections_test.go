package api_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/runtime/connlimit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

const (
	limitedSecret  = "limited-secret"
	limitedTimeout = 30 * time.Second
)

// startLimitedServer returns the addresses of listeners with a budget of 4 MiB.
func startLimitedServer(t *testing.T) (limiter *connlimit.Limiter, grpcAddress, httpAddress string) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Tokens: []api.Token{{Name: "a", Secret: limitedSecret, Rights: api.RightAdmin}}})
	limiter = connlimit.New(connlimit.Config{MaxCount: 100, AnonymousMemory: memory.NewFixedShare(4 << 20)})
	startListener := func(serve func(net.Listener) error) string {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = serve(limiter.WrapListener(listener)) }()
		return listener.Addr().String()
	}
	httpServer := server.NewHTTPServer()
	t.Cleanup(func() { _ = httpServer.Close() })
	return limiter, startListener(server.GRPCServer().Serve), startListener(httpServer.Serve)
}

func connectToHealth(t *testing.T, address string) grpc_health_v1.HealthClient {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return grpc_health_v1.NewHealthClient(connection)
}

func TestHealthStreamsWithoutTokenAreBoundedAndProbesAreNot(t *testing.T) {
	limiter, address, _ := startLimitedServer(t)
	store, health := apitest.Connect(t, client.Config{Token: limitedSecret}, address), connectToHealth(t, address)
	for range 1000 {
		_, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
	}
	require.Zero(t, limiter.GetStatistics().EvictedCount)

	var err error
	for count := 0; count < 1000 && err == nil; count++ {
		var stream grpc_health_v1.Health_WatchClient
		if stream, err = health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err == nil {
			_, err = stream.Recv()
		}
	}
	require.Error(t, err)
	_, err = store.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
}

func TestHealthCheckDoesNotWaitForItsRequest(t *testing.T) {
	_, address, _ := startLimitedServer(t)
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), limitedTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, grpc_health_v1.Health_Check_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.RecvMsg(&grpc_health_v1.HealthCheckResponse{}))
}

func TestUnfinishedHTTPHeadersBeyondTheBudgetAreDisconnected(t *testing.T) {
	limiter, _, address := startLimitedServer(t)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	go func() {
		_, _ = connection.Write(append([]byte("GET / HTTP/1.1\r\n"), bytes.Repeat([]byte("a: b\r\n"), 100_000)...))
	}()
	_, _ = io.Copy(io.Discard, connection) // Ends with EOF or a reset.
	require.EqualValues(t, 1, limiter.GetStatistics().EvictedCount)
}
