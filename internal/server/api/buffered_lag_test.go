package api_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// The event exceeds the subscriber's flow control window, so most of it stays in the gateway.
func TestKnownBugLagOmitsWhatTheGatewayHasBuffered(t *testing.T) {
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

	getLag := func() float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "tagstore_subscriber_lag_seconds" {
				return family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		require.Fail(t, "the metric is missing")
		return 0
	}
	// A correct lag grows between any two samples.
	var checkError error
	for deadline := time.Now().Add(30 * time.Second); checkError == nil && time.Now().Before(deadline); {
		previous := getLag()
		time.Sleep(20 * time.Millisecond)
		if lag := getLag(); lag <= previous {
			checkError = fmt.Errorf("the lag does not grow: it was %g s, and is %g s", previous, lag)
		}
	}
	knownbug.Expect(t, "the lag does not grow", checkError)
}
