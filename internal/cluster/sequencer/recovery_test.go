package sequencer

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func (c *testCluster) requireNoLeaderFor(duration time.Duration) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; c.runRound() {
		for _, node := range c.listRunningNodes() {
			require.False(c.t, node.leader != nil && !node.isolated, "%s leads", node.id)
		}
	}
}

// commitWithoutThirdVoter commits events that only holder and loser store,
// and returns loser's disk from before them. lagging stays isolated.
func commitWithoutThirdVoter(c *testCluster) (holder, loser, lagging *testNode, oldDisk *vfs.MemFS) {
	holder, followers := c.waitForLeader()
	oldDisk, followers[1].isolated = followers[0].copyDisk(), true
	c.commitEvents(5)
	return holder, followers[0], followers[1], oldDisk
}

func TestVoterWithOldDiskWaitsForHolderOfCommits(t *testing.T) {
	c := startCluster(t, 3, Config{})
	holder, loser, lagging, oldDisk := commitWithoutThirdVoter(c)
	holder.cutPower()
	lagging.isolated = false
	c.startNode(loser, oldDisk)
	c.requireNoLeaderFor(5 * time.Second)
	status := loser.Status()
	require.Equal(t, PhaseVerifying, status.Phase)
	require.False(t, status.Ready)
	require.Contains(t, status.Problems[0].Description, holder.id)
	require.NotContains(t, status.Problems[0].Action, "recover-sequencer")
	callNode[*protocol.NotLeader](c, loser, buildFeedRequest(0))

	c.startNode(holder, holder.fs)
	c.requireConvergedHead(5)
}

func TestVoterWithoutLeaderNamesOnlyUnresponsiveVoters(t *testing.T) {
	c := startCluster(t, 5, Config{})
	leader, followers := c.waitForLeader()
	c.commitEvents(1)
	leader.cutPower()
	followers[2].cutPower()
	followers[3].cutPower()
	c.requireNoLeaderFor(10 * time.Second)
	for range 20 {
		c.requireNoLeaderFor(200 * time.Millisecond)
		action := followers[0].Status().Problems[0].Action
		require.NotContains(t, action, followers[1].id)
		for _, stopped := range []*testNode{leader, followers[2], followers[3]} {
			require.Contains(t, action, stopped.id)
		}
	}
}

func TestVoterBelowFloorElectsNoShorterLog(t *testing.T) {
	c := startCluster(t, 3, Config{})
	holder, loser, lagging, oldDisk := commitWithoutThirdVoter(c)
	holder.cutPower()
	c.startNode(holder, holder.fs)
	lagging.isolated = false
	c.startNode(loser, oldDisk)
	c.waitUntil("the voter joins Raft", func() bool { return loser.member != nil })
	holder.cutPower()
	c.requireNoLeaderFor(5 * time.Second)
	require.Equal(t, PhaseCatchingUp, loser.Status().Phase)
	require.Positive(t, loser.env.Probes["sequencer_vote_below_floor"])

	c.startNode(holder, holder.fs)
	c.requireConvergedHead(5)
}

func TestVoterWithOldDiskNeverVotesTwiceInOneTerm(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader, followers := c.waitForLeader()
	voter, candidate := followers[0], followers[1]
	oldDisk := voter.copyDisk()
	leader.member.node.TransferLeader(candidate.memberID)
	c.waitUntil("the next term has a leader", func() bool { return candidate.leader != nil })
	// Without a leader's heartbeats, only recovery tells the voter about that term.
	c.startNode(candidate, candidate.copyDisk())
	c.startNode(voter, oldDisk)
	c.waitUntil("the voter joins Raft", func() bool { return voter.member != nil })

	last := candidate.log.GetLastEntryID()
	voter.member.stepRaft(&raftpb.Message{Type: raftpb.MsgVote.Enum(), From: &leader.memberID, Term: &last.Term, LogTerm: &last.Term, Index: &last.Index})
	require.NotEqual(t, leader.memberID, voter.member.node.BasicStatus().GetVote())
}

func TestDelayedBootstrapDoesNotLetWipedVoterVote(t *testing.T) {
	c := startCluster(t, 3, Config{})
	holder, loser, lagging, _ := commitWithoutThirdVoter(c)
	holder.cutPower()
	lagging.isolated = false
	c.startNode(loser, vfs.NewCrashableMem())
	loser.Step(clientAddress, &protocol.Bootstrap{Map: c.initialMap, Nonce: loser.startNonce})
	c.requireNoLeaderFor(5 * time.Second)

	c.startNode(holder, holder.fs)
	c.requireConvergedHead(5)
}

func TestMemberRefusesSecondCluster(t *testing.T) {
	c := startCluster(t, 1, Config{})
	second := *c.initialMap
	second.ClusterID++
	require.EqualValues(t, testClusterID, callNode[*protocol.BootstrapReply](c, c.nodes[0], &protocol.Bootstrap{Map: &second, Nonce: c.nodes[0].startNonce}).ClusterID)
	require.Zero(t, callNode[*protocol.BootstrapReply](c, c.addNode(), &protocol.ClusterQuery{}).ClusterID)
}

