package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// startOnlyVoter commits 2 events on one voter, copies its disk, and registers addedCount nodes that its seeds do not name.
func startOnlyVoter(t *testing.T, addedCount int) (c *testCluster, oldDisk *vfs.MemFS) {
	c = startCluster(t, 1, Config{})
	c.commitEvents(2)
	oldDisk = c.nodes[0].copyDisk()
	c.isNodeNamed = nil
	c.restartFirstNode("node0")
	for range addedCount {
		c.addNode()
	}
	c.registerNodes()
	return c, oldDisk
}

func (c *testCluster) restartFirstNode(seeds ...protocol.NodeID) {
	c.config.Seeds = seeds
	c.startNode(c.nodes[0], c.nodes[0].copyDisk())
}

func (c *testCluster) requireRefusedGrowth() {
	c.t.Helper()
	c.runFor(3 * time.Second)
	status := c.nodes[0].Status()
	require.Len(c.t, c.nodes[0].roster.Voters, 1)
	require.True(c.t, status.IsLeader && status.Ready)
	require.Len(c.t, status.Warnings, 1)
	require.Equal(c.t, "add one of [node1 node2] to join, and restart this node", status.Warnings[0].Action)
}

// requireOldDiskWaits starts the first node on oldDisk while only reachable nodes answer it. It must not lead, and then catch up to head 5.
func (c *testCluster) requireOldDiskWaits(oldDisk *vfs.MemFS, reachable ...*testNode) {
	c.t.Helper()
	first := c.nodes[0]
	c.isDeliverable = func(from, to *testNode, _ protocol.Message) bool {
		return from != first && to != first || slices.Contains(reachable, from) || slices.Contains(reachable, to)
	}
	c.startNode(first, oldDisk)
	for end := c.now + 3*time.Second; c.now < end; c.runRound() {
		require.Nil(c.t, first.leader)
	}
	c.isDeliverable = nil
	c.waitUntil("the first node has caught up", func() bool { return first.state.head == 5 })
}

func TestOnlyVoterAddsNoVoterUntilItsSeedsNameOne(t *testing.T) {
	for _, seed := range []protocol.NodeID{"node1", "node2", "alias"} {
		t.Run(string(seed), func(t *testing.T) {
			c, oldDisk := startOnlyVoter(t, 2)
			c.requireRefusedGrowth()

			c.config.IdentifySeed = func(name protocol.NodeID, _ protocol.SeedScope, done func([]protocol.NodeID)) {
				if name == "alias" {
					name = "node2"
				}
				done([]protocol.NodeID{name})
			}
			c.restartFirstNode(seed)
			c.waitForVoters(c.nodes)
			c.commitEvents(3)
			require.Empty(t, c.nodes[0].Status().Warnings)
			c.requireOldDiskWaits(oldDisk)
		})
	}
}

// The name lists five nodes. Its first majority consists of the first node and two that have missed the growth.
func TestOldDiskAwaitsEveryAddressOfASeedName(t *testing.T) {
	c, oldDisk := startOnlyVoter(t, 2)
	record := []protocol.NodeID{"node0", "node1", "node2"}
	c.config.IdentifySeed = func(_ protocol.NodeID, scope protocol.SeedScope, done func([]protocol.NodeID)) {
		if scope == protocol.SeedMajority {
			done(record[:len(record)/2+1])
		} else {
			done(record)
		}
	}
	c.restartFirstNode("name")
	c.waitForVoters(c.nodes)
	c.commitEvents(3)
	uninformed := []*testNode{c.addNode(), c.addNode()}
	record = []protocol.NodeID{"node0", "node3", "node4", "node1", "node2"}
	c.requireOldDiskWaits(oldDisk, uninformed...)
}

