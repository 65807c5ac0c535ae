package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// testCluster connects real agents and a real controller by a network with a
// delay of one tick. It replaces Raft with one map that changes instantly.
type testCluster struct {
	t        *testing.T
	now      time.Duration
	random   *rand.Rand
	lossRate float64
	nodes    []*testNode
	byID     map[protocol.NodeID]*testNode
	inFlight []packet
	// onDelivery may replace the packet's message.
	onDelivery func(*packet)
	isDropped  func(*packet) bool

	clusterMap *protocol.ClusterMap
	versions   map[uint64]*protocol.ClusterMap
	term       uint64
	leader     protocol.NodeID
	leaderEnv  *machinetest.Environment
	controller *placement.Controller
}

type testNode struct {
	info              protocol.NodeInfo
	seeds, knownPeers []protocol.NodeID
	env               *machinetest.Environment
	// agent is nil while the node is stopped.
	agent *Agent
	view  *protocol.View
	// storedClusterID is the content of the sequencer's disk.
	storedClusterID uint64
}

type packet struct {
	from, to protocol.Address
	message  protocol.Message
}

// newTestCluster starts uninitialized nodes whose only seed is the first node.
func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(1, 2)), onDelivery: func(*packet) {}, isDropped: func(*packet) bool { return false },
		byID: map[protocol.NodeID]*testNode{}, versions: map[uint64]*protocol.ClusterMap{},
	}
	for range nodeCount {
		c.addNode()
	}
	return c
}

func newRunningCluster(t *testing.T, nodeCount int) *testCluster {
	c := newTestCluster(t, nodeCount)
	require.NoError(t, c.initializeFrom(c.nodes[0], 8, nodeCount))
	c.electLeader(c.nodes[1])
	c.waitUntilConverged()
	return c
}

func (c *testCluster) addNode() *testNode {
	id := protocol.NodeID(fmt.Sprintf("node%04d:7402", len(c.nodes)))
	node := &testNode{info: protocol.NodeInfo{ID: id, Roles: protocol.RoleGateway | protocol.RoleSequencer | protocol.RoleStorage}}
	if len(c.nodes) > 0 {
		node.seeds = []protocol.NodeID{c.nodes[0].info.ID}
	}
	c.nodes, c.byID[id] = append(c.nodes, node), node
	c.startNode(node)
	return node
}

func (c *testCluster) startNode(node *testNode) {
	node.env, node.view = machinetest.NewEnvironment(protocol.GetAgentAddress(node.info.ID), c.random.Uint64()), nil
	node.env.Time = c.now
	node.agent = New(node.env, Config{Info: node.info, Seeds: node.seeds, KnownPeers: node.knownPeers, OnView: func(view *protocol.View) {
		require.Equal(c.t, view.Incarnation, view.Map.FindNode(node.info.ID).Incarnation)
		if node.view != nil {
			require.Equal(c.t, node.view.Incarnation, view.Incarnation)
			require.GreaterOrEqual(c.t, view.Map.Version, node.view.Map.Version)
		}
		node.view = view
	}})
}

func (c *testCluster) stopNode(node *testNode) {
	node.agent = nil
	if c.leader == node.info.ID {
		c.leader = ""
	}
}

func (c *testCluster) electLeader(node *testNode) {
	c.term, c.leader = c.term+1, node.info.ID
	c.leaderEnv = machinetest.NewEnvironment(protocol.GetSequencerAddress(c.leader), c.term)
	c.leaderEnv.Time = c.now
	c.controller = placement.NewController(c.leaderEnv, placement.ControllerConfig{Term: c.term}, c.clusterMap)
}

// awaitResult runs the cluster until the operation that start begins is done.
func (c *testCluster) awaitResult(start func(done func(error))) error {
	var results []error
	start(func(err error) { results = append(results, err) })
	c.waitUntil(func() bool { return len(results) > 0 })
	require.Len(c.t, results, 1)
	return results[0]
}

func (c *testCluster) initializeFrom(node *testNode, partitionCount, expectedNodeCount int) error {
	return c.awaitResult(func(done func(error)) {
		node.agent.Initialize(partitionCount, expectedNodeCount, func(_ uint64, err error) { done(err) })
	})
}

func (c *testCluster) runTick() {
	c.now += machine.TickInterval
	for _, node := range c.nodes {
		node.env.Time = c.now
	}
	packets := c.inFlight
	c.inFlight = nil
	for index := range packets {
		c.deliverPacket(&packets[index])
	}
	for _, node := range c.nodes {
		if node.agent != nil {
			node.agent.Flush()
			c.collectOutput(node.env)
		}
	}
	if c.leader != "" {
		c.leaderEnv.Time = c.now
		for _, change := range c.controller.Flush(c.clusterMap) {
			c.clusterMap = placement.Apply(c.clusterMap, change, c.clusterMap.Version+1, 0)
			c.versions[c.clusterMap.Version] = c.clusterMap
		}
		c.collectOutput(c.leaderEnv)
	}
}

func (c *testCluster) collectOutput(env *machinetest.Environment) {
	for _, envelope := range env.Sent {
		c.inFlight = append(c.inFlight, packet{env.Address(), envelope.To, envelope.Message})
	}
	env.Sent = env.Sent[:0]
}

func (c *testCluster) deliverPacket(p *packet) {
	node := c.byID[p.to.Node]
	if node == nil || node.agent == nil || c.random.Float64() < c.lossRate || c.isDropped(p) {
		return
	}
	c.onDelivery(p)
	if p.to.Actor == protocol.ActorMembership {
		node.agent.Step(p.from, p.message)
	} else if reply := c.stepSequencer(node, p); reply != nil {
		c.inFlight = append(c.inFlight, packet{p.to, p.from, reply})
	}
}

func (c *testCluster) stepSequencer(node *testNode, p *packet) (reply protocol.Message) {
	switch message := p.message.(type) {
	case *protocol.Bootstrap:
		if node.storedClusterID == 0 {
			node.storedClusterID, c.clusterMap = message.Map.ClusterID, message.Map
		}
		return &protocol.BootstrapReply{ClusterID: node.storedClusterID}
	case *protocol.ClusterQuery:
		return &protocol.BootstrapReply{ClusterID: node.storedClusterID}
	}
	if node.info.ID == c.leader {
		c.controller.Step(p.from, p.message)
	} else if node.storedClusterID != 0 {
		return &protocol.NotLeader{Leader: c.leader}
	}
	return nil
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runTick()
	}
}

// waitUntil returns the simulated time that passed before condition held.
func (c *testCluster) waitUntil(condition func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !condition() {
		require.Less(c.t, c.now-start, 2*initializeTimeout, "the condition never held")
		c.runTick()
	}
	return c.now - start
}

// waitUntilConverged waits until every running node has the current view and is
// marked up, and every stopped node is marked down.
func (c *testCluster) waitUntilConverged() time.Duration {
	c.t.Helper()
	return c.waitUntil(func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			entry := c.clusterMap.FindNode(node.info.ID)
			if node.agent == nil {
				return !entry.Down
			}
			return node.view == nil || node.view.Map.Version != c.clusterMap.Version || node.view.Leader != c.leader || entry.Down
		})
	})
}