func TestDelayedBootstrapOfLostInitializationCannotClaimWipedVoter(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(5)
	voter, lost := c.nodes[0], *c.initialMap
	lost.ClusterID++
	delayed := &protocol.Bootstrap{Map: &lost, Nonce: voter.startNonce}
	c.startNode(voter, vfs.NewCrashableMem())
	voter.Step(clientAddress, delayed)
	c.requireConvergedHead(5)
}

func TestEachVoterInTurnRecoversFromEmptyOrOldDisk(t *testing.T) {
	for _, config := range []Config{{}, {SnapshotInterval: 4, SnapshotChunkBytes: 64}} {
		c := startCluster(t, 3, config)
		for _, node := range c.nodes {
			for _, disk := range []*vfs.MemFS{node.copyDisk(), vfs.NewCrashableMem()} {
				c.commitEvents(10)
				c.startNode(node, disk)
				c.waitUntilConverged()
			}
		}
		for _, node := range c.nodes {
			require.Len(t, callNode[*protocol.FeedFrame](c, node, buildFeedRequest(0)).Partitions[0].Commits.Decode(), 60)
		}
	}
}

func TestIntactFollowerRestartsWithoutElection(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(3)
	leader, followers := c.waitForLeader()
	term := leader.Status().Term
	c.startNode(followers[0], followers[0].copyDisk())
	c.runFor(time.Second)
	c.requireConvergedHead(3)
	require.Equal(t, term, leader.Status().Term)
}

func TestTotalPowerLossNeedsOneMoreThanMajority(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := startCluster(t, voterCount, Config{})
		c.commitEvents(5)
		leader, _ := c.waitForLeader()
		leader.Step(clientAddress, &protocol.LeaseRequest{Nonce: 1})
		c.runRound()
		for _, node := range c.nodes {
			node.cutPower()
		}
		majority := voterCount/2 + 1
		for _, node := range c.nodes[:majority] {
			c.startNode(node, node.fs)
		}
		c.requireNoLeaderFor(3 * time.Second)
		c.startNode(c.nodes[majority], c.nodes[majority].fs)
		c.requireConvergedHead(5)
	}
}

func TestTwoWipedVotersWaitForOperator(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(5)
	c.waitUntilConverged()
	leader, followers := c.waitForLeader()
	require.False(t, leader.ForceRecovery())
	wiped := []*testNode{leader, followers[0]}
	for _, node := range wiped {
		c.startNode(node, vfs.NewCrashableMem())
	}
	c.requireNoLeaderFor(5 * time.Second)
	for _, node := range wiped {
		require.Contains(t, node.Status().Problems[0].Action, "can lose data")
		require.True(t, node.ForceRecovery())
	}
	c.registerClient()
	c.requireConvergedHead(5)
}

func restartWithDamagedFile(c *testCluster, node *testNode, name string) {
	node.cutPower()
	file, err := node.fs.OpenReadWrite(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	_, err = file.WriteAt([]byte("damage"), 50)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Close())
	c.startNode(node, node.fs)
	require.Contains(c.t, node.Status().Problems[0].Description, "damaged")
}

func TestDamagedVoterIsRepairedByPeers(t *testing.T) {
	for _, name := range []string{"log", "snapshot"} {
		c := startCluster(t, 3, Config{})
		c.commitEvents(5)
		restartWithDamagedFile(c, c.nodes[0], name)
		c.requireConvergedHead(5)
		require.Empty(t, c.nodes[0].Status().Problems)
	}
}

func TestDamagedSingleVoterNeverServes(t *testing.T) {
	for _, name := range []string{"log", "snapshot"} {
		c := startCluster(t, 1, Config{})
		c.commitEvents(5)
		restartWithDamagedFile(c, c.nodes[0], name)
		c.nodes[0].Step(clientAddress, &protocol.Bootstrap{Map: c.initialMap, Nonce: c.nodes[0].startNonce})
		c.requireNoLeaderFor(3 * time.Second)
	}
}

func TestSingleVoterWithOldDiskStopsWhenReplicaIsAhead(t *testing.T) {
	c := startCluster(t, 1, Config{})
	node := c.nodes[0]
	oldDisk := node.copyDisk()
	c.commitEvents(5)
	c.startNode(node, oldDisk)
	c.waitUntilConverged()
	node.Step(clientAddress, buildFeedRequest(5))
	requireStaysStopped(t, node)
}

func TestEntryWithUnexpectedHeadIsDivergent(t *testing.T) {
	require.ErrorContains(t, (&state{head: 4}).applyCommand(&command{head: 5}), "divergent history")
}

func TestDamagedLogOfAFormerVoterIsNoProblem(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(5)
	c.waitUntilConverged()
	node, next := c.nodes[0], *c.nodes[1].state.clusterMap
	restartWithDamagedFile(c, node, "snapshot")
	next.Version, next.Voters = next.Version+100, next.Voters[1:]
	node.Step(clientAddress, &protocol.View{Map: &next})
	require.Empty(t, node.Status().Problems)
}

// A removed voter does not campaign, so no other log may ever reach the end of its own.
func TestReportOfARemovedVoterDoesNotStayTheFloor(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitEvents(1)
	leader, followers := c.waitForLeader()
	restarted, last := followers[0], leader.log.GetLastEntryID()
	c.startNode(restarted, restarted.copyDisk())
	last.Term += 100
	restarted.recovery.reports["removed"] = voterReport{last: last, intact: true}
	c.requireConvergedHead(1)
	require.Nil(t, restarted.recovery)
}