// After a restart, the survey may get its answer for either seed from another node than node1.
func TestSeedThatMayHideANodeAllowsNoGrowth(t *testing.T) {
	for seed, direct := range map[protocol.NodeID][]protocol.NodeID{"load-balancer": {}, "node3": {"node1", "node3"}} {
		t.Run(string(seed), func(t *testing.T) {
			c, _ := startOnlyVoter(t, 2)
			c.addNode()
			c.config.IdentifySeed = func(_ protocol.NodeID, scope protocol.SeedScope, done func([]protocol.NodeID)) {
				if scope == protocol.SeedDirect {
					done(direct)
				} else {
					done([]protocol.NodeID{"node1"})
				}
			}
			c.restartFirstNode(seed)
			c.requireRefusedGrowth()
		})
	}
}

func TestSeedThatCannotVoteAllowsNoGrowth(t *testing.T) {
	c, _ := startOnlyVoter(t, 2)
	gateway := c.addNode()
	c.nodes[0].Step(protocol.Address{Node: gateway.id}, &protocol.Register{
		Info: protocol.NodeInfo{ID: gateway.id, Roles: protocol.RoleGateway, Versions: protocol.SupportedVersions}, Nonce: 1, MapVersion: c.nodes[0].roster.Version,
	})
	c.commitEvents(1)
	c.config.KnownVoters = []protocol.NodeID{"node0", "node1"}
	c.restartFirstNode(gateway.id, c.addNode().id)
	c.requireRefusedGrowth()
}

// Otherwise the others could commit, while the seed still confirms an old disk.
func TestSeedIsTheSecondVoter(t *testing.T) {
	c, _ := startOnlyVoter(t, 2)
	c.restartFirstNode("node2")
	c.waitForLeader()
	c.nodes[2].isolated = true
	c.runFor(3 * time.Second)
	require.Equal(t, 1, c.nodes[0].state.countVoters())
	c.nodes[2].isolated = false
	c.waitForVoters(c.nodes)
}

// The seed shares the machine of the first voter, so the spread excludes it.
func TestSeedThatIsNotChosenVotesUntilItsSuccessorsHaveJoined(t *testing.T) {
	c, oldDisk := startOnlyVoter(t, 2)
	seed := c.addSuccessor(c.nodes[0])
	c.restartFirstNode(seed.id)
	c.waitForVoters(c.nodes[:3])
	c.commitEvents(3)
	c.requireOldDiskWaits(oldDisk, seed)
}

func TestSeedThatWasRemovedLaterStillStopsAnOldDisk(t *testing.T) {
	for name, isSeedRunning := range map[string]bool{"running": true, "absent": false} {
		t.Run(name, func(t *testing.T) {
			c, oldDisk := startOnlyVoter(t, 2)
			seed := c.nodes[1]
			c.restartFirstNode(seed.id)
			c.waitForVoters(c.nodes)
			c.grantLease()
			c.waitUntilConverged()
			seed.cutPower()
			c.replaceVoter(seed)
			c.waitForRemoval(seed)
			c.commitEvents(3)
			if isSeedRunning {
				c.startNode(seed, seed.fs)
			}
			c.requireOldDiskWaits(oldDisk, seed)
		})
	}
}

func TestNodeThatMayHaveBeenTheOnlyVoterNeedsAnotherSeed(t *testing.T) {
	c, oldDisks := growToThreeVoters(t)
	first := c.nodes[0]
	c.restartFirstNode(first.id)
	require.ErrorContains(t, first.CheckSeeds(), "add one of the voters [node1 node2] to join")
	c.restartFirstNode(first.id, "node1")
	require.NoError(t, first.CheckSeeds())

	c.config.Seeds = nil
	c.startNode(c.nodes[1], c.nodes[1].copyDisk())
	require.NoError(t, c.nodes[1].CheckSeeds(), "a later voter")
	c.startNode(first, oldDisks[0])
	require.NoError(t, first.CheckSeeds(), "the only voter")
	for _, node := range startCluster(t, 3, Config{}).nodes {
		require.NoError(t, node.CheckSeeds(), "one of three initial voters")
	}
}

