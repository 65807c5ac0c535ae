package backup

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func appendShowEvents(t *testing.T, store *Store, eventCount int) {
	t.Helper()
	_, err := store.Client.Append(t.Context(), *apitest.NewAppend(eventCount, "show"))
	require.NoError(t, err)
}

func restoreTestBackup(t *testing.T, store *Store, path string, options RestoreOptions) {
	t.Helper()
	_, err := store.RestoreBackup(t.Context(), path, options)
	require.NoError(t, err)
}

// newHistory returns the entry of a cluster that has the events of source through forkPosition.
func newHistory(source *Store, forkPosition uint64) dcb.History {
	return dcb.History{ClusterID: source.Client.ClusterID(), ForkPosition: forkPosition}
}

func newCompleteHistory(source *Store, forkPosition uint64) dcb.History {
	return dcb.History{ClusterID: source.Client.ClusterID(), ForkPosition: forkPosition, IsComplete: true}
}

func requireHistories(t *testing.T, store *Store, expected ...dcb.History) {
	t.Helper()
	state, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(expected), fmt.Sprint(state.Histories.ToDCB()))
}

func TestHistoriesAreInheritedByEveryCopy(t *testing.T) {
	first, second, path := startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, first, 10)
	writeTestBackup(t, first, path)
	restoreTestBackup(t, second, path, RestoreOptions{})
	appendShowEvents(t, second, 20)
	writeTestBackup(t, second, path)
	var exported strings.Builder
	_, err := second.ExportLines(t.Context(), &exported, 0)
	require.NoError(t, err)
	for name, copyStore := range map[string]func(*testing.T, *Store){
		"Restore":         func(t *testing.T, s *Store) { restoreTestBackup(t, s, path, RestoreOptions{}) },
		"CompleteRestore": func(t *testing.T, s *Store) { restoreTestBackup(t, s, path, RestoreOptions{IsComplete: true}) },
		"CanceledRestore": func(t *testing.T, s *Store) {
			restoreTestBackup(t, s, path, RestoreOptions{StaysOffline: true})
			_, err := s.CancelRestore(t.Context())
			require.NoError(t, err)
		},
		"ImportThatHappensToKeepPositions": func(t *testing.T, s *Store) {
			requireImport(t, s, exported.String(), ImportOptions{}, Summary{EventCount: 30, Position: 30})
		},
		"Import": func(t *testing.T, s *Store) {
			_, err := s.ImportLines(t.Context(), strings.NewReader(exported.String()), ImportOptions{KeepsPositions: true})
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			third := startRestartableNode(t)
			copyStore(t, third.Store)
			switch name {
			case "CompleteRestore":
				requireHistories(t, third.Store, newHistory(first, 10), newCompleteHistory(second, 30))
			case "ImportThatHappensToKeepPositions":
				requireHistories(t, third.Store, dcb.History{})
			default:
				requireHistories(t, third.Store, newHistory(first, 10), newHistory(second, 30))
			}
		})
	}
}

func TestRestoreOfAnEmptyBackupForksAtZero(t *testing.T) {
	source, target, path := startStore(t), startRestartableNode(t), t.TempDir()
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target.Store, path, RestoreOptions{})
	require.NoError(t, target.running.Stop())
	target.startNode()
	requireHistories(t, target.Store, newHistory(source, 0))
}

func TestImportOfAnEmptyExportForksAtZero(t *testing.T) {
	target := startRestartableNode(t)
	requireImport(t, target.Store, exportText(t, startStore(t), 0), ImportOptions{KeepsPositions: true}, Summary{})
	requireHistories(t, target.Store, dcb.History{})
}

// The manifest of an earlier release does not name its source.
func TestRestoreWithoutASourceIDForksOnlyACopy(t *testing.T) {
	source, target, path := startRestartableNode(t), startRestartableNode(t), t.TempDir()
	appendShowEvents(t, source.Store, 10)
	writeTestBackup(t, source.Store, path)
	d, err := openBackup(path, 0)
	require.NoError(t, err)
	d.ClusterID = ""
	require.NoError(t, d.writeManifest())
	restoreTestBackup(t, source.Store, path, RestoreOptions{})
	requireHistories(t, source.Store)
	restoreTestBackup(t, target.Store, path, RestoreOptions{IsComplete: true})
	restoreTestBackup(t, target.Store, path, RestoreOptions{})
	requireHistories(t, target.Store, dcb.History{})
}

func TestImportWithPositionsCorrectsACompleteRestore(t *testing.T) {
	source, path := startRestartableNode(t), t.TempDir()
	appendShowEvents(t, source.Store, 10)
	writeTestBackup(t, source.Store, path)
	target, exported := startRestartableNode(t), exportText(t, source.Store, 0)
	restoreTestBackup(t, target.Store, path, RestoreOptions{IsComplete: true})
	for _, store := range []*Store{target.Store, source.Store} {
		_, err := importText(t, store, exported, ImportOptions{KeepsPositions: true})
		require.NoError(t, err)
	}
	requireHistories(t, target.Store, newHistory(source.Store, 10))
	requireHistories(t, source.Store)
}

