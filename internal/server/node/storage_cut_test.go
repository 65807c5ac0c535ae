package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/admin"
)

func TestGatewayWithoutStorageEndsWorkerSessionsAndIsUnready(t *testing.T) {
	storageNode, _ := startTestNode(t, newTestConfig(t))
	require.NoError(t, storageNode.Initialize(t.Context(), admin.InitRequest{NodeCount: 1, PartitionCount: 2}))
	startGateway := func() *Node {
		config := newTestConfig(t)
		config.Roles, config.Seeds = []string{"gateway"}, []string{string(storageNode.Info().ID)}
		started, _ := startTestNode(t, config)
		require.Eventually(t, started.isServing, testTimeout, testPollInterval)
		return started
	}
	workerGateway, idleGateway := startGateway(), startGateway()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	registerWorker := func(expectedStatus int) io.Reader {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+workerGateway.Info().HTTPAddress+"/v1/workers",
			strings.NewReader(`{"decider":"count","folds":{"counter":{"types":["Counted"]}}}`))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, expectedStatus, response.StatusCode)
		return response.Body
	}
	session := registerWorker(http.StatusOK)

	// The replica answers nothing, while its node still leads and sends heartbeats.
	outage, endOutage := context.WithCancel(t.Context())
	defer endOutage()
	storageNode.replica.loop.Post(func() { <-outage.Done() })
	messages, err := io.ReadAll(session)
	require.NoError(t, err, "the session has not ended")
	require.Contains(t, string(messages), "running storage nodes")
	registerWorker(http.StatusServiceUnavailable)
	require.Eventually(t, func() bool { return !idleGateway.getRouting().Ready }, testTimeout, testPollInterval)
	require.Eventually(t, func() bool {
		report := idleGateway.checkHealth()
		return !report.IsReady && strings.Contains(fmt.Sprint(report.Problems), "running storage nodes")
	}, testTimeout, testPollInterval)

	endOutage()
	require.Eventually(t, func() bool { return idleGateway.isServing() && workerGateway.isServing() }, testTimeout, testPollInterval)
	require.Eventually(t, idleGateway.IsReady, testTimeout, testPollInterval)
	registerWorker(http.StatusOK)
}
