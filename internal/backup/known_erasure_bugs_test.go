package backup

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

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

func TestKnownBugRestoredErasedAppendAcknowledgesOtherData(t *testing.T) {
	source, path := startStore(t), t.TempDir()
	request, _ := appendPerson(t, source, "person:1")
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	request.Events[1].Data = []byte("Eve")
	var checkError error
	if _, err := startRestoredStore(t, path, RestoreOptions{}).Client.Append(t.Context(), request); err == nil {
		checkError = errors.New("other data counts as a duplicate")
	}
	knownbug.Expect(t, "counts as a duplicate", checkError)
}
