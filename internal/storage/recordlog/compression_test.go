package recordlog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// An event is read without its entry, and its checksum does not depend on its
// address. It would therefore pass in place of another event.
func TestNoFlippedBitSubstitutesOneEventForAnother(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, eventBytes := range []int{8, 32, 64, 512} {
		distinct := make([]byte, 4*eventBytes)
		_, _ = source.Read(distinct)
		events := slices.Collect(slices.Chunk(distinct, eventBytes))
		var block []byte
		for len(block) < blockBytes {
			block = append(block, events[random.IntN(len(events))]...)
		}
		stored := make([]byte, maxEncodedBlockBytes)
		stored = stored[:compressBlock(stored, block)]
		require.Less(t, len(stored), blockBytes)
		require.Equal(t, block, decompressBlock(make([]byte, blockBytes), stored))

		for bit := range 8 * len(stored) {
			damaged := slices.Clone(stored)
			damaged[bit/8] ^= 1 << (bit % 8)
			decoded := decompressBlock(make([]byte, blockBytes), damaged)
			for offset := 0; offset < blockBytes; offset += eventBytes {
				event := decoded[offset:][:eventBytes]
				isSubstituted := !bytes.HasPrefix(block[offset:], event) && bytes.Index(distinct, event)%eventBytes == 0
				require.False(t, isSubstituted, "event size %d, bit %d, offset %d", eventBytes, bit, offset)
			}
		}
	}
}
