package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

func FuzzDecodeCheckpoint(f *testing.F) {
	entries, ranges := directoryPage{{through: 5, extent: logExtent{4096, 9}, firstAddress: 100}}, []recordlog.AddressRange{{Start: 1, End: 2}}
	f.Add(protocol.Encode(nil, &checkpoint{}))
	f.Add(protocol.Encode(nil, &checkpoint{
		replayFrom: 9, logEnd: 8192, chains: []chain{{directoryState: directoryState{entries, entries, span{partitions: hostedPartitions, after: 5}}}},
		sizes: partitionSizes{1, 2}, lineage: []logMark{{3, 4}}, erasures: erasureState{waiting: erasureMask{{7}}, lastTombstone: 4, unreadAddresses: ranges},
		segments: []recordlog.SegmentSize{{Base: 4096, FileBytes: 1, Generation: 2}}, suspects: ranges, missingBases: []uint64{1}, searchFrom: maxAddress,
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second checkpoint
		if protocol.Decode(data, &first) == nil {
			require.NoError(t, protocol.Decode(protocol.Encode(nil, &first), &second))
			require.Equal(t, first, second)
		}
	})
}

func TestNodeWithOneCoreWritesACheckpointWithinASegment(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.config.MemoryBytes, c.config.SegmentBytes, c.config.CoreCount = 1<<30, 64<<20, 1
	c.restartAfterPowerLoss(0)
	c.appendEpochs(5)
	c.runRounds(50)
	store := c.a.store
	expectedEnd := store.log.Append(kindFiller, nil, make([]byte, checkpointBytesPerCore)) + checkpointBytesPerCore
	c.appendEpochs(5)
	c.runUntil("no checkpoint follows the filler", func() bool { return store.checkpoints.durable.logEnd > expectedEnd })
}
