package blockstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

const testTransferBytes = 16 << 10

// startClusterWithEmptyNode has just replaced the disk of node a. It returns the size of the committed blocks.
func startClusterWithEmptyNode(t *testing.T) (c *testCluster, blockBytes int) {
	c = newTestCluster(t, 1)
	counted := map[uint64]bool{}
	c.filterMessage = func(next testMessage) bool {
		if request, isRequest := next.message.(*protocol.EpochRequest); isRequest && next.to.Node == "b" && !counted[request.ID] {
			counted[request.ID], blockBytes = true, blockBytes+len(request.Block)
		}
		return true
	}
	c.runLoad(400, func() {})
	c.waitUntilCurrent()
	c.runFor(2 * progressInterval)
	c.filterMessage, c.config.MaxTransferBytes, c.nodes[0].disk = nil, testTransferBytes, disk.New(c.random)
	c.restartAfterPowerLoss(0)
	return c, blockBytes
}

func TestCatchUpTransfersEachBlockOnceInBoundedReplies(t *testing.T) {
	c, blockBytes := startClusterWithEmptyNode(t)
	senders := map[protocol.NodeID]bool{}
	c.filterMessage = func(next testMessage) bool {
		if reply, isReply := next.message.(*protocol.SpanReply); isReply && len(reply.Blocks) > 0 {
			senders[next.from.Node] = true
			require.Less(t, len(slices.Concat(reply.Blocks[:len(reply.Blocks)-1]...)), 3*testTransferBytes)
		}
		return true
	}
	c.requireWholeHistory()
	require.InEpsilon(t, blockBytes, c.nodes[0].store.Status().TransferredBytes, 0.1)
	require.Len(t, senders, 2)
}

func TestCopyFromSeveralReplicaSetsTransfersEachAppendOnce(t *testing.T) {
	c := newTestCluster(t, 1)
	c.addNode("e")
	c.addNode("f")
	c.setReplicas(1, "", "a", "e", "f")
	c.setReplicas(2, "", "a", "b", "e")
	c.editAppend = func(drawn *modelAppend) {
		for index := range drawn.events {
			drawn.events[index].payload = c.drawPayload(500)
		}
	}
	for index := range c.nodes {
		c.restartAfterPowerLoss(index)
	}
	c.waitUntilCurrent()
	c.runLoad(200, func() {})
	c.waitUntilCurrent()
	c.runFor(2 * progressInterval)
	c.nodes[0].disk = disk.New(c.random)
	// The first replies outlast several timeouts, as on a slow link.
	var delayed []testMessage
	c.filterMessage = func(next testMessage) bool {
		_, isReply := next.message.(*protocol.SpanReply)
		if isReply {
			delayed = append(delayed, next)
		}
		return !isReply
	}
	c.restartAfterPowerLoss(0)
	c.runUntil("the copy does not start", func() bool { return delayed != nil })
	c.runFor(time.Second)
	require.Len(t, c.nodes[0].store.groups, 1)
	c.filterMessage = nil
	for _, next := range delayed {
		c.deliverMessage(next)
	}
	c.requireReplicasAnswer()
	payloadBytes := 0
	for _, committed := range c.committed {
		payloadBytes += 500 * len(committed.events)
	}
	require.InEpsilon(t, payloadBytes, c.nodes[0].store.Status().TransferredBytes, 0.3)
}

// commitInterleavedRows commits two rows of each of epochCount blocks, the second one after the first of 6 later blocks.
func (c *testCluster) commitInterleavedRows(epochCount int) {
	var delayed []*modelAppend
	commitRow := func(row *modelAppend) {
		row.commit.Position = c.head + 1
		c.head, c.committed = c.head+uint64(max(1, len(row.events))), append(c.committed, row)
	}
	for range epochCount {
		epoch := &modelEpoch{lease: 1}
		for len(epoch.appends) < 2 {
			c.sequences[0]++
			if row := c.drawAppend(c.sequences[0]); row.isStoredInAny(hostedPartitions) {
				row.commit.Attempt, epoch.appends = protocol.AttemptID{Lease: 1, Sequence: row.Sequence}, append(epoch.appends, row)
			}
		}
		for _, n := range c.nodes {
			n.store.Step(laneAddress, &protocol.EpochRequest{ID: c.newID(), Block: c.buildBlock(epoch, hostedPartitions)})
		}
		if delayed = append(delayed, epoch.appends[1]); len(delayed) > 6 {
			commitRow(delayed[0])
			delayed = delayed[1:]
		}
		commitRow(epoch.appends[0])
		// An epoch without a quorum holds back the fence of the lease.
		c.epochs = []*modelEpoch{{clusterMap: c.clusterMap, lease: 1, appends: delayed, requests: []*protocol.EpochRequest{nil}}}
		c.runRound()
	}
	for _, row := range delayed {
		commitRow(row)
	}
	c.epochs = nil
}

