package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
)

const readSecret = "read-secret"

func newHandler(t *testing.T, status dcb.Status, config Config) http.Handler {
	t.Helper()
	registry := prometheus.NewRegistry()
	config.GetStatus, config.Metrics = func() dcb.Status { return status }, registry
	config.GetLocalFigures = config.GetStatus
	server := api.New(api.Config{Registry: registry, Tokens: []api.Token{{Name: "reader", Secret: readSecret, Rights: api.RightRead}}})
	console := New(config)
	console.Register(server)
	t.Cleanup(server.Close)
	t.Cleanup(console.Close)
	return server.HTTPHandler()
}

func sendRequest(t *testing.T, handler http.Handler, path, secret string) *httptest.ResponseRecorder {
	t.Helper()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
	request.Header.Set("Authorization", "Bearer "+secret)
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder
}

func TestOnlyAssetsArePublic(t *testing.T) {
	handler := newHandler(t, dcb.Status{}, Config{})
	for path, contentType := range map[string]string{"/": "text/html", "/assets/main.js": "javascript", "/assets/console.css": "text/css"} {
		response := sendRequest(t, handler, path, "")
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
	for path, expected := range map[string]int{overviewPath: 401, reportPath: 401, "/assets/missing.js": 404, "/missing": 404} {
		require.Equal(t, expected, sendRequest(t, handler, path, "").Code, path)
	}
}

func TestOverviewCollectsReportsOverTLS(t *testing.T) {
	peer := httptest.NewTLSServer(newHandler(t, dcb.Status{Node: "peer", InDoubtCount: 7}, Config{}))
	defer peer.Close()
	redirecting := httptest.NewTLSServer(http.RedirectHandler(peer.URL+reportPath, http.StatusFound))
	defer redirecting.Close()
	handler := newHandler(t, dcb.Status{Node: "local", Nodes: []dcb.NodeStatus{
		{PeerAddress: "down"},
		{PeerAddress: "local", Alive: true},
		{PeerAddress: "peer", Alive: true, HTTPAddress: peer.Listener.Addr().String()},
		{PeerAddress: "misaddressed", Alive: true, HTTPAddress: peer.Listener.Addr().String()},
		{PeerAddress: "redirecting", Alive: true, HTTPAddress: redirecting.Listener.Addr().String()},
	}}, Config{PeerTLS: peer.Client().Transport.(*http.Transport).TLSClientConfig})

	var result overview
	require.NoError(t, json.Unmarshal(sendRequest(t, handler, overviewPath, readSecret).Body.Bytes(), &result))
	require.Len(t, result.Reports, 4)
	require.Equal(t, "local", result.Reports[0].Node)
	require.Empty(t, result.Reports[1].Error)
	require.Equal(t, 7, result.Reports[1].InDoubtCount)
	require.Contains(t, result.Reports[1].RequestCounts, "append/ok")
	require.NotEmpty(t, result.Reports[1].Latencies["append"].Buckets)
	require.Contains(t, result.Reports[2].Error, "reaches node peer")
	require.Contains(t, result.Reports[3].Error, "302")
}

func TestPeerSampleIsBoundedAndStartsWithGateways(t *testing.T) {
	var status dcb.Status
	for index := range 1000 {
		status.Nodes = append(status.Nodes, dcb.NodeStatus{PeerAddress: fmt.Sprint("node", index), Alive: true, PreferredGateway: index == 999})
	}
	peers := selectPeers(&status)
	require.Len(t, peers, maxSampledPeerCount)
	require.Equal(t, "node999", peers[0].PeerAddress)
}
