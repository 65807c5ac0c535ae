package endtoend

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

func getFirstUpdate(t *testing.T, store *client.Client, request client.SubscribeRequest) (update dcb.Update, err error) {
	for update, err = range store.Subscribe(t.Context(), request) {
		break
	}
	return update, err
}

func forceRecovery(t *testing.T, cluster *localcluster.Cluster, node int) {
	waitUntil(t, "the voter accepts the forced recovery", func() bool { return cluster.NewAdminClient(node).RecoverSequencer(t.Context()) == nil })
}

func TestPositionsOfALostHistoryAreRefused(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, localcluster.Config{PartitionCount: 2}), t.Context()
	old := connectToNode(t, cluster, 0)
	_, err := old.Append(ctx, newAppend("kept", "seat"))
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntilReady(ctx, 2))
	require.NoError(t, cluster.StopNode(2))
	lost, err := old.Append(ctx, newAppend("lost", "seat", "seat"))
	require.NoError(t, err)
	backupDirectory := t.TempDir()
	_, err = (&backup.Store{Client: old}).WriteBackup(ctx, backupDirectory)
	require.NoError(t, err)
	for node := range 2 {
		require.NoError(t, cluster.KillNode(node))
		require.NoError(t, os.RemoveAll(cluster.Nodes()[node].DataDirectory))
	}
	for node := range 3 {
		require.NoError(t, cluster.RestartNode(node))
	}
	forceRecovery(t, cluster, 0)
	require.NoError(t, cluster.WaitUntilReady(ctx, 0, 1, 2))
	store := connectToNode(t, cluster, 0)
	written, err := store.Append(ctx, newAppend("new", "seat", "seat"))
	require.NoError(t, err)
	require.Equal(t, lost.LastPosition, written.LastPosition)
	status, err := store.Status(ctx)
	require.NoError(t, err)
	require.Equal(t, dcb.Histories{{ClusterID: old.ClusterID(), ForkPosition: 1}}, status.Histories)

	request := newAppend("stale", "seat")
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: newTagQuery("seat"), After: lost.LastPosition}
	_, err = old.Append(ctx, request)
	require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err), err)
	_, err = getFirstUpdate(t, store, client.SubscribeRequest{Cursor: old.NewCursor(lost.LastPosition)})
	require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err), err)
	_, err = getFirstUpdate(t, store, client.SubscribeRequest{After: lost.LastPosition})
	require.ErrorContains(t, err, "is the bare position 3")
	_, err = (&backup.Store{Client: store}).WriteBackup(ctx, backupDirectory)
	require.ErrorContains(t, err, "differ at position 3")

	update, err := getFirstUpdate(t, store, client.SubscribeRequest{Cursor: old.NewCursor(1)})
	require.NoError(t, err)
	require.Equal(t, "new", update.Events[0].Type)
	configured := connectClient(t, client.Config{Endpoints: cluster.GRPCEndpoints(), ClusterID: store.ClusterID()})
	_, err = getFirstUpdate(t, configured, client.SubscribeRequest{After: written.LastPosition})
	require.NoError(t, err)
}

// The running node must restart for the new history, and then not wait for the lost voter itself.
func TestRunningNodeEntersANewHistoryWithoutTheLostVoter(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{PartitionCount: 2})
	old := connectToNode(t, cluster, 0)
	requireSingleCommit(t, old, newAppend("before", "seat"))
	waitForUpdate := subscribeUntilCaughtUp(t, old)
	require.NoError(t, cluster.KillNode(2))
	require.NoError(t, cluster.KillNode(1))
	require.NoError(t, cluster.RestartNode(1))
	forceRecovery(t, cluster, 1)
	_, err := waitForUpdate()
	require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err), err)
	store := connectToNode(t, cluster, 0)
	requireSingleCommit(t, store, newAppend("after", "seat"))
	requireCopyCount(t, store, newAppend("before", "seat"), 1)
}

func TestRestoredClusterTakesCursorsButNoBarePositions(t *testing.T) {
	t.Parallel()
	startStore := func() (*client.Client, string) {
		address := startStandalone(t, newStandaloneConfig(t)).Info().GRPCAddress
		return connectClient(t, client.Config{Endpoints: []string{address}}), address
	}
	old, oldAddress := startStore()
	restored, _ := startStore()
	directory, ctx := t.TempDir(), t.Context()
	kept := requireFirstCommit(t, oldAddress, newAppend("kept", "seat"))
	require.EqualValues(t, 1, kept.LastPosition)
	kept, err := old.Append(ctx, newAppend("kept", "seat"))
	require.NoError(t, err)
	require.True(t, kept.Duplicate)
	requireCopyCount(t, old, newAppend("kept", "seat"), 1)
	_, err = (&backup.Store{Client: old}).WriteBackup(ctx, directory)
	require.NoError(t, err)
	_, err = (&backup.Store{Client: restored}).RestoreBackup(ctx, directory, backup.RestoreOptions{})
	require.NoError(t, err)
	requireSingleCommit(t, restored, newAppend("new", "seat"))

	_, err = getFirstUpdate(t, restored, client.SubscribeRequest{After: 1})
	require.ErrorContains(t, err, "is the bare position 1")
	update, err := getFirstUpdate(t, restored, client.SubscribeRequest{Cursor: old.NewCursor(1)})
	require.NoError(t, err)
	require.Equal(t, restored.NewCursor(2), update.Cursor)
	_, err = getFirstUpdate(t, restored, client.SubscribeRequest{Cursor: update.Cursor})
	require.NoError(t, err)
}
