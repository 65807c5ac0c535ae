package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// The restored cluster has another ID, and extends the backup of its source.
func TestRestoreContinuesFromABackupThatAnotherClusterExtended(t *testing.T) {
	source, successor, target, path := startStore(t), startStore(t), startRestartableNode(t), t.TempDir()
	appendShowEvents(t, source, 3)
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target.Store, path, RestoreOptions{StaysOffline: true})
	restoreTestBackup(t, successor, path, RestoreOptions{IsComplete: true})
	appendShowEvents(t, successor, 2)
	writeTestBackup(t, successor, path)
	restoreTestBackup(t, target.Store, path, RestoreOptions{IsComplete: true})
	require.Equal(t, readEvents(t, successor.Client), readEvents(t, target.Client))
	requireHistories(t, target.Store, newCompleteHistory(source, 3), newCompleteHistory(successor, 5))
}

// The first run has recorded the position that it set out to reach, and the second continues from a fork below that.
func TestInterruptedRestoreClaimsOnlyTheEventsThatItHasWritten(t *testing.T) {
	source, target, sourcePath, forkPath := startStore(t), startStore(t), t.TempDir(), t.TempDir()
	appendShowEvents(t, source, 3)
	forked := startRestoredCopy(t, source, RestoreOptions{})
	appendShowEvents(t, source, 3)
	appendShowEvents(t, forked, 3)
	d := writeTestBackup(t, source, sourcePath)
	writeTestBackup(t, forked, forkPath)
	restoreTestBackup(t, target, sourcePath, RestoreOptions{Through: 3, StaysOffline: true})
	write, err := target.newExclusiveWrite(t.Context())
	require.NoError(t, err)
	require.NoError(t, write.recordHistories(t.Context(), d.listHistories(d.Position, false)))
	restoreTestBackup(t, target, forkPath, RestoreOptions{})
	requireHistories(t, target, newHistory(source, 3), newHistory(forked, 6))
}

func TestCanceledWriteDoesNotClaimAnAppendThatPrecededIt(t *testing.T) {
	target := startStore(t)
	write, err := target.newExclusiveWrite(t.Context())
	require.NoError(t, err)
	appendShowEvents(t, target, 3)
	require.NoError(t, write.beginWrite(t.Context(), 1, dcb.Histories{{ClusterID: "source", ForkPosition: 3}}))
	_, err = target.CancelRestore(t.Context())
	require.NoError(t, err)
	requireHistories(t, target, dcb.History{ClusterID: "source"})
}

func TestRestoreThroughAPositionFencesAnEarlierRun(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	for range 3 {
		appendShowEvents(t, source, 1)
	}
	writeTestBackup(t, source, path)
	restoreTestBackup(t, target, path, RestoreOptions{Through: 1, StaysOffline: true})
	earlier, err := target.GetRestoreState(t.Context())
	require.NoError(t, err)
	d, err := openBackup(path, 0)
	require.NoError(t, err)
	var earlierError error
	runAtProgress(target, 1, func() {
		_, earlierError = (&Store{Client: target.Client}).writeAppends(t.Context(), writeFence{restoreVersion: earlier.Version}, 1, func(emit func(*storedAppend) error) error {
			return d.readAppends(2, 3, emit)
		})
	})
	restoreTestBackup(t, target, path, RestoreOptions{Through: 2})
	require.Len(t, readEvents(t, target.Client), 2)
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(earlierError))
}
