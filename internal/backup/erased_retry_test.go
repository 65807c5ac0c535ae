package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/residue"
)

// requireErasedCopyError requires the answer to a resend of the first result of appendPerson.
func requireErasedCopyError(t *testing.T, err error) {
	t.Helper()
	require.ErrorContains(t, err, "cannot be compared")
	failure := dcb.ConvertError(err)
	require.Equal(t, &dcb.Error{Code: dcb.CodeIdempotencyKeyReused, Message: failure.Message, Position: 1, LastPosition: 2, IsErasedCopy: true}, failure)
}

func TestRestoredErasedAppendAcknowledgesNoOtherData(t *testing.T) {
	source, path := startStore(t), t.TempDir()
	request, _ := appendPerson(t, source, "person:1")
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	request.Events[1].Data = []byte("Eve")
	_, err := startRestoredStore(t, path, RestoreOptions{}).Client.Append(t.Context(), request)
	requireErasedCopyError(t, err)
}

// The restored node has never had the secret, and has no tombstone that would start a purge.
func TestRetryOfAnErasedAppendLeavesNoDataOnDisk(t *testing.T) {
	t.Parallel()
	source, restored, path := startStore(t), startRestartableNode(t), t.TempDir()
	request, secret := appendPerson(t, source, "person:1")
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	restoreTestBackup(t, restored.Store, path, RestoreOptions{Through: 2})
	_, err := restored.Client.Append(t.Context(), request)
	requireErasedCopyError(t, err)

	// The answer may precede the write of the retry, but not that of a later commit.
	_, keptSecret := appendPerson(t, restored.Store, "person:2")
	require.Eventually(t, func() bool {
		paths, err := residue.FindSecrets(restored.config.DataDirectory)
		return err == nil && paths[keptSecret] != "" && paths[secret] == ""
	}, time.Minute, 100*time.Millisecond)
}
