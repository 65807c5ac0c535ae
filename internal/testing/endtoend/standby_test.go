package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

// recoverFromOneDisk starts a new history of cluster, which loses no commit.
func recoverFromOneDisk(t *testing.T, cluster *localcluster.Cluster) {
	require.NoError(t, cluster.WaitUntilReady(t.Context(), 2))
	for node := range 3 {
		require.NoError(t, cluster.KillNode(node))
	}
	for node := range 3 {
		if node < 2 {
			require.NoError(t, os.RemoveAll(cluster.Nodes()[node].DataDirectory))
		}
		require.NoError(t, cluster.RestartNode(node))
	}
	forceRecovery(t, cluster, 0)
	require.NoError(t, cluster.WaitUntilReady(t.Context(), 0, 1, 2))
}

func TestStandbyOutlastsForcedRecoveriesOfBothClusters(t *testing.T) {
	t.Parallel()
	source, follower := clustertest.Start(t, localcluster.Config{PartitionCount: 2}), clustertest.Start(t, localcluster.Config{PartitionCount: 3})
	runCommand := func(arguments ...string) string {
		output, err := exec.Command(clustertest.BuildBinary(t), append(arguments, "--endpoints", strings.Join(follower.GRPCEndpoints(), ","))...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	var cursors []string
	copyAppend := func() {
		store := connectToNode(t, source, 0)
		result, err := store.Append(t.Context(), newAppend(formatName("key", len(cursors)), "seat"))
		require.NoError(t, err)
		cursors = append(cursors, store.NewCursor(result.LastPosition))
		waitUntil(t, "the standby has the append", func() bool { return getStatus(t, follower, 2).Position == result.LastPosition })
	}
	runCommand("standby", "start", "--source-endpoints", strings.Join(source.GRPCEndpoints(), ","))
	copyAppend()
	recoverFromOneDisk(t, source)
	copyAppend()
	recoverFromOneDisk(t, follower)
	copyAppend()
	require.Regexp(t, fmt.Sprintf(`Standby of +%s at`, getStatus(t, source, 0).ClusterID), runCommand("status"))

	require.Contains(t, runCommand("standby", "promote"), "Nothing was lost")
	_, err := connectToNode(t, source, 0).Append(t.Context(), newAppend("refused", "seat"))
	require.Equal(t, dcb.CodeReadOnly, dcb.GetCode(err))
	promoted := connectToNode(t, follower, 0)
	_, err = promoted.Append(t.Context(), newAppend("promoted", "seat"))
	require.NoError(t, err)
	for index, cursor := range cursors {
		update, err := getFirstUpdate(t, promoted, client.SubscribeRequest{Cursor: cursor})
		require.NoError(t, err)
		require.EqualValues(t, index+2, update.Events[0].Position)
	}
}
