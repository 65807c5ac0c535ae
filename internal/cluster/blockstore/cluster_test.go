package blockstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// Initially, three nodes host partitions 0 to 2. Partition 3 is elsewhere.
const partitionCount = 4

var (
	hostedPartitions = protocol.PartitionSet{0b0111}
	laneAddress      = protocol.Address{Node: "gateway", Actor: protocol.ActorGateway}
)

type modelEvent struct {
	eventType format.Fingerprint
	tags      []format.Fingerprint
	quantity  int64
	payload   []byte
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
		slices.ContainsFunc(a.events, func(event modelEvent) bool {
			return event.eventType.IsErasureType() || slices.ContainsFunc(event.tags, isInPartition)
		})
}

type modelEpoch struct {
	clusterMap *protocol.ClusterMap
	lease      protocol.LeaseID
	appends    []*modelAppend
	// requests and acknowledged are indexed by node. A request is nil if the node stores nothing of the epoch.
	requests     []*protocol.EpochRequest
	acknowledged []protocol.PartitionSet
}

type testNode struct {
	id    protocol.NodeID
	disk  *disk.Disk
	mount *disk.Mount
	env   *machinetest.Environment
	store *Store
	// report is the latest one, or nil.
	report *protocol.ProgressReport
	// changesUntilCrash, if positive, counts down to a power loss.
	changesUntilCrash int
	hasCrashed        bool
	// isDiskStalled keeps all background work from running.
	isDiskStalled bool
	// isIsolated loses all its messages.
	isIsolated bool
	// wrapFS, if set, adds faults to the mount of each start.
	wrapFS func(vfs.FS) vfs.FS
	// mayFail lets the store stop.
	mayFail bool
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
	config      Config
	// filterMessage, if set, reports whether a message is delivered now. Otherwise it is lost.
	filterMessage func(testMessage) bool
	// editAppend, if set, changes each append that drawAppend returns.
	editAppend func(*modelAppend)
	// writable, if set, has the partitions that new appends may use.
	writable protocol.PartitionSet
	// leaders are those of the history, and must include the first position.
	leaders protocol.LeaderSpans

	builder        format.Builder
	nextID         uint64
	sequences      [2]uint64
	epochs         []*modelEpoch
	committed      []*modelAppend
	head           uint64
	trimmed        [partitionCount]uint64
	timestamp      int64
	expectations   map[uint64]func(protocol.Message)
	answeredCount  int
	hasOnlyAnswers bool
	// earlierExpectations are those from before expectOnlyAnswers. Their requests may be lost or refused, but not answered wrongly.
	earlierExpectations map[uint64]func(protocol.Message)
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), expectations: map[uint64]func(protocol.Message){}, probes: map[string]int{}}
	c.clusterMap = &protocol.ClusterMap{ClusterID: 1, ClusterVersion: segmentMergeVersion, Hasher: protocol.Hasher{PartitionCount: partitionCount}, Voters: []protocol.Voter{{Node: "voter"}}}
	c.config, c.leaders = Config{MemoryBytes: 128 << 10, SegmentBytes: 64 << 10, PageSpanCount: 4, MaxShortRead: 8}, protocol.LeaderSpans{{Nonce: 1}}
	ids := []protocol.NodeID{"a", "b", "c"}
	c.clusterMap.Partitions = []protocol.Partition{{Replicas: ids}, {Replicas: ids}, {Replicas: ids}, {Replicas: []protocol.NodeID{"d"}}}
	for _, id := range ids {
		c.addNode(id)
	}
	return c
}

// addNode starts a node with an empty disk.
func (c *testCluster) addNode(id protocol.NodeID) *testNode {
	c.changeMap(func(next *protocol.ClusterMap) {
		next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id}})
	})
	c.nodes = append(c.nodes, &testNode{id: id, disk: disk.New(c.random)})
	c.startNode(len(c.nodes) - 1)
	return c.nodes[len(c.nodes)-1]
}

