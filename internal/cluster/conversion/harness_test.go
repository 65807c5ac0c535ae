package conversion

import (
	"archive/zip"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// The fixture was written by the fifth release. Its sequencer's snapshot has these values.
const (
	fixturePath = "../../server/node/testdata/format-5.zip"
	fixtureHead = 600
	clusterID   = 0xc796af15ea8988e0
	oldPath     = "/replica/cluster-c796af15ea8988e0-v1"
)

// testSegmentBytes is that of the store, whose disk is full below twice that.
const testSegmentBytes = 16 << 10

var (
	hasher        = protocol.Hasher{Secret: [2]uint64{0x29a808be68d75f2a, 0x8eb4e3965eb53bd7}, PartitionCount: 4}
	allPartitions = protocol.PartitionSet{0b1111}
)

// testNode is one storage node, whose peers never answer.
type testNode struct {
	t        *testing.T
	disk     *disk.Disk
	replicas []protocol.NodeID
	head     uint64
	// feed has the commits that the sequencer still lists, by partition.
	feed [4][]protocol.Commit
	// trimmed is the last position of the others, in the partitions 0 and 1.
	trimmed uint64

	// wrapFS, if set, replaces the file system of a start.
	wrapFS func(vfs.FS) vfs.FS
	env    *machinetest.Environment
	store  *Store
}

func newTestNode(t *testing.T, replicas ...protocol.NodeID) *testNode {
	return &testNode{t: t, disk: disk.New(rand.New(rand.NewPCG(1, 1))), replicas: replicas}
}

func (n *testNode) mountDisk() *disk.Mount { return n.disk.Mount(func(bool) {}) }

func newFixtureNode(t *testing.T, replicas ...protocol.NodeID) *testNode {
	n := newTestNode(t, replicas...)
	n.head = fixtureHead
	archive, err := zip.OpenReader(fixturePath)
	require.NoError(t, err)
	defer archive.Close()
	archive.RegisterDecompressor(zstd.ZipMethodWinZip, zstd.ZipDecompressor())
	for _, file := range archive.File {
		if name, _ := strings.CutPrefix(file.Name, "data"); strings.HasPrefix(name, oldPath) {
			content, err := fs.ReadFile(archive, file.Name)
			require.NoError(t, err)
			n.writeFile(name, content)
		}
	}
	return n
}

func (n *testNode) createDirectory(name string) {
	if name != "/" {
		n.createDirectory(path.Dir(name))
		require.NoError(n.t, durablefs.CreateDirectory(n.mountDisk(), name))
	}
}

func (n *testNode) writeFile(name string, content []byte) {
	n.createDirectory(path.Dir(name))
	file, err := n.mountDisk().Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(n.t, err)
	_, err = file.Write(content)
	require.NoError(n.t, err)
	require.NoError(n.t, file.Sync())
	require.NoError(n.t, durablefs.SyncParentDirectory(n.mountDisk(), name))
}

// listPaths returns the sorted paths of the entries of directory.
func (n *testNode) listPaths(directory string) (paths []string) {
	names, err := n.mountDisk().List(directory)
	require.NoError(n.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, path.Join(directory, name))
	}
	return paths
}

func (n *testNode) hasPath(name string) bool {
	return slices.Contains(n.listPaths(path.Dir(name)), name)
}

// changeFile replaces a file with the result of change.
func (n *testNode) changeFile(name string, change func(content []byte) []byte) {
	content, err := durablefs.ReadFile(n.mountDisk(), name, 1<<30)
	require.NoError(n.t, err)
	n.writeFile(name, change(content))
}

// startStore runs the conversion, and returns its error. The process ends before its change number crashAt, unless that is 0.
func (n *testNode) startStore(crashAt int) error {
	var mount *disk.Mount
	mount = n.disk.Mount(func(bool) {
		if crashAt--; crashAt == 0 {
			mount.Detach()
		}
	})
	config := blockstore.Config{FS: mount, Directory: "/replica", MemoryBytes: 1 << 20, SegmentBytes: testSegmentBytes, CoreCount: 1}
	if n.wrapFS != nil {
		config.FS = n.wrapFS(mount)
	}
	n.env = machinetest.NewEnvironment(protocol.Address{Node: "a", Actor: protocol.ActorReplica}, 1)
	var err error
	if n.store, err = NewStore(n.env, config); err != nil {
		return err
	}
	n.store.Step(n.env.Address(), &protocol.View{Map: n.newClusterMap(), Leader: "voter"})
	n.env.CompleteTasks()
	n.answerPolls()
	n.env.CompleteTasks()
	return n.env.Failure
}

