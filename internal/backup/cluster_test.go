package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

func connectStore(t *testing.T, config client.Config) *Store {
	connected, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connected.Close()) })
	return &Store{Client: connected, checkpointBytes: testCheckpointBytes}
}

// killGatewayAtProgress kills the node that store uses once an operation is under way.
func killGatewayAtProgress(t *testing.T, cluster *localcluster.Cluster, store *Store) {
	runAtProgress(store, 1, func() {
		gateways := store.Client.Gateways()
		address := gateways[store.gatewayIndex.Load()%uint64(len(gateways))]
		assert.NoError(t, cluster.KillNode(slices.Index(cluster.GRPCEndpoints(), address)))
	})
}

func TestRoundTripBetweenClustersWithKills(t *testing.T) {
	sourceCluster := clustertest.Start(t, localcluster.Config{NodeCount: 5, PartitionCount: 16})
	targetCluster := clustertest.Start(t, localcluster.Config{NodeCount: 4, PartitionCount: 7})
	source := connectStore(t, client.Config{Endpoints: sourceCluster.GRPCEndpoints()})
	target := connectStore(t, client.Config{Endpoints: targetCluster.GRPCEndpoints()})
	appends, path := populateStore(t, source.Client, 1, 30_000), t.TempDir()
	killGatewayAtProgress(t, sourceCluster, source)
	writeTestBackup(t, source, path)

	restore := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "restore", path, "--endpoints", strings.Join(targetCluster.GRPCEndpoints(), ","))
	require.NoError(t, restore.Start())
	require.Eventually(t, func() bool {
		write, err := target.newExclusiveWrite(t.Context())
		return err == nil && write.state.Head > 0
	}, retryTimeout, retryDelay/100)
	require.NoError(t, restore.Process.Kill())
	t.Log("first restore:", restore.Wait())

	killGatewayAtProgress(t, targetCluster, target)
	summary, err := target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	t.Logf("second restore: %+v", summary)
	requireSameEvents(t, source.Client, target.Client)
	requireSameKeys(t, target.Client, appends)
}

func TestBackupEndsAtItsStartingHead(t *testing.T) {
	source := startStore(t)
	populateStore(t, source.Client, 1, 1000)
	head, err := source.Client.Head(t.Context())
	require.NoError(t, err)
	runAtProgress(source, 1, func() {
		_, err := source.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Concurrent"}}})
		assert.NoError(t, err)
	})
	require.Equal(t, head, writeTestBackup(t, source, t.TempDir()).getEnd())
}

func TestReadingRequiresBackupRightAndWritingRequiresAdminRight(t *testing.T) {
	config := node.NewStandaloneConfig(t.TempDir())
	config.TokensFile = filepath.Join(t.TempDir(), "tokens.yaml")
	require.NoError(t, os.WriteFile(config.TokensFile, []byte(`[{name: application, rights: "read,append", secret: application-secret},
		{name: archive, rights: backup, secret: the-archive-secret}]`), 0o600))
	started, err := node.StartStandalone(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Stop()) })
	application := connectStore(t, client.Config{Endpoints: []string{started.Info().GRPCAddress}, Token: "application-secret"})
	archive := connectStore(t, client.Config{Endpoints: []string{started.Info().GRPCAddress}, Token: "the-archive-secret"})
	populateStore(t, application.Client, 1, 1)

	_, err = application.WriteBackup(t.Context(), t.TempDir())
	require.ErrorContains(t, err, "does not have the backup right")
	require.NotEmpty(t, writeTestBackup(t, archive, t.TempDir()).Segments)
	_, err = archive.ExportFile(t.Context(), filepath.Join(t.TempDir(), "events.jsonl"), 0)
	require.NoError(t, err)
	for _, store := range []*Store{application, archive} {
		_, err = importText(t, store, `{"type":"A"}`, ImportOptions{})
		require.ErrorContains(t, err, "does not have the admin right")
	}
}
