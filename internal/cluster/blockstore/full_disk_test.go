package blockstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// startFullReplicas returns a cluster without any space, in which each of epochCount epochs has missed one node.
func startFullReplicas(t *testing.T, segmentBytes, epochCount int) *testCluster {
	c := newTestCluster(t, 1)
	c.config.SegmentBytes, c.config.MaxTransferBytes = segmentBytes, 1000
	for index := range c.nodes {
		c.restartAfterPowerLoss(index)
	}
	c.waitUntilCurrent()
	for index := range epochCount {
		c.filterMessage = func(next testMessage) bool {
			_, isFrame := next.message.(*protocol.FeedFrame)
			return !isFrame && (next.from != laneAddress || c.findNodeIndex(next.to.Node) != index%3)
		}
		c.startEpoch()
		c.runUntil("the epoch does not commit", func() bool { return len(c.epochs) == 0 })
	}
	for _, n := range c.nodes {
		require.True(t, n.store.disk.hasReserve)
		n.disk.Space = disk.SpaceExhausted
	}
	c.network, c.filterMessage = nil, nil
	return c
}

func TestFullReplicasThatEachMissedMoreThanTheReserveAnswerReads(t *testing.T) {
	// The reserve for transfers is 4 KiB.
	c := startFullReplicas(t, 32<<10, 60)
	for range 1000 {
		c.runRound()
	}
	var checkError error
	if !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.store.getApplied(hostedPartitions) == c.head }) {
		checkError = errors.New("no replica answers")
	}
	knownbug.Expect(t, "no replica answers", checkError)
	for _, n := range c.nodes {
		n.disk.Space = disk.SpaceSufficient
	}
	c.requireWholeHistory()
}

func TestReplicasWithoutAnySpaceServeTheBlocksThatEachMissed(t *testing.T) {
	c := startFullReplicas(t, 1<<20, 6)
	c.runUntil("a node is behind", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			return n.store.getApplied(hostedPartitions) < c.head || !n.store.GetHealth().DiskFull
		})
	})
	for index, n := range c.nodes {
		c.requirePartitionsAnswer(index, hostedPartitions)
		_, err := n.mount.Stat(n.store.getPath(reserveName))
		require.Error(t, err)
		n.disk.Space = disk.SpaceSufficient
	}
	c.runLoad(200, func() {})
	c.requireWholeHistory()
	require.True(t, c.nodes[0].store.disk.hasReserve)
}

func TestNodeWithoutInodesRefusesBlocksAndServesWhatItAcknowledged(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.failOperation = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && !strings.HasSuffix(operation.Path, ".frames") {
			return syscall.ENOSPC
		}
		return nil
	}
	c.runUntil("the disk does not count as full", func() bool {
		c.runLoad(1, func() {})
		return c.a.store.GetHealth().DiskFull
	})
	c.appendEpochs(0)
	require.True(t, c.readEverything())
	require.True(t, c.a.store.GetHealth().DiskFull)
	require.Contains(t, fmt.Sprint(c.a.store.Status()), "inodes")
	c.failOperation = nil
	c.runUntil("the disk stays full", func() bool { return !c.a.store.GetHealth().DiskFull })
	c.requireSelfSufficient()
}

func TestMergeWithoutSpaceStopsNeitherFlushesNorAppends(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	failureCount := 0
	c.failOperation = func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || !strings.HasSuffix(operation.Path, ".map.tmp") {
			return nil
		}
		// The output of a merge starts at the same position as its first input.
		for path := range c.readFiles(c.a, "index") {
			if strings.HasSuffix(path, ".map") && strings.HasPrefix(operation.Path, path[:strings.LastIndex(path, "-")]) {
				failureCount++
				return syscall.ENOSPC
			}
		}
		return nil
	}
	c.runLoadUntil("no merge starts", func() bool { return failureCount > 0 })
	c.appendEpochs(0)
	flushed, previousCount := c.a.store.indexer.index.GetFlushedPosition(0), failureCount
	c.appendEpochs(60)
	require.False(t, c.a.store.GetHealth().DiskFull)
	require.Greater(t, c.a.store.indexer.index.GetFlushedPosition(0), flushed)
	require.Equal(t, previousCount, failureCount)
}

