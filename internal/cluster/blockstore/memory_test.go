package blockstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func TestSegmentThatARewriteHoldsFitsTheMemory(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.config.MemoryBytes, c.config.SegmentBytes = 64<<20, 0
	c.restartAfterPowerLoss(0)
	for range 20 {
		c.a.store.appendEntry(kindFiller, make([]byte, 1<<20))
	}
	for _, segment := range c.a.store.log.ListSegments() {
		require.LessOrEqual(t, int64(segment.End-segment.Start), c.config.MemoryBytes/8)
	}
}

func TestCopyRequestsNoMoreThanMaxPiecesAhead(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.appendEpochs(100)
	c.trimFeed()
	c.config.MaxPiecesAhead, c.config.MaxTransferBytes, c.a.disk = 2, 1000, disk.New(c.random)
	c.restartAfterPowerLoss(0)
	maxCount := 0
	c.runUntil("the copy does not end", func() bool {
		for _, g := range c.a.store.groups {
			if g.fetch != nil {
				maxCount = max(maxCount, len(g.fetch.ahead))
			}
		}
		return c.a.getDurablePosition() == c.head
	})
	require.Equal(t, c.config.MaxPiecesAhead, maxCount)
}

func TestCopyRequestsAheadOnlyWithinItsShareOfMemory(t *testing.T) {
	for pieceCount := range 3 {
		c, share := newFaultCluster(t, 1, 3), memory.NewFixedShare(int64(pieceCount)*dcb.MaxAppendTotalBytes)
		c.appendEpochs(100)
		c.trimFeed()
		c.config.MaxTransferBytes, c.a.disk = 1000, disk.New(c.random)
		c.restartAfterPowerLoss(0)
		c.a.store.config.CopyMemory = share
		maxCount := 0
		c.runUntil("the copy does not end", func() bool {
			for _, g := range c.a.store.groups {
				if g.fetch != nil {
					maxCount = max(maxCount, len(g.fetch.ahead))
				}
			}
			return c.a.getDurablePosition() == c.head
		})
		require.Equal(t, pieceCount, maxCount)
		require.Equal(t, share.MaxBytes, share.GetLimit(0))
	}
}

func TestSpareBlocksFitTheMemory(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	table := &c.a.store.prepared
	for range 100 {
		block := new(preparedBlock)
		block.Rows, block.Tags = make([]format.Row, 1), make([]format.Fingerprint, 4096)
		table.insertBlock(block)
	}
	table.dropBlocks(func(*preparedBlock) bool { return true })
	require.NotEmpty(t, table.spares)
	require.LessOrEqual(t, len(table.spares)*4096*format.FingerprintBytes, minSpareBytes)
}

func TestPreparedTagsBoundTheLargeBlocksOfEachGateway(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.a.store.config.MemoryBytes = preparedTagDivisor * 3 * minLargeBlockBytes / 2
	isStored := func(gateway protocol.NodeID, eventCount int) bool {
		c.sequences[0]++
		added := &modelAppend{RowHeader: format.RowHeader{Sequence: c.sequences[0], EventCount: eventCount}}
		for range eventCount {
			event := modelEvent{eventType: c.drawType(), payload: []byte("data")}
			for range 64 {
				event.tags = append(event.tags, format.Fingerprint{Low: c.random.Uint64()})
			}
			added.events = append(added.events, event)
		}
		block, rowCount := c.buildBlock(&modelEpoch{lease: 1, appends: []*modelAppend{added}}, hostedPartitions), c.a.store.prepared.rowCount
		c.a.store.Step(protocol.Address{Node: gateway, Actor: protocol.ActorGateway}, &protocol.EpochRequest{ID: c.newID(), Block: block})
		return c.a.store.prepared.rowCount > rowCount
	}
	const largeEventCount = minLargeBlockBytes / format.FingerprintBytes / 64
	require.True(t, isStored("first", largeEventCount))
	require.True(t, isStored("first", largeEventCount))
	require.False(t, isStored("first", largeEventCount))
	require.True(t, isStored("first", 1))
	require.True(t, isStored("second", largeEventCount))
	require.False(t, isStored("second", largeEventCount))
}

func TestRunningReadsFitTheirShareOfMemory(t *testing.T) {
	const readCount, expectedRunningCount = 20, 6
	c := newFaultCluster(t, 1, 1)
	c.config.MemoryBytes, c.config.CoreCount = expectedRunningCount*16<<20, 64
	c.restartAfterPowerLoss(0)
	c.appendEpochs(20)
	c.requireComplete()
	c.expectOnlyAnswers()
	for range readCount {
		c.startRead(0, protocol.EventRequest{Through: c.head, Homes: hostedPartitions})
	}
	maxRunningCount := 0
	c.runUntil("a read has no answer", func() bool {
		maxRunningCount = max(maxRunningCount, c.a.store.pool.queues[longClass].runningCount)
		return len(c.expectations) == 0
	})
	require.Equal(t, expectedRunningCount, maxRunningCount)
}

// The groups share the decoded columns of a block. They apply it without a peer, and without a read of the log.
func TestDecodedBlockIsKeptUntilAllGroupsHaveAppliedIt(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.dropPartitions(2)
	c.appendEpochs(2)
	c.setReplicas(2, "", "a", "b", "c")
	c.runUntil("the partition has no current group of its own", func() bool {
		return len(c.a.store.groups) == 2 && areSetsEqual(c.a.store.getAcknowledging(), hostedPartitions)
	})
	for _, g := range c.a.store.groups {
		g.mergeAt = time.Hour
	}
	c.filterMessage = func(next testMessage) bool {
		poll, isPoll := next.message.(*protocol.FeedRequest)
		return !isPoll || next.from.Node != c.a.id || !poll.Partitions.Contains(2)
	}
	c.network = nil
	c.startEpoch()
	c.sendToNode(0, laneAddress, c.epochs[0].requests[0])
	c.runUntil("the first group has not applied the epoch", func() bool {
		return len(c.epochs) == 0 && c.a.store.getApplied(protocol.PartitionSet{0b011}) == c.head
	})
	c.runFor(4 * fenceInterval)
	require.Less(t, c.a.store.getApplied(hostedPartitions), c.head)
	require.NotEmpty(t, c.a.store.prepared.leases)

	c.isolatePeers(true)
	c.filterMessage, c.trimmed = nil, [partitionCount]uint64{}
	c.requireComplete()
	c.runUntil("the decoded block remains", func() bool { return len(c.a.store.prepared.leases) == 0 })
}
