package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// receiveHigherEpoch delivers the claim of another process of the node.
func (n *testNode) receiveHigherEpoch() {
	claim := protocol.ProcessEpoch{Node: n.id, Number: n.getOwnEpoch().Number + 1, Nonce: 1}
	n.Step(protocol.GetSequencerAddress("peer"), &protocol.RecoveryRequest{Roster: n.roster, Epochs: protocol.ProcessEpochs{claim}})
}

func TestClaimsOfEndedProcessesBlockNoVoter(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		for claimCount := 1; claimCount <= voterCount; claimCount++ {
			t.Run(fmt.Sprintf("%d of %d", claimCount, voterCount), func(t *testing.T) {
				c := startCluster(t, voterCount, Config{})
				c.commitEvents(2)
				for _, node := range c.nodes[:claimCount] {
					node.receiveHigherEpoch()
					require.Equal(t, voterCount == 1, node.member != nil)
				}
				c.waitUntilConverged()
				c.commitEvents(1)
				c.requireConvergedHead(3)
			})
		}
	}
}

func TestVoterJoinsOnlyAfterItsEpochIsDurable(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := startCluster(t, voterCount, Config{})
		voter, stalled := c.nodes[0], c.nodes[voterCount/2:]
		for _, reporter := range stalled {
			reporter.diskStalled = true
			reporter.config.GetPeerProcesses = func(node protocol.NodeID) protocol.PeerProcesses {
				return protocol.PeerProcesses{Node: node, LatestNonce: 2}
			}
		}
		c.startNode(voter, voter.copyDisk())
		c.runFor(5 * time.Second)
		require.Nil(t, voter.member)
		stalled[0].diskStalled = false
		c.waitUntil("the voter joins Raft", func() bool { return voter.member != nil })
	}
}

func TestReporterThatLosesAnUnstoredEpochDoesNotFollowTheReplacedProcess(t *testing.T) {
	c := startCluster(t, 3, Config{LeaseTimeout: time.Hour})
	c.registerClient()
	leader, followers := c.waitForLeader()
	original, stalled := followers[0], followers[1]
	stalled.diskStalled = true
	replacement := c.replaceProcess(original, original.copyDisk())
	c.waitUntil("the replacement joins Raft", func() bool { return replacement.member != nil })
	c.runFor(2 * time.Second)
	c.commitEvents(2)

	original.suspended = false
	c.startNode(stalled, stalled.copyDisk())
	c.startNode(leader, leader.copyDisk())
	stalled.diskStalled = false
	require.Equal(t, original.getOwnEpoch(), stalled.epochs.FindEpoch(original.id))
	for _, peer := range []*testNode{original, leader, original, leader} {
		c.partitionNetwork([]*testNode{stalled, peer})
		c.runFor(3 * time.Second)
		require.Nil(t, stalled.member)
	}
	c.removeProcess(original)
	c.isDeliverable = nil
	c.requireConvergedHead(2)
}

func TestVoterReportsAProblemUntilItsReportersHaveStoredItsEpoch(t *testing.T) {
	c := startCluster(t, 3, Config{})
	voter, reporter := c.nodes[0], c.nodes[1]
	reporter.diskStalled = true
	c.startNode(voter, voter.copyDisk())
	c.runFor(2 * time.Second)
	require.NotNil(t, voter.member)
	c.runFor(5 * time.Second)
	require.Contains(t, voter.Status().Warnings[0].Description, "[node1] have not stored")
	reporter.diskStalled = false
	c.waitUntil("the voter is ready and has no warning", func() bool { return voter.Status().Ready && len(voter.Status().Warnings) == 0 })
	c.startNode(reporter, reporter.copyDisk())
	require.Equal(t, protocol.ProcessEpoch{Node: voter.id, Number: 2, Nonce: voter.startNonce}, reporter.epochs.FindEpoch(voter.id))
}

func TestOverlappingProcessesNeverJoinWithOneEpoch(t *testing.T) {
	c := startCluster(t, 3, Config{})
	first := c.nodes[0]
	second := c.replaceProcess(first, first.copyDisk())
	c.startNode(first, first.copyDisk())
	first.suspended = false
	for range 1000 {
		c.runRound()
		require.False(t, first.member != nil && second.member != nil && first.getOwnEpoch().Number == second.getOwnEpoch().Number)
	}
	c.removeProcess(first)
	c.requireConvergedHead(0)
}

func TestReplacedProcessDropsAcknowledgmentsThatAwaitASync(t *testing.T) {
	c := startCluster(t, 3, Config{})
	_, followers := c.waitForLeader()
	replaced := followers[0]
	replaced.diskStalled = true
	c.commitEvents(1)
	c.runFor(10 * roundDuration)
	replaced.receiveHigherEpoch()
	replaced.diskStalled = false
	c.isDeliverable = func(from, _ *testNode, message protocol.Message) bool {
		require.False(t, from == replaced && hasRaftType(message, raftpb.MsgAppResp))
		return from != replaced
	}
	c.runFor(10 * roundDuration)
}

