package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The removed voter leads, and commits its own removal with an acknowledgment that the first leader
// has lost. Of the reports that precede this commit, only that of the removed voter includes the batch.
func TestCommitOfALeaderThatRemovesItselfSurvivesALostDisk(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(1)
	batch := buildBatch(c.grantLease(), 1, 1)
	first, followers := c.waitForLeader()
	removed, lagging, oldDisk := followers[0], followers[1], first.copyDisk()
	successor := c.replaceVoter(removed)
	c.waitUntil("all members have logged the promotion", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return len(node.listOtherVotersOf(new(node.findPendingRoster()))) != 3 })
	})
	c.isDeliverable = func(_, to *testNode, message protocol.Message) bool {
		return to == first || to == removed || !hasRaftType(message, raftpb.MsgApp, raftpb.MsgHeartbeat)
	}
	// One acknowledgment commits the promotion and the batch, on two of three voters.
	isDeliverable, promotionIndex := c.isDeliverable, first.log.GetLastEntryID().Index
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		return isDeliverable(from, to, message) && !hasRaftType(message, raftpb.MsgAppResp)
	}
	c.runFor(5 * roundDuration)
	require.Less(t, first.state.applied.Index, promotionIndex)
	c.isDeliverable, batch.MapVersion = isDeliverable, first.state.clusterMap.Version
	require.Equal(t, protocol.ListVerdicts(protocol.Verdict{Position: 2}), callNode[*protocol.VerdictBatch](c, first, batch).Verdicts)
	c.waitUntil("the removed voter has logged its removal", func() bool { return len(removed.findPendingRoster().Voters) == 3 })
	first.member.node.TransferLeader(removed.memberID)
	c.waitUntil("the removed voter leads", removed.member.isRaftLeader)
	c.waitUntil("the first leader has acknowledged all entries", func() bool {
		return removed.member.getProgress(first.memberID).Match == removed.log.GetLastEntryID().Index
	})

	c.startNode(first, oldDisk)
	c.waitUntil("the first leader has joined Raft", func() bool { return first.member != nil })
	c.isDeliverable = func(_, to *testNode, message protocol.Message) bool {
		return to == successor || !hasRaftType(message, raftpb.MsgApp, raftpb.MsgHeartbeat)
	}
	c.waitUntil("the removal has committed", func() bool { return removed.state.countVoters() == 3 })

	successor.isolated, c.isDeliverable = true, nil
	first.Step(clientAddress, &protocol.View{Map: removed.state.clusterMap})
	removed.isolated = true
	c.runFor(5 * time.Second)
	if lagging.leader == nil {
		successor.isolated, removed.isolated = false, false
	}
	require.NoError(t, c.checkHead(2))
}
