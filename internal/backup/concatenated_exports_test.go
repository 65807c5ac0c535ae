package backup

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestConcatenatedExportsMustNotSkipOrReorderEvents(t *testing.T) {
	source, target := startStore(t), startStore(t)
	var exports [3]string
	for index := range exports {
		appendShowEvents(t, source, 1)
		exports[index] = exportText(t, source, uint64(index))
	}
	for _, lines := range []string{exports[0] + exports[2], exports[1] + exports[0]} {
		_, err := importText(t, target, lines, ImportOptions{})
		require.ErrorContains(t, err, "does not continue the earlier lines")
	}
	requireImport(t, target, exports[0]+exports[1]+exports[0]+exports[2], ImportOptions{}, Summary{EventCount: 3, SkippedCount: 1, Position: 3})
	requireImport(t, startStore(t), exports[0]+exports[2], ImportOptions{AllowsPartial: true}, Summary{EventCount: 2, Position: 2})
}

// exportNewAppend appends three events to store, and returns their export.
func exportNewAppend(t *testing.T, store *Store) string {
	t.Helper()
	state, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	appendShowEvents(t, store, 3)
	return exportText(t, store, state.Head)
}

func startRestoredCopy(t *testing.T, source *Store, options RestoreOptions) *Store {
	t.Helper()
	restored, path := startStore(t), t.TempDir()
	writeTestBackup(t, source, path)
	restoreTestBackup(t, restored, path, options)
	return restored
}

func requireContinuity(t *testing.T, exports ...string) {
	t.Helper()
	require.NoError(t, validateText(t, strings.Join(exports, ""), ImportOptions{}))
}

func requireDiscontinuity(t *testing.T, exports ...string) {
	t.Helper()
	require.ErrorContains(t, validateText(t, strings.Join(exports, ""), ImportOptions{}), "does not continue")
	require.NoError(t, validateText(t, strings.Join(exports, ""), ImportOptions{AllowsPartial: true}))
}

// In the following tests, the name of an export ends with its first position.

func TestExportOfEventsThatARestoreDiscardedFillsNoGap(t *testing.T) {
	for _, options := range []RestoreOptions{{}, {IsComplete: true}} {
		source := startStore(t)
		source1 := exportNewAppend(t, source)
		restored := startRestoredCopy(t, source, options)
		discarded4, restored4, restored7 := exportNewAppend(t, source), exportNewAppend(t, restored), exportNewAppend(t, restored)
		requireDiscontinuity(t, source1, discarded4, restored7)
		requireDiscontinuity(t, discarded4, restored7)
		requireDiscontinuity(t, source1, discarded4, restored4, restored7)
		requireDiscontinuity(t, source1, discarded4, exportText(t, restored, 0))
		requireDiscontinuity(t, restored4, source1)
		requireContinuity(t, source1, restored4, source1, restored7)
		// The second restore inherits the shared position 3, although it discards nothing.
		successor10 := exportNewAppend(t, startRestoredCopy(t, restored, options))
		requireDiscontinuity(t, source1, discarded4, exportNewAppend(t, source), successor10)
		requireImport(t, startStore(t), source1+restored4+restored7+successor10, ImportOptions{}, Summary{EventCount: 12, Position: 12})
	}
}

func TestExportsMustContinueAcrossACompleteRestore(t *testing.T) {
	source := startStore(t)
	source1, source4 := exportNewAppend(t, source), exportNewAppend(t, source)
	restored := startRestoredCopy(t, source, RestoreOptions{IsComplete: true})
	restored7, unrelated1 := exportNewAppend(t, restored), exportNewAppend(t, startStore(t))
	requireDiscontinuity(t, source1, restored7)
	requireDiscontinuity(t, source1, unrelated1, restored7)
	requireDiscontinuity(t, source1, unrelated1)
	requireContinuity(t, source1, source4, restored7)
	requireContinuity(t, exportText(t, source, 0), exportText(t, restored, 3))
	requireContinuity(t, source4, exportText(t, restored, 3))
	requireImport(t, startStore(t), source1+restored7, ImportOptions{AllowsPartial: true}, Summary{EventCount: 6, Position: 6})
}

func TestExportsMustBeInOrderAcrossACompleteRestore(t *testing.T) {
	source := startStore(t)
	source1, source4 := exportNewAppend(t, source), exportNewAppend(t, source)
	restored := startRestoredCopy(t, source, RestoreOptions{IsComplete: true})
	restored7 := exportNewAppend(t, restored)
	requireDiscontinuity(t, restored7, source1, source4)
	requireDiscontinuity(t, restored7, source4)
	requireContinuity(t, source1, exportText(t, restored, 0))
}