// startCopyOfInterleavedRows has just replaced the disk of node a. Each piece has about 4 blocks.
func startCopyOfInterleavedRows(t *testing.T, seed uint64) (c *testCluster, blockCount int) {
	c, blockCount = newTestCluster(t, seed), 300
	// A peer whose index is backlogged refuses blocks, and then has rebuilt ones instead.
	c.config.MemoryBytes = 8 << 20
	for index := range c.nodes {
		c.restartAfterPowerLoss(index)
	}
	c.waitUntilCurrent()
	c.commitInterleavedRows(blockCount)
	c.waitUntilCurrent()
	require.Zero(t, c.probes["blockstore.span_requested"])
	c.runFor(2 * progressInterval)
	c.config.MaxTransferBytes, c.nodes[0].disk = 4*len(c.buildBlock(&modelEpoch{lease: 1, appends: c.committed[:40]}, hostedPartitions))/20, disk.New(c.random)
	c.restartAfterPowerLoss(0)
	return c, blockCount
}

func TestBlockWhoseRowsCommitApartIsSentOnceAsItIs(t *testing.T) {
	for seed := range uint64(10) {
		requireBlocksSentOnce(t, seed)
	}
}

func requireBlocksSentOnce(t *testing.T, seed uint64) {
	c, blockCount := startCopyOfInterleavedRows(t, seed)
	sentCount := 0
	c.filterMessage = func(next testMessage) bool {
		if reply, isReply := next.message.(*protocol.SpanReply); isReply {
			blocks, err := decodeBlocks(reply)
			require.NoError(t, err)
			// A rebuilt block has the rows of several.
			sentCount += len(slices.DeleteFunc(blocks, func(block *peerBlock) bool { return len(block.Rows) != 2 }))
		}
		return true
	}
	c.requireWholeHistory()
	require.InEpsilon(t, blockCount, sentCount, 0.15)
	require.Zero(t, c.probes["blockstore.omitted_block_missing"])
}

func TestCopyContinuesIfAnOmittedBlockIsMissing(t *testing.T) {
	c, _ := startCopyOfInterleavedRows(t, 1)
	n := c.nodes[0]
	c.runUntil("the copy has not started", func() bool { return n.store.getApplied(hostedPartitions) > c.head/3 })
	n.store.prepared.dropBlocks(func(*preparedBlock) bool { return true })
	c.requireWholeHistory()
	require.Equal(t, 1, c.probes["blockstore.omitted_block_missing"])
}

func TestCopyPrefersThePeerWithTheLowerLoad(t *testing.T) {
	c, _ := startClusterWithEmptyNode(t)
	counts := map[protocol.NodeID]int{}
	c.filterMessage = func(next testMessage) bool {
		if _, isRequest := next.message.(*protocol.SpanRequest); isRequest {
			counts[next.to.Node]++
		}
		return true
	}
	c.runUntil("the node has not caught up", func() bool {
		c.nodes[1].store.load.recordDelay(2*busyRequestDelay, c.now)
		return c.nodes[0].store.GetHealth().Ready
	})
	require.Greater(t, counts["c"], 3*counts["b"])
}

func TestNodeWithAGapInAllPartitionsLogsNoBlocks(t *testing.T) {
	c, _ := startClusterWithEmptyNode(t)
	c.filterMessage = func(next testMessage) bool {
		_, isTransfer := next.message.(*protocol.SpanReply)
		return !isTransfer
	}
	c.runFor(100 * time.Millisecond)
	logEnd := c.nodes[0].store.log.GetEnd()
	c.runLoad(50, func() {})
	require.Equal(t, logEnd, c.nodes[0].store.log.GetEnd())
}

func TestCopyOverASlowLinkAcceptsLateRepliesAndRepeatsFew(t *testing.T) {
	const bytesPerSecond = 32 << 10
	c, blockBytes := startClusterWithEmptyNode(t)
	link := new(slowLink)
	c.runOverSlowLinks(map[protocol.NodeID]*slowLink{"b": link, "c": link}, 3*time.Duration(blockBytes)*time.Second/bytesPerSecond,
		func(_ *slowLink, reply *protocol.SpanReply) (time.Duration, bool) {
			return time.Duration(countBlockBytes(reply)) * time.Second / bytesPerSecond, true
		})
}

