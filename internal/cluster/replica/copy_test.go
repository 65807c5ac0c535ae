package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

const missedRecordCount = 40

// startClusterWithLaggingNode leaves c down, after it missed records that both partitions store.
func startClusterWithLaggingNode(t *testing.T) *testCluster {
	c := startCluster(t, Config{MaxTransferBytes: 1000, ScrubInterval: time.Hour})
	c.crashNodes(c.c)
	for index := range protocol.PartitionID(missedRecordCount) {
		c.commitAttempt(c.newAttempt(index%2, 1-index%2), c.a, c.b)
	}
	c.requireCaughtUp(c.a, c.b)
	return c
}

// separatePeers leaves c one peer per partition: a for 0, and b for 1.
func (c *testCluster) separatePeers() {
	c.changeMap(func(next *protocol.ClusterMap) {
		next.Partitions[0].Replicas, next.Partitions[1].Replicas = []protocol.NodeID{"a", "c"}, []protocol.NodeID{"b", "c"}
	})
}

// runWithout stops the steps of paused for duration, and loses the messages to them.
func (c *testCluster) runWithout(duration time.Duration, paused ...*testNode) {
	for _, node := range paused {
		defer func(replica *Replica) { node.replica = replica }(node.replica)
		node.replica = nil
	}
	c.runFor(duration)
}

func TestCatchUpTransfersEachRecordOnce(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster){
		"fetch": func(*testCluster) {},
		"copy":  func(c *testCluster) { c.trimFeed(c.head) },
		"copy from two peers": func(c *testCluster) {
			c.trimFeed(c.head)
			c.separatePeers()
		},
		"copy with a dead peer": func(c *testCluster) {
			c.trimFeed(c.head)
			c.crashNodes(c.a)
		},
		"copy of listed commits": func(c *testCluster) {
			c.startNodes(c.c)
			c.runWithout(2*machine.TickInterval, c.a, c.b)
			c.commitAttempt(c.newAttempt(0, 1), c.a, c.b)
			c.runWithout(time.Second, c.c)
			c.trimFeed(c.head)
			c.runWithout(5*machine.TickInterval, c.a, c.b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLaggingNode(t)
			if prepare(c); c.c.replica == nil {
				c.startNodes(c.c)
			}
			c.requireCaughtUp(c.c)
			require.LessOrEqual(t, c.transferredRecordCount, len(c.commits))
			for _, attempt := range c.commits {
				require.Equal(t, 1, c.countCopies(c.c, attempt))
			}
		})
	}
}

func TestPartitionWithoutPeerStopsNoOtherCopy(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.trimFeed(c.head)
	c.separatePeers()
	c.crashNodes(c.a)
	c.startNodes(c.c)
	c.runFor(settleDuration)
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.c, 0))
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.c, 1))
	c.startNodes(c.a)
	c.requireCaughtUp(c.c)
}

func TestCopyAcceptsRepliesAfterTheirTimeout(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.trimFeed(c.head)
	c.startNodes(c.c)
	for round := 0; round < 30 && !c.c.replica.Status().Ready; round++ {
		c.a.isDiskStalled, c.b.isDiskStalled = true, true
		c.runFor(maxTransferTimeout + time.Second)
		// Only the replies to earlier requests arrive.
		c.a.isDiskStalled, c.b.isDiskStalled = false, false
		for range 2 * maxCopyWindow {
			c.runNode(c.a)
			c.runNode(c.b)
		}
	}
	require.Positive(t, c.c.env.Probes["replica.transfer_timeout"])
	require.True(t, c.c.replica.Status().Ready)
}

func TestNodeWithGapsInAllPartitionsLogsNoPrepares(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.trimFeed(c.head)
	c.crashNodes(c.a, c.b)
	c.startNodes(c.c)
	c.runFor(time.Second)
	attempt := c.newAttempt(0, 1)
	require.Equal(t, protocol.PrepareNotReady, c.prepareAttempt(attempt, c.c).Status)
	require.Zero(t, c.c.replica.Status().InDoubtCount)
	c.startNodes(c.a, c.b)
	c.requireCaughtUp(c.c)
	require.Equal(t, protocol.PartitionSet{0b11}, c.prepareAttempt(attempt, c.c).Ready)
}

