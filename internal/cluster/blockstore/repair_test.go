package blockstore

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// listAllReferences returns those of n's directory.
func listAllReferences(n *testNode) *referenceList {
	return listReferences(n.store.log.NewSnapshot(), n.store.directory.listSections(n.store.hosted, 0, maxPosition), recordlog.AddressRange{End: maxAddress})
}

// damageEntry flips a bit of the checksum of an entry, which no compression has changed.
func (c *faultCluster) damageEntry(n *testNode, extent logExtent) {
	var header [recordlog.HeaderBytes]byte
	require.NoError(c.t, n.store.log.Read(extent.address, header[:]))
	path, _, _ := n.store.log.DescribeSegment(extent.address)
	content := c.readFiles(n, "log")[path]
	offset := bytes.Index(content, header[:3])
	require.GreaterOrEqual(c.t, offset, 0)
	c.overwriteFile(n, path, offset, []byte{content[offset] ^ 1})
}

func (c *faultCluster) waitForCheckpoint(n *testNode) {
	n.store.isCheckpointRequested = true
	c.runUntil("no checkpoint is written", func() bool { return !n.store.checkpoints.isOutdated() })
}

func TestScrubRepairsDifferentDamageOfOneSpanOnEveryReplica(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.appendEpochs(12)
	c.trimFeed()
	for index, n := range c.nodes {
		runs := listAllReferences(n).runs
		position := c.committed[index*len(c.committed)/3].commit.Position
		c.damageEntry(n, runs[slices.IndexFunc(runs, func(next reference) bool {
			return next.run.getFirstPosition() <= position && position <= next.run.lastPosition
		})].extent)
	}
	c.runUntil("a node has not repaired its damage", func() bool { return c.probes["blockstore.log_repair_started"] == 3 })
	c.waitUntilCurrent()
	c.runUntil("the damaged bytes stay", func() bool {
		return c.a.store.log.ListSegmentSizes()[0].NonzeroEnd == 0 && !c.a.store.reclaimer.hasRequests()
	})
	c.requireSelfSufficient()
	require.Zero(t, c.probes["blockstore.index_damaged"])
}

func TestReadFindsDamageBeforeTheScrubAndItsRepairNeedsNoNewIndex(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.fillStore()
	c.config.ScrubInterval *= 1000
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	c.isolatePeers(true)
	runs := listAllReferences(c.a).runs
	path, _, _ := c.a.store.log.DescribeSegment(runs[0].extent.address)
	c.overwriteFile(c.a, path, 1000, make([]byte, 4000))
	require.False(t, c.readEverything())
	c.waitForProblem("have damaged data in " + path)
	require.True(t, c.a.store.GetHealth().Partitions[0].IsDamaged)

	c.waitForCheckpoint(c.a)
	c.restartAfterPowerLoss(0)
	require.False(t, c.a.store.GetHealth().Ready)
	c.waitForProblem("have damaged data in " + path)
	c.isolatePeers(false)
	c.requireComplete()
	require.Positive(t, c.probes["blockstore.locators_refreshed"])
	require.Zero(t, c.probes["blockstore.index_damaged"])
}

func TestSingleNodeRecoversADamagedPageFromItsSpans(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.fillStore()
	entries := listAllReferences(c.a).entries
	c.damageEntry(c.a, entries[slices.IndexFunc(entries, func(entry reference) bool { return entry.hidden.End > 0 })].extent)
	c.requireSelfSufficient()
	require.Positive(t, c.probes["blockstore.range_found_in_log"])
}

// startReplaysWithGaps restarts all nodes without checkpoints, each with another damaged span.
func (c *faultCluster) startReplaysWithGaps() {
	c.appendEpochs(60)
	c.trimFeed()
	for index, n := range c.nodes {
		spans := slices.DeleteFunc(listAllReferences(n).entries, func(entry reference) bool { return entry.hidden.End > 0 })
		c.damageEntry(n, spans[index*(len(spans)-1)/3].extent)
		c.replaceFile(n, n.store.getPath(checkpointName), nil)
		c.restartAfterPowerLoss(index)
		require.Less(c.t, n.getDurablePosition(), c.head)
	}
}

