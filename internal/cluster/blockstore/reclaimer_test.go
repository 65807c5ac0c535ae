package blockstore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// countStoredRows counts the rows with a key or an event in all files of a's log.
func (c *faultCluster) countStoredRows() (count int) {
	c.runUntil("the log is being written", func() bool {
		return c.a.store.log.GetDurableEnd() == c.a.store.log.GetEnd() && !c.a.store.reclaimer.isRunning
	})
	var columns format.Columns
	segments := c.a.store.log.ListSegments()
	names, err := c.a.mount.List(c.a.store.getPath("log"))
	require.NoError(c.t, err)
	require.Len(c.t, names, len(segments))
	for _, segment := range segments {
		log := c.a.store.log.NewDiskReader()
		require.NoError(c.t, log.ScanSegment(segment.Start, func(entry recordlog.Entry) {
			if entry.Kind == kindBlock {
				require.NoError(c.t, format.Block(entry.Payload).Decode(&columns))
				count += len(slices.DeleteFunc(columns.Rows, func(row format.Row) bool { return !row.HasKey && row.EventCount == 0 }))
			}
		}))
		log.Close()
	}
	return count
}

func (c *faultCluster) countCommittedRows() int {
	return len(slices.DeleteFunc(slices.Clone(c.committed), func(stored *modelAppend) bool { return !stored.isStoredInAny(c.a.store.hosted) }))
}

// purgeLog repeats the request after each power loss.
func (c *faultCluster) purgeLog() {
	var requested *Store
	isDone := false
	c.runUntil("the purge does not end", func() bool {
		if requested != c.a.store && !c.a.hasCrashed {
			requested = c.a.store
			requested.reclaimer.requestPurge(func() { isDone = true })
		}
		return isDone
	})
}

func (c *faultCluster) measureLog() int { return c.a.disk.MeasureBytes(c.a.store.getPath("log")) }

func (c *faultCluster) dropPartitions(partitions ...int) {
	for _, partition := range partitions {
		c.setReplicas(partition, "", "b", "c")
	}
	c.runUntil("the node has not dropped the partitions", func() bool { return c.a.store.view.Map == c.clusterMap })
}

func TestPurgeLeavesOnlyTheCommittedRowsDespitePowerLosses(t *testing.T) {
	for seed := range 2 * *seedCount {
		c := newFaultCluster(t, seed, 3)
		c.appendEpochs(40)
		for c.countStoredRows() == c.countCommittedRows() {
			c.appendEpochs(5)
		}
		c.purgeLog()
		require.Equal(t, c.countCommittedRows(), c.countStoredRows())

		// A repair and a move make garbage of what a purge has passed.
		isReplaced := false
		c.a.store.fetcher.replaceRange(hostedPartitions, c.committed[10].commit.Position-1, c.committed[50].commit.Position-1, func() { isReplaced = true })
		c.runUntil("the range is not replaced", func() bool { return isReplaced })
		if seed%2 == 0 {
			c.dropPartitions(1)
		}
		c.a.changesUntilCrash = 1 + c.random.IntN(60)
		c.purgeLog()
		c.a.changesUntilCrash = 0
		require.Equal(t, c.countCommittedRows(), c.countStoredRows(), "seed %d", seed)
		c.requireSelfSufficient()
		require.Zero(t, c.probes["blockstore.log_repair_started"], "seed %d", seed)
	}
}

func TestPartitionThatReturnsAfterAPurgeUsesNoEmptiedRow(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		c := newFaultCluster(t, 1, 3)
		c.fillStore()
		path := c.a.store.getPath(checkpointName)
		earlier := c.readFiles(c.a, "")[path]
		c.dropPartitions(1)
		c.purgeLog()
		if !hasCheckpoint {
			earlier = nil
		}
		c.replaceFile(c.a, path, earlier)
		c.setReplicas(1, "", "a", "b", "c")
		c.restartAfterPowerLoss(0)
		c.requireSelfSufficient()
	}
}

func TestSpaceOfAttemptsThatDidNotCommitIsReclaimed(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	for index := range 20 {
		payload := make([]byte, 16<<10)
		for offset := range payload {
			payload[offset] = byte(c.random.Uint32())
		}
		c.sequences[0]++
		c.builder.Reset(1, hostedPartitions)
		c.builder.AddRow(format.RowHeader{Sequence: c.sequences[0], EventCount: 1}, nil)
		c.builder.AddEvent(c.drawType(), 0, nil, payload)
		c.a.store.Step(laneAddress, &protocol.EpochRequest{ID: c.newID(), Block: c.builder.Finish()})
		c.appendEpochs(index % 2)
	}
	require.Greater(t, c.a.store.log.GetEnd()-c.a.store.log.GetStartAddress(), uint64(320<<10))
	c.runRounds(50)
	c.waitForCheckpoint(c.a)
	c.runUntil("the space is not reclaimed", func() bool { return c.measureLog() < 100<<10 })
	c.requireSelfSufficient()
}

