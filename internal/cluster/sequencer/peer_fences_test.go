package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// partitionNetwork delivers only the messages within one of groups.
func (c *testCluster) partitionNetwork(groups ...[]*testNode) {
	c.isDeliverable = func(from, to *testNode, _ protocol.Message) bool {
		return slices.ContainsFunc(groups, func(group []*testNode) bool { return slices.Contains(group, from) && slices.Contains(group, to) })
	}
}

// recoverWithoutElection restarts node on disk while all Raft messages are dropped, so no term changes.
func (c *testCluster) recoverWithoutElection(node *testNode, disk *vfs.MemFS) {
	c.isDeliverable = func(_, _ *testNode, message protocol.Message) bool {
		_, isRaftMessage := message.(*protocol.RaftMessage)
		return !isRaftMessage
	}
	c.startNode(node, disk)
	c.waitUntil("the voter joins Raft", func() bool { return node.member != nil })
}

func hasRaftType(message protocol.Message, messageTypes ...raftpb.MessageType) bool {
	envelope, isRaftMessage := message.(*protocol.RaftMessage)
	decoded := &raftpb.Message{}
	return isRaftMessage && proto.Unmarshal(envelope.Payload, decoded) == nil && slices.Contains(messageTypes, decoded.GetType())
}

// startCampaign makes the node a candidate without a pre-vote.
func (n *testNode) startCampaign() {
	n.member.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(n.Status().Term + 1)})
	n.member.scheduleCampaign(n.config.ElectionTimeout)
}

func TestSuspendedLeaderDoesNotCommitWithForgottenAcknowledgment(t *testing.T) {
	for _, restartsReporter := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsReporter=%t", restartsReporter), func(t *testing.T) {
			c := startCluster(t, 5, Config{LeaseTimeout: time.Hour})
			lease := c.grantLease()
			c.runFor(time.Second)
			leader, followers := c.waitForLeader()
			reporter, rolledBack, oldDisk := followers[0], followers[1], followers[1].copyDisk()

			c.partitionNetwork([]*testNode{leader, rolledBack})
			leader.Step(clientAddress, buildBatch(lease, 1, 0))
			c.runFor(10 * roundDuration)
			leader.suspended = true
			c.recoverWithoutElection(rolledBack, oldDisk)
			if restartsReporter {
				c.recoverWithoutElection(reporter, reporter.copyDisk())
			}

			leader.suspended = false
			c.partitionNetwork([]*testNode{leader, reporter})
			c.runFor(200 * time.Millisecond)
			acknowledgedCount := len(takeReplies[*protocol.VerdictBatch](c))

			leader.isolated = true
			c.partitionNetwork(followers[1:])
			require.GreaterOrEqual(t, c.readHead(), uint64(acknowledgedCount), "an acknowledged commit was lost")
		})
	}
}

func TestSuspendedCandidateIsNotElectedWithForgottenVote(t *testing.T) {
	c := startCluster(t, 5, Config{})
	c.runFor(time.Second)
	c.partitionNetwork()
	c.runFor(2 * time.Second)
	candidate, reporter, rolledBack, otherCandidate := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	oldDisk := rolledBack.copyDisk()

	var delayed []protocol.Message
	c.isDeliverable = func(from, to *testNode, message protocol.Message) bool {
		if from == candidate && to == reporter {
			delayed = append(delayed, message)
		}
		return from == candidate && to == rolledBack || from == rolledBack && to == candidate
	}
	candidate.startCampaign()
	c.runFor(10 * roundDuration)
	require.Equal(t, candidate.memberID, rolledBack.log.GetHardState().Vote)
	candidate.suspended = true
	c.recoverWithoutElection(rolledBack, oldDisk)

	candidate.suspended = false
	c.partitionNetwork(c.nodes[:2], c.nodes[2:])
	for _, message := range delayed {
		reporter.Step(candidate.env.Address(), message)
	}
	otherCandidate.startCampaign()
	c.runFor(20 * roundDuration)
	require.True(t, otherCandidate.member.isRaftLeader())
	require.Equal(t, otherCandidate.Status().Term, candidate.Status().Term)
	require.False(t, candidate.member.isRaftLeader(), "one term has two leaders")
}

func TestFencedLeaderIsReplacedWhenItNeedsTheRestartedVoter(t *testing.T) {
	c := startCluster(t, 3, Config{LeaseTimeout: time.Hour})
	lease := c.grantLease()
	leader, followers := c.waitForLeader()
	followers[0].cutPower()
	// This follower answers heartbeats, so the leader passes its quorum check.
	followers[1].diskStalled = true
	leader.Step(clientAddress, buildBatch(lease, 1, 0))
	c.runFor(10 * roundDuration)
	c.startNode(followers[0], followers[0].fs)
	c.waitUntil("the batch commits", func() bool { return leader.state.head == 1 })
}

func TestFencedLeaderIsReplacedWhileAFollowerAcknowledgesNothing(t *testing.T) {
	c := startCluster(t, 3, Config{LeaseTimeout: time.Hour})
	lease := c.grantLease()
	leader, followers := c.waitForLeader()
	followers[0].cutPower()
	// This follower sends nothing that needs a sync of its log. It answers heartbeats, so the leader passes its quorum check.
	c.isDeliverable = func(from, _ *testNode, message protocol.Message) bool {
		return from != followers[1] || !hasRaftType(message, raftpb.MsgAppResp, raftpb.MsgVoteResp, raftpb.MsgVote)
	}
	leader.Step(clientAddress, buildBatch(lease, 1, 0))
	c.runFor(10 * roundDuration)
	c.startNode(followers[0], followers[0].fs)
	c.waitUntil("the batch commits", func() bool { return leader.state.head == 1 })
}

func TestRestartUnderLoadWithOneVoterDownCausesNoElection(t *testing.T) {
	c := startCluster(t, 5, Config{LeaseTimeout: time.Hour})
	run := faultRun{testCluster: c, lease: c.grantLease(), acknowledged: map[uint64]uint64{}}
	leader, followers := c.waitForLeader()
	term := leader.Status().Term
	followers[0].cutPower()
	run.sendBatches(time.Second)
	c.startNode(followers[1], followers[1].copyDisk())
	run.sendBatches(3 * time.Second)
	// The restarted voter is now part of every majority.
	followers[2].cutPower()
	run.sendBatches(time.Second)
	c.requireConvergedHead(run.nextNumber)
	require.Equal(t, term, leader.Status().Term)
}
