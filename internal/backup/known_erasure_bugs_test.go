package backup

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/internal/testing/residue"
)

// The restored node has never had the secret, and has no tombstone that would start a purge.
func TestKnownBugRetryOfAnErasedAppendStoresItsDataAgain(t *testing.T) {
	const maxRetryCount = 1000
	source, restored, path := startStore(t), startRestartableNode(t), t.TempDir()
	request, secret := appendPerson(t, source, "person:1")
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	restoreTestBackup(t, restored.Store, path, RestoreOptions{Through: 2})
	isStored := func() bool {
		paths, err := residue.FindSecrets(restored.config.DataDirectory)
		require.NoError(t, err)
		return paths[secret] != ""
	}
	require.False(t, isStored())

	// The answer may precede the write.
	var checkError error
	for retryCount := 0; retryCount < maxRetryCount && checkError == nil; retryCount++ {
		result, err := restored.Client.Append(t.Context(), request)
		require.NoError(t, err)
		if require.True(t, result.Duplicate); isStored() {
			checkError = errors.New("a file has the erased data again")
		}
	}
	knownbug.Expect(t, "has the erased data again", checkError)
}

func TestKnownBugRetryConfirmsAGuessOfErasedData(t *testing.T) {
	store := startStore(t)
	right := dcb.AppendRequest{IdempotencyKey: "person:1", Events: []dcb.Event{{Type: "Registered", Tags: []string{"person:1"}, Data: []byte("Ada")}}}
	_, err := store.Client.Append(t.Context(), right)
	require.NoError(t, err)
	eraseTag(t, store, "person:1")
	_, err = store.Client.Append(t.Context(), right)
	require.NoError(t, err)

	wrong := right
	wrong.Events = slices.Clone(right.Events)
	wrong.Events[0].Data = []byte("Eve")
	_, err = store.Client.Append(t.Context(), wrong)
	knownbug.Expect(t, string(dcb.CodeIdempotencyKeyReused), err)
}
