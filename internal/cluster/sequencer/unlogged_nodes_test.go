package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// startClusterWithLostMember commits 2 events. lost has the sequencer role and no vote, and is down.
func startClusterWithLostMember(t *testing.T, voterCount int) (c *testCluster, lost *testNode) {
	c = startCluster(t, voterCount, Config{})
	lost = c.addSuccessor(c.nodes[0])
	lost.cutPower()
	c.removeProcess(lost)
	c.commitEvents(2)
	return c, lost
}

func (c *testCluster) requireVotersAwait(node protocol.NodeID) {
	c.t.Helper()
	c.requireNoLeaderFor(3 * time.Second)
	for _, voter := range c.listRunningNodes() {
		require.Contains(c.t, voter.Status().Problems[0].Description, "["+node+"]")
	}
}

func TestOperatorEndsTheWaitForALostMember(t *testing.T) {
	for name, endWait := range map[string]func(*testCluster){
		"empty node": func(c *testCluster) { c.addNode() },
		"forced recovery": func(c *testCluster) {
			for _, voter := range c.nodes {
				require.True(c.t, voter.ForceRecovery())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, lost := startClusterWithLostMember(t, 3)
			c.nodes[0].fs = vfs.NewCrashableMem()
			c.restartAfterPowerLoss()
			c.requireVotersAwait(lost.id)
			endWait(c)
			c.registerClient()
			c.requireConvergedHead(2)
		})
	}
}

func TestSeedIsNotAwaitedAfterItsRemovalFromJoin(t *testing.T) {
	c := startCluster(t, 3, Config{Seeds: []protocol.NodeID{"retired"}})
	c.registerClient()
	c.commitEvents(2)
	c.nodes[0].fs = vfs.NewCrashableMem()
	c.restartAfterPowerLoss()
	c.config.Seeds = nil
	for _, voter := range c.nodes {
		c.requireVotersAwait("retired")
		c.startNode(voter, voter.copyDisk())
	}
	c.requireConvergedHead(2)
}

func TestQuorumOfIntactLogsAwaitsNoOtherNode(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c, lost := startClusterWithLostMember(t, voterCount)
		c.config.Seeds = []protocol.NodeID{lost.id, "retired"}
		if voterCount == 5 {
			c.nodes[0].fs = vfs.NewCrashableMem()
		}
		c.restartAfterPowerLoss()
		c.requireConvergedHead(2)
	}
}

func TestEmptyVoterOfARunningClusterAwaitsNoOtherNode(t *testing.T) {
	c, lost := startClusterWithLostMember(t, 3)
	c.config.Seeds = []protocol.NodeID{lost.id, "retired"}
	leader, _ := c.waitForLeader()
	c.startNode(leader, vfs.NewCrashableMem())
	c.requireConvergedHead(2)
}

// The identity of format 4 does not tell whether its peers are voters.
func TestUpgradeAwaitsAnAbsentPeerUnlessItIsDead(t *testing.T) {
	for _, isDead := range []bool{false, true} {
		c, lost := startClusterWithLostMember(t, 3)
		if leader, _ := c.waitForLeader(); isDead {
			change := protocol.NodeChange{Kind: protocol.NodeDead, Node: lost.id, Incarnation: leader.findMapNode(lost.id).Incarnation}
			leader.leader.proposeMapChange(protocol.MapChange{Nodes: []protocol.NodeChange{change}})
		}
		c.commitEvents(2)
		c.config.KnownPeers = []protocol.NodeID{lost.id}
		c.restartAfterPowerLoss()
		if !isDead {
			c.requireVotersAwait(lost.id)
			c.addNode()
		}
		c.requireConvergedHead(4)
	}
}

// The paused voter resumes after its removal, and reports the leader that it had before.
func TestLeaderOfAPausedFormerVoterEndsNoSurvey(t *testing.T) {
	c := startCluster(t, 3, Config{})
	first, followers := c.waitForLeader()
	paused, emptied, replaceVoter := followers[0], followers[1], c.registerSuccessors()
	oldDisk := first.copyDisk()
	paused.suspended = true
	for _, former := range followers {
		replaceVoter(former)
		c.waitForRemoval(former)
	}
	c.commitEvents(5)

	successors := slices.Clone(c.nodes[3:])
	for _, successor := range successors {
		successor.cutPower()
	}
	c.startNode(first, oldDisk)
	c.startNode(emptied, vfs.NewCrashableMem())
	paused.suspended = false
	c.requireNoLeaderFor(5 * time.Second)
	for _, successor := range successors {
		c.startNode(successor, successor.fs)
	}
	c.requireConvergedHead(5)
}

// Each case returns a node that stays absent after the restart of all voters.
func TestAbsentNodeWithoutAVoteDelaysNoRestart(t *testing.T) {
	for name, prepareCluster := range map[string]func(*testing.T) (*testCluster, protocol.NodeID){
		"drained seed and empty voter": func(t *testing.T) (*testCluster, protocol.NodeID) {
			c := startCluster(t, 3, Config{})
			c.commitEvents(2)
			c.config.Seeds, c.nodes[0].fs = []protocol.NodeID{"drained"}, vfs.NewCrashableMem()
			return c, "drained"
		},
		"lost member and empty voter": func(t *testing.T) (*testCluster, protocol.NodeID) {
			c, lost := startClusterWithLostMember(t, 3)
			c.nodes[0].fs = vfs.NewCrashableMem()
			return c, lost.id
		},
		"seed of the only voter": func(t *testing.T) (*testCluster, protocol.NodeID) {
			c := startCluster(t, 1, Config{})
			c.commitEvents(2)
			c.config.Seeds = []protocol.NodeID{"storage"}
			return c, "storage"
		},
		"lost member at the upgrade": func(t *testing.T) (*testCluster, protocol.NodeID) {
			c, lost := startClusterWithLostMember(t, 3)
			c.config.KnownPeers = []protocol.NodeID{lost.id}
			return c, lost.id
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, absent := prepareCluster(t)
			c.restartAfterPowerLoss()
			c.runFor(5 * time.Second)
			var checkError error
			if !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.leader != nil }) {
				checkError = fmt.Errorf("no leader: the voters await %v", c.nodes[0].Status().UnsurveyedNodes)
			}
			knownbug.Expect(t, fmt.Sprintf("the voters await [%s]", absent), checkError)
		})
	}
}
