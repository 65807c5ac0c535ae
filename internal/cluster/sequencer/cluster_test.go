package sequencer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	testClusterID      = 77
	testPartitionCount = 4
	testDirectory      = "/sequencer"
	// roundDuration is the simulated time of one message hop or one disk write.
	roundDuration = 2 * time.Millisecond
)

var clientAddress = protocol.Address{Node: "client", Actor: protocol.ActorGateway}

// testCluster runs sequencers in lockstep rounds of simulated time.
type testCluster struct {
	t          testing.TB
	version    protocol.ClusterVersion
	config     Config
	random     *rand.Rand
	now        time.Duration
	initialMap *protocol.ClusterMap
	nodes      []*testNode
	// isNodeNamed, unless nil, lets an only voter add each node, although later processes lack it among their seeds.
	isNodeNamed map[protocol.NodeID]bool
	// replies holds the messages sent to clientAddress.
	replies []protocol.Message
	// lossRate and delayRate apply to each message between sequencers in each round.
	lossRate, delayRate float64
	// isDeliverable, if set, filters the messages between sequencers.
	isDeliverable func(from, to *testNode, message protocol.Message) bool
}

type testNode struct {
	*Sequencer // nil while the node is down
	id         protocol.NodeID
	fs         *vfs.MemFS
	env        *machinetest.Environment
	// isolated cuts the node off from other sequencers, but not from the client.
	isolated    bool
	diskStalled bool
	// suspended stops the node and its clock, and drops the messages sent to it.
	suspended bool
	// injectFault, unless nil at the node's start, may fail a file operation.
	injectFault errorfs.InjectorFunc
}

func buildNodeInfo(id protocol.NodeID) protocol.NodeInfo {
	return protocol.NodeInfo{ID: id, Machine: string(id), Roles: protocol.RoleSequencer | protocol.RoleStorage, Versions: protocol.SupportedVersions}
}

// startCluster bootstraps a cluster and waits until every voter is ready.
func startCluster(t *testing.T, voterCount int, config Config) *testCluster {
	return startVersionedCluster(t, protocol.SupportedVersions.Max, voterCount, config)
}

// selectClusterVersion gives about half of the seeds the version of an upgraded cluster. No other choice uses its modulus.
func selectClusterVersion(seed uint64) protocol.ClusterVersion {
	if seed%11%2 == 1 {
		return protocol.SupportedVersions.Min
	}
	return protocol.SupportedVersions.Max
}

func startVersionedCluster(t *testing.T, version protocol.ClusterVersion, voterCount int, config Config) *testCluster {
	config.WindowCapacity = 1024
	return startPartitionedCluster(t, version, voterCount, protocol.Hasher{PartitionCount: testPartitionCount}, config)
}

func startPartitionedCluster(t testing.TB, version protocol.ClusterVersion, voterCount int, hasher protocol.Hasher, config Config) *testCluster {
	config.Directory, config.DownTimeout = testDirectory, cmp.Or(config.DownTimeout, time.Hour)
	c := &testCluster{t: t, version: version, config: config, random: rand.New(rand.NewPCG(1, 2)), isNodeNamed: map[protocol.NodeID]bool{}}
	var infos []protocol.NodeInfo
	for range voterCount {
		infos = append(infos, buildNodeInfo(c.addNode().id))
	}
	var err error
	c.initialMap, err = placement.NewInitialMap(testClusterID, hasher, infos)
	require.NoError(t, err)
	c.initialMap.ClusterVersion = version
	for _, node := range c.nodes {
		require.EqualValues(t, testClusterID, callNode[*protocol.BootstrapReply](c, node, &protocol.Bootstrap{Map: c.initialMap, Nonce: node.startNonce}).ClusterID)
	}
	c.waitUntilConverged()
	return c
}

func (c *testCluster) addNode() *testNode {
	node := &testNode{id: protocol.NodeID(fmt.Sprintf("node%d", len(c.nodes)))}
	c.nodes = append(c.nodes, node)
	c.startNode(node, vfs.NewCrashableMem())
	return node
}

func (c *testCluster) startNode(node *testNode, fs *vfs.MemFS) {
	node.fs, node.env = fs, machinetest.NewEnvironment(protocol.GetSequencerAddress(node.id), c.random.Uint64())
	node.env.Time = c.now
	config := c.config
	if config.FS = fs; node.injectFault != nil {
		config.FS = errorfs.Wrap(fs, node.injectFault)
	}
	var err error
	node.Sequencer, err = New(node.env, config)
	require.NoError(c.t, err)
	if c.isNodeNamed != nil {
		c.isNodeNamed[node.id], node.seeds.isNodeNamed = true, c.isNodeNamed
	}
}

