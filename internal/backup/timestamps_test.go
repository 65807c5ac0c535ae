package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// writeBackupAheadOfTheClock returns a store whose last timestamp is ahead, as after a leader with a wrong clock.
func writeBackupAheadOfTheClock(t *testing.T) (source *Store, path string) {
	source, path = startStore(t), t.TempDir()
	line := fmt.Sprintf(`{"position":1,"timestamp":%q,"type":"Sold"}`, time.Now().Add(maxClockSkew).Format(time.RFC3339))
	requireImport(t, source, line, ImportOptions{KeepsPositions: true}, Summary{EventCount: 1, Position: 1})
	appendShowEvents(t, source, 1)
	writeTestBackup(t, source, path)
	return source, path
}

func startRestoredStore(t *testing.T, path string, options RestoreOptions) *Store {
	restored := startStore(t)
	restoreTestBackup(t, restored, path, options)
	return restored
}

func checkNextTimestampsDiffer(t *testing.T, first, second *Store) error {
	appendShowEvents(t, first, 1)
	appendShowEvents(t, second, 1)
	if event := readEvents(t, first.Client)[2]; event.Timestamp.Equal(readEvents(t, second.Client)[2].Timestamp) {
		return fmt.Errorf("both histories have position %d with timestamp %v", event.Position, event.Timestamp)
	}
	return nil
}

func TestRestoredClusterRepeatsNoTimestampThatIsAheadOfItsClock(t *testing.T) {
	source, path := writeBackupAheadOfTheClock(t)
	require.NoError(t, checkNextTimestampsDiffer(t, source, startRestoredStore(t, path, RestoreOptions{})))
}

func TestTwoRestoresOfOneBackupAheadOfTheClockRepeatNoTimestamp(t *testing.T) {
	_, path := writeBackupAheadOfTheClock(t)
	for _, options := range []RestoreOptions{{}, {IsComplete: true}} {
		require.NoError(t, checkNextTimestampsDiffer(t, startRestoredStore(t, path, options), startRestoredStore(t, path, options)))
	}
}

func TestRestoredClusterRepeatsNoTimestampOfALostImport(t *testing.T) {
	source, path := writeBackupAheadOfTheClock(t)
	requireImport(t, source, `{"type":"Sold"}`, ImportOptions{}, Summary{EventCount: 1, Position: 3})
	require.NoError(t, checkNextTimestampsDiffer(t, source, startRestoredStore(t, path, RestoreOptions{})))
}

func TestHistoryIDSurvivesRestoresAndDiffersBetweenCopies(t *testing.T) {
	source, firstPath, secondPath := startStore(t), t.TempDir(), t.TempDir()
	appendShowEvents(t, source, 2)
	writeTestBackup(t, source, firstPath)
	child, sibling := startRestoredStore(t, firstPath, RestoreOptions{}), startRestoredStore(t, firstPath, RestoreOptions{IsComplete: true})
	for _, store := range []*Store{source, child, sibling} {
		appendShowEvents(t, store, 1)
	}
	writeTestBackup(t, child, secondPath)
	grandchild, imported := startRestoredStore(t, secondPath, RestoreOptions{}), startStore(t)
	requireImport(t, imported, exportText(t, child, 0), ImportOptions{KeepsPositions: true}, Summary{EventCount: 3, Position: 3})

	for store, committers := range map[*Store][]*Store{
		source: {source, source, source}, sibling: {source, source, sibling}, child: {source, source, child},
		grandchild: {source, source, child, grandchild}, imported: {source, source, child, imported},
	} {
		if len(committers) == 4 {
			appendShowEvents(t, store, 1)
		}
		var expected, delivered []string
		for _, committer := range committers {
			expected = append(expected, committer.Client.ClusterID())
		}
		for update, err := range store.Client.Subscribe(t.Context(), dcb.SubscribeRequest{}) {
			require.NoError(t, err)
			for _, event := range update.Events {
				delivered = append(delivered, event.HistoryID)
			}
			if len(delivered) >= len(expected) {
				break
			}
		}
		require.Equal(t, expected, delivered)
	}
}

func TestExportThatIsFarAheadOfTheClockImports(t *testing.T) {
	source, options := startStore(t), ImportOptions{KeepsPositions: true}
	timestamp := time.Now().AddDate(1, 0, 0).Format(time.RFC3339)
	line := fmt.Sprintf(`{"position":1,"timestamp":%q,"type":"Sold"}`, timestamp)
	requireRefusedImport(t, source, line, options, "between 1970 and now")
	line = fmt.Sprintf(`{"position":1,"timestamp":%q,"idempotencyKey":"k","type":"Sold"}`, timestamp)
	requireImport(t, source, line, ImportOptions{KeepsPositions: true, AllowsPartial: true}, Summary{EventCount: 1, Position: 1})
	appendShowEvents(t, source, 1)

	target := startStore(t)
	requireImport(t, target, exportText(t, source, 0), options, Summary{EventCount: 2, Position: 2})
	require.Equal(t, readEvents(t, source.Client), readEvents(t, target.Client))
}
