package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestQueuedHeartbeatResponsesDoNotMultiplyProbes(t *testing.T) {
	c := startCluster(t, 3, Config{})
	paused, _ := c.waitForLeader()
	paused.isolated = true
	leader, _ := c.waitForLeader()
	require.NotSame(t, paused, leader)
	c.commitEvents(10)

	messageCount := 0
	paused.isolated = false
	c.isDeliverable = func(_, to *testNode, _ protocol.Message) bool {
		if to == paused {
			messageCount++
		}
		return to != paused
	}
	for range 1000 {
		leader.member.receiveMessage(paused.id, &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: &paused.memberID, To: &leader.memberID, Term: new(leader.Status().Term),
		}, paused.env.WallTime().UnixMicro())
	}
	c.runRound()
	require.Positive(t, messageCount)
	require.Less(t, messageCount, 10)

	c.isDeliverable = nil
	c.requireConvergedHead(10)
}
