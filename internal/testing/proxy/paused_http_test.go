package proxy

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// The HTTP clients abort a request at their attempt timeout, which nginx does not count as a failure of the node.
func TestProxyStopsSendingHTTPRequestsToAPausedNode(t *testing.T) {
	const requestCount, maxLostCount = 30, 3
	aborts := make(chan context.CancelFunc, 1)
	paused := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		(<-aborts)()
		<-t.Context().Done()
	}))
	t.Cleanup(paused.Close)
	paused.Start()
	p := startProxy(t, "db1.example.com:7400", paused.Listener.Addr().String())
	lostCount := 0
	for range requestCount {
		ctx, abort := context.WithCancel(t.Context())
		aborts <- abort
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+p.httpAddress+"/v1/append", strings.NewReader(`{"events": [{"type": "Sold"}]}`))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			require.ErrorIs(t, err, context.Canceled)
			lostCount++
			continue
		}
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		(<-aborts)()
	}
	require.LessOrEqual(t, lostCount, maxLostCount, "requests that have reached the paused node")
}

// See journal/bug-nginx-keeps-paused-node.md.
func TestKnownBugProxyPrefersARefusingNode(t *testing.T) {
	const requestCount = 300
	isRefused := make(chan bool)
	startNode := func(handle http.HandlerFunc) string {
		node := httptest.NewServer(handle)
		t.Cleanup(node.Close)
		return node.Listener.Addr().String()
	}
	holdRequest := func(http.ResponseWriter, *http.Request) {
		isRefused <- false
		<-t.Context().Done()
	}
	refuseRequest := func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	p := startProxy(t, "db1.example.com:7400", startNode(refuseRequest), "db2.example.com:7400", startNode(holdRequest), "db3.example.com:7400", startNode(holdRequest))
	refusedCount := 0
	for range requestCount {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+p.httpAddress+"/v1/append", nil)
		require.NoError(t, err)
		go func() {
			if response, err := http.DefaultClient.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable {
				isRefused <- true
			}
		}()
		if <-isRefused {
			refusedCount++
		}
	}
	var checkError error
	if refusedCount > requestCount/2 {
		checkError = fmt.Errorf("%d of %d requests have reached the refusing node", refusedCount, requestCount)
	}
	knownbug.Expect(t, "have reached the refusing node", checkError)
}
