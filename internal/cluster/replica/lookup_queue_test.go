package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestLookupQueueYieldsEachLookupOnceItsPositionIsApplied(t *testing.T) {
	var queue lookupQueue
	random, expected := rand.New(rand.NewPCG(1, 2)), map[*protocol.Lookup]uint64{}
	removeExpected := func(lookups []waitingLookup) {
		for _, lookup := range lookups {
			require.NotZero(t, expected[lookup.request])
			delete(expected, lookup.request)
		}
	}
	for applied := range uint64(2000) {
		for range random.IntN(6) {
			lookup := waitingLookup{request: new(protocol.Lookup), position: max(applied, 21) - 20 + random.Uint64N(40)}
			expected[lookup.request] = lookup.position
			queue.addLookup(lookup, applied)
		}
		taken := queue.takeLookups(nil, applied, 8)
		for _, lookup := range taken {
			require.LessOrEqual(t, lookup.position, applied)
		}
		removeExpected(queue.removeLookups(func(waitingLookup) bool { return random.IntN(100) == 0 }))
		executedCount := random.IntN(len(taken) + 1)
		removeExpected(taken[:executedCount])
		queue.returnLookups(taken[executedCount:], applied)

		hasRunnable, maxPosition := false, applied
		for _, position := range expected {
			hasRunnable, maxPosition = hasRunnable || position <= applied, max(maxPosition, position)
		}
		require.Len(t, expected, queue.getLength())
		require.Equal(t, hasRunnable, queue.hasRunnable(applied))
		require.Equal(t, maxPosition, max(queue.maxPosition, applied))
	}
}
