package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The copy has the positions, keys and timestamps of its source, and differs only in its first event.
func TestEditedCopyIsAnotherHistory(t *testing.T) {
	source, edited, path := startStore(t), startStore(t), t.TempDir()
	for range 3 {
		appendShowEvents(t, source, 1)
	}
	writeTestBackup(t, source, path)
	_, err := importText(t, edited, strings.Replace(exportText(t, source, 0), `"show"`, `"other"`, 1), ImportOptions{KeepsPositions: true})
	require.NoError(t, err)

	_, err = edited.WriteBackup(t.Context(), path)
	require.ErrorContains(t, err, "differ at position 1")
	_, err = edited.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.ErrorContains(t, err, "differ at position 1")

	target, editedPath := startStore(t), t.TempDir()
	writeTestBackup(t, edited, editedPath)
	restoreTestBackup(t, target, editedPath, RestoreOptions{StaysOffline: true})
	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.ErrorContains(t, err, "differ at position 1")
}

func TestRestoreComparesWhatAnotherRunWritesBeforeTheTakeover(t *testing.T) {
	source, edited, target, path, editedPath := startStore(t), startStore(t), startStore(t), t.TempDir(), t.TempDir()
	for range 3 {
		appendShowEvents(t, source, 1)
	}
	writeTestBackup(t, source, path)
	_, err := importText(t, edited, strings.Replace(exportText(t, source, 0), `"show"`, `"other"`, 1), ImportOptions{KeepsPositions: true})
	require.NoError(t, err)
	writeTestBackup(t, edited, editedPath)
	readState := func(path string) (*exclusiveWrite, *directory) {
		d, err := openBackup(path, 0)
		require.NoError(t, err)
		write, err := target.newExclusiveWrite(t.Context())
		require.NoError(t, err)
		return write, d
	}
	first, original := readState(path)
	require.NoError(t, target.beginRestore(t.Context(), first, original, 3))
	second, replacement := readState(editedPath)
	_, err = target.writeAppends(t.Context(), writeFence{restoreVersion: first.state.Version}, 2, func(emit func(*storedAppend) error) error { return original.readAppends(0, 2, emit) })
	require.NoError(t, err)

	require.ErrorContains(t, target.beginRestore(t.Context(), second, replacement, 3), "differ at position 1")
	_, err = target.RestoreBackup(t.Context(), editedPath, RestoreOptions{})
	require.ErrorContains(t, err, "differ at position 1")
	restoreTestBackup(t, target, path, RestoreOptions{})
	require.Equal(t, readEvents(t, source.Client), readEvents(t, target.Client))
}
