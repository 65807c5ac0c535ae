package worker

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func TestSearchAsksOnlyTheDirectoriesAndTheGatewaysThatTheyName(t *testing.T) {
	const gatewayCount, decider = 40, "seats/v2"
	gateways, hosts := map[string]string{}, map[string]*Host{}
	var probeCount atomic.Int64
	for index := range gatewayCount {
		host := NewHost(Config{GatewayID: fmt.Sprint(index), GetGateways: func() map[string]string { return gateways }})
		routes := http.NewServeMux()
		routes.HandleFunc("GET /v1/deciders/{name}", func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get(workerGatewayHeader) == "" {
				probeCount.Add(1)
			}
			api.FallibleHandler(host.handleDecider).ServeHTTP(writer, request)
		})
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		t.Cleanup(host.Close)
		address := server.Listener.Addr().String()
		gateways[host.config.GatewayID], hosts[address] = address, host
	}
	directories, request := chooseDirectories(gateways, decider), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	searcher := hosts[directories[0]].peers
	require.Empty(t, searcher.searchGateways(request, decider))
	require.EqualValues(t, directoryCount, probeCount.Load())

	// Each worker closes before the next one registers, so its announcement is outdated.
	for address, host := range hosts {
		if !slices.Contains(directories, address) {
			host.storeSession("worker", &session{registration: &jsonapi.Registration{Decider: decider}, lifetime: t.Context(), startTime: time.Now()})
			host.peers.announceWorker(t.Context(), request, decider)
			require.Equal(t, address, searcher.searchGateways(request, decider))
			host.removeSession("worker")
		}
	}
	require.Empty(t, searcher.searchGateways(request, decider))
	require.Empty(t, searcher.directory.listGatewayIDs(deciderKey{"another token", decider}))
}