// changeMap publishes a map, which each node receives after a random delay.
func (c *testCluster) changeMap(change func(*protocol.ClusterMap)) {
	next := *c.clusterMap
	next.Nodes, next.Partitions, next.Version = slices.Clone(next.Nodes), slices.Clone(next.Partitions), next.Version+1
	change(&next)
	c.clusterMap = &next
}

// setReplicas changes the quorum of partition, which voids the attempts that use it.
func (c *testCluster) setReplicas(partition int, outgoing protocol.NodeID, replicas ...protocol.NodeID) {
	c.changeMap(func(next *protocol.ClusterMap) {
		next.Partitions[partition] = protocol.Partition{Replicas: replicas, Outgoing: outgoing, SwapPosition: c.head, ChangedVersion: next.Version}
	})
}

func (c *testCluster) sendView(index int) {
	c.nodes[index].store.Step(protocol.Address{Node: c.nodes[index].id}, &protocol.View{Map: c.clusterMap, Leader: "voter", Incarnation: c.clusterMap.Nodes[index].Incarnation})
}

func (c *testCluster) startNode(index int) {
	n := c.nodes[index]
	c.changeMap(func(next *protocol.ClusterMap) {
		next.Nodes[index].StartPosition, next.Nodes[index].Incarnation = c.head, next.Version
	})
	for _, epoch := range c.epochs {
		if index < len(epoch.acknowledged) {
			epoch.acknowledged[index] = nil
		}
	}
	n.report = nil
	n.hasCrashed, n.mount = false, n.disk.Mount(func(bool) {
		if n.changesUntilCrash--; n.changesUntilCrash == 0 {
			n.hasCrashed = true
			n.mount.Detach()
		}
	})
	n.env = machinetest.NewEnvironment(protocol.Address{Node: n.id, Actor: protocol.ActorReplica}, c.random.Uint64())
	n.env.Time, n.env.Probes = c.now, c.probes
	var err error
	config := c.config
	config.FS, config.Directory = n.mount, "/replica"
	if n.wrapFS != nil {
		config.FS = n.wrapFS(n.mount)
	}
	n.store, err = New(n.env, config)
	if n.hasCrashed {
		return
	}
	require.NoError(c.t, err)
	c.sendView(index)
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
		if n.store.view.Map != c.clusterMap && c.random.IntN(4) == 0 {
			c.sendView(index)
		}
		n.store.Flush()
		if !n.mayFail {
			require.NoError(c.t, n.env.Failure)
		}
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
	if slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.isIsolated && (n.id == next.from.Node || n.id == next.to.Node) }) ||
		c.filterMessage != nil && !c.filterMessage(next) {
		return
	}
	switch message := decoded.(type) {
	case *protocol.FeedRequest:
		c.sendToNode(sender, next.to, c.buildFrame(message))
	case *protocol.ProgressReport:
		c.nodes[sender].report = message
		for partition := range listPartitions(hostedPartitions) {
			var positions []uint64
			for _, id := range c.clusterMap.Partitions[partition].Replicas {
				positions = append(positions, c.getReportedPosition(id, partition))
			}
			slices.Sort(positions)
			c.trimmed[partition] = max(c.trimmed[partition], positions[(len(positions)-1)/2])
		}
	case *protocol.EpochReply:
		for _, epoch := range c.epochs {
			if sender < len(epoch.requests) && epoch.requests[sender] != nil && epoch.requests[sender].ID == message.ID &&
				message.Incarnation == c.clusterMap.Nodes[sender].Incarnation {
				epoch.acknowledged[sender] = uniteSets(epoch.acknowledged[sender], message.Ready)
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

func (c *testCluster) getReportedPosition(id protocol.NodeID, partition int) uint64 {
	if report := c.nodes[c.findNodeIndex(id)].report; report != nil {
		for _, progress := range report.Partitions {
			if int(progress.Partition) == partition {
				return progress.Durable
			}
		}
	}
	return 0
}

// findLeader returns the index of the one that has committed position.
func (c *testCluster) findLeader(position uint64) (index int) {
	for index+1 < len(c.leaders) && c.leaders[index+1].Start < position {
		index++
	}
	return index
}

func (c *testCluster) checkAnswer(id uint64, answer protocol.Message, isUnavailable bool) {
	require.False(c.t, isUnavailable && c.hasOnlyAnswers && c.expectations[id] != nil, "request %d was refused", id)
	if check := c.expectations[id]; check != nil && !isUnavailable {
		check(answer)
		c.answeredCount++
	}
	if check := c.earlierExpectations[id]; check != nil && !isUnavailable {
		check(answer)
	}
	delete(c.expectations, id)
	delete(c.earlierExpectations, id)
}

// expectOnlyAnswers makes the refusal of any later request fail the test.
func (c *testCluster) expectOnlyAnswers() {
	c.earlierExpectations, c.expectations, c.hasOnlyAnswers = c.expectations, map[uint64]func(protocol.Message){}, true
}

func (c *testCluster) buildFrame(request *protocol.FeedRequest) *protocol.FeedFrame {
	frame := &protocol.FeedFrame{ID: request.ID, From: request.After, To: max(c.head, request.After), Head: c.head, Leader: "voter", Timestamp: c.timestamp}
	first, last := c.findLeader(request.Reached.Position), c.findLeader(c.head)
	if position := request.Reached.Position; 0 < position && position <= c.head && c.leaders[first] != request.ReachedSpan {
		return &protocol.FeedFrame{ID: request.ID, Head: c.head, IsDivergent: true}
	}
	frame.Span, frame.EarlierSpans = c.leaders[last], c.leaders[min(first, last):last]
	for id := range iteratePartitions(request.Partitions) {
		feed, partition := protocol.PartitionFeed{Partition: id}, uint64(id)
		var commits []protocol.Commit
		for _, stored := range c.committed {
			last := stored.commit.Position + uint64(max(1, len(stored.events))) - 1
			switch {
			case last <= request.After || !stored.isStoredIn(partition):
			case last <= c.trimmed[partition]:
				feed.Trimmed = last
			default:
				commits = append(commits, stored.commit)
			}
		}
		feed.Commits = protocol.EncodeCommits(commits...)
		frame.Partitions = append(frame.Partitions, feed)
	}
	if request.IncludeFences {
		frame.Fences = &protocol.LeaseFences{Index: uint64(c.now)}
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
	for range drawn.EventCount {
		event := modelEvent{eventType: c.drawType(), quantity: c.random.Int64() - c.random.Int64(), tags: []format.Fingerprint{c.drawTag(3)}}
		for range c.random.IntN(4) {
			if tag := c.drawTag(partitionCount); !slices.Contains(event.tags, tag) {
				event.tags = append(event.tags, tag)
			}
		}
		event.payload = bytes.Repeat(fmt.Append(nil, c.random.Uint64()), 1+c.random.IntN(1+c.random.IntN(40)))
		drawn.events = append(drawn.events, event)
	}
	if c.editAppend != nil {
		c.editAppend(drawn)
	}
	return drawn
}

func (c *testCluster) newID() uint64 {
	c.nextID++
	return c.nextID
}

// isStoredInAny reports whether one of partitions stores a.
func (a *modelAppend) isStoredInAny(partitions protocol.PartitionSet) bool {
	return slices.ContainsFunc(listPartitions(partitions), func(id protocol.PartitionID) bool { return a.isStoredIn(uint64(id)) })
}

// buildBlock returns what partitions store of epoch, or nil.
func (c *testCluster) buildBlock(epoch *modelEpoch, partitions protocol.PartitionSet) format.Block {
	c.builder.Reset(uint64(epoch.lease), partitions)
	for _, added := range epoch.appends {
		row, events := added.RowHeader, added.events
		row.HasKey = row.HasKey && partitions.Contains(protocol.PartitionID(row.Key.High%partitionCount))
		if withoutKey := (modelAppend{RowHeader: format.RowHeader{Home: row.Home}, events: events}); !withoutKey.isStoredInAny(partitions) {
			row.EventCount, events = 0, nil
		}
		if !row.HasKey && events == nil {
			continue
		}
		c.builder.AddRow(row, added.header)
		for _, event := range events {
			c.builder.AddEvent(event.eventType, event.quantity, event.tags, event.payload)
		}
	}
	return c.builder.Finish()
}

// startEpoch sends a block to each replica, except that it sometimes omits one.
func (c *testCluster) startEpoch() {
	lane := c.random.IntN(len(c.sequences))
	epoch := &modelEpoch{clusterMap: c.clusterMap, lease: protocol.LeaseID(lane + 1), acknowledged: make([]protocol.PartitionSet, len(c.nodes))}
	for count := 1 + c.random.IntN(8); len(epoch.appends) < count; {
		c.sequences[lane] += 1 + c.random.Uint64N(3)
		if added := c.drawAppend(c.sequences[lane]); c.writable == nil || !added.isStoredInAny(subtractSets(hostedPartitions, c.writable)) {
			epoch.appends = append(epoch.appends, added)
		}
	}
	c.epochs = append(c.epochs, epoch)
	omitted := c.random.IntN(20)
	for index, n := range c.nodes {
		var partitions protocol.PartitionSet
		for id := range iteratePartitions(hostedPartitions) {
			if slices.Contains(c.clusterMap.Partitions[id].Replicas, n.id) {
				partitions.Add(id)
			}
		}
		var request *protocol.EpochRequest
		if block := c.buildBlock(epoch, partitions); block != nil {
			if request = (&protocol.EpochRequest{ID: c.newID(), Block: block}); index != omitted {
				c.sendToNode(index, laneAddress, request)
			}
		}
		epoch.requests = append(epoch.requests, request)
	}
}

// checkQuorums returns the partitions whose replicas have changed since epoch started, and reports whether all others that it uses have a quorum.
func (c *testCluster) checkQuorums(epoch *modelEpoch) (void protocol.PartitionSet, isComplete bool) {
	for id := range iteratePartitions(hostedPartitions) {
		placement, count := c.clusterMap.Partitions[id], 0
		for index, acknowledged := range epoch.acknowledged {
			if acknowledged.Contains(id) && slices.Contains(placement.Replicas, c.nodes[index].id) {
				count++
			}
		}
		if placement.ChangedVersion > epoch.clusterMap.Version {
			void.Add(id)
		} else if 2*count <= len(placement.Replicas) && slices.ContainsFunc(epoch.appends, func(a *modelAppend) bool { return a.isStoredIn(uint64(id)) }) {
			return nil, false
		}
	}
	return void, true
}

// advanceEpochs commits most appends of each epoch with a quorum, not always in their order, and resends the other epochs.
func (c *testCluster) advanceEpochs() {
	c.epochs = slices.DeleteFunc(c.epochs, func(epoch *modelEpoch) bool {
		void, isComplete := c.checkQuorums(epoch)
		if !isComplete {
			if index := c.random.IntN(len(epoch.requests)); c.random.IntN(8) == 0 && epoch.requests[index] != nil {
				c.sendToNode(index, laneAddress, epoch.requests[index])
			}
			return false
		}
		c.timestamp += c.random.Int64N(2)
		first := max(0, c.random.IntN(3*len(epoch.appends))-2*len(epoch.appends))
		for _, next := range slices.Concat(epoch.appends[first:], epoch.appends[:first]) {
			if c.random.IntN(8) > 0 && !next.isStoredInAny(void) {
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
			return n.hasCrashed || n.store.view.Map != c.clusterMap || !n.store.GetHealth().Ready || n.getDurablePosition() < c.head
		})
	})
}
