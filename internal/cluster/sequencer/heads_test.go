package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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

// The learner dies, so the leader removes the second voter. That one answers no heartbeat once its removal is proposed.
func TestHeadRoundsFinishAfterTheLastOtherVoterIsRemoved(t *testing.T) {
	c := startCluster(t, 1, Config{})
	first, second, learner := c.nodes[0], c.addNode(), c.addNode()
	learner.isolated = true
	c.registerNodes()
	c.waitUntil("there are two voters and a learner", func() bool { return first.state.countVoters() == 2 && len(first.roster.Voters) == 3 })
	change := protocol.NodeChange{Kind: protocol.NodeDead, Node: learner.id, Incarnation: first.findMapNode(learner.id).Incarnation}
	first.leader.proposeMapChange(protocol.MapChange{Nodes: []protocol.NodeChange{change}})
	c.waitUntil("the removal is proposed", func() bool { return findMemberID(first.leader.clusterMap.Voters, second.id) == 0 })

	c.isDeliverable = func(_, _ *testNode, message protocol.Message) bool {
		envelope, isRaft := message.(*protocol.RaftMessage)
		decoded := new(raftpb.Message)
		return !isRaft || proto.Unmarshal(envelope.Payload, decoded) != nil || decoded.GetType() != raftpb.MsgHeartbeatResp
	}
	for range maxHeadRounds {
		first.Step(clientAddress, &protocol.HeadRequest{})
		first.leader.heads.startRound(first.member)
	}
	c.waitUntil("one voter is left", first.hasOnlyVote)
	c.runFor(10 * roundDuration)
	require.Len(t, takeReplies[*protocol.HeadReply](c), maxHeadRounds)
	require.Zero(t, c.readHead())
}
