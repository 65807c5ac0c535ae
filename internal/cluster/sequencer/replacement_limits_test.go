package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestRestartOfANewVoterDoesNotAwaitTheDeadOneThatItReplaces(t *testing.T) {
	for _, diskAge := range []string{"current", "old", "empty"} {
		t.Run(diskAge, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			c.commitEvents(1)
			leader, followers := c.waitForLeader()
			dead := followers[0]
			dead.cutPower()
			successor := c.replaceVoter(dead)
			c.waitUntil("the successor is a learner", func() bool { return successor.member != nil })
			disks := map[string]*vfs.MemFS{"old": successor.copyDisk(), "empty": vfs.NewCrashableMem()}
			c.waitUntil("there are four voters", func() bool { return leader.state.countVoters() == 4 })
			c.runFor(10 * roundDuration)
			require.Zero(t, leader.findPendingRoster().Version, "the restart must precede the removal")
			disks["current"] = successor.copyDisk()
			c.startNode(successor, disks[diskAge])
			c.runFor(10 * time.Second)

			leader, _ = c.waitForLeader()
			require.Zero(t, findMemberID(leader.state.clusterMap.Voters, dead.id))
			require.NoError(t, c.checkHead(1))
		})
	}
}

// A node of the sixth release applies the promotion without the mark, so all maps must lack it.
func TestRestartedNewVoterAwaitsTheDeadOneAtClusterVersion6(t *testing.T) {
	c := startVersionedCluster(t, protocol.FirstClusterVersion, 3, Config{})
	c.commitEvents(1)
	leader, followers := c.waitForLeader()
	dead := followers[0]
	dead.cutPower()
	successor := c.replaceVoter(dead)
	c.waitUntil("there are four voters", func() bool { return leader.state.countVoters() == 4 })
	c.runFor(10 * roundDuration)
	require.False(t, slices.ContainsFunc(leader.state.clusterMap.Voters, func(voter protocol.Voter) bool { return voter.IsLatestPromotion }))
	c.startNode(successor, successor.copyDisk())
	c.runFor(10 * time.Second)
	require.Equal(t, []protocol.NodeID{dead.id}, successor.listBlockingVoters())

	c.startNode(dead, dead.fs)
	c.requireConvergedHead(1)
}

func TestOnlyTheVoterWhosePromotionMadeTheRosterIsMarked(t *testing.T) {
	for _, version := range []protocol.ClusterVersion{protocol.FirstClusterVersion, protocol.ClusterVersion7} {
		clusterMap := &protocol.ClusterMap{ClusterVersion: version, Voters: []protocol.Voter{{MemberID: 1}}}
		for index, step := range []struct {
			changeType         raftpb.ConfChangeType
			memberID, markedID uint64
		}{
			{raftpb.ConfChangeAddLearnerNode, 2, 0},
			{raftpb.ConfChangeAddNode, 2, 2},
			{raftpb.ConfChangeAddLearnerNode, 3, 2},
			{raftpb.ConfChangeRemoveNode, 3, 2},
			{raftpb.ConfChangeAddLearnerNode, 4, 2},
			{raftpb.ConfChangeAddNode, 4, 4},
			{raftpb.ConfChangeRemoveNode, 1, 0},
		} {
			previous, previousVoters := clusterMap, slices.Clone(clusterMap.Voters)
			clusterMap = applyVoterChange(previous, &raftpb.ConfChange{Type: &step.changeType, NodeId: &step.memberID}, uint64(index))
			require.Equal(t, previousVoters, previous.Voters)
			for _, voter := range clusterMap.Voters {
				require.Equal(t, version >= protocol.ClusterVersion7 && voter.MemberID == step.markedID, voter.IsLatestPromotion, "member %d after step %d", voter.MemberID, index)
			}
		}
	}
}

// A node with a full disk would otherwise not be ready after each restart.
func TestMarkOfAPromotionNeedsNoWriteOfTheRosterFile(t *testing.T) {
	c := startCluster(t, 3, Config{})
	roster := c.nodes[0].roster
	roster.Version = bootstrapEntry.Index + 1
	file := rosterFile{localNode: &c.addNode().localNode, stored: roster}
	file.roster, file.roster.Voters = roster, slices.Clone(roster.Voters)
	file.roster.Voters[2].IsLatestPromotion = true
	require.False(t, file.mustStoreRoster())
	file.roster.Voters[2].Learner = true
	require.True(t, file.mustStoreRoster())
}
