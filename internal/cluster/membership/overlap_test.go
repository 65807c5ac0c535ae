package membership

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func (c *testCluster) checkSingleCluster() error {
	var clusterIDs []uint64
	for _, node := range c.nodes {
		if node.storedClusterID != 0 && !slices.Contains(clusterIDs, node.storedClusterID) {
			clusterIDs = append(clusterIDs, node.storedClusterID)
		}
	}
	if len(clusterIDs) != 1 {
		return fmt.Errorf("%d clusters exist", len(clusterIDs))
	}
	return nil
}

// cutNode drops the messages between node and others.
func (c *testCluster) cutNode(node *testNode, others ...*testNode) {
	c.isDropped = func(p *packet) bool {
		from, to := c.byID[p.from.Node], c.byID[p.to.Node]
		return from == node && slices.Contains(others, to) || to == node && slices.Contains(others, from)
	}
}

// One call finds only the two seeds, and the other finds all nodes, so their voters differ.
func TestCallsThatChooseTheirVotersAtOnceCreateOneCluster(t *testing.T) {
	for delay := 1700 * time.Millisecond; delay <= 2300*time.Millisecond; delay += 10 * time.Millisecond {
		for _, order := range [][2]int{{5, 6}, {6, 5}} {
			c := newClusterWithSeeds(t, slices.Repeat([][]int{{5, 6}}, 7)...)
			narrow, wide, late := c.nodes[order[0]], c.nodes[order[1]], c.nodes[0]
			c.cutNode(narrow, c.nodes[:5]...)
			c.runFor(5 * time.Second)
			late.agent = nil
			var errs []error
			wide.agent.Initialize(8, 7, func(_ uint64, err error) { errs = append(errs, err) })
			c.runFor(time.Second)
			narrow.agent.Initialize(8, 2, func(_ uint64, err error) { errs = append(errs, err) })
			c.runFor(delay)
			c.startNode(late)
			c.waitUntil(func() bool { return len(errs) == 2 })
			require.True(t, (errs[0] == nil) != (errs[1] == nil), "expected one success with delay %v, got the errors %v", delay, errs)
			require.NoError(t, c.checkSingleCluster(), "delay %v", delay)
		}
	}
}

func TestSeedThatRestartsBetweenTwoCallsCreatesOneCluster(t *testing.T) {
	c := newClusterWithSeeds(t, slices.Repeat([][]int{{0, 1, 2}}, 3)...)
	first, second, common := c.nodes[0], c.nodes[1], c.nodes[2]
	var stored []protocol.NodeID
	restartCommonNode := func() {
		c.startNode(common)
		config := common.agent.config
		config.Seeds, config.Initializers = common.seeds, stored
		config.StoreInitializers = func(initializers []protocol.NodeID, done func(error)) {
			stored = initializers
			done(nil)
		}
		common.agent = New(common.env, config)
	}
	restartCommonNode()
	c.cutNode(second, first, common)
	require.NoError(t, c.initializeFrom(first, 8, 2))
	c.cutNode(first, second, common)
	restartCommonNode()
	require.ErrorContains(t, c.initializeFrom(second, 8, 2), "may have created a cluster")
	require.NoError(t, c.checkSingleCluster())
}

// The first call's only voter is no seed, and is cut off once it has stored the map.
func TestInitializerThatRestartsBetweenTwoCallsCreatesOneCluster(t *testing.T) {
	c := newClusterWithSeeds(t, []int{1}, []int{1})
	voter, initializer := c.nodes[0], c.nodes[1]
	var stored [][]protocol.NodeID
	initializer.agent.config.StoreChosenVoters = func(voterSets [][]protocol.NodeID, done func(error)) {
		stored = voterSets
		done(nil)
	}
	require.NoError(t, c.initializeFrom(initializer, 8, 2))
	c.cutNode(voter, initializer)
	c.startNode(initializer)
	config := initializer.agent.config
	config.Seeds, config.ChosenVoters = initializer.seeds, stored
	initializer.agent = New(initializer.env, config)
	require.ErrorContains(t, c.initializeFrom(initializer, 8, 1), "may have created a cluster")
	c.cutNode(voter)
	require.ErrorIs(t, c.initializeFrom(initializer, 8, 1), ErrAlreadyInitialized)
	require.NoError(t, c.checkSingleCluster())
}

func TestInitializerClaimsNoVoterThatItCannotStore(t *testing.T) {
	c := newClusterWithSeeds(t, []int{1}, []int{1})
	voter, initializer := c.nodes[0], c.nodes[1]
	storeError := errors.New("the disk is full")
	initializer.agent.config.StoreChosenVoters = func(_ [][]protocol.NodeID, done func(error)) { done(storeError) }
	require.ErrorIs(t, c.initializeFrom(initializer, 8, 2), storeError)
	require.Zero(t, voter.storedClusterID)
}

// The earlier call ended before it claimed its voter, which a new call would not choose by itself.
func TestRepeatedCallKeepsAVoterOfTheEarlierOne(t *testing.T) {
	c := newClusterWithSeeds(t, []int{1}, []int{1})
	initializer := c.nodes[1]
	initializer.agent.discovery.chosenVoters = [][]protocol.NodeID{{initializer.info.ID}}
	require.NoError(t, c.initializeFrom(initializer, 8, 2))
	require.NotZero(t, initializer.storedClusterID)
	require.NoError(t, c.checkSingleCluster())
}

// This is the boundary of the fault model, with proof 4 of journal/impossibility-proofs.md.
func TestGroupsCreateTwoClustersOnlyWithDisjointSeeds(t *testing.T) {
	c := newClusterWithSeeds(t, []int{0}, []int{0})
	require.NoError(t, c.initializeFrom(c.nodes[0], 8, 1))
	require.ErrorIs(t, c.initializeFrom(c.nodes[1], 8, 1), ErrAlreadyInitialized)
	require.NoError(t, c.checkSingleCluster())

	c = newClusterWithSeeds(t, []int{0}, []int{1})
	c.onDelivery = func(p *packet) { require.Equal(t, p.from.Node, p.to.Node, "no node hears of the other") }
	for _, node := range c.nodes {
		require.NoError(t, c.initializeFrom(node, 8, 1))
	}
	require.EqualError(t, c.checkSingleCluster(), "2 clusters exist")
}