func TestSpaceOfPartitionsThatHaveLeftIsReclaimedWithoutAppends(t *testing.T) {
	for _, state := range []string{"running", "stopped", "full and behind"} {
		c := newFaultCluster(t, 1, 3)
		c.appendEpochs(10)
		c.writable = protocol.PartitionSet{0b110}
		c.appendEpochs(60)
		c.purgeLog()
		if state == "full and behind" {
			c.a.isIsolated = true
			c.appendEpochs(20)
			c.waitForCheckpoint(c.a)
			c.a.isIsolated, c.a.disk.Space = false, disk.SpaceLow
			c.isolatePeers(true)
		}
		rowCount := c.countStoredRows()
		c.setReplicas(1, "", "b", "c")
		if c.setReplicas(2, "", "b", "c"); state != "running" {
			c.restartAfterPowerLoss(0)
		}
		c.runUntil("the sweep does not end", func() bool {
			progress := c.a.store.reclaimer.reclaimProgress
			return progress.inspectionEnd > 0 && progress.sweptEnd >= min(progress.inspectionEnd, c.a.store.log.FindSegment(c.a.store.searcher.searchFrom).Start)
		})
		require.Less(t, c.countStoredRows(), rowCount/2, state)
		c.a.disk.Space = disk.SpaceSufficient
		c.isolatePeers(false)
		c.requireSelfSufficient()
	}
}

func TestRewriteOfTheActiveSegmentReachesTheDiskAndTheTail(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	secret := []byte("0123456789 erased")
	extent := c.a.store.appendEntry(kindFiller, secret)
	var results []error
	c.a.store.reclaimer.requestRewrite(extent.address, recordlog.Rewrite{Edit: func(entry recordlog.Entry) ([]byte, bool) {
		return bytes.ReplaceAll(entry.Payload, secret, make([]byte, len(secret))), true
	}}, func(err error) { results = append(results, err) })
	c.runUntil("the rewrite does not end", func() bool { return len(results) > 0 })
	require.Equal(t, []error{nil}, results)
	payload, err := extent.readPayload(&c.a.store.log.Reader)
	require.NoError(t, err)
	require.Equal(t, make([]byte, len(secret)), payload)
	for path, content := range c.readFiles(c.a, "") {
		require.False(t, bytes.Contains(content, secret), path)
	}
}

func TestBlockInDoubtSurvivesCheckpointsAndRewrites(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(30)
	c.startEpoch()
	inDoubt := c.epochs[0]
	c.sendToNode(0, laneAddress, inDoubt.requests[0])
	c.filterMessage = func(next testMessage) bool {
		reply, isReply := next.message.(*protocol.EpochReply)
		return !isReply || reply.ID != inDoubt.requests[0].ID
	}
	c.runLoad(300, func() {})
	require.Contains(t, c.epochs, inDoubt)
	c.waitForCheckpoint(c.a)
	require.Positive(t, c.probes["blockstore.segment_rewritten"])
	// The acknowledgment was only delayed.
	inDoubt.acknowledged[0] = hostedPartitions
	c.advanceEpochs()
	c.restartAfterPowerLoss(0)
	c.appendEpochs(0)
	c.requireSelfSufficient()
}

func TestRewriteOfASegmentThatHasLostOnlyGarbageSucceedsWhenItIsRepeated(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	extent := c.a.store.appendEntry(kindFiller, make([]byte, 100))
	c.a.store.writer.isRequested = true
	c.runRounds(10)
	c.waitForCheckpoint(c.a)
	c.replaceFile(c.a, c.listSegments(c.a)[0], []byte{1})
	c.restartAfterPowerLoss(0)
	// No sweep repairs the segment first.
	c.a.store.reclaimer.sweepDueAt = time.Hour
	for _, isExpectedToFail := range []bool{true, false} {
		var results []error
		c.a.store.reclaimer.requestRewrite(extent.address, recordlog.Rewrite{Edit: func(recordlog.Entry) ([]byte, bool) { return nil, true }}, func(err error) { results = append(results, err) })
		c.runRounds(200)
		require.Equal(t, isExpectedToFail, results[0] != nil, results[0])
	}
}

