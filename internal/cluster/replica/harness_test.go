package replica

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	testLease          = protocol.LeaseID(7)
	testPartitionCount = 2
	// settleDuration exceeds every timeout and interval that recovery involves.
	settleDuration = 5 * time.Second
)

var (
	testHasher     = protocol.Hasher{Secret: [2]uint64{1, 2}, PartitionCount: testPartitionCount}
	gatewayAddress = protocol.Address{Node: "gateway", Actor: protocol.ActorGateway}
)

// testCluster runs real replicas against a scripted gateway and sequencer.
// Nodes a, b and c replicate every partition; d starts with none.
type testCluster struct {
	t          *testing.T
	config     Config
	random     *rand.Rand
	now        time.Duration
	clusterMap *protocol.ClusterMap
	a, b, c, d *testNode
	nodes      []*testNode

	sequence uint64
	head     uint64
	// A head below maxHead has lost commits, and starts a new term there.
	maxHead   uint64
	termStart protocol.HistoryPoint
	// span is that of every frame, and polledSpan that of the latest poll.
	span, polledSpan protocol.LeaderSpan
	earlierSpans     protocol.LeaderSpans
	commits          []*testAttempt
	trimmed          [testPartitionCount]uint64
	leases           []protocol.LeaseFence
	// silentVoter does not answer polls.
	silentVoter protocol.NodeID
	// frameLimit, unless 0, is the position at which frames end.
	frameLimit uint64
	// transferredRecordCount counts the records whose bytes went from one replica to another.
	transferredRecordCount int
	// interceptReply, unless nil, receives each TransferReply instead of its recipient.
	interceptReply func(sender *testNode, reply *protocol.TransferReply)
}

type testNode struct {
	id   protocol.NodeID
	disk *vfs.MemFS
	// injectFault, unless nil, may fail a file operation.
	injectFault func(errorfs.Op) error
	env         *machinetest.Environment
	// replica is nil while the node is down.
	replica       *Replica
	isDiskStalled bool
	// mayFail is set if the test checks env.Failure itself.
	mayFail    bool
	pollCounts map[protocol.NodeID]int
}

type testAttempt struct {
	commit     protocol.Commit
	record     protocol.Record
	partitions []protocol.PartitionID
	// data is the payload of each of the record's two events.
	data []byte
}

func startCluster(t *testing.T, config Config) *testCluster {
	config.SegmentBytes, config.MemoryBytes = 32<<10, 128<<10
	config.Index = index.Config{MemtableBytes: 4000, MergeFanIn: 2, BlockRows: 4}
	c := &testCluster{t: t, config: config, random: rand.New(rand.NewPCG(1, 2)), leases: []protocol.LeaseFence{{Lease: testLease}}}
	c.span.Nonce = 1
	c.clusterMap = &protocol.ClusterMap{ClusterID: 1, Hasher: testHasher, Voters: []protocol.Voter{{Node: "leader"}, {Node: "follower"}}}
	for range testPartitionCount {
		c.clusterMap.Partitions = append(c.clusterMap.Partitions, protocol.Partition{Replicas: []protocol.NodeID{"a", "b", "c"}})
	}
	for _, id := range []protocol.NodeID{"a", "b", "c", "d"} {
		c.clusterMap.Nodes = append(c.clusterMap.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id}})
		c.nodes = append(c.nodes, &testNode{id: id, disk: vfs.NewCrashableMem()})
	}
	c.a, c.b, c.c, c.d = c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.startNodes(c.nodes...)
	return c
}