// copyDisk returns the synced content of the node's disk.
func (n *testNode) copyDisk() *vfs.MemFS { return n.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (n *testNode) cutPower() { n.Sequencer, n.fs = nil, n.copyDisk() }

func (c *testCluster) listRunningNodes() (running []*testNode) {
	for _, node := range c.nodes {
		if node.Sequencer != nil && !node.suspended {
			running = append(running, node)
		}
	}
	return running
}

func (c *testCluster) runRound() {
	c.now += roundDuration
	for _, node := range c.listRunningNodes() {
		node.env.Time += roundDuration
		if !node.diskStalled {
			node.env.CompleteTasks()
		}
		node.Flush()
		require.NoError(c.t, node.env.Failure)
	}
	for _, node := range c.listRunningNodes() {
		sent := node.env.Sent
		node.env.Sent = nil
		for _, envelope := range sent {
			c.deliverMessage(node, envelope)
		}
	}
}

func (c *testCluster) deliverMessage(from *testNode, envelope machinetest.Envelope[protocol.Message]) {
	message, err := protocol.DecodeMessageAt(protocol.AppendMessageAt(nil, c.version, envelope.Message), c.version)
	require.NoError(c.t, err)
	switch {
	case envelope.To == clientAddress:
		c.replies = append(c.replies, message)
	case from.isolated || c.random.Float64() < c.lossRate:
	case c.random.Float64() < c.delayRate:
		from.env.Sent = append(from.env.Sent, envelope)
	default:
		for _, node := range c.listRunningNodes() {
			if !node.isolated && envelope.To == node.env.Address() && (c.isDeliverable == nil || c.isDeliverable(from, node, message)) {
				node.Step(from.env.Address(), message)
			}
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runRound()
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for end := c.now + 20*time.Second; !condition(); c.runRound() {
		if c.now > end {
			for _, node := range c.listRunningNodes() {
				c.t.Logf("%s: %+v", node.id, node.Status())
			}
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// waitForLeader returns a connected leader and the other nodes.
func (c *testCluster) waitForLeader() (leader *testNode, others []*testNode) {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool {
		leader, others = nil, nil
		for _, node := range c.nodes {
			if node.Sequencer != nil && node.leader != nil && !node.isolated {
				leader = node
			} else {
				others = append(others, node)
			}
		}
		return len(others) == len(c.nodes)-1
	})
	return leader, others
}

func (c *testCluster) waitUntilConverged() {
	c.t.Helper()
	c.waitUntil("all running members have applied the leader's log", func() bool {
		leader, _ := c.waitForLeader()
		for _, node := range c.listRunningNodes() {
			isMember := findMemberID(leader.roster.Voters, node.id) != 0
			if isMember && (node.recovery != nil || node.state.applied != leader.log.GetLastEntryID()) {
				return false
			}
		}
		return true
	})
}

// takeReplies removes all replies and returns those of type M.
func takeReplies[M any](c *testCluster) (matching []M) {
	for _, reply := range c.replies {
		if message, matches := reply.(M); matches {
			matching = append(matching, message)
		}
	}
	c.replies = nil
	return matching
}

// callNode sends request to node and returns the first reply of type M.
func callNode[M any](c *testCluster, node *testNode, request protocol.Message) M {
	c.t.Helper()
	c.replies = nil
	node.Step(clientAddress, request)
	var matching []M
	c.waitUntil(fmt.Sprintf("%T is answered", request), func() bool {
		matching = takeReplies[M](c)
		return len(matching) > 0
	})
	return matching[0]
}

func callLeader[M any](c *testCluster, request protocol.Message) M {
	c.t.Helper()
	leader, _ := c.waitForLeader()
	return callNode[M](c, leader, request)
}

func (c *testCluster) grantLease() protocol.LeaseID {
	return callLeader[*protocol.LeaseGrant](c, &protocol.LeaseRequest{Nonce: c.random.Uint64()}).Lease
}

// buildBatch returns batch number with one unconditional request of one event
// on partition 0, whose sequence is number and whose key was checked up to head.
func buildBatch(lease protocol.LeaseID, number, head uint64) *protocol.CommitBatch {
	return &protocol.CommitBatch{Lease: lease, Number: number, MapVersion: 1, Requests: protocol.EncodeRequests(protocol.CommitRequest{
		Sequence: number, Partitions: []protocol.PartitionID{0},
		Key: protocol.Fingerprint{High: uint64(lease), Low: number}, KeyChecked: head,
		Events: []protocol.EventSummary{{Type: protocol.Fingerprint{High: 1 << 60, Low: 1}, Quantity: 1}},
	})}
}

// changeRequest applies change to the only request of batch.
func changeRequest(batch *protocol.CommitBatch, change func(*protocol.CommitRequest)) {
	requests := batch.Requests.Decode()
	change(&requests[0])
	batch.Requests = protocol.EncodeRequests(requests...)
}

// commitEvents commits count events, each in its own entry, under a new lease.
func (c *testCluster) commitEvents(count uint64) {
	c.t.Helper()
	lease := c.grantLease()
	for number := uint64(1); number <= count; number++ {
		leader, _ := c.waitForLeader()
		head := leader.state.head
		batch := buildBatch(lease, number, head)
		batch.MapVersion = leader.state.clusterMap.Version
		require.Equal(c.t, protocol.ListVerdicts(protocol.Verdict{Position: head + 1}), callNode[*protocol.VerdictBatch](c, leader, batch).Verdicts)
	}
}

func (c *testCluster) readHead() uint64 {
	return callLeader[*protocol.HeadReply](c, &protocol.HeadRequest{}).Head
}

func (c *testCluster) requireConvergedHead(expected uint64) {
	c.t.Helper()
	c.waitUntilConverged()
	require.Equal(c.t, expected, c.readHead())
}
