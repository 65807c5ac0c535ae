package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/transfer"
)

func TestPageIsReservedBeforeItIsReceived(t *testing.T) {
	store, announcedBytes := startStore(t), int64(0)
	appendShowEvents(t, store, 3)
	_, err := store.readReservedPage(t.Context(), 0, 3, func(decodedBytes int64) bool {
		announcedBytes = decodedBytes
		return false
	})
	require.ErrorIs(t, err, transfer.ErrPageNotReserved)
	page, err := store.readPage(t.Context(), 0, 3)
	require.NoError(t, err)
	require.Equal(t, transfer.EstimateDecodedBytes(page.Appends), announcedBytes)
}