func TestImportOfTheStoresOwnExportChangesNothing(t *testing.T) {
	source := startRestartableNode(t)
	requireImport(t, source.Store, `{"type":"Sold"}`, ImportOptions{}, Summary{EventCount: 1, Position: 1})
	requireImport(t, source.Store, exportText(t, source.Store, 0), ImportOptions{KeepsPositions: true}, Summary{SkippedCount: 1, Position: 1})
	requireImport(t, source.Store, exportText(t, source.Store, 1), ImportOptions{KeepsPositions: true}, Summary{Position: 1})
	requireHistories(t, source.Store)
}

func TestOutputOfReadSharesNoPosition(t *testing.T) {
	const lines = `{"position":1,"timestamp":"2026-01-01T00:00:00Z","type":"Sold","nextPosition":2}
{"position":2,"timestamp":"2026-01-01T00:00:00Z","type":"Sold"}`
	imported := startRestartableNode(t)
	requireImport(t, imported.Store, lines, ImportOptions{KeepsPositions: true}, Summary{EventCount: 2, Position: 2})
	requireHistories(t, imported.Store, dcb.History{})
}

// Neither the output of an earlier release's read nor one of a single line has nextPosition.
func TestOutputOfReadWithoutNextPositionSharesNoPosition(t *testing.T) {
	imported := startRestartableNode(t)
	requireImport(t, imported.Store, `{"position":1,"timestamp":"2026-01-01T00:00:00Z","type":"Sold"}`, ImportOptions{KeepsPositions: true}, Summary{EventCount: 1, Position: 1})
	requireHistories(t, imported.Store, dcb.History{})
}

func TestOutputOfReadAfterAnExportSharesNoPosition(t *testing.T) {
	source, imported := startStore(t), startRestartableNode(t)
	appendShowEvents(t, source, 1)
	lines := exportText(t, source, 0) + fmt.Sprintf(`{"position":2,"timestamp":%q,"type":"Sold","nextPosition":3}
{"position":3,"timestamp":%[1]q,"type":"Sold"}`, time.Now().Add(time.Minute).Format(time.RFC3339))
	requireRefusedImport(t, imported.Store, lines, ImportOptions{KeepsPositions: true}, "line 2: position 2 does not continue")
	requireImport(t, imported.Store, lines, keepPositions, Summary{EventCount: 3, Position: 3})
	requireHistories(t, imported.Store, dcb.History{})
}

func TestRestoreIntoTheSourceChangesNothing(t *testing.T) {
	for _, eventCount := range []int{0, 10} {
		source, path := startRestartableNode(t), t.TempDir()
		if eventCount > 0 {
			appendShowEvents(t, source.Store, eventCount)
		}
		writeTestBackup(t, source.Store, path)
		for _, options := range []RestoreOptions{{}, {StaysOffline: true}} {
			restoreTestBackup(t, source.Store, path, options)
		}
		requireHistories(t, source.Store)
	}
}

func TestLastRestoreDecidesTheFork(t *testing.T) {
	source, shortPath, longPath := startStore(t), t.TempDir(), t.TempDir()
	appendShowEvents(t, source, 10)
	writeTestBackup(t, source, shortPath)
	appendShowEvents(t, source, 10)
	writeTestBackup(t, source, longPath)
	restoreTwice := func(firstOptions RestoreOptions, path string, options RestoreOptions) *Store {
		target := startStore(t)
		restoreTestBackup(t, target, shortPath, firstOptions)
		restoreTestBackup(t, target, path, options)
		return target
	}
	complete := RestoreOptions{IsComplete: true}
	requireHistories(t, restoreTwice(RestoreOptions{}, longPath, complete), newCompleteHistory(source, 20))
	requireHistories(t, restoreTwice(RestoreOptions{}, shortPath, complete), newCompleteHistory(source, 10))
	requireHistories(t, restoreTwice(complete, shortPath, RestoreOptions{}), newHistory(source, 10))
	requireHistories(t, restoreTwice(RestoreOptions{}, longPath, RestoreOptions{}), newHistory(source, 20))
}

// The subscription retries its first call until the restore has ended. Position 11 is then beyond the head, or names a new event.
func TestSubscriptionThatOutlastsARestoreChecksItsPosition(t *testing.T) {
	source, target, path := startStore(t), startRestartableNode(t), t.TempDir()
	appendShowEvents(t, source, 10)
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target.Store, path, RestoreOptions{StaysOffline: true})
	const subscriberCount = 8
	outcomes := make(chan error, subscriberCount)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range subscriberCount {
		go func() {
			for _, err := range target.Client.Subscribe(ctx, dcb.SubscribeRequest{After: 11}) {
				outcomes <- err
				return
			}
		}()
	}
	target.requireClientsRefused()
	restoreTestBackup(t, target.Store, path, RestoreOptions{})
	appendShowEvents(t, target.Store, 10)
	for range subscriberCount {
		require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(<-outcomes))
	}
}

func TestFencedRestoreDoesNotClaimAnOutage(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	populateStore(t, source.Client, 1, interruptibleCount)
	writeTestBackup(t, source, path)
	var otherError error
	runAtProgress(target, 1, func() { _, otherError = (&Store{Client: target.Client}).CancelRestore(t.Context()) })
	_, err := target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, otherError)
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))
	require.NotContains(t, err.Error(), "refuses clients")
}