func TestCopyPausesForBusyPeersButOvertakesTheHead(t *testing.T) {
	for _, hasLoad := range []bool{false, true} {
		c, _ := startClusterWithEmptyNode(t)
		var requestTimes []time.Duration
		c.filterMessage = func(next testMessage) bool {
			if request, isRequest := next.message.(*protocol.SpanRequest); isRequest && request.IsCopy {
				requestTimes = append(requestTimes, c.now)
			}
			return true
		}
		c.runUntil("the node has not caught up", func() bool {
			for _, peer := range c.nodes[1:] {
				peer.store.load.recordDelay(2*busyRequestDelay, c.now)
			}
			if hasLoad && len(c.epochs) < 4 && c.random.IntN(2) == 0 {
				c.startEpoch()
			}
			return c.nodes[0].store.GetHealth().Ready
		})
		meanPause := (requestTimes[len(requestTimes)-1] - requestTimes[0]) / time.Duration(len(requestTimes)-1)
		require.Equal(t, !hasLoad, meanPause >= copyPaces[protocol.LoadSaturated].pause*3/4, "mean pause %v", meanPause)
	}
}

func TestSlowAcknowledgmentsMakeANodeBusy(t *testing.T) {
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	n := c.nodes[0]
	require.False(t, n.store.isBusy())
	n.isDiskStalled = true
	c.runLoad(20, func() {})
	n.isDiskStalled = false
	c.runUntil("the node is not busy", n.store.isBusy)
}

func TestOnlyDelaysOfAWholeWindowSaturateANode(t *testing.T) {
	for slowInterval, expected := range map[int]protocol.NodeLoad{1: protocol.LoadSaturated, 10: protocol.LoadBusy, 1000: protocol.LoadLow} {
		env := machinetest.NewEnvironment(protocol.Address{}, 1)
		measured := node{env: env}
		for count := 1; count <= 200; count++ {
			delay := time.Millisecond
			if env.Time += loadWindow / 50; count%slowInterval == 0 {
				delay = 2 * busyRequestDelay
			}
			measured.load.recordDelay(delay, env.Time)
		}
		require.Equal(t, expected, measured.getLoad())
	}
}

func TestPeersThatAreMarkedDownAreAskedIfNoOtherRemains(t *testing.T) {
	c, _ := startClusterWithEmptyNode(t)
	c.changeMap(func(next *protocol.ClusterMap) { next.Nodes[1].Down = true })
	c.nodes[2].isIsolated = true
	c.runUntil("the node has not caught up", func() bool { return c.nodes[0].store.GetHealth().Ready })
}

func TestReplacedRangeSupersedesTheOldSpansAlsoAfterARestart(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(100, func() {})
	c.waitUntilCurrent()
	after := c.head
	c.runLoad(100, func() {})
	c.waitUntilCurrent()
	n, through, isDone := c.nodes[0], c.head, false
	logEnd := n.store.log.GetEnd()
	n.store.fetcher.replaceRange(protocol.PartitionSet{0b011}, after, through, func() { isDone = true })
	c.runLoadUntil("the range is not replaced", func() bool { return isDone })
	for range 2 {
		c.runLoad(50, func() {})
		c.requireWholeHistory()
		for _, next := range n.store.directory.listSections(protocol.PartitionSet{0b011}, after, through) {
			require.GreaterOrEqual(t, slices.Concat(next.pages, next.spans)[0].extent.address, logEnd)
		}
		c.restartAfterPowerLoss(0)
	}
}

func TestLargeAppendsCrossASlowLinkAtItsRate(t *testing.T) {
	const epochCount, appendDuration = 4, 4 * maxFetchDelay
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	c.nodes[0].isIsolated = true
	for range epochCount {
		c.startEpoch()
		c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
	}
	c.runFor(2 * progressInterval)
	c.config.MaxTransferBytes, c.nodes[0].isIsolated = 1, false
	c.restartAfterPowerLoss(0)
	// Each peer has its own link, on which the first reply with a block is lost.
	links := map[protocol.NodeID]*slowLink{"b": {}, "c": {}}
	c.runOverSlowLinks(links, time.Duration(len(c.committed)+2)*appendDuration, func(link *slowLink, reply *protocol.SpanReply) (time.Duration, bool) {
		link.blockCount += len(reply.Blocks)
		return time.Duration(reply.Commits.Count) * appendDuration, len(reply.Blocks) == 0 || link.blockCount > len(reply.Blocks)
	})
}

// slowLink delivers replies in order.
type slowLink struct {
	queue      []testMessage
	arrivals   []time.Duration
	freeAt     time.Duration
	blockCount int
}