// changeMap publishes a modified copy of the map.
func (c *testCluster) changeMap(change func(*protocol.ClusterMap)) {
	next := *c.clusterMap
	next.Version++
	next.Nodes, next.Partitions = slices.Clone(next.Nodes), slices.Clone(next.Partitions)
	change(&next)
	c.clusterMap = &next
	for _, node := range c.nodes {
		if node.replica != nil {
			node.replica.Step(protocol.Address{}, &protocol.View{Map: &next, Leader: "leader", Incarnation: next.FindNode(node.id).Incarnation})
		}
	}
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.pollCounts = map[protocol.NodeID]int{}
		node.env = machinetest.NewEnvironment(protocol.Address{Node: node.id, Actor: protocol.ActorReplica}, c.random.Uint64())
		node.env.Time = c.now
		config := c.config
		config.Directory = "/data/replica"
		config.FS = errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if node.injectFault == nil {
				return nil
			}
			return node.injectFault(operation)
		}))
		var err error
		node.replica, err = New(node.env, config)
		require.NoError(c.t, err)
		c.changeMap(func(next *protocol.ClusterMap) {
			registered := next.FindNode(node.id)
			registered.Incarnation, registered.StartPosition = next.Version, c.head
		})
	}
}

// crashNodes cuts the power of nodes, keeping a random half of their unsynced blocks.
func (c *testCluster) crashNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.replica, node.isDiskStalled = nil, false
		node.disk = node.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(c.random.Uint64(), 0))})
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += machine.TickInterval {
		for _, node := range c.nodes {
			if node.replica != nil {
				c.runNode(node)
			}
		}
	}
}

func (c *testCluster) runNode(node *testNode) {
	node.env.Time = c.now
	node.replica.Flush()
	if !node.isDiskStalled {
		node.env.CompleteTasks()
	}
	if node.mayFail && node.env.Failure != nil {
		return
	}
	require.NoError(c.t, node.env.Failure)
	sent := node.env.Sent
	node.env.Sent = nil
	for _, envelope := range sent {
		if request, isPoll := envelope.Message.(*protocol.FeedRequest); isPoll {
			node.pollCounts[envelope.To.Node]++
			if envelope.To.Node != c.silentVoter {
				node.replica.Step(envelope.To, c.buildFrame(request))
			}
		} else if envelope.To.Actor != protocol.ActorReplica {
			node.env.Sent = append(node.env.Sent, envelope)
		} else if reply, isReply := envelope.Message.(*protocol.TransferReply); isReply && c.interceptReply != nil {
			c.interceptReply(node, reply)
		} else if peer := c.nodes[envelope.To.Node[0]-'a']; peer.replica != nil {
			decoded, err := protocol.DecodeMessage(protocol.AppendMessage(nil, envelope.Message))
			require.NoError(c.t, err)
			c.countTransferredRecords(decoded)
			peer.replica.Step(node.env.Address(), decoded)
		}
	}
}

func (c *testCluster) countTransferredRecords(message protocol.Message) {
	if reply, isReply := message.(*protocol.TransferReply); isReply {
		for _, record := range reply.Records {
			c.transferredRecordCount += min(len(record.Record), 1)
		}
	}
}

func (c *testCluster) buildFrame(request *protocol.FeedRequest) *protocol.FeedFrame {
	if c.polledSpan = request.ReachedSpan; request.Reached.Position > c.termStart.Position && request.Reached.Timestamp < c.termStart.Timestamp {
		return &protocol.FeedFrame{ID: request.ID, Head: c.head, IsDivergent: true}
	}
	frame := &protocol.FeedFrame{ID: request.ID, From: request.After, To: c.head, Head: c.head, Timestamp: int64(c.now), Span: c.span, EarlierSpans: c.earlierSpans, Leader: "leader"}
	if c.frameLimit != 0 {
		frame.To = c.frameLimit
	} else if request.IncludeFences {
		frame.Fences = &protocol.Fences{Index: 1000 + c.head, MapVersion: c.clusterMap.Version, Leases: slices.Clone(c.leases)}
	}
	for id := range protocol.PartitionID(testPartitionCount) {
		feed := protocol.PartitionFeed{Partition: id, Trimmed: c.trimmed[id]}
		var commits []protocol.Commit
		for _, attempt := range c.listCommits(id) {
			if position := attempt.commit.Position; position > max(request.After, feed.Trimmed) && position <= frame.To {
				commits = append(commits, attempt.commit)
			}
		}
		if feed.Commits = protocol.EncodeCommits(commits...); request.Partitions.Contains(id) && (len(commits) > 0 || feed.Trimmed > request.After) {
			frame.Partitions = append(frame.Partitions, feed)
		}
	}
	return frame
}