func TestEpochOfALostHistoryDoesNotReplaceAForcedVoter(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.registerClient()
	forced, lost, oldDisk := c.nodes[0], c.nodes[2], c.nodes[0].copyDisk()
	for range 3 {
		c.startNode(forced, forced.copyDisk())
		c.waitUntilConverged()
	}
	lost.suspended = true
	c.startNode(forced, oldDisk)
	c.startNode(c.nodes[1], vfs.NewCrashableMem())
	c.runFor(time.Second)
	require.True(t, forced.ForceRecovery())
	c.runFor(time.Second)
	forced.Step(lost.env.Address(), &protocol.RecoveryRequest{Roster: lost.roster, Epochs: lost.epochs})
	require.NotNil(t, forced.member)
}

func TestReportOfAReplacedProcessExpires(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.registerClient()
	voter, original, other := c.nodes[0], c.nodes[1], c.nodes[2]
	c.startNode(voter, voter.copyDisk())
	c.waitUntil("the voter claims an epoch", func() bool { return voter.recovery.phase >= recoveryClaimingEpoch })
	reporter, reports := original, map[*testNode]protocol.Message{}
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		if _, isReport := message.(*protocol.RecoveryReply); !isReport || to != voter {
			return true
		}
		reports[from] = message
		return from == reporter
	}
	c.waitUntil("the original process reports", func() bool { return voter.recovery.hasReported(original.id) })
	replacement := c.replaceProcess(original, vfs.NewCrashableMem())
	c.waitUntil("the replacement joins Raft", func() bool { return replacement.member != nil })

	reporter = other
	voter.Step(original.env.Address(), reports[original])
	c.runFor(2 * time.Second)
	require.Nil(t, voter.member)
	c.isDeliverable = nil
	c.requireConvergedHead(0)
}

func TestEpochOfAnEarlierMembershipDoesNotReplaceAVoter(t *testing.T) {
	c := startCluster(t, 3, Config{})
	_, followers := c.waitForLeader()
	readded := followers[0]
	c.startNode(readded, readded.copyDisk())
	c.waitUntilConverged()
	formerVoterRequest := &protocol.RecoveryRequest{Roster: readded.roster, Epochs: readded.epochs}
	registerNode := func(node *testNode, nonce uint64, roles protocol.Roles) {
		leader, _ := c.waitForLeader()
		info := buildNodeInfo(node.id)
		info.Roles = roles
		leader.Step(protocol.Address{Node: node.id}, &protocol.Register{Info: info, Nonce: nonce, MapVersion: leader.roster.Version})
		c.runFor(100 * time.Millisecond)
	}
	successor := c.addNode()
	registerNode(successor, 1, protocol.RoleSequencer)
	registerNode(readded, 2, protocol.RoleStorage)
	c.waitForRemoval(readded)
	readded.cutPower()
	c.commitEvents(2)
	c.runFor(100 * time.Millisecond)
	// The next claim drops the epoch of the removed member.
	c.startNode(followers[1], followers[1].copyDisk())
	c.waitUntilConverged()
	for _, node := range c.listRunningNodes() {
		require.Zero(t, node.epochs.FindEpoch(readded.id))
	}

	c.startNode(readded, vfs.NewCrashableMem())
	registerNode(readded, 3, protocol.RoleStorage|protocol.RoleSequencer)
	registerNode(successor, 4, protocol.RoleStorage)
	c.waitForRemoval(successor)
	require.NotNil(t, readded.member)
	readded.Step(protocol.GetSequencerAddress("former"), formerVoterRequest)
	require.NotNil(t, readded.member, "the voter has left Raft")
}

func TestVotersThatAwaitOnlyAnEpochWriteServeTheFeed(t *testing.T) {
	c := startCluster(t, 3, Config{LeaseTimeout: time.Hour})
	c.registerClient()
	c.commitEvents(2)
	leader, followers := c.waitForLeader()
	followers[0].diskStalled = true
	restarted := []*testNode{followers[1], leader}
	for _, voter := range restarted {
		c.startNode(voter, voter.copyDisk())
		callNode[*protocol.NotLeader](c, voter, buildFeedRequest(0))
		c.runFor(5 * time.Second)
	}
	c.commitEvents(1)
	for _, voter := range restarted {
		require.True(t, voter.Status().Ready)
		require.Empty(t, voter.Status().Problems)
		require.Len(t, voter.Status().Warnings, 1)
		require.EqualValues(t, 3, callNode[*protocol.FeedFrame](c, voter, buildFeedRequest(2)).To)
	}
}
