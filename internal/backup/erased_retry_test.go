package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/residue"
)

// The restored node has never had the secret, and has no tombstone that would start a purge.
func TestRetryOfAnErasedAppendLeavesNoDataOnDisk(t *testing.T) {
	t.Parallel()
	source, restored, path := startStore(t), startRestartableNode(t), t.TempDir()
	request, secret := appendPerson(t, source, "person:1")
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	restoreTestBackup(t, restored.Store, path, RestoreOptions{Through: 2})
	result, err := restored.Client.Append(t.Context(), request)
	require.NoError(t, err)
	require.True(t, result.Duplicate)

	// The answer may precede the write of the retry, but not that of a later commit.
	_, keptSecret := appendPerson(t, restored.Store, "person:2")
	require.Eventually(t, func() bool {
		paths, err := residue.FindSecrets(restored.config.DataDirectory)
		return err == nil && paths[keptSecret] != "" && paths[secret] == ""
	}, time.Minute, 100*time.Millisecond)
}
