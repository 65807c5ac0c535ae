package proxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
