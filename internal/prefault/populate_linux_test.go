package prefault

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestPopulatePagesKeepsContents(t *testing.T) {
	block := bytes.Repeat([]byte{7}, blockBytes)
	populatePages(uintptr(unsafe.Pointer(&block[0])), blockBytes)
	require.Equal(t, blockBytes, bytes.Count(block, []byte{7}))
}

func TestHeapGrowsIntoReleasedReservation(t *testing.T) {
	reservation := Reserve(32 * blockBytes)
	require.Less(t, reservation.baseBytes, 2*blockBytes)
	for _, address := range allocateBlocks(4) {
		require.Less(t, address, reservation.blocks[8])
	}
}