func TestReplicasWhoseReplaysEndAtDifferentDamageCompleteEachOther(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.startReplaysWithGaps()
	// The entries behind a gap stay reachable, although a checkpoint passes them.
	c.isolatePeers(true)
	for index, n := range c.nodes {
		c.waitForCheckpoint(n)
		c.restartAfterPowerLoss(index)
	}
	c.isolatePeers(false)
	c.requireWholeHistory()
	require.Positive(t, c.probes["blockstore.range_found_in_log"])
}

// visitReturnsOfTheLastSegment restarts a single node without that segment and its checkpoint, below and above the segment's address.
// The node has all positions through lostAfter.
func visitReturnsOfTheLastSegment(t *testing.T, test func(c *faultCluster, lostAfter uint64, putBack func())) {
	hasStartedBelow := map[bool]bool{}
	for seed := uint64(1); seed <= 4 || len(hasStartedBelow) < 2; seed++ {
		c := newFaultCluster(t, seed, 1)
		c.appendEpochs(5)
		c.restartAfterPowerLoss(0)
		lostAfter := c.head
		c.appendEpochs(3)
		files, path, lostEnd := c.readFiles(c.a, "log"), c.listSegments(c.a)[len(c.listSegments(c.a))-1], c.a.store.log.GetEnd()
		c.replaceFile(c.a, path, nil)
		c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
		c.trimFeed()
		c.restartAfterPowerLoss(0)
		hasStartedBelow[c.a.store.log.GetStartAddress() < lostEnd] = true
		test(c, lostAfter, func() { c.replaceFile(c.a, path, files[path]) })
	}
}

func TestUnflushedSegmentThatIsPutBackIsUsedWithoutARestart(t *testing.T) {
	visitReturnsOfTheLastSegment(t, func(c *faultCluster, _ uint64, putBack func()) {
		c.waitForProblem("put an intact copy")
		c.waitForCheckpoint(c.a)
		putBack()
		c.requireComplete()
		c.appendEpochs(3)
		c.requireSelfSufficient()
	})
}

func TestSearchSuppliesNoSpanOfALostHistory(t *testing.T) {
	visitReturnsOfTheLastSegment(t, func(c *faultCluster, lostAfter uint64, putBack func()) {
		c.leaders = append(c.leaders, protocol.LeaderSpan{Start: lostAfter, Nonce: 2})
		c.runRounds(20)
		putBack()
		c.runRounds(400)
		require.Positive(t, c.probes["blockstore.segment_returned"])
		require.Equal(t, lostAfter, c.a.getDurablePosition())
	})
}

func TestSegmentTruncatedBeyondTheCheckpointIsNotCompacted(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(1)
	c.waitForCheckpoint(c.a)
	earlier, path := c.readFiles(c.a, ""), c.listSegments(c.a)[0]
	// The truncated file is mostly padding, and no replay can tell it from a complete one.
	c.appendEpochs(1)
	truncated := c.readFiles(c.a, "log")[path]
	c.appendEpochs(2)
	intact := c.readFiles(c.a, "log")[path]
	require.Equal(t, []string{path}, c.listSegments(c.a))
	c.trimFeed()
	c.replaceFile(c.a, path, truncated)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), earlier[c.a.store.getPath(checkpointName)])
	c.restartAfterPowerLoss(0)
	for range 2 {
		c.waitForProblem("need records")
		// A later segment and a checkpoint would let the sweep take the truncated one.
		c.a.store.appendEntry(kindFiller, nil)
		c.a.store.writer.isRequested = true
		c.waitForCheckpoint(c.a)
		c.runRounds(400)
		require.Greater(t, c.a.store.checkpoints.durable.replayFrom, c.a.store.log.GetStartAddress())
		require.Equal(t, path, c.listSegments(c.a)[0])
		require.False(t, c.a.store.GetHealth().Ready)
		c.restartAfterPowerLoss(0)
	}
	c.waitForProblem("need records")
	c.replaceFile(c.a, path, intact)
	c.requireComplete()
	c.requireSelfSufficient()
}

// The log rebuilds the index, so the node needs neither the damaged file nor a peer.
func TestIndexThatIsDamagedAtStartIsRebuiltWithoutAPeer(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.fillStore()
	files := c.readFiles(c.a, "index/0")
	path := slices.Sorted(maps.Keys(files))[0]
	offset := len(files[path]) - 20
	c.overwriteFile(c.a, path, offset, []byte{files[path][offset] ^ 1})
	c.isolatePeers(true)
	c.restartAfterPowerLoss(0)
	require.Positive(t, c.probes["blockstore.index_damaged"])
	require.Zero(t, c.a.store.indexer.index.GetAppliedPosition(0))
	require.Positive(t, c.a.store.indexer.index.GetFlushedPosition(1))
	require.False(t, c.a.store.GetHealth().Ready)
	c.requireComplete()
	require.Zero(t, c.a.store.Status().TransferredBytes)
	c.requireSelfSufficient()
}