func TestExportsOfEarlierReleasesContinueOnlyUnderOneClusterID(t *testing.T) {
	const fourthRelease = `{"type":"Sold","position":%d,"export":{"after":%d,"through":%[1]d}}` + "\n"
	const fifthRelease = `{"type":"Sold","position":%d,"export":{"after":%d,"through":%[1]d,"version":2,"clusterId":%[3]q,"sharedPosition":1,"firstHash":"7","afterHash":"8"}}` + "\n"
	requireContinuity(t, fmt.Sprintf(fifthRelease, 1, 0, "a"), fmt.Sprintf(fifthRelease, 2, 1, "a"))
	requireDiscontinuity(t, fmt.Sprintf(fifthRelease, 1, 0, "a"), fmt.Sprintf(fifthRelease, 2, 1, "b"))
	requireDiscontinuity(t, fmt.Sprintf(fourthRelease, 1, 0), fmt.Sprintf(fifthRelease, 2, 1, "a"))
	requireDiscontinuity(t, fmt.Sprintf(fourthRelease, 1, 0), fmt.Sprintf(fourthRelease, 2, 1))
}

// convertToReadOutput removes the fields of an export that `tagstore read` omits.
func convertToReadOutput(exported string) string {
	return markEnd(regexp.MustCompile(`"idempotencyKey":.*?,"type"`).ReplaceAllString(exported, `"type"`))
}

func TestImportsWithPositionsMustContinueOneHistory(t *testing.T) {
	source, options := startStore(t), ImportOptions{KeepsPositions: true}
	source1 := exportNewAppend(t, source)
	restored := startRestoredCopy(t, source, RestoreOptions{})
	discarded4, restored4, restored7 := exportNewAppend(t, source), exportNewAppend(t, restored), exportNewAppend(t, restored)
	importSeparately := func(files ...string) *Store {
		target := startStore(t)
		for _, file := range files {
			_, err := importText(t, target, file, options)
			require.NoError(t, err)
		}
		return target
	}
	const refusal = "the store is not known to have the events of its source beyond position "
	requireHistories(t, importSeparately(source1, restored4, restored7), newHistory(source, 3), newHistory(restored, 9))

	joined := importSeparately(source1, discarded4)
	requireRefusedImport(t, joined, restored7, options, refusal+"3")
	requireRefusedImport(t, joined, convertToReadOutput(restored7), options, refusal+"0")
	requireImport(t, joined, restored7, ImportOptions{KeepsPositions: true, AllowsPartial: true}, Summary{EventCount: 3, Position: 9})
	requireHistories(t, joined, newHistory(source, 6), dcb.History{})

	unnamed := importSeparately(convertToReadOutput(source1))
	requireRefusedImport(t, unnamed, discarded4, options, refusal+"0")
	requireImport(t, unnamed, convertToReadOutput(source1+discarded4), options, Summary{EventCount: 3, SkippedCount: 3, Position: 6})
	requireRefusedImport(t, unnamed, restored7, options, refusal+"0")
	for _, later := range []string{restored7, convertToReadOutput(restored7)} {
		require.ErrorContains(t, validateText(t, convertToReadOutput(source1+discarded4)+later, options), "does not continue")
	}
}

func TestOutputsOfReadContinueByTheirHistoryID(t *testing.T) {
	formatOutput := func(first int, historyIDs ...string) (lines string) {
		for index, id := range historyIDs {
			nextID := historyIDs[min(index+1, len(historyIDs)-1)]
			lines += fmt.Sprintf(`{"position":%d,"timestamp":"2024-01-01T12:00:00Z","historyId":%q,"nextHistoryId":%q,"type":"Sold"}`+"\n", first+index, id, nextID)
		}
		return markEnd(lines)
	}
	store, options := startStore(t), ImportOptions{KeepsPositions: true}
	interrupted := strings.SplitAfter(formatOutput(1, "source", "source"), "\n")[0]
	requireRefusedImport(t, store, interrupted+formatOutput(2, "restored"), options, "line 2: position 2 does not continue")
	requireImport(t, store, formatOutput(1, "source", "restored"), options, Summary{EventCount: 2, Position: 2})
	requireRefusedImport(t, store, formatOutput(3, "source"), options, "beyond position 1")
	requireRefusedImport(t, store, formatOutput(3, "restored")+formatOutput(4, "source"), options, "line 2: position 4 does not continue")
	requireImport(t, store, formatOutput(3, "restored")+formatOutput(4, "restored"), options, Summary{EventCount: 2, Position: 4})
	requireHistories(t, store, dcb.History{ClusterID: "source", ForkPosition: 1}, dcb.History{ClusterID: "restored", ForkPosition: 4})
}
