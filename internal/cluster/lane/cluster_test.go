package lane

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/testing/race"
)

const (
	// roundDuration is the simulated time of one message hop or one disk write.
	roundDuration      = 2 * time.Millisecond
	testPartitionCount = 8
	// testWindowCapacity is small, so that most checks need a lookup, and some end before the window.
	testWindowCapacity = 48
)

// testCluster runs real lanes, sequencers, stores and membership agents in lockstep rounds of simulated time.
type testCluster struct {
	t              testing.TB
	config         Config
	windowCapacity int
	random         *rand.Rand
	now            time.Duration

	nodes, voters, stores, gateways []*testNode
	inTransit                       []packet
	// lossRate, duplicationRate and delayRate apply to each message between nodes.
	lossRate, duplicationRate, delayRate float64
	// filterPacket, if set, may change a packet, and drops it by returning false.
	filterPacket func(*packet) bool
	// afterRound, if set, runs at the end of each round.
	afterRound func()
	probes     map[string]int
}

type packet struct {
	from, to protocol.Address
	message  protocol.Message
	dueAt    time.Duration
}

type testNode struct {
	info protocol.NodeInfo
	fs   *vfs.MemFS
	// actors is empty while the node is down.
	actors     []testActor
	isIsolated bool
	view       *protocol.View

	agent   *membership.Agent
	lane    *Lane
	backend backend.Backend
}

type testActor struct {
	machine.Machine
	env *machinetest.Environment
}

func skipUnderRaceDetector(t *testing.T) {
	if race.IsEnabled {
		t.Skip("a long scenario on one goroutine takes ten times as long with the race detector, which can find nothing in it")
	}
}

func startCluster(t testing.TB, seed uint64, storeCount int, config Config) *testCluster {
	return startClusterWithWindow(t, seed, storeCount, config, testWindowCapacity)
}

func startClusterWithWindow(t testing.TB, seed uint64, storeCount int, config Config, windowCapacity int) *testCluster {
	c := &testCluster{t: t, config: config, windowCapacity: windowCapacity, random: rand.New(rand.NewPCG(seed, 1)), probes: map[string]int{}}
	c.config.MaxEpochWait = cmp.Or(c.config.MaxEpochWait, 5*roundDuration)
	c.voters, c.stores, c.gateways = c.addNodes(3, protocol.RoleSequencer), c.addNodes(storeCount, protocol.RoleStorage), c.addNodes(2, protocol.RoleGateway)
	for _, node := range c.nodes {
		c.startNode(node)
	}
	c.nodes[0].agent.Initialize(testPartitionCount, len(c.nodes), func(_ uint64, err error) { require.NoError(t, err) })
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.view == nil || slices.ContainsFunc(node.view.Map.Nodes, func(member protocol.Node) bool { return member.Incarnation == 0 })
		})
	})
	return c
}

func (c *testCluster) addNodes(count int, roles protocol.Roles) (added []*testNode) {
	for range count {
		name := fmt.Sprintf("node%02d", len(c.nodes))
		added = append(added, &testNode{info: protocol.NodeInfo{ID: protocol.NodeID(name), Machine: name, Roles: roles}, fs: vfs.NewCrashableMem()})
		c.nodes = append(c.nodes, added[len(added)-1])
	}
	return added
}

func (c *testCluster) startNode(node *testNode) {
	newEnvironment := func(actor protocol.Actor) *machinetest.Environment {
		env := machinetest.NewEnvironment(protocol.Address{Node: node.info.ID, Actor: actor}, c.random.Uint64())
		env.Time, env.Probes = c.now, c.probes
		return env
	}
	seeds := []protocol.NodeID{c.voters[0].info.ID, c.voters[1].info.ID, c.voters[2].info.ID}
	var role testActor
	var err error
	switch node.info.Roles {
	case protocol.RoleSequencer:
		role.env = newEnvironment(protocol.ActorSequencer)
		role.Machine, err = sequencer.New(role.env, sequencer.Config{
			FS: node.fs, Directory: "/sequencer", Seeds: seeds, WindowCapacity: c.windowCapacity, LeaseTimeout: 600 * time.Millisecond,
		})
	case protocol.RoleStorage:
		role.env = newEnvironment(protocol.ActorReplica)
		role.Machine, err = blockstore.New(role.env, blockstore.Config{FS: node.fs, Directory: "/storage", MemoryBytes: 16 << 20, SegmentBytes: 1 << 20, MaxShortRead: 16,
			Index: entryindex.Config{MaxScanPostings: 40}})
	default:
		role.env = newEnvironment(protocol.ActorGateway)
		node.lane = New(role.env, c.config)
		role.Machine, node.backend = node.lane, NewBackend(node.lane, func(step func()) { step() }, nil)
	}
	require.NoError(c.t, err)
	env := newEnvironment(protocol.ActorMembership)
	node.agent = membership.New(env, membership.Config{Info: node.info, Seeds: seeds, OnView: func(view *protocol.View) {
		node.view = view
		role.Step(env.Address(), view)
	}})
	node.actors = []testActor{{node.agent, env}, role}
}

