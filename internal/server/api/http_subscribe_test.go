package api_test

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func startClusterServer(t *testing.T, clusterID string) *apitest.Server {
	return apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{GetStatus: func() dcb.Status { return dcb.Status{ClusterID: clusterID} }})
}

func TestEventSourceResumesOnlyInItsOwnCluster(t *testing.T) {
	own, other := startClusterServer(t, "own"), startClusterServer(t, "other")
	for _, server := range []*apitest.Server{own, own, other, other} {
		sendRequest(t, server.URL+"/v1/append", minimalAppend)
	}
	headers := []string{"Accept", "text/event-stream", "Cache-Control", "no-cache"}
	readFirstLine := func(parameters string, headers ...string) string {
		_, stream := openRequest(t, own.URL+"/v1/subscribe"+parameters, "", headers...)
		line, err := bufio.NewReader(stream).ReadString('\n')
		require.NoError(t, err)
		return line
	}
	require.Equal(t, "id: 1@own\n", readFirstLine("", headers...))
	require.Equal(t, "id: 2@own\n", readFirstLine("?after=1@own"))
	headers = append(headers, "Last-Event-ID", "1@own")
	require.Equal(t, "id: 2@own\n", readFirstLine("", headers...))

	status, body := sendRequest(t, other.URL+"/v1/subscribe", "", headers...)
	require.Equal(t, http.StatusPreconditionFailed, status)
	require.Contains(t, body, `"code":"cluster_changed"`)
	status, body = sendRequest(t, startClusterServer(t, "").URL+"/v1/subscribe", "", headers...)
	require.Equal(t, http.StatusOK, status, "a node that has not joined yet must not end an EventSource")
	require.Contains(t, body, `"code":"unavailable"`)
}

func TestOutageDoesNotEndAnEventSource(t *testing.T) {
	server := startClusterServer(t, "own")
	server.Close()
	for header, expectedStatus := range map[[2]string]int{
		{"Accept", "text/event-stream"}: http.StatusOK,
		{"Last-Event-ID", "0"}:          http.StatusOK,
		{"Last-Event-ID", "x"}:          http.StatusBadRequest,
		{"Accept", "*/*"}:               http.StatusServiceUnavailable,
	} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/subscribe", nil), httptest.NewRecorder()
		request.Host = "localhost"
		request.Header.Set(header[0], header[1])
		server.HTTPHandler().ServeHTTP(response, request)
		require.Equal(t, expectedStatus, response.Code, header)
		if expectedStatus == http.StatusOK {
			require.Equal(t, "text/event-stream", response.Header().Get("Content-Type"))
			require.Equal(t, "no", response.Header().Get("X-Accel-Buffering"))
			require.Contains(t, response.Body.String(), "event: error\ndata: ")
		}
	}
}

func TestSubscriptionTakesItsParametersFromABody(t *testing.T) {
	address := startClusterServer(t, "own").URL
	sendRequest(t, address+"/v1/append", `{"events": [{"type": "A"}, {"type": "B"}, {"type": "A"}]}`)
	for _, after := range []string{`1`, `"1@own"`} {
		_, stream := openRequest(t, address+"/v1/subscribe", `{"query": {"items": [{"types": ["A"]}]}, "fromNow": false, "after": `+after+`}`)
		line, err := bufio.NewReader(stream).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "id: 3@own")
	}
	for _, refused := range []struct{ parameters, body, expected string }{
		{"", `{"from": 1}`, "the known parameters"},
		{"", `{"after": null}`, "after"},
		{"", `[]`, "object"},
		{"?after=1", `{}`, "expected them in its body"},
		{"", strings.Repeat(" ", 1<<20+1), "exceeds 1048576 bytes"},
	} {
		_, body := sendRequest(t, address+"/v1/subscribe"+refused.parameters, refused.body)
		require.Contains(t, body, `"code":"invalid_argument"`)
		require.Contains(t, body, refused.expected)
	}
}
