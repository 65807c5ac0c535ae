package endtoend

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

func TestHealthReportsFollowFaults(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{PartitionCount: 4})
	waitUntilHealthy := func() {
		waitUntil(t, "there is no problem", func() bool { return getStatus(t, cluster, 0).Health == dcb.HealthHealthy })
	}
	waitUntilHealthy()
	require.True(t, getStatus(t, cluster, 0).Redundant)

	// No heartbeat timeout has elapsed at any of these requests.
	require.NoError(t, cluster.KillNode(1))
	status := getStatus(t, cluster, 0)
	require.NotEqual(t, dcb.HealthHealthy, status.Health)
	require.Contains(t, fmt.Sprint(status.Problems), cluster.Nodes()[1].PeerAddress)

	require.NoError(t, cluster.KillNode(2))
	require.NoError(t, cluster.RestartNode(1))
	waitUntil(t, "node 1 listens", func() bool { return cluster.NewAdminClient(1).CheckHealth(t.Context()) == nil })
	for node := range 2 {
		status := getStatus(t, cluster, node)
		require.Equal(t, dcb.HealthUnavailable, status.Health)
		require.Empty(t, status.Leader)
		require.NotContains(t, fmt.Sprint(status.Problems), "recover-sequencer")
		require.Error(t, cluster.NewAdminClient(node).CheckReadiness(t.Context()))
	}
	var metrics map[string]float64
	waitUntil(t, "node 0 is scraped", func() bool {
		metrics = measure.ScrapeServers(t.Context(), http.DefaultClient, "", []string{"http://" + cluster.Nodes()[0].HTTPAddress + "/metrics"})[0]
		return metrics != nil
	})
	require.Positive(t, metrics["tagstore_problems"])
	require.Subset(t, metrics, map[string]float64{"tagstore_available": 0, "tagstore_ready": 0, "tagstore_sequencer_leader": 0})

	restartNodes(t, cluster, 2)
	waitUntilHealthy()
}
