package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestEntryConfirmsHeadRequestOnlyByCommitting(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		c := startCluster(t, 3, Config{})
		lease := c.grantLease()
		leader, _ := c.waitForLeader()
		batch := buildBatch(lease, 1, 0)
		batch.MapVersion, leader.isolated = leader.state.clusterMap.Version, isIsolated
		leader.Step(clientAddress, &protocol.HeadRequest{ID: 5})
		leader.Step(clientAddress, batch)
		leader.Flush()
		require.Empty(t, leader.leader.heads.rounds, "the entry replaces the ReadIndex round")
		c.runFor(10 * roundDuration)
		if replies := takeReplies[*protocol.HeadReply](c); isIsolated {
			require.Empty(t, replies)
		} else {
			require.Equal(t, []*protocol.HeadReply{{ID: 5, Head: 1}}, replies)
		}
	}
}
