package backup

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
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
		require.ErrorContains(t, err, "does not continue the earlier exports of its cluster")
	}
	requireImport(t, target, exports[0]+exports[1]+exports[0]+exports[2], ImportOptions{}, Summary{EventCount: 3, SkippedCount: 1, Position: 3})
	requireImport(t, startStore(t), exports[0]+exports[2], ImportOptions{AllowsPartial: true}, Summary{EventCount: 2, Position: 2})
}

func checkExports(exports ...exportRange) (err error) {
	var checker exportChecker
	for _, exported := range exports {
		err = errors.Join(err, checker.addExport(exported))
	}
	return err
}

func TestExportsMustContinueAcrossARestoreOrRecovery(t *testing.T) {
	first, second := exportRange{Through: 3, ClusterID: "source"}, exportRange{After: 3, Through: 6, ClusterID: "source"}
	third := exportRange{After: 6, Through: 9, ClusterID: "recovered", SharedPosition: new(uint64(6))}
	require.NoError(t, checkExports(first, second, third))
	require.ErrorContains(t, checkExports(first, third), "does not continue")
	require.ErrorContains(t, checkExports(third, second), "does not continue")
	require.NoError(t, checkExports(first, exportRange{After: 6, Through: 9, ClusterID: "unrelated"}))
	require.NoError(t, checkExports(first, second, third, exportRange{Through: 2, ClusterID: "unrelated"}))
}

func TestExportFromPositionOneMustNotFollowLaterPositionsAcrossARestore(t *testing.T) {
	source := exportRange{Through: 3, ClusterID: "source"}
	restored := exportRange{After: 3, Through: 6, ClusterID: "restored", SharedPosition: new(uint64(3))}
	require.NoError(t, checkExports(source, restored, source))
	require.ErrorContains(t, checkExports(restored, source), "does not continue")
	require.NoError(t, checkExports(exportRange{After: 3, Through: 6, ClusterID: "unrelated"}, source))
}

// exportNewAppend appends three events to store, and returns their export.
func exportNewAppend(t *testing.T, store *Store) string {
	t.Helper()
	state, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	appendShowEvents(t, store, 3)
	// A position beyond the shared one needs the cluster ID.
	pinned, err := client.Connect(t.Context(), client.Config{Endpoints: store.Client.Gateways(), ClusterID: state.ClusterId})
	require.NoError(t, err)
	defer func() { require.NoError(t, pinned.Close()) }()
	return exportText(t, &Store{Client: pinned}, state.Head)
}

func startRestoredCopy(t *testing.T, source *Store, options RestoreOptions) *Store {
	t.Helper()
	restored, path := startStore(t), t.TempDir()
	writeTestBackup(t, source, path)
	restoreTestBackup(t, restored, path, options)
	return restored
}

func parseExports(exports ...string) error {
	return parseLines(strings.NewReader(strings.Join(exports, "")), ImportOptions{}, func(parsedAppend) error { return nil })
}

func requireDiscontinuity(t *testing.T, exports ...string) {
	t.Helper()
	require.ErrorContains(t, parseExports(exports...), "does not continue")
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
		require.NoError(t, parseExports(source1, discarded4, restored4, restored7))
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
	require.NoError(t, parseExports(source1, source4, unrelated1, restored7))
	require.NoError(t, parseExports(exportText(t, source, 0), exportText(t, restored, 3)))
	require.NoError(t, parseExports(source4, exportText(t, restored, 3)))
	requireImport(t, startStore(t), source1+restored7, ImportOptions{AllowsPartial: true}, Summary{EventCount: 6, Position: 6})
}

func TestExportsMustBeInOrderAcrossACompleteRestore(t *testing.T) {
	source := startStore(t)
	source1, source4 := exportNewAppend(t, source), exportNewAppend(t, source)
	restored := startRestoredCopy(t, source, RestoreOptions{IsComplete: true})
	restored7 := exportNewAppend(t, restored)
	requireDiscontinuity(t, restored7, source1, source4)
	requireDiscontinuity(t, restored7, source4)
	require.NoError(t, parseExports(source1, exportText(t, restored, 0)))
}

func TestClustersThatEachCommitAnEqualFirstAppendAreUnrelated(t *testing.T) {
	var exports [2][2]string
	for index := range exports {
		store := startStore(t)
		requireImport(t, store, `{"idempotencyKey":"first","type":"Opened"}`, ImportOptions{}, Summary{EventCount: 1, Position: 1})
		exports[index] = [2]string{exportNewAppend(t, store), exportNewAppend(t, store)}
	}
	require.NoError(t, parseExports(exports[0][1], exports[1][0]))
}

func TestExportMustContinueAnEarlierReleasesExportFromPositionOne(t *testing.T) {
	source, laterFields := startStore(t), regexp.MustCompile(`,"version":[^}]*`)
	released1 := laterFields.ReplaceAllString(exportNewAppend(t, source), "")
	released4 := laterFields.ReplaceAllString(exportNewAppend(t, source), "")
	current7 := exportNewAppend(t, source)
	require.NotContains(t, released1, "clusterId")
	require.NoError(t, parseExports(released1, released4, current7))
	require.NoError(t, parseExports(released4, current7))
	requireDiscontinuity(t, released1, current7)
	requireDiscontinuity(t, current7, released1, released4)
}

func TestExportWithPositionsMustContinueTheHistoryOfTheStore(t *testing.T) {
	source, options := startStore(t), ImportOptions{KeepsPositions: true}
	source1 := exportNewAppend(t, source)
	restored := startRestoredCopy(t, source, RestoreOptions{})
	discarded4, restored4, restored7 := exportNewAppend(t, source), exportNewAppend(t, restored), exportNewAppend(t, restored)
	importAfter := func(prefix string, options ImportOptions) error {
		target := startStore(t)
		requireImport(t, target, prefix, options, Summary{EventCount: 6, Position: 6})
		_, err := importText(t, target, restored7, options)
		return err
	}
	require.ErrorContains(t, importAfter(source1+discarded4, options), "the store has another event at position 6")
	require.NoError(t, importAfter(source1+discarded4, ImportOptions{KeepsPositions: true, AllowsPartial: true}))
	require.NoError(t, importAfter(source1+restored4, options))
	readOutput := regexp.MustCompile(`"idempotencyKey":[^}]*},`).ReplaceAllString(source1+restored4, "")
	require.NoError(t, importAfter(readOutput, options))
}
