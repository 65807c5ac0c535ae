package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestAgentReportsTheRosterOnlyIfItsNodeHasNoSequencer(t *testing.T) {
	c := newRunningCluster(t, 3)
	storage := c.addNode()
	storage.info.Roles = protocol.RoleStorage
	c.startNode(storage)
	c.waitUntilConverged()
	for _, node := range []*testNode{c.nodes[2], storage} {
		node.agent.Step(getSequencerAddress(c.nodes[0].info.ID), &protocol.RecoveryRequest{Nonce: 7})
	}
	require.Empty(t, c.nodes[2].env.Sent)
	require.Len(t, storage.env.Sent, 1)
	require.Equal(t, &protocol.RecoveryReply{Nonce: 7, Roster: c.clusterMap.GetRoster()}, storage.env.Sent[0].Message)
}