func TestSingleNodeFindsTheBlocksOfAGapThatItsReplayHasNotKept(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.filterMessage = func(next testMessage) bool {
		_, isReport := next.message.(*protocol.ProgressReport)
		return !isReport
	}
	c.appendEpochs(60)
	c.damageEntry(c.a, listAllReferences(c.a).entries[0].extent)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	c.config.MaxPreparedRows = 20 * replayedRowDivisor
	c.restartAfterPowerLoss(0)
	require.Less(t, c.a.store.prepared.rowCount, len(c.committed)/2)
	c.requireComplete()
}

func TestFilesFromBeforeARollbackLocateNoOtherEvents(t *testing.T) {
	for _, name := range []string{"index", "log", checkpointName} {
		c := newFaultCluster(t, 1, 3)
		c.appendEpochs(20)
		earlier := c.a.disk.Clone()
		c.restartAfterPowerLoss(0)
		c.fillStore()
		returned := c.readFiles(c.a, "")
		maps.DeleteFunc(returned, func(path string, _ []byte) bool { return !strings.HasPrefix(path, c.a.store.getPath(name)) })
		c.a.disk = earlier
		c.restartAfterPowerLoss(0)
		c.appendEpochs(30)
		c.waitForCheckpoint(c.a)
		if name == "index" {
			c.replaceFile(c.a, c.a.store.getPath(name), nil)
		}
		for _, path := range slices.Sorted(maps.Keys(returned)) {
			c.replaceFile(c.a, path, returned[path])
		}
		c.restartAfterPowerLoss(0)
		c.requireSelfSufficient()
		require.True(t, name != "index" || c.probes["blockstore.index_damaged"] > 0)
	}
}

func TestDeletedActiveSegmentIsRestoredWithAndWithoutAppends(t *testing.T) {
	for _, epochCount := range []int{0, 1} {
		c := newFaultCluster(t, 1, 1)
		c.appendEpochs(3)
		c.replaceFile(c.a, c.a.store.getPath("log"), nil)
		c.appendEpochs(epochCount)
		if epochCount == 0 {
			c.waitForScrub()
		}
		require.Equal(t, 1, c.probes["blockstore.segment_restored"])
		c.trimFeed()
		c.restartAfterPowerLoss(0)
		c.requireComplete()
	}
}

func TestNodeWithoutItsDirectoryAcknowledgesNothing(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(3)
	c.replaceFile(c.a, c.a.store.getPath(""), nil)
	c.startEpoch()
	c.a.env.Sent, c.a.env.Tasks = nil, nil
	c.a.store.Step(laneAddress, c.epochs[0].requests[0])
	c.a.store.Flush()
	c.requireFailureWithoutAcknowledgment()
}

func TestFailedFsyncStopsTheNodeWithoutAnAcknowledgment(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(3)
	c.startEpoch()
	c.a.env.Sent, c.a.mount.FailsNextSync, c.a.mount.FailingSuffix = nil, true, ".frames"
	c.a.store.Step(laneAddress, c.epochs[0].requests[0])
	c.a.store.Flush()
	c.requireFailureWithoutAcknowledgment()
}

func TestFailedFsyncOfACheckpointStopsTheNode(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(3)
	c.a.env.Sent, c.a.mount.FailsNextSync, c.a.mount.FailingSuffix = nil, true, checkpointName+".tmp"
	c.a.store.isCheckpointRequested = true
	c.requireFailureWithoutAcknowledgment()
}

func (c *faultCluster) requireFailureWithoutAcknowledgment() {
	for round := 0; c.a.env.Failure == nil; round++ {
		require.Less(c.t, round, 10)
		tasks := c.a.env.Tasks
		c.a.env.Tasks, c.a.env.Time = nil, c.a.env.Time+maxSpanAge
		for _, task := range tasks {
			task.Work()
			task.Done()
		}
		c.a.store.Flush()
	}
	for _, sent := range c.a.env.Sent {
		reply, isReply := sent.Message.(*protocol.EpochReply)
		require.False(c.t, isReply && reply.HasAcknowledgment && reply.Status == protocol.PrepareStored)
	}
}

