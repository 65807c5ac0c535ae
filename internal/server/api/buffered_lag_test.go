package api_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// The event exceeds the subscriber's flow control window, so most of it stays in the gateway.
func TestLagIncludesWhatTheGatewayHasBuffered(t *testing.T) {
	const windowBytes, eventBytes, grpcHeaderBytes = 64, 512, 5
	var store apitest.Store
	_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Data: make([]byte, eventBytes)}}})
	require.NoError(t, err)
	registry := prometheus.NewRegistry()
	server := apitest.StartServer(t, store.NewLane(), api.Config{Registry: registry})

	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowBytes}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+server.GRPCAddress+"/tagstore.v1.EventStore/Subscribe", bytes.NewReader(make([]byte, grpcHeaderBytes)))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/grpc")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	for messageBytes := uint32(0); messageBytes < eventBytes; {
		message := make([]byte, messageBytes+grpcHeaderBytes)
		_, err := io.ReadFull(response.Body, message)
		require.NoError(t, err)
		messageBytes = binary.BigEndian.Uint32(message[len(message)-4:])
	}
	requireGrowingLag(t, registry)
}

// The events fit in the node's send buffer, and exceed the subscriber's receive buffer.
func TestLagIncludesWhatTheSocketHasBuffered(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the send queue")
	}
	var store apitest.Store
	_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Data: make([]byte, 256<<10)}}})
	require.NoError(t, err)
	registry := prometheus.NewRegistry()
	server := apitest.StartServer(t, store.NewLane(), api.Config{Registry: registry})
	httpServer := httptest.NewUnstartedServer(nil)
	httpServer.Config = server.NewHTTPServer()
	httpServer.Start()
	defer httpServer.Close()
	subscriber, err := new(net.Dialer).DialContext(t.Context(), "tcp", httpServer.Listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = subscriber.Close() }()
	require.NoError(t, subscriber.(*net.TCPConn).SetReadBuffer(32<<10))
	_, err = io.WriteString(subscriber, "GET /v1/subscribe HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	require.NoError(t, err)
	requireGrowingLag(t, registry)
}

// requireGrowingLag waits until the lag has grown between many consecutive samples, as only that of a stalled subscriber does.
func requireGrowingLag(t *testing.T, registry *prometheus.Registry) {
	previousLag, growthCount := 0.0, 0
	require.Eventually(t, func() bool {
		families, _ := registry.Gather()
		for _, family := range families {
			if family.GetName() == "tagstore_subscriber_lag_seconds" {
				lag := family.GetMetric()[0].GetGauge().GetValue()
				if growthCount++; lag <= previousLag {
					growthCount = 0
				}
				previousLag = lag
			}
		}
		return growthCount == 20
	}, time.Minute, 20*time.Millisecond)
}
