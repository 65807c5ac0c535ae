package replica

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestPreparedTableAgreesWithAMap(t *testing.T) {
	// Partition 0 stores the key entry of each attempt, and partition 1 its split record.
	type slot struct {
		attempt   protocol.AttemptID
		partition protocol.PartitionID
	}
	var table preparedTable
	expected, random := map[slot]uint64{}, rand.New(rand.NewPCG(1, 2))
	fences := protocol.Fences{Leases: []protocol.LeaseFence{{Lease: 1}, {Lease: 2}, {Lease: 3}}}
	for address := uint64(1); address < 20_000; address++ {
		fence := &fences.Leases[random.IntN(len(fences.Leases))]
		drawn := slot{protocol.AttemptID{Lease: fence.Lease, Sequence: fence.Watermark + random.Uint64N(3*pageSequenceCount)}, protocol.PartitionID(random.IntN(2))}
		require.Equal(t, expected[drawn] != 0, table.findRecord(drawn.attempt, drawn.partition) != nil)
		scope := protocol.RecordScope{Kind: []protocol.RecordKind{protocol.KeyEntry, protocol.SplitRecord}[drawn.partition]}
		if record := table.reserveSlot(drawn.attempt, scope.Kind); record.isMissing() {
			record.setLocation(location{address: address, scope: scope}, 0)
			require.Zero(t, expected[drawn])
			expected[drawn] = address
		}
		require.Equal(t, expected[drawn], table.findRecord(drawn.attempt, drawn.partition).address)
		if address%200 != 0 {
			continue
		}
		fence.Watermark += random.Uint64N(4 * pageSequenceCount)
		remainingCount := len(expected)
		table.removeFenced(&fences, func(*preparedRecord) { remainingCount-- })
		maps.DeleteFunc(expected, func(s slot, _ uint64) bool {
			return s.attempt.Lease == fence.Lease && s.attempt.Sequence < fence.Watermark
		})
		listed := map[slot]uint64{}
		for attempt, record := range table.listRecords() {
			listed[slot{attempt, protocol.PartitionID(protocol.KeyEntry - record.scope.Kind)}] = record.address
		}
		require.Equal(t, expected, listed)
		require.Equal(t, [2]int{len(expected), len(expected)}, [2]int{remainingCount, table.recordCount})
	}
}