func TestPreparedBlockThatAWriteHasCutOffIsRepairedOnceItCommits(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.appendEpochs(2)
	c.filterMessage = func(next testMessage) bool { return next.to != laneAddress }
	c.startEpoch()
	c.sendToNode(0, laneAddress, c.epochs[0].requests[0])
	c.runRounds(40)
	path := c.listSegments(c.a)[0]
	c.overwriteFile(c.a, path, len(c.readFiles(c.a, "log")[path])-4096, make([]byte, 4096))
	c.startEpoch()
	c.sendToNode(0, laneAddress, c.epochs[1].requests[0])
	c.waitForProblem("verifying")
	c.runRounds(100)
	require.False(t, c.a.store.GetHealth().Ready)
	c.filterMessage = nil
	c.appendEpochs(0)
	c.requireSelfSufficient()
}

func TestLackOfFileDescriptorsIsReportedAndIsNoDamage(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.fillStore()
	c.a.disk.TransientError, c.a.disk.TransientErrorPercent = syscall.EMFILE, 100
	c.runLoad(200, func() {})
	require.Contains(t, c.describeProblems(), "too many open files")
	c.a.disk.TransientError = 0
	c.requireWholeHistory()
	c.requireSelfSufficient()
	require.Zero(t, c.probes["blockstore.log_repair_started"]+c.probes["blockstore.index_damaged"])
}

func TestOutageOfTheDeviceCostsASingleNodeNothing(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.fillStore()
	c.a.disk.TransientError, c.a.disk.TransientErrorPercent = syscall.EIO, 100
	c.waitForProblem("input/output error")
	for range 300 {
		c.runRound()
		require.False(t, c.a.store.GetHealth().Ready)
	}
	c.a.disk.TransientError = 0
	c.requireSelfSufficient()
	require.Zero(t, c.probes["blockstore.index_damaged"])
}

func TestFailedReadAtTheStartStopsTheNodeAndRemovesNothing(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.fillStore()
	c.restartAfterPowerLoss(0)
	files := c.readFiles(c.a, "")
	for _, suffix := range []string{checkpointName, ".frames", ".run"} {
		c.failOperation = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, suffix) {
				return syscall.EMFILE
			}
			return nil
		}
		c.restartAfterPowerLoss(0)
		require.ErrorIs(t, c.a.env.Failure, syscall.EMFILE, suffix)
		require.Equal(t, files, c.readFiles(c.a, ""))
	}
	c.failOperation = nil
	c.interceptOperations()
	for _, suffix := range []string{checkpointName, ".frames", ".run"} {
		c.appendEpochs(1)
		c.failOperations(syscall.ENOMEM, suffix, errorfs.OpFileReadAt)
		c.restartAfterPowerLoss(0)
		require.ErrorIs(t, c.a.env.Failure, syscall.ENOMEM, suffix)
		c.failOperation = nil
		c.restartAfterPowerLoss(0)
		c.requireComplete()
	}
	c.requireNoDamageProbes()
}

func TestDeletedIndexDirectoryIsRebuilt(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.fillStore()
	c.replaceFile(c.a, c.a.store.getPath("index"), nil)
	c.appendEpochs(60)
	c.requireSelfSufficient()
}

func TestRestartReadsABoundedPartOfTheLog(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.config.MemoryBytes, c.config.MaxReplayBytes = 64<<20, 32<<10
	c.restartAfterPowerLoss(0)
	c.appendEpochs(200)
	c.runRounds(50)
	c.restartAfterPowerLoss(0)
	for id := range iteratePartitions(hostedPartitions) {
		require.Greater(t, c.a.store.indexer.index.GetFlushedPosition(int(id)), c.committed[len(c.committed)/2].commit.Position)
	}
	segments := c.a.store.log.ListSegments()
	require.GreaterOrEqual(t, c.a.store.checkpoints.durable.replayFrom, segments[len(segments)-3].Start)
	c.requireComplete()
}