func TestCopyReplyIsBoundedAndComplete(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.a.replica.Step(gatewayAddress, &protocol.CopyRequest{Partitions: []protocol.PartitionID{0, 1}, Through: c.head})
	c.runFor(5 * machine.TickInterval)
	reply := machinetest.TakeMessages[*protocol.TransferReply](c.a.env)[0].Message
	recordCount := copySizeFactor*c.config.MaxTransferBytes/getTransferBytes(len(c.commits[0].record)) + 1
	require.Len(t, reply.Records, recordCount)
	require.Equal(t, c.commits[recordCount].commit.Position-1, reply.Copy.Covered)
	require.Len(t, slices.Concat(reply.Copy.Positions...), 2*recordCount)
}

func TestShortGapDoesNotWaitForALongCopy(t *testing.T) {
	const head = 1000
	for expected, cursors := range map[uint64][]uint64{0: {0, 100, 400}, 980: {0, 980, 990}} {
		var candidates []*partition
		for _, cursor := range cursors {
			candidates = append(candidates, &partition{copy: partitionCopy{cursor: cursor}})
		}
		require.Equal(t, expected, chooseCopyCursor(candidates, head))
	}
}

func TestServedCopiesYieldToWaitingLookups(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	countReplies := func() int {
		for range 4 {
			c.a.replica.Step(gatewayAddress, &protocol.CopyRequest{Partitions: []protocol.PartitionID{0, 1}, Through: c.head})
		}
		c.runFor(10 * machine.TickInterval)
		return len(machinetest.TakeMessages[*protocol.TransferReply](c.a.env))
	}
	require.Equal(t, 4, countReplies())
	c.a.sendRead(0, c.head+1)
	c.runFor(2 * maxLookupDelay)
	require.Equal(t, 1, countReplies())
	c.runFor(lookupTimeout)
	require.Len(t, machinetest.TakeMessages[*protocol.TransferReply](c.a.env), 3)
}

// commitWindowSizedRecords commits records that each fill the copy window, without c.
func (c *testCluster) commitWindowSizedRecords(count int) {
	c.commitLargeRecords(count, maxCopyWindow*c.config.MaxTransferBytes)
}

func (c *testCluster) commitLargeRecords(count, dataBytes int) {
	for range count {
		attempt := c.newAttempt(0, 1)
		event := dcb.Event{Type: "Tested", Tags: []string{getTag(0), getTag(1)}, Data: make([]byte, dataBytes/2)}
		attempt.data = event.Data
		attempt.record = protocol.EncodeRecord(findName(fmt.Sprint("large", c.sequence), testHasher.HashKey, 0), []dcb.Event{event, event})
		c.commitAttempt(attempt, c.a, c.b)
	}
	c.requireCaughtUp(c.a, c.b)
}

func TestCopyWindowShrinksAfterALargeRecord(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.commitWindowSizedRecords(4 * maxCopyWindow)
	c.trimFeed(c.head)
	c.startNodes(c.c)
	// The ranges from before the first large record end below this position.
	settledPosition, maxRangeCount := c.commits[len(c.commits)-maxCopyWindow].commit.Position, 0
	for tick := 0; tick < 1000 && c.c.replica.partitions[0].listed < c.head; tick++ {
		if c.runFor(machine.TickInterval); c.c.replica.partitions[0].listed >= settledPosition {
			maxRangeCount = max(maxRangeCount, len(c.c.replica.copy.ranges))
		}
	}
	require.Equal(t, 1, maxRangeCount)
	c.requireCaughtUp(c.c)
}

func TestRepliesToOneCopyWindowAreBoundedWithLargeRecords(t *testing.T) {
	c := startClusterWithLaggingNode(t)
	c.commitWindowSizedRecords(maxCopyWindow)
	for _, attempt := range c.commits[missedRecordCount:] {
		c.a.replica.Step(gatewayAddress, &protocol.CopyRequest{
			Partitions: []protocol.PartitionID{0, 1}, After: attempt.commit.Position - 1, Through: c.head, MaxRecordBytes: c.b.replica.getMaxRecordBytes(false),
		})
	}
	c.runFor(time.Second)
	byteCount := 0
	for _, sent := range machinetest.TakeMessages[*protocol.TransferReply](c.a.env) {
		byteCount += countRecordBytes(sent.Message)
	}
	require.LessOrEqual(t, byteCount, maxCopyWindow*copySizeFactor*c.config.MaxTransferBytes)
}
