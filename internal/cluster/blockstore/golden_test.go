package blockstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/golden"
)

func TestDirectoryAndCheckpointMatchTheirGoldenFiles(t *testing.T) {
	history := historyPoint{reached: protocol.HistoryPoint{Position: 1}}
	logged := span{partitions: protocol.PartitionSet{2}, after: 3, through: 40, history: history, nonce: 5, firstBlockAddress: 6, durableEnd: 7, lastTombstone: 8}
	block := format.Columns{Lease: 9, Rows: []format.Row{{RowHeader: format.RowHeader{Sequence: 10}}}}
	logged.addRun(run{lastPosition: 30, block: logExtent{11, 12}, timestamp: 13, blockID: getBlockID(&block), blockRowCount: 14}, []committedRow{{2, 15}, {1, 30}})
	page := directoryPage{{through: 16, extent: logExtent{170, 18}, firstAddress: 19}}
	stored := checkpoint{
		replayFrom: 20, logEnd: 21, chains: []chain{{directoryState{page, page, span{partitions: protocol.PartitionSet{22}, after: 23}}, 24}}, history: history,
		sizes: partitionSizes{25}, lineage: []logMark{{26, 27}}, segments: []recordlog.SegmentSize{{Base: 28, FileBytes: 29, NonzeroEnd: 30, LossCount: 31, Generation: 32, ContentHash: 47}},
		erasures: erasureState{waiting: erasureMask{{33}}, lastTombstone: 34, purgedVersion: 35, unreadAddresses: []recordlog.AddressRange{{Start: 36, End: 37}}, unreadThrough: 38},
		suspects: []recordlog.AddressRange{{Start: 39, End: 40}}, missingBases: []uint64{41}, searchFrom: 42, scrubCursor: 43, reclaiming: reclaimProgress{44, 45, 46},
	}
	for name, values := range map[string]struct{ example, decoded protocol.Codable }{
		"span": {&logged, new(span)}, "page": {&page, new(directoryPage)}, "checkpoint": {&stored, new(checkpoint)},
	} {
		encoded := protocol.Encode(nil, values.example)
		golden.RequireEqual(t, fmt.Sprintf("testdata/%s-%d.bin", name, protocol.FirstClusterVersion), encoded)
		require.NoError(t, protocol.Decode(encoded, values.decoded))
		require.Equal(t, encoded, protocol.Encode(nil, values.decoded))
	}
	encoded, decoded := protocol.EncodeAt(nil, contentHashVersion, &stored), new(checkpoint)
	golden.RequireEqual(t, fmt.Sprintf("testdata/checkpoint-%d.bin", contentHashVersion), encoded)
	require.NoError(t, protocol.Decode(encoded, decoded))
	require.Equal(t, stored.segments, decoded.segments)
	for _, value := range []protocol.Codable{new(span), new(checkpoint)} {
		require.Error(t, protocol.Decode(protocol.EncodeAt(nil, protocol.SupportedVersions.Max+1, value), value), "%T of a later version", value)
	}
}
