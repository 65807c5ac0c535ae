package blockstore

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// The three nodes host partitions 0 to 2. Partition 3 is elsewhere.
const partitionCount = 4

var (
	hostedPartitions = protocol.PartitionSet{0b0111}
	laneAddress      = protocol.Address{Node: "gateway", Actor: protocol.ActorGateway}
)

type modelEvent struct {
	eventType format.Fingerprint
	tags      []format.Fingerprint
	quantity  int64
	// payload is nil if only another partition has it.
	payload []byte
}

// modelAppend has no events in the block if its row holds only a key.
type modelAppend struct {
	format.RowHeader
	header []byte
	events []modelEvent
	commit protocol.Commit
}

func (a *modelAppend) isStoredIn(partition uint64) bool {
	isInPartition := func(name format.Fingerprint) bool { return name.High%partitionCount == partition }
	return a.HasKey && isInPartition(a.Key) || len(a.events) > 0 && uint64(a.Home) == partition ||
		slices.ContainsFunc(a.events, func(event modelEvent) bool { return slices.ContainsFunc(event.tags, isInPartition) })
}

type modelEpoch struct {
	request *protocol.EpochRequest
	lease   protocol.LeaseID
	appends []*modelAppend
	// acknowledgers has a bit for each node.
	acknowledgers uint
}

type testNode struct {
	id    protocol.NodeID
	disk  *disk.Disk
	mount *disk.Mount
	env   *machinetest.Environment
	store *Store
	// durable is the latest reported position. changesUntilCrash, if positive, counts down to a power loss.
	durable           uint64
	changesUntilCrash int
	hasCrashed        bool
	// isDiskStalled keeps all background work from running.
	isDiskStalled bool
}

func (n *testNode) getDurablePosition() uint64 {
	return n.store.directory.getDurablePosition(n.store.hosted)
}

type testMessage struct {
	from, to protocol.Address
	message  protocol.Message
}

// testCluster runs three stores on simulated disks, and models their lanes and their sequencer.
type testCluster struct {
	t           *testing.T
	random      *rand.Rand
	now         time.Duration
	nodes       []*testNode
	clusterMap  *protocol.ClusterMap
	network     []testMessage
	lossPercent int
	probes      map[string]int

	builder        format.Builder
	nextID         uint64
	sequences      [2]uint64
	epochs         []*modelEpoch
	committed      []*modelAppend
	head, trimmed  uint64
	timestamp      int64
	expectations   map[uint64]func(protocol.Message)
	answeredCount  int
	hasOnlyAnswers bool
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), expectations: map[uint64]func(protocol.Message){}, probes: map[string]int{}}
	c.clusterMap = &protocol.ClusterMap{ClusterID: 1, Hasher: protocol.Hasher{PartitionCount: partitionCount}, Voters: []protocol.Voter{{Node: "voter"}}}
	ids := []protocol.NodeID{"a", "b", "c"}
	c.clusterMap.Partitions = []protocol.Partition{{Replicas: ids}, {Replicas: ids}, {Replicas: ids}, {Replicas: []protocol.NodeID{"d"}}}
	for _, id := range ids {
		c.nodes = append(c.nodes, &testNode{id: id, disk: disk.New(c.random)})
		c.clusterMap.Nodes = append(c.clusterMap.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id}})
	}
	for index := range c.nodes {
		c.startNode(index)
	}
	return c
}

func (c *testCluster) startNode(index int) {
	n, next := c.nodes[index], *c.clusterMap
	next.Nodes, next.Version = slices.Clone(next.Nodes), next.Version+1
	next.Nodes[index].StartPosition, next.Nodes[index].Incarnation, c.clusterMap = c.head, next.Version, &next
	for _, epoch := range c.epochs {
		epoch.acknowledgers &^= 1 << index
	}
	n.hasCrashed, n.mount = false, n.disk.Mount(func(bool) {
		if n.changesUntilCrash--; n.changesUntilCrash == 0 {
			n.hasCrashed = true
			n.mount.Detach()
		}
	})
	n.env = machinetest.NewEnvironment(protocol.Address{Node: n.id, Actor: protocol.ActorReplica}, c.random.Uint64())
	n.env.Time, n.env.Probes = c.now, c.probes
	var err error
	n.store, err = New(n.env, Config{FS: n.mount, Directory: "/replica", MemoryBytes: 128 << 10, SegmentBytes: 64 << 10, PageSpanCount: 4})
	if n.hasCrashed {
		return
	}
	require.NoError(c.t, err)
	n.store.Step(protocol.Address{Node: n.id}, &protocol.View{Map: c.clusterMap, Leader: "voter", Incarnation: next.Version})
}

func (c *testCluster) restartAfterPowerLoss(index int) {
	c.nodes[index].mount.Detach()
	c.nodes[index].disk.LosePower()
	c.startNode(index)
}

