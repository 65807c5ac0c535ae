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
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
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
	require.Regexp(t, fmt.Sprintf(`Standby of +%s at`, getStatus(t, source, 0).ClusterID),
		runStatusCommand(t, clustertest.BuildBinary(t), "--endpoints="+strings.Join(follower.GRPCEndpoints(), ",")))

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

func TestRecoveredStandbyKeepsItsOwnStandbyAndEndsItsPromotion(t *testing.T) {
	t.Parallel()
	ctx, single := t.Context(), localcluster.Config{NodeCount: 1, PartitionCount: 1}
	source, middle, last := clustertest.Start(t, single), clustertest.Start(t, localcluster.Config{PartitionCount: 2}), clustertest.Start(t, single)
	middleConfig, sourceLink := client.Config{Endpoints: middle.GRPCEndpoints()}, protocol.SourceLink{Endpoints: source.GRPCEndpoints()}
	_, err := standby.Start(ctx, middleConfig, sourceLink)
	require.NoError(t, err)
	formerID, err := standby.Start(ctx, client.Config{Endpoints: last.GRPCEndpoints()}, protocol.SourceLink{Endpoints: middle.GRPCEndpoints()})
	require.NoError(t, err)
	store := connectToNode(t, source, 0)
	connection, err := store.Connection(sourceLink.Endpoints[0])
	require.NoError(t, err)
	service := tagstorev1.NewBackupClient(connection)
	interruptPromotion := func() {
		state, err := service.GetRestoreState(ctx, &tagstorev1.GetRestoreStateRequest{})
		require.NoError(t, err)
		_, err = service.ChangeStandbyState(ctx, &tagstorev1.ChangeStandbyStateRequest{
			ExpectedVersion: state.Version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_SET_SUCCESSOR, ClusterId: formerID,
		})
		require.NoError(t, err)
	}
	interruptPromotion()
	recoverFromOneDisk(t, middle)

	require.NoError(t, standby.CancelPromotion(ctx, &middleConfig, sourceLink))
	_, err = store.Append(ctx, newAppend("key", "seat"))
	require.NoError(t, err)
	waitUntil(t, "the last standby has the append", func() bool { return getStatus(t, last, 0).Position == 1 })
	interruptPromotion()
	promotion, err := standby.Promote(ctx, middleConfig, standby.PromoteOptions{})
	require.NoError(t, err)
	require.True(t, promotion.IsComplete)
}