func TestFirstOfSeveralInitialVotersNeedsNoSeedOnceTheOthersAreReplaced(t *testing.T) {
	c := startCluster(t, 3, Config{})
	first := c.nodes[0]
	for _, replaced := range slices.Clone(c.nodes[1:]) {
		c.replaceVoter(replaced)
		c.waitForRemoval(replaced)
	}
	c.waitUntilConverged()
	require.NoError(t, first.CheckSeeds())
	first.member.snapshotRequested = true
	c.commitEvents(1)
	c.runFor(time.Second)
	c.restartFirstNode()
	require.Error(t, first.CheckSeeds(), "its log no longer shows the initial voters")
	c.config.HasSeveralInitialVoters = true
	c.restartFirstNode()
	require.NoError(t, first.CheckSeeds())
}

func TestGrownClusterReportsSeedsThatResolveOnlyToItsFirstNode(t *testing.T) {
	c, _ := growToThreeVoters(t)
	first, record := c.nodes[0], []protocol.NodeID{"node0"}
	c.isNodeNamed = nil
	c.config.IdentifySeed = func(_ protocol.NodeID, _ protocol.SeedScope, done func([]protocol.NodeID)) { done(record) }
	c.restartFirstNode("alias")
	c.waitUntilConverged()
	require.Len(t, first.Status().Warnings, 1)
	require.Contains(t, first.Status().Warnings[0].Description, "names no other member with the sequencer role")
	record = []protocol.NodeID{"node0", "node1"}
	c.waitUntil("the warning has ended", func() bool { return len(first.Status().Warnings) == 0 })
}

func TestGrownClusterReportsSeedsThatCannotHaveBeenVoters(t *testing.T) {
	c, _ := growToThreeVoters(t)
	leader, _ := c.waitForLeader()
	leader.Step(protocol.Address{Node: "gateway"}, &protocol.Register{
		Info: protocol.NodeInfo{ID: "gateway", Roles: protocol.RoleGateway, Versions: protocol.SupportedVersions}, Nonce: 1, MapVersion: leader.roster.Version,
	})
	c.commitEvents(1)
	c.isNodeNamed = nil
	c.config.IdentifySeed = func(seed protocol.NodeID, _ protocol.SeedScope, done func([]protocol.NodeID)) {
		done(map[protocol.NodeID][]protocol.NodeID{"foreign": {"foreign"}, "load-balancer": {}}[seed])
	}
	for _, test := range []struct {
		seeds        []protocol.NodeID
		warningCount int
	}{
		{[]protocol.NodeID{"gateway"}, 1},
		{[]protocol.NodeID{"gateway", "foreign", "load-balancer"}, 1},
		{[]protocol.NodeID{"gateway", "absent"}, 0},
		{[]protocol.NodeID{"gateway", "node2"}, 0},
	} {
		c.restartFirstNode(test.seeds...)
		c.waitUntilConverged()
		require.Len(t, c.nodes[0].Status().Warnings, test.warningCount, test.seeds)
	}
}

// This is the boundary of the fault model, with proof 1 of journal/impossibility-proofs.md. The same old disk waits under its
// current seeds. With its old seeds it must lead, as it does in a cluster that never grew.
func TestOldDiskLeadsOnlyWithItsOldSeeds(t *testing.T) {
	c, oldDisk := startOnlyVoter(t, 2)
	first := c.nodes[0]
	c.restartFirstNode("node1")
	c.waitForVoters(c.nodes)
	c.commitEvents(3)
	c.requireOldDiskWaits(oldDisk.CrashClone(vfs.CrashCloneCfg{}))

	c.config.Seeds, first.isolated = nil, true
	c.startNode(first, oldDisk)
	c.waitUntil("the old disk leads", func() bool { return first.leader != nil })
	first.Step(c.nodes[1].env.Address(), &protocol.RecoveryRequest{Roster: c.nodes[1].roster})
	requireStaysStopped(t, first)
}
