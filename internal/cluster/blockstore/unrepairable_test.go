package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// damageColumns flips a bit of their checksum, and returns a function that puts the intact file back.
func (c *faultCluster) damageColumns(extent logExtent) (putBack func()) {
	var checksum [4]byte
	require.NoError(c.t, c.a.store.log.Read(extent.address+recordlog.HeaderBytes+format.BlockHeaderBytes-uint64(len(checksum)), checksum[:]))
	path, _, _ := c.a.store.log.DescribeSegment(extent.address)
	content := c.readFiles(c.a, "log")[path]
	offset := bytes.Index(content, checksum[:])
	require.GreaterOrEqual(c.t, offset, 0)
	c.overwriteFile(c.a, path, offset, []byte{content[offset] ^ 1})
	return func() { c.replaceFile(c.a, path, content) }
}

// countAnswers waits for the requests that startRequests sends, and compares their answers with the model.
func (c *faultCluster) countAnswers(startRequests func()) int {
	c.expectations, c.answeredCount = map[uint64]func(protocol.Message){}, 0
	startRequests()
	c.runUntil("a request has no answer", func() bool { return len(c.expectations) == 0 })
	return c.answeredCount
}

func (c *faultCluster) canReadTags(after uint64) bool {
	return c.countAnswers(func() {
		for range 20 {
			c.startRead(0, protocol.EventRequest{After: after, Through: c.head, Tags: []format.Fingerprint{c.drawTag(3)}})
		}
	}) == 20
}

func (c *faultCluster) canLookUp(request protocol.EpochRequest) bool {
	return c.countAnswers(func() {
		request.ID = c.newID()
		c.expectations[request.ID] = func(protocol.Message) {}
		c.sendToNode(0, laneAddress, &request)
	}) == 1
}

func (c *faultCluster) restartWithDamage() {
	c.trimFeed()
	c.restartAfterPowerLoss(0)
	c.waitForProblem("put an intact copy")
	c.runUntil("the index does not pass the damage", func() bool { return c.a.store.indexer.lagging == nil && c.a.getDurablePosition() == c.head })
	c.runRounds(20)
}

func TestSingleNodeWithADamagedReplayServesAllThatItsColumnsAnswer(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(5)
	intactAfter := c.head
	c.appendEpochs(5)
	c.damageEntry(c.a, listAllReferences(c.a).runs[0].extent)
	for _, lostName := range []string{"unused", "index", checkpointName} {
		c.replaceFile(c.a, c.a.store.getPath(lostName), nil)
		c.restartWithDamage()
		require.True(t, c.canReadTags(intactAfter))
		var requestCount int
		answerCount := c.countAnswers(func() {
			for range 50 {
				c.startRandomLookups(0)
			}
			requestCount = len(c.expectations)
		})
		require.Equal(t, requestCount, answerCount)
		require.False(t, c.readEverything())
		c.appendEpochs(30)
	}
	require.Zero(t, c.probes["blockstore.index_hole"])
}

func TestSingleNodeWithDamagedColumnsRefusesOnlyWhatNeedsThem(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newFaultCluster(t, seed, 1)
			c.appendEpochs(2)
			damagedAfter := c.head
			c.appendEpochs(2)
			intactAfter, runs := c.head, listAllReferences(c.a).runs
			c.appendEpochs(2)
			putBack := c.damageColumns(runs[len(runs)-1].extent)
			// The files of the index get the later entries, and must keep the hole without a checkpoint.
			for _, lostName := range []string{"unused", "unused", checkpointName} {
				c.replaceFile(c.a, c.a.store.getPath(lostName), nil)
				c.restartWithDamage()
				require.True(t, c.canReadTags(intactAfter))
				require.Equal(t, 1, c.countAnswers(func() { c.startRead(0, protocol.EventRequest{Through: damagedAfter, Homes: hostedPartitions}) }))
				names := []format.Fingerprint{c.drawTag(3)}
				require.True(t, c.canLookUp(protocol.EpochRequest{Names: names, Totals: []protocol.TotalLookup{{After: intactAfter, TagCount: 1}}}))
				require.False(t, c.canLookUp(protocol.EpochRequest{Names: names, Totals: []protocol.TotalLookup{{After: damagedAfter, TagCount: 1}}}))
				require.False(t, c.canLookUp(protocol.EpochRequest{Keys: names}))
				require.True(t, c.a.store.GetHealth().Partitions[0].RefusesLookups)
				require.False(t, c.readEverything())
				c.appendEpochs(90)
				require.Greater(t, c.a.store.indexer.index.GetFlushedPosition(0), intactAfter)
			}
			putBack()
			c.requireComplete()
			require.False(t, c.a.store.GetHealth().Partitions[0].RefusesLookups)
			c.requireSelfSufficient()
		})
	}
}

