package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestAgentReportsTheRosterOnlyIfItsNodeHasNoSequencer(t *testing.T) {
	c := newRunningCluster(t, 3)
	storage := c.addNode()
	storage.info.Roles = protocol.RoleStorage
	c.startNode(storage)
	c.waitUntilConverged()
	for _, node := range []*testNode{c.nodes[2], storage} {
		node.agent.Step(protocol.GetSequencerAddress(c.nodes[0].info.ID), &protocol.RecoveryRequest{Nonce: 7})
	}
	require.Empty(t, c.nodes[2].env.Sent)
	require.Len(t, storage.env.Sent, 1)
	require.Equal(t, &protocol.RecoveryReply{Nonce: 7, Roster: c.clusterMap.GetRoster()}, storage.env.Sent[0].Message)
}

func TestAgentWithoutAMapReportsTheVotersThatItsNodeRemembers(t *testing.T) {
	env := machinetest.NewEnvironment(protocol.GetAgentAddress("storage"), 1)
	agent := New(env, Config{Info: protocol.NodeInfo{ID: "storage", Roles: protocol.RoleStorage}, ClusterID: 5, KnownVoters: []protocol.NodeID{"voter"}})
	agent.Step(protocol.GetSequencerAddress("voter"), &protocol.RecoveryRequest{Nonce: 7})
	require.Equal(t, &protocol.RecoveryReply{Nonce: 7, Roster: protocol.Roster{ClusterID: 5, Voters: []protocol.Voter{{Node: "voter"}}}}, env.Sent[0].Message)
}

func TestAgentOmitsTheVotersOfAnIdentityThatIsNoNewerThanTheRequest(t *testing.T) {
	for requestVersion, expectedCount := range map[uint64]int{0: 1, 8: 1, 9: 0, 10: 0} {
		env := machinetest.NewEnvironment(protocol.GetAgentAddress("gateway"), 1)
		agent := New(env, Config{
			Info: protocol.NodeInfo{ID: "gateway", Roles: protocol.RoleGateway}, ClusterID: 5,
			KnownVoters: []protocol.NodeID{"drained"}, KnownVersion: protocol.Roster{Version: 9},
		})
		agent.Step(protocol.GetSequencerAddress("voter"), &protocol.RecoveryRequest{Nonce: 7, KnownVersion: protocol.Roster{Version: requestVersion}})
		require.Len(t, machinetest.TakeMessages[*protocol.RecoveryReply](env)[0].Message.Roster.Voters, expectedCount)
	}
}
