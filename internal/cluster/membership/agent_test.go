package membership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestInitializeWaitsForTheExpectedNodes(t *testing.T) {
	c := newTestCluster(t, 2)
	require.NoError(t, c.awaitResult(func(done func(error)) {
		c.nodes[1].agent.Initialize(8, 3, func(_ uint64, err error) { done(err) })
		c.runFor(10 * time.Second)
		require.Nil(t, c.clusterMap)
		c.addNode()
	}))
	require.Len(t, c.clusterMap.Partitions, 8)
	for _, node := range c.nodes {
		require.Equal(t, c.clusterMap.ClusterID, node.storedClusterID)
	}
}

func TestInitializeNamesTheCauseOfAFailure(t *testing.T) {
	c := newTestCluster(t, 2)
	require.ErrorContains(t, c.initializeFrom(c.nodes[0], 1<<16+8, 2), "partition count 65544")
	require.ErrorContains(t, c.initializeFrom(c.nodes[0], 8, 0), "node count 0")
	require.ErrorContains(t, c.initializeFrom(c.nodes[0], 8, 3), "discovered 2 of 3")
	require.Nil(t, c.clusterMap)
	require.Contains(t, c.nodes[0].agent.Status().Problems[0].Action, "tagstore init")
}

func TestConcurrentInitializationsCreateOneCluster(t *testing.T) {
	c := newTestCluster(t, 3)
	var bootstrapped []uint64
	var refusals []error
	for _, node := range c.nodes {
		node.agent.Initialize(8, 3, func(clusterID uint64, err error) {
			if err == nil {
				bootstrapped = append(bootstrapped, clusterID)
			} else {
				require.ErrorIs(t, err, ErrAlreadyInitialized)
				refusals = append(refusals, err)
			}
		})
	}
	c.runFor(5 * time.Second)
	require.Len(t, refusals, 2)
	for _, node := range c.nodes {
		require.Equal(t, []uint64{node.storedClusterID}, bootstrapped)
	}
}

func TestInitializeRefusesAClusterThatExistsOnlyOnDisks(t *testing.T) {
	c := newRunningCluster(t, 3)
	wiped := c.nodes[2]
	wiped.storedClusterID = 0
	for _, node := range c.nodes {
		c.stopNode(node)
		c.startNode(node)
	}
	require.ErrorIs(t, c.initializeFrom(wiped, 8, 1), ErrAlreadyInitialized)
	require.Zero(t, wiped.storedClusterID)
}

func TestWipedFirstSeedIsFoundAgain(t *testing.T) {
	for _, nodeCount := range []int{3, 200} {
		c := newRunningCluster(t, nodeCount)
		seed := c.nodes[0]
		previous := seed.view.Incarnation
		c.stopNode(seed)
		c.runFor(time.Second)
		seed.storedClusterID = 0
		c.startNode(seed)
		c.waitUntilConverged()
		require.Greater(t, seed.view.Incarnation, previous)
	}
}

func TestClusterRecoversFromARestartOfAllNodesDespiteLoss(t *testing.T) {
	for seed, nodeCount := range []int{3, 3, 3, 7, 7, 7, 12, 100} {
		c := newTestCluster(t, nodeCount)
		c.random, c.lossRate = rand.New(rand.NewPCG(uint64(seed), 0)), 0.2
		require.NoError(t, c.initializeFrom(c.nodes[2], 8, nodeCount))
		c.electLeader(c.nodes[1])
		c.waitUntilConverged()
		version := c.clusterMap.Version
		for _, node := range c.nodes {
			c.stopNode(node)
			c.startNode(node)
		}
		c.inFlight = nil
		c.runFor(5 * time.Second)
		c.electLeader(c.nodes[2])
		c.waitUntilConverged()
		for _, node := range c.nodes {
			require.Greater(t, node.view.Incarnation, version)
		}
	}
}

func TestReplayedMessagesDoNotAffectARestartedNode(t *testing.T) {
	c := newRunningCluster(t, 3)
	var recorded []packet
	c.onDelivery = func(p *packet) { recorded = append(recorded, *p) }
	node := c.nodes[2]
	for range 3 {
		c.startNode(node)
		c.waitUntilConverged()
	}
	expected := node.agent.Status()
	c.inFlight = append(c.inFlight, recorded...)
	c.runFor(5 * time.Second)
	require.Empty(t, expected.Problems)
	require.Equal(t, expected, node.agent.Status())
}

func TestNewLeaderIsPushedAndADeposedOneIgnored(t *testing.T) {
	c := newRunningCluster(t, 200)
	c.runFor(2 * time.Second)
	deposed := &protocol.MapUpdate{ClusterID: c.clusterMap.ClusterID, Leader: c.leader, Term: c.term}
	c.electLeader(c.nodes[2])
	require.LessOrEqual(t, c.waitUntilConverged(), 3*machine.TickInterval, "one flush and two network hops")
	c.nodes[0].agent.Step(protocol.GetSequencerAddress(deposed.Leader), deposed)
	require.Equal(t, c.leader, c.nodes[0].view.Leader)
}

