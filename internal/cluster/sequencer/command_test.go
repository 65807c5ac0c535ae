package sequencer

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// format5Command is the encoding of buildCompleteCommand by the fifth release. Log entries
// share codecs with peer messages, so a field that is added to one of those must not change it.
const format5Command = "01e8078080c489e5c5b20601050607080109040c02010101030104000000000000000101000000000000000000000000000000010101610a0100020000000201bc0f020a010b00000000000000010c000000000000008e808080100d010f10011112"

func buildCompleteCommand() command {
	return command{
		head: 1000, timestamp: 1_800_000_000_000_000, expired: []protocol.LeaseID{3}, grantNonce: new(uint64(4)),
		batches: []decidedBatch{{
			lease: 5, watermarks: watermarks{6, 7}, recordedBatch: recordedBatch{8, []byte{9}},
			commits: commitList{}.appendCommit(&protocol.CommitRequest{Sequence: 6, Events: make([]protocol.EventSummary, 2), Partitions: []protocol.PartitionID{1}}, 0),
		}},
		mapChange: &protocol.MapChange{
			Registrations: []protocol.Register{{}},
			Nodes:         []protocol.NodeChange{{Kind: protocol.NodeDown, Node: "a", Incarnation: 10}},
			Moves:         []protocol.Move{{Partition: 2}},
		},
		trims:      []protocol.PartitionProgress{{Partition: 1, Durable: 990}, {Partition: 2, Durable: 995}},
		recoveries: protocol.Recoveries{11}, fences: []fence{{keyHash: 12, callID: callID{scope: 13, number: 14}}},
		restoreChange: &protocol.RestoreChange{ExpectedVersion: 15, SourceID: 16, InheritsPositions: true},
		generation:    17, leaderNonce: 18,
	}
}

func TestCommandOfDataFormat5Decodes(t *testing.T) {
	encoded, err := hex.DecodeString(format5Command)
	require.NoError(t, err)
	var decoded command
	require.NoError(t, protocol.Decode(encoded, &decoded))
	require.Equal(t, buildCompleteCommand(), decoded)
}