func (c *testCluster) sendToNode(index int, from protocol.Address, message protocol.Message) {
	c.network = append(c.network, testMessage{from, c.nodes[index].env.Address(), message})
}

// runRound delivers most messages and completes most background work.
func (c *testCluster) runRound() {
	c.now += 4 * time.Millisecond
	pending := c.network
	c.network = nil
	for _, next := range pending {
		if draw := c.random.IntN(100); draw >= 80 {
			c.network = append(c.network, next)
		} else if draw >= c.lossPercent {
			c.deliverMessage(next)
		}
	}
	for index, n := range c.nodes {
		tasks := n.env.Tasks
		n.env.Time, n.env.Tasks = c.now, nil
		for _, task := range tasks {
			if n.hasCrashed || n.isDiskStalled || c.random.IntN(4) == 0 {
				n.env.Tasks = append(n.env.Tasks, task)
			} else if task.Work(); !n.hasCrashed {
				task.Done()
			}
		}
		if n.hasCrashed {
			c.restartAfterPowerLoss(index)
			continue
		}
		n.store.Flush()
		require.NoError(c.t, n.env.Failure)
		for _, sent := range n.env.Sent {
			c.network = append(c.network, testMessage{n.env.Address(), sent.To, sent.Message})
		}
		n.env.Sent = nil
	}
	c.advanceEpochs()
}

func (c *testCluster) findNodeIndex(id protocol.NodeID) int {
	return slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.id == id })
}

func (c *testCluster) deliverMessage(next testMessage) {
	decoded, err := protocol.DecodeMessage(protocol.AppendMessage(nil, next.message))
	require.NoError(c.t, err)
	sender := c.findNodeIndex(next.from.Node)
	switch message := decoded.(type) {
	case *protocol.FeedRequest:
		c.sendToNode(sender, next.to, c.buildFrame(message))
	case *protocol.ProgressReport:
		c.nodes[sender].durable = message.Partitions[0].Durable
		positions := []uint64{c.nodes[0].durable, c.nodes[1].durable, c.nodes[2].durable}
		slices.Sort(positions)
		c.trimmed = max(c.trimmed, positions[1])
	case *protocol.EpochReply:
		for _, epoch := range c.epochs {
			if epoch.request.ID == message.ID && message.Ready.Contains(0) && message.Incarnation == c.clusterMap.Nodes[sender].Incarnation {
				epoch.acknowledgers |= 1 << sender
			}
		}
		if message.HasResults {
			c.checkAnswer(message.ID, message, message.IsUnavailable)
		}
	case *protocol.EventReply:
		c.checkAnswer(message.ID, message, message.Status == protocol.LookupUnavailable)
	default:
		if n := c.nodes[c.findNodeIndex(next.to.Node)]; !n.hasCrashed {
			n.store.Step(next.from, message)
		}
	}
}

func (c *testCluster) checkAnswer(id uint64, answer protocol.Message, isUnavailable bool) {
	require.False(c.t, isUnavailable && c.hasOnlyAnswers, "request %d was refused", id)
	if check := c.expectations[id]; check != nil && !isUnavailable {
		check(answer)
		c.answeredCount++
	}
	delete(c.expectations, id)
}

func (c *testCluster) buildFrame(request *protocol.FeedRequest) *protocol.FeedFrame {
	frame := &protocol.FeedFrame{ID: request.ID, From: request.After, To: c.head, Head: c.head, Leader: "voter", Timestamp: c.timestamp}
	for partition := range uint64(partitionCount - 1) {
		feed := protocol.PartitionFeed{Partition: protocol.PartitionID(partition)}
		var commits []protocol.Commit
		for _, stored := range c.committed {
			last := stored.commit.Position + uint64(max(1, len(stored.events))) - 1
			switch {
			case last <= request.After || !stored.isStoredIn(partition):
			case last <= c.trimmed:
				feed.Trimmed = last
			default:
				commits = append(commits, stored.commit)
			}
		}
		feed.Commits = protocol.EncodeCommits(commits...)
		frame.Partitions = append(frame.Partitions, feed)
	}
	if request.IncludeFences {
		frame.Fences = &protocol.Fences{Index: uint64(c.now)}
		for index, sequence := range c.sequences {
			fence := protocol.LeaseFence{Lease: protocol.LeaseID(index + 1), Watermark: sequence + 1}
			for _, epoch := range c.epochs {
				if epoch.lease == fence.Lease {
					fence.Watermark = min(fence.Watermark, epoch.appends[0].Sequence)
				}
			}
			frame.Fences.Leases = append(frame.Fences.Leases, fence)
		}
	}
	return frame
}

// drawTag returns one of 12 tags. Those with a High of 3 belong to the partition that is elsewhere.
func (c *testCluster) drawTag(partitionLimit uint64) format.Fingerprint {
	high := c.random.Uint64N(partitionLimit)
	return format.Fingerprint{High: high, Low: (1 + high + partitionCount*c.random.Uint64N(3)) * 0x9e3779b97f4a7c15}
}

