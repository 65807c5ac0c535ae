package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// boundedFS reports the free space of a disk that holds only the replica's files.
type boundedFS struct {
	vfs.FS
	getFreeBytes func() int64
}

func (fs boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(fs.getFreeBytes(), 0))}, nil
}

func (c *testCluster) sumFileBytes(node *testNode, directory string) (byteCount int64) {
	names, err := node.disk.List(directory)
	require.NoError(c.t, err)
	for _, name := range names {
		path := node.disk.PathJoin(directory, name)
		info, err := node.disk.Stat(path)
		require.NoError(c.t, err)
		if info.IsDir() {
			byteCount += c.sumFileBytes(node, path)
		} else {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// commitSharedRecords commits count records of both partitions, with two events of dataBytes incompressible bytes.
func (c *testCluster) commitSharedRecords(count, dataBytes int) {
	source := rand.NewChaCha8([32]byte{})
	for range count {
		attempt, events := c.newAttempt(0, 1), make([]dcb.Event, 2)
		for index := range events {
			events[index] = dcb.Event{Type: "Tested", Tags: []string{getTag(0), getTag(1)}, Data: make([]byte, dataBytes)}
			_, _ = source.Read(events[index].Data)
		}
		attempt.record = protocol.EncodeRecord(findName(fmt.Sprint("key", c.sequence), testHasher.HashKey, 0), events)
		c.commitAttempt(attempt, c.a, c.b, c.c)
	}
	c.runFor(settleDuration)
}

func TestLearnerStopsBeforeTheSpaceForAppends(t *testing.T) {
	for name, scenario := range map[string]struct {
		recordCount, dataBytes int
		isTrimmed              bool
	}{"copies with a large index": {1500, 10, true}, "copies of large records": {30, 8000, true}, "fetches of large records": {30, 8000, false}} {
		t.Run(name, func(t *testing.T) {
			const keptBytes, spareBytes = 96 << 10, 256 << 10
			c := startCluster(t, Config{MinFreeBytes: 64 << 10, MaxTransferBytes: 4000})
			if c.commitSharedRecords(scenario.recordCount, scenario.dataBytes); scenario.isTrimmed {
				c.trimFeed(c.head)
			}
			diskBytes := c.sumFileBytes(c.d, "/data") + keptBytes + spareBytes
			getFreeBytes := func() int64 { return diskBytes - c.sumFileBytes(c.d, "/data") }
			c.d.replica.config.FS = boundedFS{c.d.replica.config.FS, getFreeBytes}
			c.runFor(2 * diskUsageInterval)
			c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner = "d" })
			for range settleDuration / machine.TickInterval {
				c.runFor(machine.TickInterval)
				require.GreaterOrEqual(t, getFreeBytes(), int64(keptBytes))
			}
			require.Positive(t, c.d.replica.partitions[0].lastPosition)

			diskBytes = 1 << 30
			c.runFor(settleDuration)
			require.Equal(t, c.head, c.d.replica.partitions[0].lastPosition)
		})
	}
}

func TestReportedCopySizeBoundsTheCopyAlsoAfterARestart(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitSharedRecords(200, 100)
	for range 1000 {
		c.commitAttempt(c.newAttempt(1), c.a, c.b, c.c)
	}
	c.runFor(settleDuration)
	c.trimFeed(c.head)
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner = "d" })
	c.crashNodes(c.a)
	c.startNodes(c.a)
	c.runFor(settleDuration)
	require.Equal(t, c.head, c.d.replica.partitions[0].durable)
	copiedBytes := c.sumFileBytes(c.d, "/data")
	for _, node := range []*testNode{c.a, c.b} {
		reports := machinetest.TakeMessages[*protocol.ProgressReport](node.env)
		copyBytes := reports[len(reports)-1].Message.Partitions[0].CopyBytes
		require.GreaterOrEqual(t, copyBytes, copiedBytes)
		require.Less(t, copyBytes, 3*copiedBytes)
	}
}

func TestCanceledCopyOfRecordsThatAnotherPartitionStoresIsReclaimed(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: 50 * time.Millisecond})
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"a", "b", "d"} })
	for range 100 {
		c.commitAttempt(c.newAttempt(0, 1), c.nodes...)
	}
	c.fenceAttempts()
	c.runFor(settleDuration)
	c.trimFeed(c.head)
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[1].Learner = "d" })
	c.runFor(settleDuration)
	require.Equal(t, 2, c.countCopies(c.d, c.commits[50])/c.countCopies(c.a, c.commits[50]))

	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[1].Learner = "" })
	c.commitRecords(100, c.nodes...)
	c.runFor(settleDuration)
	require.Positive(t, c.d.env.Probes["replica.sweep_finished"])
	var checkError error
	if c.countCopies(c.d, c.commits[50]) > c.countCopies(c.a, c.commits[50]) {
		checkError = errors.New("the canceled copy remains in the log")
	}
	knownbug.Expect(t, "the canceled copy remains in the log", checkError)
}
