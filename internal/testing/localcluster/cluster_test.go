package localcluster_test

import (
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

const testTimeout = time.Minute

func appendEvent(t *testing.T, cluster *localcluster.Cluster, index int) (position int) {
	store, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.GRPCEndpoints()[index : index+1], DisableDiscovery: true, RetryTimeout: testTimeout})
	require.NoError(t, err)
	defer store.Close()
	result, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Created", Tags: []string{"a"}}}})
	require.NoError(t, err)
	return int(result.FirstPosition)
}

func waitUntilReady(t *testing.T, cluster *localcluster.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

func TestNodesAndClusterRestartWithTheirData(t *testing.T) {
	config := localcluster.Config{Directory: t.TempDir(), PartitionCount: 4}
	cluster := clustertest.Start(t, config)
	require.Equal(t, 1, appendEvent(t, cluster, 0))

	require.NoError(t, cluster.KillNode(0))
	require.ErrorContains(t, cluster.WaitUntilReady(t.Context(), 0), "node 0 has exited")
	require.Equal(t, 2, appendEvent(t, cluster, 1))
	require.NoError(t, cluster.RestartNode(0))
	waitUntilReady(t, cluster)

	require.NoError(t, cluster.PauseNode(1))
	require.Equal(t, 3, appendEvent(t, cluster, 0))
	require.NoError(t, cluster.ResumeNode(1))
	require.Equal(t, 4, appendEvent(t, cluster, 1))

	var manifest struct{ Nodes []localcluster.Node }
	_, err := jsonfile.Read(filepath.Join(config.Directory, localcluster.ManifestName), &manifest)
	require.NoError(t, err)
	require.Equal(t, cluster.Nodes(), manifest.Nodes)

	cluster.Stop()
	require.False(t, cluster.IsRunning(2))
	_, err = localcluster.Start(t.Context(), localcluster.Config{Binary: clustertest.BuildBinary(t), Directory: config.Directory, NodeCount: 1})
	require.ErrorContains(t, err, "node count 1 is below the 3 nodes")
	require.Equal(t, 5, appendEvent(t, clustertest.Start(t, config), 2))
}

func TestIsolatedNodeIsNotReadyUntilLinksHeal(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{PartitionCount: 4, ProxyPeers: true})
	cluster.IsolateNode(0)
	require.Eventually(t, func() bool { return cluster.NewAdminClient(0).CheckReadiness(t.Context()) != nil }, testTimeout, 50*time.Millisecond)
	require.Equal(t, 1, appendEvent(t, cluster, 1))
	cluster.HealLinks()
	waitUntilReady(t, cluster)
	require.Equal(t, 2, appendEvent(t, cluster, 0))
}

func TestStartRefusesPortInUse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = localcluster.Start(t.Context(), localcluster.Config{Directory: t.TempDir(), BasePort: listener.Addr().(*net.TCPAddr).Port})
	require.ErrorContains(t, err, listener.Addr().String()+" is not available")
}

func TestStoppedLeaderHandsOverLeadership(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{PartitionCount: 4})
	require.Equal(t, 1, appendEvent(t, cluster, 0))
	status, err := cluster.NewAdminClient(0).GetStatus(t.Context())
	require.NoError(t, err)
	leader := slices.IndexFunc(cluster.Nodes(), func(node localcluster.Node) bool { return node.PeerAddress == status.Leader })
	require.NoError(t, cluster.StopNode(leader))
	require.Contains(t, cluster.ReadLogTail(leader), "transferring sequencer leadership")
	require.Equal(t, 2, appendEvent(t, cluster, (leader+1)%3))
}

func TestOneNodeGrowsToThreeVoters(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, PartitionCount: 1})
	require.Equal(t, 1, appendEvent(t, cluster, 0))
	for range 2 {
		_, err := cluster.AddNode()
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		status, err := cluster.NewAdminClient(0).GetStatus(t.Context())
		return err == nil && status.Redundant && len(status.Problems) == 0
	}, testTimeout, 50*time.Millisecond)
	require.Equal(t, 2, appendEvent(t, cluster, 2))

	require.NoError(t, cluster.KillNode(0))
	command := cluster.Nodes()[0].Command
	index := slices.Index(command, "--join")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, command[0], slices.Concat(command[1:index], command[index+2:])...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "join names no other node")
}