func (c *testCluster) drawType() format.Fingerprint {
	return format.Fingerprint{Low: 1 + c.random.Uint64N(2)}
}

func (c *testCluster) drawAppend(sequence uint64) *modelAppend {
	drawn := &modelAppend{RowHeader: format.RowHeader{Sequence: sequence, EventCount: []int{0, 1, 1, 1, 2, 9}[c.random.IntN(6)]}}
	if drawn.HasKey = drawn.EventCount == 0 || c.random.IntN(2) == 0; drawn.HasKey {
		drawn.Key = format.Fingerprint{High: c.random.Uint64()/partitionCount*partitionCount + c.random.Uint64N(3), Low: c.random.Uint64()}
		drawn.Digest, drawn.header = c.random.Uint64(), fmt.Appendf(nil, "header %d", sequence)[:c.random.IntN(2)*8]
	}
	drawn.Home = uint16(c.random.IntN(partitionCount))
	hasPayload := drawn.Home < 3 || c.random.IntN(2) == 0
	for range drawn.EventCount {
		event := modelEvent{eventType: c.drawType(), quantity: c.random.Int64() - c.random.Int64(), tags: []format.Fingerprint{c.drawTag(3)}}
		for range c.random.IntN(4) {
			if tag := c.drawTag(partitionCount); !slices.Contains(event.tags, tag) {
				event.tags = append(event.tags, tag)
			}
		}
		if hasPayload {
			event.payload = bytes.Repeat(fmt.Append(nil, c.random.Uint64()), 1+c.random.IntN(1+c.random.IntN(40)))
		}
		drawn.events = append(drawn.events, event)
	}
	return drawn
}

func (c *testCluster) newID() uint64 {
	c.nextID++
	return c.nextID
}

// startEpoch sends a block to each node, except that it sometimes omits one.
func (c *testCluster) startEpoch() {
	lane := c.random.IntN(len(c.sequences))
	epoch := &modelEpoch{lease: protocol.LeaseID(lane + 1)}
	c.builder.Reset(uint64(epoch.lease), hostedPartitions)
	for range 1 + c.random.IntN(8) {
		c.sequences[lane] += 1 + c.random.Uint64N(3)
		added := c.drawAppend(c.sequences[lane])
		c.builder.AddRow(added.RowHeader, added.header)
		for _, event := range added.events {
			c.builder.AddEvent(event.eventType, event.quantity, event.tags, event.payload)
		}
		epoch.appends = append(epoch.appends, added)
	}
	epoch.request, c.epochs = &protocol.EpochRequest{ID: c.newID(), Block: c.builder.Finish()}, append(c.epochs, epoch)
	omitted := c.random.IntN(20)
	for index := range c.nodes {
		if index != omitted {
			c.sendToNode(index, laneAddress, epoch.request)
		}
	}
}

// advanceEpochs commits most appends of each epoch with a quorum, not always in their order, and resends the other epochs.
func (c *testCluster) advanceEpochs() {
	c.epochs = slices.DeleteFunc(c.epochs, func(epoch *modelEpoch) bool {
		if bits.OnesCount(epoch.acknowledgers) < 2 {
			if c.random.IntN(8) == 0 {
				c.sendToNode(c.random.IntN(len(c.nodes)), laneAddress, epoch.request)
			}
			return false
		}
		c.timestamp += c.random.Int64N(2)
		first := max(0, c.random.IntN(3*len(epoch.appends))-2*len(epoch.appends))
		for _, next := range slices.Concat(epoch.appends[first:], epoch.appends[:first]) {
			if c.random.IntN(8) > 0 {
				// The skipped positions are those of the partition that is elsewhere.
				c.head += []uint64{0, 0, 0, 1, 500}[c.random.IntN(5)]
				next.commit = protocol.Commit{Attempt: protocol.AttemptID{Lease: epoch.lease, Sequence: next.Sequence}, Position: c.head + 1, Timestamp: c.timestamp}
				c.head, c.committed = c.head+uint64(max(1, len(next.events))), append(c.committed, next)
			}
		}
		return true
	})
}

func (c *testCluster) runUntil(description string, condition func() bool) {
	for round := 0; !condition(); round++ {
		require.Less(c.t, round, 5000, description)
		c.runRound()
	}
}

// waitUntilCurrent ends the faults, and waits until every node has durably applied the head.
func (c *testCluster) waitUntilCurrent() {
	c.lossPercent = 0
	for _, n := range c.nodes {
		n.changesUntilCrash = 0
	}
	c.runUntil("a node is not current", func() bool {
		return len(c.epochs) == 0 && !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			return n.hasCrashed || !n.store.GetHealth().Ready || n.getDurablePosition() != c.head
		})
	})
}