func (c *testCluster) listCommits(id protocol.PartitionID) []*testAttempt {
	return slices.DeleteFunc(slices.Clone(c.commits), func(attempt *testAttempt) bool { return !slices.Contains(attempt.partitions, id) })
}

// trimFeed forgets the commits up to position.
func (c *testCluster) trimFeed(position uint64) {
	for _, attempt := range c.commits {
		for _, id := range attempt.partitions {
			if attempt.commit.Position < position {
				c.trimmed[id] = max(c.trimmed[id], attempt.commit.Position+1)
			}
		}
	}
}

// fenceAttempts fences every attempt made so far.
func (c *testCluster) fenceAttempts() { c.leases[0].Watermark = c.sequence + 1 }

// findName returns a name that hash maps to partition id.
func findName(prefix string, hash func(string) protocol.Fingerprint, id protocol.PartitionID) string {
	for suffix := 0; ; suffix++ {
		if name := fmt.Sprint(prefix, "-", suffix); testHasher.GetPartition(hash(name)) == id {
			return name
		}
	}
}

func getTag(id protocol.PartitionID) string { return findName("tag", testHasher.HashTag, id) }

// newAttempt returns a record of two events that exactly partitions store.
func (c *testCluster) newAttempt(partitions ...protocol.PartitionID) *testAttempt {
	c.sequence++
	// Random data stays literal in a compressed segment, where damageRecord has to find it.
	event := dcb.Event{Type: "Tested", Data: make([]byte, 115)}
	_, _ = rand.NewChaCha8([32]byte{byte(c.sequence), byte(c.sequence >> 8), byte(c.sequence >> 16)}).Read(event.Data)
	for _, id := range partitions {
		event.Tags = append(event.Tags, getTag(id))
	}
	key := findName(fmt.Sprintf("%x", event.Data[:4]), testHasher.HashKey, partitions[0])
	return &testAttempt{
		commit: protocol.Commit{Attempt: protocol.AttemptID{Lease: testLease, Sequence: c.sequence}},
		record: protocol.EncodeRecord(key, []dcb.Event{event, event}), partitions: partitions, data: event.Data,
	}
}

func (n *testNode) sendPrepare(attempt *testAttempt) {
	n.replica.Step(gatewayAddress, &protocol.PrepareBatch{
		ID: attempt.commit.Attempt.Sequence, Lease: testLease,
		Records: []protocol.PreparedRecord{{Sequence: attempt.commit.Attempt.Sequence, Record: attempt.record}},
	})
}

// prepareAttempt returns the reply of node to a prepare of attempt.
func (c *testCluster) prepareAttempt(attempt *testAttempt, node *testNode) *protocol.PrepareReply {
	node.sendPrepare(attempt)
	c.runNode(node)
	replies := machinetest.TakeMessages[*protocol.PrepareReply](node.env)
	require.Len(c.t, replies, 1)
	return replies[0].Message
}

// commitAttempt prepares attempt on nodes and commits it. No replica has seen the commit when it returns.
func (c *testCluster) commitAttempt(attempt *testAttempt, nodes ...*testNode) *testAttempt {
	for _, node := range nodes {
		require.Equal(c.t, protocol.PrepareStored, c.prepareAttempt(attempt, node).Status)
	}
	attempt.commit.Position, attempt.commit.Timestamp = c.head+1, int64(c.head)
	if c.head < c.maxHead {
		c.termStart = protocol.HistoryPoint{Position: c.head, Timestamp: int64(c.now)}
	}
	c.head += 2
	c.maxHead = c.head
	c.commits = append(c.commits, attempt)
	return attempt
}

// commitRecords commits count records that both partitions store, and lets the replicas apply them.
func (c *testCluster) commitRecords(count int, nodes ...*testNode) {
	for range count {
		c.commitAttempt(c.newAttempt(0, 1), nodes...)
		c.fenceAttempts()
		c.runFor(machine.TickInterval)
	}
	c.runFor(2 * checkpointInterval)
}