func TestIndexThatHasTheEntriesOfDamagedColumnsIsKept(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(3)
	c.a.store.indexer.index.RequestFlush()
	c.runRounds(50)
	c.damageColumns(listAllReferences(c.a).runs[0].extent)
	c.restartWithDamage()
	require.True(t, c.canLookUp(protocol.EpochRequest{Keys: []format.Fingerprint{c.drawTag(3)}}))
	c.readEverything()
}

func TestTornCopyOfABlockIsNoPermanentDamage(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(3)
	for _, entry := range listAllReferences(c.a).entries {
		var logged span
		require.NoError(t, entry.extent.decodePayload(c.a.store.log.NewSnapshot(), &logged))
		blocks, isDurable := listDurableBlocks(&logged)
		require.True(t, isDurable)
		if len(blocks) > 0 {
			logged.durableEnd = blocks[0].Start
			_, isDurable = listDurableBlocks(&logged)
			require.False(t, isDurable)
		}
	}
}

func TestDamagedTombstoneOfASingleNodeRevealsNoErasedEvent(t *testing.T) {
	for _, hasColumns := range []bool{true, false} {
		c := addErasures(newFaultCluster(t, 1, 1))
		c.appendEpochs(3)
		erasedThrough := c.head
		for c.a.store.erasures.lastTombstone == 0 {
			c.appendTombstones(1)
		}
		intactAfter, runs := c.head, listAllReferences(c.a).runs
		c.appendEpochs(1)
		putBack := func() {}
		if hasColumns {
			c.damageEntry(c.a, runs[len(runs)-1].extent)
		} else {
			putBack = c.damageColumns(runs[len(runs)-1].extent)
		}
		c.restartWithDamage()
		require.True(t, c.canReadTags(intactAfter))
		require.Equal(t, hasColumns, c.countAnswers(func() { c.startRead(0, protocol.EventRequest{Through: erasedThrough, Homes: hostedPartitions}) }) == 1)
		if putBack(); !hasColumns {
			c.requireComplete()
		}
	}
}

func TestSingleNodeWithADamagedSpanInItsReplayServesTheLaterEvents(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(2)
	intactAfter, entries := c.head, listAllReferences(c.a).entries
	c.appendEpochs(2)
	c.trimFeed()
	c.damageEntry(c.a, entries[0].extent)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	c.restartAfterPowerLoss(0)
	c.waitForProblem("put an intact copy")
	c.runRounds(100)
	var checkError error
	if !c.canReadTags(intactAfter) {
		checkError = errors.New("the read of intact positions is refused")
	}
	knownbug.Expect(t, "is refused", checkError)
}

// relocateFirstSpan logs its rows again as two spans, and purges the old blocks. It returns the entries of the new spans.
// keepsOldSpan logs the old span again, as if the purge had not reached its segment.
func (c *faultCluster) relocateFirstSpan(keepsOldSpan bool) (relocated []reference) {
	store := c.a.store
	var old span
	var middle uint64
	for _, entry := range listAllReferences(c.a).entries {
		if entry.hidden.End > 0 {
			continue
		}
		require.NoError(c.t, entry.extent.decodePayload(store.log.NewSnapshot(), &old))
		if runs, _ := old.listRuns(nil, old.after, old.through); len(runs) > 1 {
			middle = runs[0].lastPosition
			break
		}
	}
	require.NotZero(c.t, middle)
	old.runs = slices.Clone(old.runs)
	// The second half is first, so that the replay has not reached it.
	logEnd := store.log.GetEnd()
	for _, positions := range []positionRange{{old.partitions, middle, old.through}, {old.partitions, old.after, middle}} {
		isDone := false
		store.fetcher.relocateRanges([]positionRange{positions}, func(err error) { isDone = err == nil })
		c.runUntil("the relocation does not end", func() bool { return isDone && len(store.directory.unlogged) == 0 })
	}
	for _, entry := range listAllReferences(c.a).entries {
		if entry.hidden.End == 0 && entry.extent.address >= logEnd && entry.through <= old.through {
			relocated = append(relocated, entry)
		}
	}
	require.Len(c.t, relocated, 2)
	require.True(c.t, c.runPurge())
	if keepsOldSpan {
		store.appendEntry(kindSpan, protocol.Encode(nil, &old))
	}
	c.appendEpochs(3)
	c.trimFeed()
	return relocated
}

