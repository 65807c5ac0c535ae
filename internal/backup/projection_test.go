package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
)

// projectThroughHead runs a projection until it has handled the store's last event, and returns the positions that it has handled.
func projectThroughHead(t *testing.T, store *Store) (positions []uint64) {
	head, err := store.Client.Head(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err = projection.Run(ctx, store.Client, projection.Projection{Name: "sales", Query: showQuery, Handle: func(_ context.Context, event dcb.SequencedEvent) ([]dcb.Event, error) {
		if positions = append(positions, event.Position); event.Position == head {
			cancel()
		}
		return nil, nil
	}})
	require.ErrorIs(t, err, context.Canceled)
	return positions
}

func TestProjectionContinuesAfterARestore(t *testing.T) {
	source, restored, path := startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, source, 2)
	require.Equal(t, []uint64{1, 2}, projectThroughHead(t, source))
	writeTestBackup(t, source, path)
	restoreTestBackup(t, restored, path, RestoreOptions{})
	// Each run appends a checkpoint. The first lies before the fork, and the second beyond it.
	for _, expected := range []uint64{4, 6} {
		appendShowEvents(t, restored, 1)
		require.Equal(t, []uint64{expected}, projectThroughHead(t, restored))
	}
}