func (n *testNode) sendRead(id protocol.PartitionID, position uint64) {
	n.replica.Step(gatewayAddress, &protocol.LookupBatch{Lookups: []protocol.Lookup{{
		Kind: protocol.LookupForward, Partition: id, Through: position, MinApplied: position, MaxBytes: 1 << 20,
		Item: protocol.Item{Tags: []protocol.Fingerprint{testHasher.HashTag(getTag(id))}},
	}}})
}

// readPartition reads partition id up to the head, and checks that an answer is correct.
func (c *testCluster) readPartition(node *testNode, id protocol.PartitionID) protocol.LookupStatus {
	node.sendRead(id, c.head)
	replies := machinetest.TakeMessages[*protocol.LookupReply](node.env)
	for deadline := c.now + 2*lookupTimeout; replies == nil && c.now < deadline; {
		c.runFor(machine.TickInterval)
		replies = machinetest.TakeMessages[*protocol.LookupReply](node.env)
	}
	require.Len(c.t, replies, 1)
	result := replies[0].Message.Results[0]
	if result.Status != protocol.LookupUnavailable {
		expected := c.listCommits(id)
		require.Len(c.t, result.Events, 2*len(expected))
		for index, stored := range result.Events {
			event, err := stored.Event.Decode()
			require.NoError(c.t, err)
			require.Equal(c.t, expected[index/2].data, event.Data)
			require.Equal(c.t, expected[index/2].commit.Position+uint64(index%2), stored.Position)
			require.Equal(c.t, expected[index/2].commit.Timestamp, stored.Timestamp)
		}
	}
	return result.Status
}

// requireCaughtUp checks that, given time, nodes are ready and hold every commit.
func (c *testCluster) requireCaughtUp(nodes ...*testNode) {
	c.t.Helper()
	c.runFor(settleDuration)
	for _, node := range nodes {
		require.True(c.t, node.replica.Status().Ready, "node %s: %v", node.id, node.replica.Status())
		for _, p := range node.replica.hosted {
			require.Equal(c.t, protocol.LookupComplete, c.readPartition(node, p.id), "node %s, partition %d", node.id, p.id)
		}
	}
}

// readFiles returns the contents, by path, of the files of node below directory.
func (c *testCluster) readFiles(node *testNode, directory string) map[string][]byte {
	directory = "/data/replica/cluster-0000000000000001-v1/" + directory
	names, err := node.disk.List(directory)
	require.NoError(c.t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		if path := node.disk.PathJoin(directory, name); name != "log" && !strings.HasPrefix(name, "partition") {
			file, err := node.disk.Open(path)
			require.NoError(c.t, err)
			contents[path], err = io.ReadAll(file)
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
		}
	}
	return contents
}

// countCopies returns how often the log of node holds the record of attempt.
func (c *testCluster) countCopies(node *testNode, attempt *testAttempt) (count int) {
	for path := range c.readFiles(node, "log") {
		config := recordlog.Config{FS: node.disk, Directory: node.disk.PathDir(path), Salt: GetLogSalt(testHasher)}
		content, err := recordlog.ReadSegmentFile(config, node.disk.PathBase(path))
		require.NoError(c.t, err)
		count += bytes.Count(content, attempt.record)
	}
	return count
}

// flipBit damages each file below directory at the offset that findOffset returns, unless that is negative.
func (c *testCluster) flipBit(node *testNode, directory string, findOffset func(content []byte) int) {
	flipCount := 0
	for path, content := range c.readFiles(node, directory) {
		if offset := findOffset(content); offset >= 0 {
			file, err := node.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(c.t, err)
			_, err = file.WriteAt([]byte{content[offset] ^ 4}, int64(offset))
			require.NoError(c.t, err)
			require.NoError(c.t, file.Sync())
			require.NoError(c.t, file.Close())
			flipCount++
		}
	}
	require.Positive(c.t, flipCount)
}

func (c *testCluster) damageRecord(node *testNode, attempt *testAttempt) {
	c.flipBit(node, "log", func(content []byte) int { return bytes.Index(content, attempt.data[8:24]) })
}
