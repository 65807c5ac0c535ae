package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An earlier release would rewrite the manifest without its shared position, or restore without it.
func TestOnlyAManifestWithAForkExcludesEarlierReleases(t *testing.T) {
	first, second, path := startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, first, 10)
	for index, source := range []*Store{first, second} {
		writeTestBackup(t, source, path)
		d, err := openBackup(path, 0)
		require.NoError(t, err)
		require.Equal(t, index+1, d.FormatVersion)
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
	_, err = store.writeAppends(t.Context(), write.state.Version, 1, func(emit func(*storedAppend) error) error { return emit(appends[0]) })
	require.NoError(t, err)
	requireImport(t, store, lines, ImportOptions{AllowsPartial: true}, Summary{EventCount: 1, SkippedCount: 1, Position: 2})
	require.Len(t, readEvents(t, store.Client), 2)
}

// The TypeScript client of the fourth release keeps the first shared position that it receives.
func TestProvisionalSharedPositionHasItsOwnHeader(t *testing.T) {
	source, target, path := startStore(t), startRestartableNode(t), t.TempDir()
	appendShowEvents(t, source, 10)
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target.Store, path, RestoreOptions{StaysOffline: true})
	require.NoError(t, target.running.Stop()) // A running node's map may lag.
	target.startNode()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+target.running.Info().HTTPAddress+"/v1/count", strings.NewReader("{}"))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Empty(t, response.Header.Get(dcb.SharedPositionHeader))
	require.Equal(t, "0", response.Header.Get("Tagstore-Provisional-Shared-Position"))
}

// writeReleasedBackup writes the manifest of the fourth release, which names neither the source nor its fork.
func writeReleasedBackup(t *testing.T, source *Store, path string) {
	writeTestBackup(t, source, path)
	d, err := openBackup(path, 0)
	require.NoError(t, err)
	d.FormatVersion, d.ClusterID, d.SharedPosition = formatVersion, "", nil
	require.NoError(t, d.writeManifest())
}

func TestCopyOfAnEarlierReleaseSharesNoPosition(t *testing.T) {
	first, second, path := startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, first, 10)
	writeTestBackup(t, first, path)
	restoreTestBackup(t, second, path, RestoreOptions{})
	appendShowEvents(t, second, 20)
	writeReleasedBackup(t, second, path)

	imported, releasedExport := startRestartableNode(t), regexp.MustCompile(`("through":\d+)[^}]*`).ReplaceAllString(exportText(t, second, 0), "$1")
	requireImport(t, imported.Store, releasedExport, ImportOptions{KeepsPositions: true}, Summary{EventCount: 30, Position: 30})
	imported.requireLastBarePosition(0)

	restored, continued := startRestartableNode(t), startRestartableNode(t)
	restoreTestBackup(t, restored.Store, path, RestoreOptions{})
	restored.requireLastBarePosition(0)
	writeTestBackup(t, restored.Store, path)
	restoreTestBackup(t, continued.Store, path, RestoreOptions{IsComplete: true})
	continued.requireLastBarePosition(0)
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
		target.requireNoFork()
	}
	target := startRestartableNode(t)
	restoreTestBackup(t, target.Store, releasedPath, RestoreOptions{})
	restoreTestBackup(t, target.Store, path, RestoreOptions{})
	require.NoError(t, target.running.Stop()) // A running node's map may lag.
	target.startNode()
	target.requireLastBarePosition(10)
}

// releasedBackupService answers GetRestoreState as an empty cluster of the fourth release does.
type releasedBackupService struct {
	tagstorev1.UnimplementedBackupServer
}

func (releasedBackupService) GetRestoreState(context.Context, *tagstorev1.GetRestoreStateRequest) (*tagstorev1.RestoreState, error) {
	return &tagstorev1.RestoreState{}, nil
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

func TestRestoreRefusesAClusterOfTheFourthRelease(t *testing.T) {
	_, err := startStoreWithService(t, releasedBackupService{}).newExclusiveWrite(t.Context())
	require.ErrorContains(t, err, "the cluster runs an earlier release")
}

func TestRestoreByACommandOfTheFourthReleaseSharesNoPosition(t *testing.T) {
	target := startRestartableNode(t)
	write, err := target.newExclusiveWrite(t.Context())
	require.NoError(t, err)
	require.NoError(t, write.beginWrite(t.Context(), 1, nil))
	_, err = target.writeAppends(t.Context(), write.state.Version, 1, func(emit func(*storedAppend) error) error { return emit(newStoredAppend(1, "key-1", "Sold")) })
	require.NoError(t, err)
	require.NoError(t, write.changeState(t.Context(), &tagstorev1.ChangeRestoreStateRequest{InheritsPositions: true}))
	target.requireLastBarePosition(0)
}
