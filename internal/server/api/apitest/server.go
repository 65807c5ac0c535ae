package apitest

import (
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

// Server is an api.Server that listens on free loopback ports until its test ends.
type Server struct {
	*api.Server
	GRPCAddress string
	URL         string
}

// StartServer serves lane. By default the node is ready and has an empty status.
func StartServer(t testing.TB, lane backend.Backend, config api.Config) *Server {
	t.Helper()
	config.Lanes = []backend.Backend{lane}
	if config.GetStatus == nil {
		config.GetStatus = func() dcb.Status { return dcb.Status{} }
	}
	config.GetClusterID = func() string { return config.GetStatus().ClusterID }
	if config.IsReady == nil {
		config.IsReady = func() bool { return true }
	}
	server := api.New(config)
	// After a test has stopped the server, its port must refuse connections, and not lead to a server of another test.
	var address string
	ports.ReserveForTest(t, &address)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	go func() { _ = server.GRPCServer().Serve(listener) }()
	httpServer := httptest.NewServer(server.HTTPHandler())
	t.Cleanup(func() {
		server.Close()
		server.GRPCServer().Stop()
		httpServer.Close()
	})
	return &Server{Server: server, GRPCAddress: listener.Addr().String(), URL: httpServer.URL}
}

// Connect returns a client of endpoints that is closed when the test ends.
func Connect(t testing.TB, config client.Config, endpoints ...string) *client.Client {
	t.Helper()
	config.Endpoints = endpoints
	connected, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connected.Close()) })
	return connected
}

// NewAppend returns an unconditional request for eventCount events of type "T" with tags.
func NewAppend(eventCount int, tags ...string) *dcb.AppendRequest {
	return &dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{{Type: "T", Tags: tags}}, eventCount)}
}
