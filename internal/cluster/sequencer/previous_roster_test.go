package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// commitBesidePromotion commits the promotion of a fourth voter and then batch, with one acknowledgment of holder.
func (c *testCluster) commitBesidePromotion(leader, holder, drained *testNode, batch *protocol.CommitBatch) {
	c.replaceVoter(drained)
	isPromotionLogged := func() bool { return len(leader.listOtherVotersOf(new(leader.findPendingRoster()))) == 3 }
	c.isDeliverable = func(*testNode, *testNode, protocol.Message) bool { return !isPromotionLogged() }
	c.waitUntil("the leader has logged the promotion", isPromotionLogged)
	batchIndex := leader.log.GetLastEntryID().Index + 1
	batch.MapVersion = leader.state.clusterMap.Version
	leader.Step(clientAddress, batch)
	c.isDeliverable = func(from, to *testNode, _ protocol.Message) bool {
		return to == holder || from == holder && to == leader && holder.log.GetLastEntryID().Index != batchIndex-1
	}
}

// commitBeforeRemoval commits batch and then the removal of drained, on three of five voters.
func (c *testCluster) commitBeforeRemoval(leader, holder, drained *testNode, batch *protocol.CommitBatch) {
	// The batch must follow the last maintenance run before the removal, or the leader removes a voter that lacks it.
	c.drainVoter(drained)
	c.waitUntil("the drain is applied", func() bool { return leader.state.clusterMap.FindNode(drained.id).Draining })
	c.isDeliverable = func(_, to *testNode, message protocol.Message) bool {
		return to == holder || to == drained || !hasRaftType(message, raftpb.MsgApp)
	}
	batch.MapVersion = leader.state.clusterMap.Version
	leader.Step(clientAddress, batch)
	c.waitUntil("a voter is removed", func() bool { return leader.state.countVoters() == 4 })
	require.Zero(c.t, findMemberID(leader.state.clusterMap.Voters, drained.id))
}

// requireCommitAfterLostDisk stops the leader once commitBatch has left four voters, and restarts holder without that commit.
func (c *testCluster) requireCommitAfterLostDisk(holder, drained *testNode, isDiskEmpty bool, commitBatch func(*testCluster, *testNode, *testNode, *testNode, *protocol.CommitBatch)) {
	c.commitEvents(1)
	batch := buildBatch(c.grantLease(), 1, 1)
	leader, _ := c.waitForLeader()
	disk := holder.copyDisk()
	if isDiskEmpty {
		disk = vfs.NewCrashableMem()
	}
	commitBatch(c, leader, holder, drained, batch)
	c.waitUntil("there are four voters", func() bool { return leader.state.countVoters() == 4 })
	c.runFor(10 * roundDuration)
	replies := takeReplies[*protocol.VerdictBatch](c)
	require.Len(c.t, replies, 1)
	require.Equal(c.t, protocol.ListVerdicts(protocol.Verdict{Position: 2}), replies[0].Verdicts)

	clusterMap := leader.state.clusterMap
	c.isDeliverable = nil
	leader.cutPower()
	// An empty voter awaits the survey answer of the removed one, which does not describe its log.
	if !isDiskEmpty && findMemberID(clusterMap.Voters, drained.id) == 0 {
		drained.cutPower()
	}
	c.startNode(holder, disk)
	for _, node := range c.listRunningNodes() {
		node.Step(clientAddress, &protocol.View{Map: clusterMap})
	}
	c.runFor(5 * time.Second)
	if !slices.ContainsFunc(c.listRunningNodes(), func(node *testNode) bool { return node.leader != nil }) {
		c.startNode(leader, leader.fs)
	}
	require.NoError(c.t, c.checkHead(2))
}

func TestCommitOnAMajorityOfThePreviousVotersSurvivesALostDisk(t *testing.T) {
	for voterCount, commitBatch := range map[int]func(*testCluster, *testNode, *testNode, *testNode, *protocol.CommitBatch){
		3: (*testCluster).commitBesidePromotion, 5: (*testCluster).commitBeforeRemoval,
	} {
		for _, isDiskEmpty := range []bool{true, false} {
			t.Run(fmt.Sprintf("voterCount=%d,isDiskEmpty=%t", voterCount, isDiskEmpty), func(t *testing.T) {
				c := startCluster(t, voterCount, Config{})
				_, followers := c.waitForLeader()
				c.requireCommitAfterLostDisk(followers[1], followers[0], isDiskEmpty, commitBatch)
			})
		}
	}
}

func TestLatestPromotedVoterNeedsTheFurtherReportAfterARemoval(t *testing.T) {
	for _, isDiskEmpty := range []bool{true, false} {
		c := startCluster(t, 3, Config{})
		leader, followers := c.waitForLeader()
		c.addNode()
		c.addNode()
		c.registerNodes()
		c.waitUntil("there are five voters", func() bool { return leader.state.countVoters() == 5 })
		c.waitUntilConverged()
		promoted := leader.state.clusterMap.Voters[4]
		require.True(t, promoted.IsLatestPromotion)
		holder := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.id == promoted.Node })]
		c.requireCommitAfterLostDisk(holder, followers[0], isDiskEmpty, (*testCluster).commitBeforeRemoval)
	}
}

func TestRestartAfterAReplacementDoesNotAwaitTheRemovedVoter(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(1)
	leader, followers := c.waitForLeader()
	removed := followers[0]
	removed.cutPower()
	c.replaceVoter(removed)
	c.waitUntil("the voter is removed", func() bool { return findMemberID(leader.state.clusterMap.Voters, removed.id) == 0 })
	removalIndex := leader.state.clusterMap.Version
	c.runFor(10 * roundDuration)
	for _, node := range c.listRunningNodes() {
		require.Equal(t, removalIndex, node.log.GetLastEntryID().Index, "a later entry stores the commit index")
		c.startNode(node, node.copyDisk())
	}
	c.requireConvergedHead(1)
}

func TestLogOfARemovedVoterDoesNotBlockElections(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(1)
	leader, followers := c.waitForLeader()
	removed, oldDisk := followers[0], leader.copyDisk()
	c.replaceVoter(removed)
	c.waitUntil("the leader has logged the removal", func() bool { return leader.state.countVoters() == 4 && leader.findPendingRoster().Version != 0 })
	removalIndex := leader.findPendingRoster().Version
	c.isDeliverable = func(_, to *testNode, message protocol.Message) bool {
		return to == removed || to.log.GetLastEntryID().Index < removalIndex || !hasRaftType(message, raftpb.MsgApp, raftpb.MsgHeartbeat)
	}
	leader.Step(clientAddress, &protocol.LeaseRequest{Nonce: 1})
	c.waitUntil("the leader has applied the removal", func() bool { return leader.state.countVoters() == 3 })
	require.Greater(t, removed.log.GetLastEntryID().Index, followers[1].log.GetLastEntryID().Index)

	clusterMap := leader.state.clusterMap
	c.isDeliverable = nil
	c.startNode(leader, oldDisk)
	c.waitUntil("the removed voter has reported", func() bool { return leader.recovery.hasReported(removed.id) })
	for _, node := range c.nodes {
		node.Step(clientAddress, &protocol.View{Map: clusterMap})
	}
	c.requireConvergedHead(1)
}