func TestRestartAppliesABoundedNumberOfEntries(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.config.MemoryBytes, c.config.MaxReplayEntries = 64<<20, 100
	c.restartAfterPowerLoss(0)
	c.appendEpochs(200)
	c.runRounds(50)
	c.restartAfterPowerLoss(0)
	flushedPositions := map[uint64]bool{}
	for id := range iteratePartitions(hostedPartitions) {
		position := c.a.store.indexer.index.GetFlushedPosition(int(id))
		require.Greater(t, position, c.committed[len(c.committed)/2].commit.Position)
		flushedPositions[position] = true
	}
	require.Greater(t, len(flushedPositions), 1, "the partitions flush in turn")
	c.requireComplete()
}

func TestLostAndReturnedSegmentsDoNotWaitForTheScrub(t *testing.T) {
	for _, state := range []string{"running", "stopped"} {
		c := newFaultCluster(t, 1, 1)
		c.fillStore()
		restartWithoutScrub := func() {
			c.restartAfterPowerLoss(0)
			c.a.store.scrubber.stepDueAt = time.Hour
		}
		c.waitForCheckpoint(c.a)
		restartWithoutScrub()
		require.Empty(t, c.a.store.repairer.suspects)
		c.requireComplete()
		files, paths := c.readFiles(c.a, "log"), c.listSegments(c.a)
		c.replaceFile(c.a, paths[0], nil)
		c.replaceFile(c.a, paths[2], files[paths[2]][:len(files[paths[2]])/2])
		// No checkpoint can record the losses.
		if c.a.disk.Space = disk.SpaceExhausted; state == "stopped" {
			restartWithoutScrub()
			require.False(t, c.a.store.GetHealth().Ready)
		}
		c.waitForProblem("have damaged data in " + paths[2])
		c.waitForProblem(c.a.mount.PathBase(paths[0])[:16])
		c.a.disk.Space = disk.SpaceSufficient
		for _, path := range []string{paths[0], paths[2]} {
			c.replaceFile(c.a, path, files[path])
		}
		c.requireComplete()
	}
}

func TestRunningNodeWritesALostCheckpointAgain(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	path := c.a.store.getPath(checkpointName)
	for _, content := range [][]byte{c.fillStore()[path], nil, []byte("damaged")} {
		c.replaceFile(c.a, path, content)
		c.runUntil("the checkpoint is not written", func() bool {
			payload, err := recordlog.ReadCheckpoint(c.a.mount, path)
			return err == nil && bytes.Equal(payload, c.a.store.checkpoints.durable.encoded)
		})
	}
	c.replaceFile(c.a, path, nil)
	c.restartAfterPowerLoss(0)
	c.runUntil("an idle node writes no checkpoint", func() bool { return c.readFiles(c.a, "")[path] != nil })
}

func TestAuditStepEndsAtItsBudget(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(10)
	runs := listAllReferences(c.a).runs
	for _, budget := range []auditBudget{{1, 100}, {1 << 20, 1}} {
		step := audit{remaining: runs}
		step.verifyRuns(c.a.store.log.NewSnapshot(), budget)
		require.Equal(t, slices.DeleteFunc(slices.Clone(runs), func(next reference) bool { return next.extent == runs[0].extent }), step.remaining)
	}
}

func TestStartOutlastsABriefOutageOfTheDevice(t *testing.T) {
	for _, suffix := range []string{checkpointName, ".run"} {
		c := newFaultCluster(t, 1, 1)
		c.fillStore()
		var slept time.Duration
		c.config.Sleep = func(duration time.Duration) { slept += duration }
		c.failOperation = func(operation errorfs.Op) error {
			if slept < deviceFailureTimeout/2 && strings.HasSuffix(operation.Path, suffix) {
				return syscall.EIO
			}
			return nil
		}
		c.restartAfterPowerLoss(0)
		require.Equal(t, deviceFailureTimeout/2, slept)
		require.Positive(t, c.a.store.checkpoints.durable.replayFrom)
		c.requireComplete()
		require.Zero(t, c.probes["blockstore.index_damaged"])
	}
}

func TestFailedOpenAtTheStartMakesNoSegmentSuspect(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.fillStore()
	c.waitForCheckpoint(c.a)
	for failingOpen := range 20 {
		openCount := 0
		c.failOperation = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".frames") {
				if openCount++; openCount == 1+failingOpen {
					return syscall.EMFILE
				}
			}
			return nil
		}
		if c.restartAfterPowerLoss(0); c.a.env.Failure == nil {
			require.Empty(t, c.a.store.repairer.suspects)
		} else {
			require.ErrorIs(t, c.a.env.Failure, syscall.EMFILE)
		}
	}
}