func TestStatusReportsALostLeaderAndAForeignCluster(t *testing.T) {
	c := newRunningCluster(t, 3)
	c.stopNode(c.nodes[1])
	c.runFor(5 * time.Second)
	agent := c.nodes[0].agent
	agent.Step(protocol.GetSequencerAddress("foreign:1"), &protocol.MapUpdate{ClusterID: 1, Leader: "foreign:1", Term: 99, Map: &protocol.ClusterMap{ClusterID: 1, Version: 99}})
	status := agent.Status()
	require.False(t, status.Connected)
	require.Equal(t, c.clusterMap, status.View.Map)
	require.Len(t, status.Problems, 2)
	require.Contains(t, status.Problems[1].Description, "foreign:1")
}

func TestDrainedNodeIsRemovedUntilItRestarts(t *testing.T) {
	c := newRunningCluster(t, 3)
	drainNode := func(id protocol.NodeID) error {
		return c.awaitResult(func(done func(error)) { c.nodes[0].agent.Drain(id, done) })
	}
	require.ErrorContains(t, drainNode("unknown:1"), "not a member")
	require.ErrorContains(t, drainNode(c.nodes[2].info.ID), "add a node first")

	added := c.addNode()
	c.waitUntilConverged()
	require.NoError(t, drainNode(added.info.ID))
	c.runFor(10 * time.Second)
	require.True(t, added.agent.Status().Removed)
	require.Nil(t, c.clusterMap.FindNode(added.info.ID))

	c.startNode(added)
	c.waitUntilConverged()
	c.stopNode(c.nodes[1])
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(drainNode(added.info.ID)))
}

func TestDrainedAddressIsContactedOnlyIfItIsAConfiguredSeed(t *testing.T) {
	for _, isSeed := range []bool{false, true} {
		c := newRunningCluster(t, 3)
		leader, drained := c.nodes[1], c.addNode()
		leader.seeds, leader.knownPeers = nil, []protocol.NodeID{c.nodes[0].info.ID, drained.info.ID}
		if isSeed {
			leader.seeds = []protocol.NodeID{drained.info.ID}
		}
		c.startNode(leader)
		c.waitUntilConverged()
		require.NoError(t, c.awaitResult(func(done func(error)) { leader.agent.Drain(drained.info.ID, done) }))
		c.runFor(10 * time.Second)
		require.Nil(t, c.clusterMap.FindNode(drained.info.ID))

		drained.seeds = nil
		c.startNode(drained)
		c.runFor(10 * time.Second)
		require.Equal(t, isSeed, drained.agent.clusterID != 0)
	}
}

// newClusterWithSeeds starts one node for each list of seed indexes.
func newClusterWithSeeds(t *testing.T, seedIndexes ...[]int) *testCluster {
	c := newTestCluster(t, len(seedIndexes))
	for index, node := range c.nodes {
		node.seeds = nil
		for _, seedIndex := range seedIndexes[index] {
			node.seeds = append(node.seeds, c.nodes[seedIndex].info.ID)
		}
		c.startNode(node)
	}
	return c
}

func TestInitializeNeedsAMajorityOfTheSeedsOfEveryNode(t *testing.T) {
	for name, seedIndexes := range map[string][][]int{
		"equal lists":     slices.Repeat([][]int{{0, 1, 2}}, 5),
		"different lists": {{1}, {0}, {1}, {2}, {3}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSeeds(t, seedIndexes...)
			c.nodes[0].agent, c.nodes[1].agent = nil, nil
			require.ErrorContains(t, c.initializeFrom(c.nodes[4], 8, 3), "could form a second cluster")
			require.Nil(t, c.clusterMap)
			c.startNode(c.nodes[0])
			c.startNode(c.nodes[1])
			require.NoError(t, c.initializeFrom(c.nodes[4], 8, 3))
		})
	}
}

func TestInitializeNeedsTheAnswerOfAnEarlierInitializer(t *testing.T) {
	c := newClusterWithSeeds(t, slices.Repeat([][]int{{0, 1, 2}}, 4)...)
	c.nodes[3].agent.Initialize(8, 5, func(uint64, error) {})
	c.runFor(time.Second)
	c.nodes[3].agent = nil
	require.ErrorContains(t, c.initializeFrom(c.nodes[0], 8, 3), "may have created a cluster")
	c.startNode(c.nodes[3])
	require.NoError(t, c.initializeFrom(c.nodes[0], 8, 3))
}