func (n *testNode) cutPower() { n.actors, n.fs = nil, n.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (c *testCluster) findNode(id protocol.NodeID) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.info.ID == id })]
}

func (c *testCluster) getMap() *protocol.ClusterMap { return c.gateways[0].view.Map }

func (c *testCluster) runRound() {
	c.now += roundDuration
	for _, node := range c.nodes {
		for _, actor := range node.actors {
			actor.env.Time = c.now
		}
	}
	packets := c.inTransit
	c.inTransit = nil
	for _, next := range packets {
		if next.dueAt > c.now {
			c.inTransit = append(c.inTransit, next)
			continue
		}
		for _, actor := range c.findNode(next.to.Node).actors {
			if actor.env.Address() == next.to {
				actor.Step(next.from, next.message)
			}
		}
	}
	for _, node := range c.nodes {
		for _, actor := range node.actors {
			actor.env.CompleteTasks()
			if actor.Flush(); actor.env.Failure != nil {
				c.t.Fatalf("%v has failed: %v", actor.env.Address(), actor.env.Failure)
			}
			for _, sent := range actor.env.Sent {
				c.sendPacket(packet{from: actor.env.Address(), to: sent.To, message: sent.Message})
			}
			actor.env.Sent = nil
		}
	}
	if c.afterRound != nil {
		c.afterRound()
	}
}

func (c *testCluster) sendPacket(sent packet) {
	if sent.from.Node == sent.to.Node {
		c.inTransit = append(c.inTransit, sent)
		return
	}
	if c.findNode(sent.from.Node).isIsolated || c.findNode(sent.to.Node).isIsolated || c.random.Float64() < c.lossRate {
		return
	}
	for isSent := false; !isSent || c.random.Float64() < c.duplicationRate; isSent = true {
		received := sent
		var err error
		if received.message, err = protocol.DecodeMessage(protocol.AppendMessage(nil, sent.message)); err != nil {
			c.t.Fatal(err)
		}
		if c.random.Float64() < c.delayRate {
			received.dueAt = c.now + time.Duration(c.random.IntN(60))*roundDuration
		}
		if c.filterPacket == nil || c.filterPacket(&received) {
			c.inTransit = append(c.inTransit, received)
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runRound()
	}
}

func (c *testCluster) waitUntil(isDone func() bool) {
	c.t.Helper()
	for timeoutAt := c.now + 20*time.Second; !isDone(); c.runRound() {
		if c.now > timeoutAt {
			c.t.Fatal("the condition did not hold within 20 s of simulated time")
		}
	}
}

// outcome is the result of a call.
type outcome[Result any] struct {
	result      Result
	err         error
	answerCount int
	// endedAt is the simulated time of the answer.
	startedAt, endedAt time.Duration
}

func startCall[Request, Result any](c *testCluster, submit func([]backend.Call[Request, Result]), call backend.Call[Request, Result]) *outcome[Result] {
	o := &outcome[Result]{startedAt: c.now}
	call.Done = func(result Result, err error) { o.recordAnswer(c, result, err) }
	submit([]backend.Call[Request, Result]{call})
	return o
}

func (o *outcome[Result]) recordAnswer(c *testCluster, result Result, err error) {
	o.result, o.err, o.endedAt = result, err, c.now
	if o.answerCount++; o.answerCount > 1 {
		c.t.Fatal("a call has a second answer")
	}
}

func (o *outcome[Result]) awaitAnswer(c *testCluster) (Result, error) {
	c.t.Helper()
	c.waitUntil(func() bool { return o.answerCount > 0 })
	return o.result, o.err
}

// runCall returns the result of a call that must succeed.
func runCall[Request, Result any](c *testCluster, submit func([]backend.Call[Request, Result]), request Request) Result {
	c.t.Helper()
	result, err := startCall(c, submit, backend.Call[Request, Result]{Request: request}).awaitAnswer(c)
	require.NoError(c.t, err)
	return result
}

// readPages returns all pages of request. A page without progress is repeated with a larger maxBytes, as package readbudget does.
func (c *testCluster) readPages(request dcb.ReadRequest, maxBytes int) (pages []dcb.ReadPage) {
	for len(pages) < 2000 {
		page, err := startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{Request: new(request), MaxResultBytes: maxBytes}).awaitAnswer(c)
		require.NoError(c.t, err)
		if pages = append(pages, page); !page.HasMore {
			return pages
		}
		if request = request.ContinueAfter(&page); len(page.Events) == 0 {
			maxBytes *= 2
		}
	}
	c.t.Fatalf("the read %+v makes no progress", request)
	return nil
}

func (c *testCluster) readLog() (events []dcb.SequencedEvent) {
	for _, page := range c.readPages(dcb.ReadRequest{}, 0) {
		events = append(events, page.Events...)
	}
	return events
}
