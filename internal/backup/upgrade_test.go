package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An earlier release would rewrite the manifest without its histories, or restore without them.
func TestOnlyAManifestWithAForkExcludesEarlierReleases(t *testing.T) {
	first, second, path := startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, first, 10)
	for index, source := range []*Store{first, second} {
		writeTestBackup(t, source, path)
		d, err := openBackup(path, 0)
		require.NoError(t, err)
		require.Equal(t, []int{1, 3}[index], d.FormatVersion)
		restoreTestBackup(t, second, path, RestoreOptions{})
	}
}

func TestImportThatTheFourthReleaseBeganResumes(t *testing.T) {
	store, lines := startStore(t), formatLines(timedLine, 1, 2)
	appends, digest := []*storedAppend{newStoredAppend(0, "key-1", "Sold"), newStoredAppend(0, "key-2", "Sold")}, sha256.New()
	for _, stored := range appends {
		stored.TimestampUnixMicros = 0
		digest.Write(protocol.EncodeRecord(stored.IdempotencyKey, stored.ToDCB().Events))
	}
	write, err := store.newExclusiveWrite(t.Context())
	require.NoError(t, err)
	require.NoError(t, write.beginWrite(t.Context(), binary.BigEndian.Uint64(digest.Sum(nil))<<2|2, nil))
	_, err = store.writeAppends(t.Context(), writeFence{restoreVersion: write.state.Version}, 1, func(emit func(*storedAppend) error) error { return emit(appends[0]) })
	require.NoError(t, err)
	requireImport(t, store, lines, ImportOptions{AllowsPartial: true}, Summary{EventCount: 1, SkippedCount: 1, Position: 2})
	require.Len(t, readEvents(t, store.Client), 2)
}

// writeReleasedBackup writes the manifest of the fourth release, which names neither the source nor its fork.
func writeReleasedBackup(t *testing.T, source *Store, path string) {
	writeTestBackup(t, source, path)
	d, err := openBackup(path, 0)
	require.NoError(t, err)
	d.origin = origin{}
	require.NoError(t, d.writeManifest())
}

func TestCopyOfAnEarlierReleaseSharesNoPosition(t *testing.T) {
	first, second, path := startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, first, 10)
	writeTestBackup(t, first, path)
	restoreTestBackup(t, second, path, RestoreOptions{})
	appendShowEvents(t, second, 20)
	writeReleasedBackup(t, second, path)

	imported, releasedExport := startRestartableNode(t), regexp.MustCompile(`,"version":.*?},"type"`).ReplaceAllString(exportText(t, second, 0), `},"type"`)
	requireImport(t, imported.Store, releasedExport, ImportOptions{KeepsPositions: true}, Summary{EventCount: 30, Position: 30})
	requireHistories(t, imported.Store, dcb.History{})

	restored, continued := startRestartableNode(t), startRestartableNode(t)
	restoreTestBackup(t, restored.Store, path, RestoreOptions{})
	requireHistories(t, restored.Store, dcb.History{})
	appendShowEvents(t, restored.Store, 30)
	writeTestBackup(t, restored.Store, path)
	restoreTestBackup(t, continued.Store, path, RestoreOptions{IsComplete: true})
	requireHistories(t, continued.Store, dcb.History{}, newCompleteHistory(restored.Store, 60))
}

func TestLaterRestoreReplacesAnUnknownFork(t *testing.T) {
	source, releasedPath, path := startStore(t), t.TempDir(), t.TempDir()
	appendShowEvents(t, source, 10)
	writeReleasedBackup(t, source, releasedPath)
	writeTestBackup(t, source, path)
	for _, firstOptions := range []RestoreOptions{{}, {StaysOffline: true}} {
		target := startRestartableNode(t)
		restoreTestBackup(t, target.Store, releasedPath, firstOptions)
		restoreTestBackup(t, target.Store, releasedPath, RestoreOptions{IsComplete: true})
		requireHistories(t, target.Store)
	}
	target := startRestartableNode(t)
	restoreTestBackup(t, target.Store, releasedPath, RestoreOptions{})
	restoreTestBackup(t, target.Store, path, RestoreOptions{})
	requireHistories(t, target.Store, newHistory(source, 10))
}

func TestSharedPositionOfTheFifthReleaseBecomesAHistory(t *testing.T) {
	source, restored, path := startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, source, 10)
	d := writeTestBackup(t, source, path)
	d.SharedPosition = new(uint64(4))
	require.NoError(t, d.writeManifest())
	restoreTestBackup(t, restored, path, RestoreOptions{IsComplete: true})
	requireHistories(t, restored, dcb.History{ForkPosition: 4}, newCompleteHistory(source, 10))

	imported, exported := startStore(t), strings.ReplaceAll(exportText(t, source, 0), `"clusterId"`, `"sharedPosition":4,"clusterId"`)
	requireImport(t, imported, exported, ImportOptions{}, Summary{EventCount: 10, Position: 10})
	requireHistories(t, imported, dcb.History{})
}

// releasedBackupService answers GetRestoreState as an empty cluster of the fifth release does.
type releasedBackupService struct {
	tagstorev1.UnimplementedBackupServer
}

func (releasedBackupService) GetRestoreState(context.Context, *tagstorev1.GetRestoreStateRequest) (*tagstorev1.RestoreState, error) {
	return &tagstorev1.RestoreState{ClusterId: "released"}, nil
}

// startStoreWithService returns a Store whose calls of the Backup service go to service, until one has a transient error.
func startStoreWithService(t *testing.T, service tagstorev1.BackupServer) *Store {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	tagstorev1.RegisterBackupServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	store := startStore(t)
	store.Endpoints = []string{listener.Addr().String()}
	store.gatewayIndex.Store(1) // An odd index selects Endpoints.
	return store
}

func TestRestoreRefusesAClusterOfAnEarlierRelease(t *testing.T) {
	_, err := startStoreWithService(t, releasedBackupService{}).newExclusiveWrite(t.Context())
	require.ErrorContains(t, err, "the cluster runs an earlier release")
}

func TestCancellationOfARestoreThatAnEarlierReleaseBeganRecordsAHistory(t *testing.T) {
	target := startRestartableNode(t)
	write, err := target.newExclusiveWrite(t.Context())
	require.NoError(t, err)
	require.NoError(t, write.beginWrite(t.Context(), 1, nil))
	_, err = target.writeAppends(t.Context(), writeFence{restoreVersion: write.state.Version}, 1, func(emit func(*storedAppend) error) error { return emit(newStoredAppend(1, "key-1", "Sold")) })
	require.NoError(t, err)
	_, err = target.CancelRestore(t.Context())
	require.NoError(t, err)
	requireHistories(t, target.Store, dcb.History{})
}