func (n *testNode) newClusterMap() *protocol.ClusterMap {
	clusterMap := &protocol.ClusterMap{ClusterID: clusterID, Hasher: hasher, Voters: []protocol.Voter{{Node: "voter"}}, Partitions: slices.Repeat([]protocol.Partition{{Replicas: n.replicas}}, 4)}
	for _, id := range n.replicas {
		clusterMap.Nodes = append(clusterMap.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id, Roles: protocol.RoleStorage}, StartPosition: n.head})
	}
	return clusterMap
}

func (n *testNode) runRounds(count int) {
	for range count {
		n.env.Time += machine.TickInterval
		n.store.Flush()
		n.env.CompleteTasks()
		n.answerPolls()
		require.NoError(n.t, n.env.Failure)
	}
}

func (n *testNode) answerPolls() {
	for _, poll := range machinetest.TakeMessages[*protocol.FeedRequest](n.env) {
		frame := &protocol.FeedFrame{ID: poll.Message.ID, From: poll.Message.After, To: n.head, Head: n.head, Span: poll.Message.ReachedSpan}
		for id, commits := range n.feed {
			if poll.Message.Partitions.Contains(protocol.PartitionID(id)) {
				frame.Partitions = append(frame.Partitions, protocol.PartitionFeed{Partition: protocol.PartitionID(id), Trimmed: n.trimmed * uint64(1-id/2), Commits: protocol.EncodeCommits(commits...)})
			}
		}
		n.store.Step(poll.To, frame)
	}
}

// storedRow is all that a store sends a peer of one append.
type storedRow struct {
	protocol.Commit
	format.RowHeader
	header string
	events []dcb.Event
}

func requestReply[Reply any](n *testNode, request protocol.Message) Reply {
	n.store.Step(protocol.Address{Node: "b"}, request)
	n.runRounds(1)
	return machinetest.TakeMessages[Reply](n.env)[0].Message
}

// requireRefusal requires that the store offers a peer of partition 1 nothing in (after, through], not even that the range is empty.
func (n *testNode) requireRefusal(after, through uint64) {
	n.runRounds(20)
	require.Equal(n.t, after, requestReply[*protocol.SpanReply](n, &protocol.SpanRequest{After: after, Through: through, Partitions: protocol.PartitionSet{0b10}}).Covered)
}

// readRows returns what the store offers a peer of partitions in (after, through].
func (n *testNode) readRows(partitions protocol.PartitionSet, after, through uint64) (rows []storedRow) {
	for n.runRounds(20); after < through; {
		reply := requestReply[*protocol.SpanReply](n, &protocol.SpanRequest{After: after, Through: through, Partitions: partitions})
		require.Greater(n.t, reply.Covered, after)
		byAttempt := map[protocol.AttemptID]storedRow{}
		for _, block := range reply.Blocks {
			n.decodeRows(block, byAttempt)
		}
		for _, commit := range reply.Commits.Decode() {
			row := byAttempt[commit.Attempt]
			row.Commit = commit
			rows = append(rows, row)
		}
		after = reply.Covered
	}
	return rows
}

func (n *testNode) decodeRows(block format.Block, rows map[protocol.AttemptID]storedRow) {
	var columns format.Columns
	require.NoError(n.t, block.Decode(&columns))
	items := make([][]format.Item, len(columns.Chunks))
	for index, extent := range columns.Chunks {
		var err error
		_, items[index], err = block.GetChunk(extent).Decode(nil, nil)
		require.NoError(n.t, err)
	}
	for _, row := range columns.Rows {
		stored := storedRow{RowHeader: row.RowHeader}
		if row.Header != 0 {
			stored.header = string(items[row.Header.GetChunkIndex()][row.Header.GetOrdinal()].Data)
		}
		for _, event := range columns.GetEvents(&row) {
			decoded, err := protocol.EncodedEvent(items[event.Payload.GetChunkIndex()][event.Payload.GetOrdinal()].Data).Decode()
			require.NoError(n.t, err)
			stored.events = append(stored.events, decoded)
		}
		rows[protocol.AttemptID{Lease: protocol.LeaseID(columns.Lease), Sequence: row.Sequence}] = stored
	}
}

