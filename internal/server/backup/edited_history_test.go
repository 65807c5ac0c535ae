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
