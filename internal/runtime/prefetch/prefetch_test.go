package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// elements is a package variable, because the address of a local one changes when the stack grows.
var elements [burstLength * LineBytes / 8]uint64

func TestQueueStartsEachLineOnceAndIgnoresInvalidAddresses(t *testing.T) {
	q := Queue{Addresses: []uintptr{0}}
	AddElements(&q, elements[:])
	require.Equal(t, GetAddress(&elements[len(elements)-LineBytes/8]), q.Addresses[burstLength])
	for _, expectedCount := range []int{burstLength, burstLength + 1, burstLength + 1} {
		q.StartBurst()
		require.Equal(t, expectedCount, q.startedCount)
	}
	q.Flush()
	require.Empty(t, q.Addresses)
}

func TestPoolGivesEachValueToOneCaller(t *testing.T) {
	var pool Pool[[300]byte]
	for range 3 {
		taken := map[*[300]byte]bool{}
		for range 100 {
			taken[pool.Get()] = true
		}
		require.Len(t, taken, 100)
		for value := range taken {
			pool.Put(value)
		}
	}
}