// findName returns a name whose hash belongs to partition.
func findName(prefix string, hash func(string) protocol.Fingerprint, partition protocol.PartitionID) string {
	for number := 0; ; number++ {
		if name := fmt.Sprint(prefix, "-", number); hasher.GetPartition(hash(name)) == partition {
			return name
		}
	}
}

// oldAppend has two events with a tag of partition 1, which is its home, and a key of partition 0 with a result.
type oldAppend struct {
	protocol.Commit
	key    string
	events []dcb.Event
}

func newOldAppend(number uint64) oldAppend {
	event := dcb.Event{Type: "Sold", Tags: []string{findName("tag", hasher.HashTag, 1)}, Data: fmt.Append(nil, "payload ", number), Metadata: map[string]string{"user": "ada"}}
	return oldAppend{
		protocol.Commit{Attempt: protocol.AttemptID{Lease: 7, Sequence: 100 - number}, Position: 2*number - 1, Timestamp: int64(number)},
		findName(fmt.Sprint("key", number), hasher.HashKey, 0), []dcb.Event{event, event},
	}
}

func (a oldAppend) getDigest() uint64 { return hasher.HashEvents(protocol.AppendEvents(nil, a.events)) }

const encodedReceipt = "\x09\x00\x00\x00\x00\x00\x00\x00\x06result"

func (a oldAppend) encodeSplitRecord() []byte {
	return protocol.AppendEvents(fmt.Appendf(nil, "\x00\x00\x02\x01\x00%c%s\x00\x01%s", len(a.key), a.key, encodedReceipt), a.events)
}

func (a oldAppend) encodeKeyEntry() []byte {
	entry, _ := binary.Append([]byte("\x00\x00\x03"), binary.LittleEndian, []uint64{hasher.HashKey(a.key).High, hasher.HashKey(a.key).Low, a.getDigest()})
	return append(binary.LittleEndian.AppendUint64(append(entry, 2, 3), protocol.ComputeContentDigest(hasher, a.events)), encodedReceipt...)
}

// getRow returns the row that a lane makes of a for the partitions of its key, of its tag, or both.
func (a oldAppend) getRow(hasKey, hasEvents bool) storedRow {
	summary := protocol.RecordSummary{EventCount: 2, ContentDigest: protocol.ComputeContentDigest(hasher, a.events), Receipt: dcb.Receipt{CommandHash: 9, Result: []byte("result")}}
	row := storedRow{Commit: a.Commit, RowHeader: format.RowHeader{Sequence: a.Attempt.Sequence}, header: string(protocol.AppendRowSummary(nil, &summary, a.getDigest()))}
	if hasKey {
		row.HasKey, row.Key, row.Digest = true, format.Fingerprint(hasher.HashKey(a.key)), a.getDigest()
	}
	if hasEvents {
		row.EventCount, row.Home, row.header, row.events = 2, 1, row.header+a.key, a.events
	}
	return row
}

// oldLog writes a log of data format 5, without a checkpoint or index runs.
type oldLog struct {
	*testNode
	*recordlog.Log
}

func (n *testNode) openOldLog() oldLog {
	const segmentBytes = 128 << 10
	n.createDirectory(oldPath + "/log")
	log, err := recordlog.Open(recordlog.Config{FS: n.mountDisk(), Directory: oldPath + "/log", Salt: uint32(hasher.HashType("").Low), SegmentBytes: segmentBytes}, 0)
	require.NoError(n.t, err)
	return oldLog{n, log}
}

func (l oldLog) appendRecord(a oldAppend, encoded []byte) location {
	attempt, _ := binary.Append(nil, binary.LittleEndian, a.Attempt)
	address := l.Append(kindRecord, attempt, encoded) + recordlog.HeaderBytes + attemptBytes
	l.writeLog()
	return location{position: a.Position, timestamp: a.Timestamp, address: address, length: uint32(len(encoded))}
}

func (l oldLog) appendBatch(ranges ...appliedRange) {
	l.Append(kindApplied, nil, protocol.Encode(nil, &appliedBatch{ranges, followedHistory{reached: protocol.HistoryPoint{Position: l.head}, leader: protocol.LeaderSpan{Nonce: 1}}}))
	l.writeLog()
}

func (l oldLog) writeLog() {
	write := l.StartWrite()
	write.Run()
	require.NoError(l.t, l.FinishWrite(write))
}