// runPurge reports whether a purge of the whole log has ended within 500 rounds.
func (c *faultCluster) runPurge() (isDone bool) {
	c.a.store.reclaimer.requestPurge(func() { isDone = true })
	for round := 0; round < 500 && !isDone; round++ {
		c.runRound()
	}
	return isDone
}

func TestReplayPrefersRelocatedRowsToASpanWithDiscardedBlocks(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(20)
	c.relocateFirstSpan(true)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	c.restartAfterPowerLoss(0)
	require.True(t, c.runPurge())
	c.requireSelfSufficient()
	require.Zero(t, c.probes["blockstore.log_repair_started"])
}

func TestPurgeKeepsTheBlocksOfALostRelocationSpan(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(20)
	lost := c.relocateFirstSpan(true)[0].extent
	path, _, _ := c.a.store.log.DescribeSegment(lost.address)
	intact := c.readFiles(c.a, "log")[path]
	c.damageEntry(c.a, lost)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	// The second start has a checkpoint, which lists the old span.
	for range 2 {
		c.restartWithDamage()
		files := c.listSegments(c.a)
		require.False(t, c.runPurge())
		require.Subset(t, c.listSegments(c.a), files)
	}
	c.replaceFile(c.a, path, intact)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	require.True(t, c.runPurge())
	c.requireSelfSufficient()
}

func TestLearnerDoesNotStopTheReplayOfADamagedOnlyReplica(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(5)
	intactAfter := c.head
	c.appendEpochs(5)
	c.damageEntry(c.a, listAllReferences(c.a).runs[0].extent)
	c.isolatePeers(true)
	c.changeMap(func(next *protocol.ClusterMap) {
		for id := range iteratePartitions(hostedPartitions) {
			next.Partitions[id].Learner = "b"
		}
	})
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	c.restartWithDamage()
	require.True(t, c.canReadTags(intactAfter))
}

func TestStartUsesAnIntactCopyOfASegmentThatAnErasureHasRewrittenWithItsDamage(t *testing.T) {
	c := addErasures(newFaultCluster(t, 1, 1))
	c.appendEpochs(20)
	damaged := listAllReferences(c.a).runs[0].extent
	c.runUntil("the segment is not sealed", func() bool { return c.a.store.reclaimer.sealSegment(damaged.address) })
	path, _, _ := c.a.store.log.DescribeSegment(damaged.address)
	intact := c.readFiles(c.a, "log")[path]
	c.damageEntry(c.a, damaged)
	c.appendTombstones(10)
	c.runUntil("no round of the erasure ends", func() bool { return c.probes["blockstore.erasure_finished"] > 0 })
	require.NotContains(t, c.listSegments(c.a), path)
	c.replaceFile(c.a, path, intact)
	c.trimFeed()
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	c.runUntil("the erasure does not end", c.a.store.eraser.isIdle)
	require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
	c.requireSelfSufficient()
}

func TestErasureThatCannotFinishAddsNoSegments(t *testing.T) {
	c := addErasures(newFaultCluster(t, 1, 1))
	c.appendEpochs(5)
	runs := listAllReferences(c.a).runs
	c.appendTombstones(10)
	for index, next := range runs {
		if index == 0 || next.extent != runs[index-1].extent {
			c.damageEntry(c.a, next.extent)
		}
	}
	countSegments := func(roundCount int) int {
		c.runUntil("the erasure is not repeated", func() bool { return c.a.store.erasures.roundCount >= roundCount })
		return len(c.listSegments(c.a))
	}
	require.Equal(t, countSegments(3), countSegments(8))
	require.Positive(t, c.a.store.Status().PendingErasureCount)
}

func TestOldCheckpointKeepsTheBlocksOfALostRelocationSpan(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(20)
	c.runRounds(500)
	c.waitForCheckpoint(c.a)
	checkpointPath := c.a.store.getPath(checkpointName)
	old := c.readFiles(c.a, "")[checkpointPath]
	lost := c.relocateFirstSpan(false)[0].extent
	path, _, _ := c.a.store.log.DescribeSegment(lost.address)
	intact := c.readFiles(c.a, "log")[path]
	c.damageEntry(c.a, lost)
	c.replaceFile(c.a, checkpointPath, old)
	c.restartAfterPowerLoss(0)
	require.False(t, c.runPurge())
	c.replaceFile(c.a, path, intact)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	require.True(t, c.runPurge())
	c.requireSelfSufficient()
}
