package proxy

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func newLargeAppend() dcb.AppendRequest {
	return dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Data: make([]byte, 1<<20)}}}
}

// runEvery calls action until t ends.
func runEvery(t *testing.T, interval time.Duration, action func()) {
	go func() {
		for ticks := time.Tick(interval); t.Context().Err() == nil; <-ticks {
			action()
		}
	}()
}

func TestClientLeavesAPausedGatewayWhileOtherStreamsAreBusy(t *testing.T) {
	p := startProxy(t)
	// An unnoticed pause ends the session after 20 s, when the append may no longer be resent.
	c := p.connectClient(t, 15*time.Second)
	_, err := c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
	for range p.gateways {
		go func() {
			for _, err := range c.Subscribe(t.Context(), client.SubscribeRequest{}) {
				assert.True(t, err == nil || t.Context().Err() != nil, err)
			}
		}()
	}
	runEvery(t, 20*time.Millisecond, func() { _, _ = p.store.Append(apitest.NewAppend(1)) })
	// nginx answers each of these requests with a WINDOW_UPDATE.
	runEvery(t, 20*time.Millisecond, func() { c.AppendAsync(t.Context(), apitest.NewAppend(1), func(dcb.AppendResult, error) {}) })
	// The round robin may reach the second paused gateway next.
	p.gateways[0].isPaused.Store(true)
	p.gateways[1].isPaused.Store(true)
	_, err = c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
}

func TestConnectTriesAnotherStreamIfTheFirstReachesAPausedGateway(t *testing.T) {
	p := startProxy(t)
	// This uses the first gateway of the round robin, and waits for nginx.
	p.connectClient(t, waitTimeout)
	p.gateways[1].isPaused.Store(true)
	apitest.Connect(t, client.Config{DisableDiscovery: true}, p.grpcAddress)
}

func TestRangeAvoidsAPausedGateway(t *testing.T) {
	p := startProxy(t)
	c := p.connectClient(t, waitTimeout)
	_, err := p.store.Append(apitest.NewAppend(1))
	require.NoError(t, err)
	p.gateways[1].isPaused.Store(true)
	// nginx itself ends a silent stream after a minute.
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	for range p.gateways {
		page, err := c.ReadPageAtAnyGateway(ctx, dcb.ReadRequest{})
		require.NoError(t, err)
		require.Len(t, page.Events, 1)
	}
}

func TestStreamsBeyondTheLimitOfAConnectionUseFurtherOnes(t *testing.T) {
	const streamLimit = 4
	p := startProxy(t, "http2 on;", fmt.Sprintf("http2 on; http2_max_concurrent_streams %d;", streamLimit))
	c := p.connectClient(t, waitTimeout)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for range 3 * streamLimit {
		next, stop := iter.Pull2(c.Subscribe(ctx, client.SubscribeRequest{}))
		defer stop()
		_, err, _ := next()
		require.NoError(t, err)
		_, err = c.Status(ctx)
		require.NoError(t, err)
	}
}

func TestAppendThatResetsItsStreamBacksOffAndBlocksNoOther(t *testing.T) {
	p := startProxy(t, "client_max_body_size 0;", "")
	c := p.connectClient(t, waitTimeout)
	countResets := func() int {
		log, _ := os.ReadFile(filepath.Join(p.directory, "error.log")) // An absent log has no entry.
		return strings.Count(string(log), "too large")
	}
	startTime := time.Now()
	c.AppendAsync(t.Context(), new(newLargeAppend()), func(dcb.AppendResult, error) {})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := c.Append(ctx, *apitest.NewAppend(1))
	require.NoError(t, err)
	// From the eighth on, the delays are uniform up to 500 ms. Twelve sum to less than 0.5 s once in 12! runs.
	require.Eventually(t, func() bool { return countResets() >= 22 }, waitTimeout, 10*time.Millisecond)
	require.Greater(t, time.Since(startTime), 500*time.Millisecond)
}

func TestSubscriptionReportsThatTheProxyRefusesIt(t *testing.T) {
	p := startProxy(t, "http2 on;", "http2 on; location ~ /Subscribe$ { return 403; }")
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	next, stop := iter.Pull2(p.connectClient(t, 200*time.Millisecond).Subscribe(ctx, client.SubscribeRequest{}))
	defer stop()
	_, err, _ := next()
	require.ErrorContains(t, err, "403")
	require.NoError(t, ctx.Err())
}

func (p *testProxy) postBody(t *testing.T, path, body string) *http.Response {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+p.httpAddress+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Origin", "http://"+p.httpAddress)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	return response
}

func TestConfigurationPassesLargeAppends(t *testing.T) {
	p := startProxy(t)
	_, err := p.connectClient(t, waitTimeout).Append(t.Context(), newLargeAppend())
	require.NoError(t, err)
	response := p.postBody(t, "/v1/append", `{"events": [{"type": "T"}]}`+strings.Repeat(" ", 2<<20))
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestConfigurationResendsNoAppend(t *testing.T) {
	p := startProxy(t)
	for index := range p.gateways {
		p.gateways[index].resetsConnections.Store(true)
	}
	response := p.postBody(t, "/v1/append", `{"events": [{"type": "T"}]}`)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadGateway, response.StatusCode)
	require.Len(t, p.store.GetEvents(), 1)
}
