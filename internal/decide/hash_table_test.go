package decide

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, expected := newHashTable[int](random.Uint64()), map[uint64]*int{}
	hashes := make([]uint64, 500)
	for i := range hashes[1:] {
		hashes[i] = random.Uint64()
	}
	for step := range 20_000 {
		hash := hashes[random.IntN(len(hashes))]
		if require.Same(t, expected[hash], table.getValue(hash)); random.IntN(2) == 0 {
			table.deleteValue(hash)
			delete(expected, hash)
		} else {
			require.Same(t, expected[hash], table.swapValue(hash, &step))
			expected[hash] = &step
		}
		require.Len(t, expected, table.count)
	}
}
