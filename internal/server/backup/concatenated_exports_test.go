package backup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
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

func checkExportsAreRefused(exports ...exportRange) error {
	if checkExports(exports...) == nil {
		return errors.New("the exports were accepted")
	}
	return nil
}

func TestExportOfEventsThatARestoreDiscardedFillsNoGap(t *testing.T) {
	restored := exportRange{After: 6, Through: 9, ClusterID: "restored", SharedPosition: new(uint64(3))}
	knownbug.Expect(t, "were accepted", checkExportsAreRefused(exportRange{Through: 6, ClusterID: "source"}, restored))
}

func TestExportsMustContinueAcrossACompleteRestore(t *testing.T) {
	// After restore --complete, SharedPosition is nil.
	restored := exportRange{After: 6, Through: 9, ClusterID: "restored"}
	knownbug.Expect(t, "were accepted", checkExportsAreRefused(exportRange{Through: 3, ClusterID: "source"}, restored))
}

func TestExportsMustBeInOrderAcrossACompleteRestore(t *testing.T) {
	restored := exportRange{After: 3, Through: 6, ClusterID: "restored"}
	knownbug.Expect(t, "were accepted", checkExportsAreRefused(restored, exportRange{Through: 3, ClusterID: "source"}))
}