func TestPurgeFindsARefusedRowThatAnEarlierRewriteCouldNotRemove(t *testing.T) {
	var builder format.Builder
	builder.Reset(1, protocol.PartitionSet{1})
	refused := make([]byte, 400)
	_, _ = rand.NewChaCha8([32]byte{}).Read(refused)
	// Each committed row is a copy from the refused one, and they have little in common.
	payloads := [][]byte{refused, refused[:200], refused[150:350], slices.Concat(refused[300:], refused[:50], refused[200:250])}
	for index, payload := range payloads {
		builder.AddRow(format.RowHeader{Sequence: uint64(index + 1), EventCount: 1}, nil)
		builder.AddEvent(format.Fingerprint{}, 1, nil, payload)
	}
	block, columns := builder.Finish(), new(format.Columns)
	require.NoError(t, block.Decode(columns))
	extent, positions := logExtent{1, uint32(len(block))}, positionRange{columns.Partitions, 0, 3}
	logged := span{through: positions.through}
	logged.addRun(run{lastPosition: 3, block: extent, blockID: getBlockID(columns), blockRowCount: 4}, []committedRow{{1, 1}, {2, 2}, {3, 3}})
	runs, err := logged.listRuns(nil, 0, positions.through)
	require.NoError(t, err)
	for _, isPurge := range []bool{false, true, true} {
		edit := segmentEdit{filter: partitionFilter{protocol.Hasher{PartitionCount: 1}, columns.Partitions}, isPurge: isPurge}
		edit.unseen = map[logExtent][]reference{extent: {{extent: extent, positionRange: positions, run: &runs[0]}}}
		if edited, _ := edit.editEntry(recordlog.Entry{Address: extent.address, Kind: kindBlock, Payload: block}); edited != nil {
			block = edited
		}
		require.NoError(t, edit.err)
		require.Equal(t, isPurge, len(edit.grown) == 1, "a purge relocates the block")
	}
}

func (c *faultCluster) mayPurgeAheadAfterQuietInterval() bool {
	c.a.store.reclaimer.activity = activityMeter{logEnd: c.a.store.log.GetEnd()}
	return c.a.store.reclaimer.mayPurgeAhead()
}

func TestPurgeAheadSparesOnlyATailThatIsRead(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.config.MemoryBytes = 512 << 10
	c.restartAfterPowerLoss(0)
	c.fillStore()
	store := c.a.store
	segments := store.log.ListSegments()
	oldest, newest := segments[0].Start, segments[len(segments)-1].Start
	require.Nil(t, store.log.FindInTail(oldest, 1))
	require.NotNil(t, store.log.FindInTail(newest, 1))
	mayPurge := func(address uint64) bool {
		store.reclaimer.purgedEnd = address
		return c.mayPurgeAheadAfterQuietInterval()
	}
	c.requireComplete()
	require.True(t, mayPurge(oldest))
	require.False(t, mayPurge(newest))
	c.a.env.Time += tailUseIntervals * store.getMaintenanceInterval()
	require.True(t, mayPurge(newest))
}

func TestPurgeAheadWaitsForTheIndex(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.appendEpochs(10)
	c.restartWithoutIndex()
	require.False(t, c.mayPurgeAheadAfterQuietInterval())
	c.runUntil("the index lags", func() bool { return c.a.store.indexer.lagging == nil })
	require.True(t, c.mayPurgeAheadAfterQuietInterval())
}

func TestSweepOfGarbageWaitsForNeitherACommitNorItsInterval(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.config.ScrubInterval = 250 * time.Millisecond
	c.restartAfterPowerLoss(0)
	c.appendEpochs(1)
	c.runRounds(200)
	const segmentCount = 20
	garbage := make([]byte, c.config.SegmentBytes/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(garbage)
	for range 2 * segmentCount {
		c.a.store.appendEntry(kindFiller, garbage)
	}
	// No commit follows.
	c.a.store.writer.isRequested = true
	startedAt := c.now
	c.runUntil("the garbage is not written", func() bool { return c.a.store.log.GetDurableEnd() == c.a.store.log.GetEnd() })
	c.runUntil("the garbage stays", func() bool { return c.measureLog() < 3*c.config.SegmentBytes })
	require.Less(t, c.now-startedAt, segmentCount/4*c.a.store.getMaintenanceInterval())
}
