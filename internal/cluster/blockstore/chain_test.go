package blockstore

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// addTestChain identifies the chain by the nonce of its open span.
func (d *directory) addTestChain(partitions protocol.PartitionSet, after, through uint64) {
	h := newChain(partitions, after)
	h.open.through, h.open.nonce = through, uint64(len(d.chains)+1)
	d.chains = append(d.chains, h)
}

func TestSectionsHaveTheLatestChainOfEachPosition(t *testing.T) {
	const positionCount = 40
	random := rand.New(rand.NewPCG(1, 1))
	drawRange := func() positionRange {
		after := random.Uint64N(positionCount)
		return positionRange{protocol.PartitionSet{1 + random.Uint64N(7)}, after, after + random.Uint64N(positionCount-after+1)}
	}
	for range 500 {
		var d directory
		var expected, actual [3][positionCount]uint64
		requested := drawRange()
		for range random.IntN(12) {
			added := drawRange()
			d.addTestChain(added.partitions, added.after, added.through)
			for id := range iteratePartitions(intersectSets(added.partitions, requested.partitions)) {
				for position := max(added.after, requested.after); position < min(added.through, requested.through); position++ {
					expected[id][position] = uint64(len(d.chains))
				}
			}
		}
		for _, next := range d.listSections(requested.partitions, requested.after, requested.through) {
			for id := range iteratePartitions(next.partitions) {
				for position := next.after; position < next.through; position++ {
					require.Zero(t, actual[id][position], "two sections overlap")
					actual[id][position] = next.open.nonce
				}
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestListingSectionsIsLinearInTheRelocations(t *testing.T) {
	measureAllocatedBytes := func(relocationCount uint64) uint64 {
		var d directory
		d.addTestChain(hostedPartitions, 0, 10*relocationCount)
		for index := range relocationCount {
			d.addTestChain(hostedPartitions, 10*index+1, 10*index+5)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Len(t, d.listSections(hostedPartitions, 0, maxPosition), int(2*relocationCount+1))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	// Linear work gives a factor of 8, and quadratic work one of 64.
	require.Less(t, measureAllocatedBytes(8000), 16*measureAllocatedBytes(1000))
}
