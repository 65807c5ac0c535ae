package worker

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestWorkersOfOneTokenLeaveCapacityForAnother(t *testing.T) {
	const refusal = "maximum number of workers"
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Tokens: []api.Token{
		{Name: "heavy", Secret: "heavy", Rights: workerRights}, {Name: "light", Secret: "light", Rights: workerRights},
	}})
	gateways := map[string]string{"gateway": strings.TrimPrefix(server.URL, "http://")}
	host := NewHost(Config{
		GatewayID: "gateway", GRPCAddress: server.GRPCAddress, UsesTokens: true,
		GetGateways: func() map[string]string { return gateways }, ProbeStorage: func() bool { return false },
	})
	defer host.Close()
	host.Register(server.Server)
	registerWorker := func(secret string) (firstLine string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/workers", strings.NewReader(`{"decider":"sell","folds":{"sales":{"types":["Sold"]}}}`))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+secret)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		firstLine, _ = bufio.NewReader(response.Body).ReadString('\n') // An error has no line end.
		return firstLine
	}
	for range maxSessionCount {
		require.True(t, host.acquireSlot("heavy"))
	}
	require.Contains(t, registerWorker("heavy"), refusal)
	require.NotContains(t, registerWorker("light"), refusal)
}