func TestFullDiskAndItsEndAreLoggedOnce(t *testing.T) {
	c := newTestCluster(t, 1)
	var output strings.Builder
	n := c.nodes[0]
	n.env.LogHandler = slog.NewTextHandler(&output, nil)
	runFor := func(duration time.Duration) {
		for end := n.env.Time + duration; n.env.Time < end; {
			c.runRound()
		}
	}
	n.disk.Space = disk.SpaceExhausted
	c.runLoad(50, func() {})
	runFor(5 * progressInterval)
	require.NotContains(t, output.String(), "free space again")
	n.disk.Space = disk.SpaceSufficient
	c.requireWholeHistory()
	runFor(5 * progressInterval)
	require.Equal(t, 1, strings.Count(output.String(), "the disk is full"), output.String())
	require.Equal(t, 1, strings.Count(output.String(), "free space again"), output.String())
}

func TestNodeThatRestartsOnAFullDiskAnswersReads(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	// The blocks are durable, but no write records their commits.
	c.filterMessage = func(next testMessage) bool {
		_, isFrame := next.message.(*protocol.FeedFrame)
		return !isFrame
	}
	for range 3 {
		c.startEpoch()
		c.runUntil("the epoch does not commit", func() bool { return len(c.epochs) == 0 })
	}
	c.a.disk.Space, c.filterMessage = disk.SpaceExhausted, nil
	c.restartAfterPowerLoss(0)
	c.runUntil("the node has not applied the head", func() bool { return c.a.store.getApplied(hostedPartitions) == c.head })
	require.Less(t, c.a.getDurablePosition(), c.head)
	require.True(t, c.readEverything())
	require.Empty(t, c.a.store.getAcknowledging())
	c.a.disk.Space = disk.SpaceSufficient
	c.requireSelfSufficient()
}

// preallocationFS fails each preallocation with *err, unless that is nil.
type preallocationFS struct {
	vfs.FS
	err *error
}

type preallocationFile struct {
	vfs.File
	err *error
}

func (f preallocationFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err == nil && f.PathBase(path) == reserveName {
		file = preallocationFile{file, f.err}
	}
	return file, err
}

func (f preallocationFile) Preallocate(int64, int64) error { return *f.err }

func TestFailedPreallocationOfTheReserveIsRepeated(t *testing.T) {
	for _, finalError := range []error{nil, syscall.EOPNOTSUPP} {
		c, err := newFaultCluster(t, 1, 3), error(syscall.ENOSPC)
		c.a.wrapFS = func(fs vfs.FS) vfs.FS { return preallocationFS{fs, &err} }
		c.restartAfterPowerLoss(0)
		c.runRounds(500)
		require.False(t, c.a.store.disk.hasReserve)
		err = finalError
		c.runUntil("the preallocation is not repeated", func() bool { return c.a.store.disk.hasReserve })
	}
}

// The catch-up needs the space that only the sweep can free. See journal/bug-full-disk-awaits-its-own-catch-up.md.
func TestKnownBugFullDiskIsNotSweptBeforeTheNodeHasCaughtUp(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.appendEpochs(10)
	c.writable = protocol.PartitionSet{0b110}
	c.appendEpochs(200)
	c.writable = nil
	c.appendEpochs(5)
	c.trimFeed()
	c.a.disk, c.config.MaxTransferBytes = disk.New(c.random), 2000
	c.restartAfterPowerLoss(0)
	c.filterMessage = func(next testMessage) bool {
		request, isRequest := next.message.(*protocol.SpanRequest)
		return !isRequest || request.After <= c.head/2
	}
	c.runUntil("the copy does not advance", func() bool { return c.a.getDurablePosition() > c.head/2 })
	c.a.disk.Space = disk.SpaceLow
	c.runRounds(100)
	rowCount := c.countStoredRows()
	c.dropPartitions(1, 2)
	c.runRounds(2000)
	require.False(t, c.a.store.GetHealth().Ready)
	var checkError error
	if c.countStoredRows() >= rowCount/2 {
		checkError = errors.New("the rows of the partitions that have left remain")
	}
	knownbug.Expect(t, "remain", checkError)
	c.a.disk.Space, c.filterMessage = disk.SpaceSufficient, nil
	c.requireSelfSufficient()
}