// runOverSlowLinks requires that node a is ready within timeout. transmit returns the time for which a reply occupies the link of its sender.
func (c *testCluster) runOverSlowLinks(links map[protocol.NodeID]*slowLink, timeout time.Duration, transmit func(*slowLink, *protocol.SpanReply) (duration time.Duration, isDelivered bool)) {
	sendOverLink := func(next testMessage) bool {
		reply, isReply := next.message.(*protocol.SpanReply)
		if link := links[next.from.Node]; isReply && link != nil {
			if duration, isDelivered := transmit(link, reply); isDelivered {
				link.freeAt = max(link.freeAt, c.now) + duration
				link.queue, link.arrivals = append(link.queue, next), append(link.arrivals, link.freeAt+2*minFetchTimeout)
			}
			return false
		}
		return true
	}
	for deadline := c.now + timeout; !c.nodes[0].store.GetHealth().Ready; c.runRound() {
		require.Less(c.t, c.now, deadline)
		c.filterMessage = nil
		for _, link := range []*slowLink{links["b"], links["c"]} {
			for ; len(link.queue) > 0 && link.arrivals[0] <= c.now; link.queue, link.arrivals = link.queue[1:], link.arrivals[1:] {
				c.deliverMessage(link.queue[0])
			}
		}
		c.filterMessage = sendOverLink
	}
}

// A block that was logged twice has lost, in each copy, the rows that were applied from the other.
func TestMergeTakesARowFromTheBlockThatStillHasIt(t *testing.T) {
	c := newTestCluster(t, 1)
	whole := c.buildBlock(&modelEpoch{lease: 1, appends: []*modelAppend{c.drawAppend(1), c.drawAppend(2)}}, hostedPartitions)
	commits := []protocol.Commit{{Attempt: protocol.AttemptID{Lease: 1, Sequence: 1}, Position: 1}, {Attempt: protocol.AttemptID{Lease: 1, Sequence: 2}, Position: 20}}
	reply := &protocol.SpanReply{Covered: 40, Commits: protocol.EncodeCommits(commits...)}
	var columns format.Columns
	require.NoError(t, whole.Decode(&columns))
	for _, fates := range [][]format.RowFate{{format.RowKept, format.RowRemoved}, {format.RowRemoved, format.RowKept}} {
		block, err := whole.RemoveRows(&columns, hostedPartitions, fates)
		require.NoError(t, err)
		reply.Blocks = append(reply.Blocks, block)
	}
	merged, err := partitionFilter{c.clusterMap.Hasher, hostedPartitions}.mergeReplies([]*protocol.SpanReply{reply})
	require.NoError(t, err)
	require.Equal(t, commits, merged.Commits.Decode())
}

func TestCopyFollowsTheHeadWhileItsQueueOfCommitsIsFull(t *testing.T) {
	c, _ := startClusterWithEmptyNode(t)
	n := c.nodes[0]
	n.store.config.MaxPendingCommits = 10
	c.filterMessage = func(next testMessage) bool {
		_, isTransfer := next.message.(*protocol.SpanReply)
		return !isTransfer
	}
	c.runLoad(200, func() {})
	c.runUntil("the node has not learned the head", func() bool { return len(c.epochs) == 0 && n.store.feed.head == c.head })
	require.Less(t, n.store.groups[0].feed.listed, c.head)
}

func TestMemoryBoundsTheCopiesThatANodeReadsAtATime(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.config.CoreCount, c.config.MemoryBytes = 8*coresPerCopy, 2*memoryPerPiece
	c.restartAfterPowerLoss(0)
	c.appendEpochs(2)
	c.waitUntilCurrent()
	c.a.isDiskStalled = true
	for range 8 {
		c.a.store.Step(c.nodes[1].env.Address(), &protocol.SpanRequest{ID: c.newID(), Through: c.head, Partitions: hostedPartitions, IsCopy: true})
	}
	c.runRound()
	require.Len(t, slices.DeleteFunc(c.a.store.server.transfers, func(transfer *servedTransfer) bool { return !transfer.isRunning }), 2)
}

func TestCopySkipsNothingIfEachPeerHasOtherDamage(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.config.ScrubInterval = time.Hour
	c.appendEpochs(12)
	c.trimFeed()
	for index := 1; index < len(c.nodes); index++ {
		c.waitForCheckpoint(c.nodes[index])
		c.restartAfterPowerLoss(index)
		c.waitUntilCurrent()
		runs := listAllReferences(c.nodes[index]).runs
		c.damageEntry(c.nodes[index], runs[index*len(runs)/3].extent)
	}
	c.a.disk = disk.New(c.random)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	require.Positive(t, c.probes["blockstore.span_refused"]+c.probes["blockstore.log_repair_started"])
}
