package blockstore

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/residue"
)

// erasureCluster appends encoded events with secrets, and tombstones for them.
type erasureCluster struct {
	*faultCluster
	tombstonePercent int
	// drawnSecrets tells secrets from the end of a frame that cuts one, together with the bytes that follow.
	drawnSecrets map[string]bool
}

func newErasureCluster(t *testing.T, seed uint64) *erasureCluster {
	return addErasures(newFaultCluster(t, seed, 3))
}

func addErasures(cluster *faultCluster) *erasureCluster {
	c := &erasureCluster{faultCluster: cluster, drawnSecrets: map[string]bool{}}
	c.editAppend = func(drawn *modelAppend) {
		drawn.header = nil
		// A chunk grows if it loses one of several equal events.
		isRepetitive := c.random.IntN(3) == 0
		for index := range drawn.events {
			event := dcb.Event{Type: "Purchased", Tags: []string{"customer:1"}}
			if !isRepetitive {
				event.Data = []byte(residue.DrawSecret(c.random))
				c.drawnSecrets[string(event.Data)] = true
			}
			const prefixBytes = 2 // The count, and a length below 128.
			drawn.events[index].payload = protocol.AppendEvents(nil, []dcb.Event{event})[prefixBytes:]
			if c.random.IntN(100) >= c.tombstonePercent {
				continue
			}
			if target := c.committed[c.random.IntN(len(c.committed))]; len(target.events) > 0 {
				drawn.events[index].eventType = format.Fingerprint{High: format.ErasureTypeHigh}
				drawn.events[index].quantity = int64(format.NewTarget(target.commit.Position, c.random.IntN(len(target.events))))
			}
		}
	}
	return c
}

// appendTombstones also erases their targets in the model.
func (c *erasureCluster) appendTombstones(epochCount int) {
	start := len(c.committed)
	c.tombstonePercent = 20
	c.appendEpochs(epochCount)
	c.tombstonePercent = 0
	c.eraseInModel(c.committed[start:])
}

// eraseInModel applies the tombstones of appends.
func (c *erasureCluster) eraseInModel(appends []*modelAppend) {
	for _, stored := range appends {
		for _, tombstone := range stored.events {
			if target := format.Target(tombstone.quantity); tombstone.eventType.IsErasureType() {
				index := slices.IndexFunc(c.committed, func(a *modelAppend) bool { return a.commit.Position == target.GetAppendPosition() })
				event := &c.committed[index].events[target.GetIndexInAppend()]
				erased, err := protocol.EraseEvent(event.payload)
				require.NoError(c.t, err)
				event.payload = erased
			}
		}
	}
}

// listLiveSecrets returns those of the committed events that are not erased.
func (c *erasureCluster) listLiveSecrets() (secrets []string) {
	for _, stored := range c.committed {
		for _, next := range stored.events {
			if event, _ := protocol.EncodedEvent(next.payload).Decode(); len(event.Data) > 0 {
				secrets = append(secrets, string(event.Data))
			}
		}
	}
	return slices.Sorted(slices.Values(secrets))
}

func (c *erasureCluster) findSecrets(n *testNode) []string {
	directory := c.t.TempDir()
	for path, content := range c.readFiles(n, "") {
		require.NoError(c.t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), content, 0o600))
	}
	paths, err := residue.FindSecrets(directory)
	require.NoError(c.t, err)
	maps.DeleteFunc(paths, func(secret, _ string) bool { return !c.drawnSecrets[secret] })
	return slices.Sorted(maps.Keys(paths))
}

// requireErased requires that the disks keep neither erased events nor failed attempts.
func (c *erasureCluster) requireErased() {
	c.requireComplete()
	for round := 0; slices.ContainsFunc(c.nodes, func(n *testNode) bool { return !n.store.eraser.isIdle() }); round++ {
		require.Less(c.t, round, 20000, "an erasure does not end")
		c.runRound()
	}
	for _, n := range c.nodes {
		require.Equal(c.t, c.listLiveSecrets(), c.findSecrets(n), "node %s", n.id)
	}
	c.requireSelfSufficient()
}

func TestErasureSurvivesPowerLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newErasureCluster(t, seed)
			c.appendEpochs(60)
			c.appendTombstones(10)
			for range 12 {
				c.a.changesUntilCrash = 1 + c.random.IntN(40)
				for round := 0; c.a.changesUntilCrash > 0 && round < 1000; round++ {
					c.runRound()
				}
				c.a.changesUntilCrash = 0
				c.requireComplete()
			}
			c.requireErased()
		})
	}
}

func TestErasureRelocatesABlockWhoseChunkGrows(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	for attempt := 0; c.probes["blockstore.block_relocated"] == 0; attempt++ {
		require.Less(t, attempt, 20, "no chunk has grown")
		c.appendEpochs(20)
		c.appendTombstones(10)
		c.requireErased()
	}
}

func TestRelocationContinuesWithThePartitionsThatStay(t *testing.T) {
	t.Parallel()
	for _, hasReturned := range []bool{false, true} {
		c := newErasureCluster(t, 1)
		c.appendEpochs(20)
		c.requireComplete()
		store, isDone := c.a.store, false
		logEnd := store.log.GetEnd()
		store.fetcher.relocateRanges([]positionRange{{hostedPartitions, 0, c.head}}, func(err error) {
			require.NoError(t, err)
			isDone = true
		})
		if replicas := c.removeReplica(2); hasReturned {
			c.setReplicas(2, "", replicas...)
			c.sendView(0)
		}
		c.runUntil("the relocation does not end", func() bool { return isDone && len(store.directory.unlogged) == 0 })
		oldBlocks := listReferences(store.log.NewSnapshot(), store.directory.listSections(protocol.PartitionSet{0b011}, 0, c.head), recordlog.AddressRange{End: logEnd})
		require.Zero(t, len(oldBlocks.runs), "runs in the blocks from before the relocation; hasReturned is %v", hasReturned)
	}
}

func TestOldFilesDoNotBringErasedBytesBack(t *testing.T) {
	t.Parallel()
	for name, restoreFiles := range map[string]func(c *erasureCluster, old map[string][]byte){
		"empty disk": func(c *erasureCluster, _ map[string][]byte) { c.removeFiles("") },
		"no index":   func(c *erasureCluster, _ map[string][]byte) { c.removeFiles("index") },
		"old disk": func(c *erasureCluster, old map[string][]byte) {
			c.removeFiles("")
			for _, path := range slices.Sorted(maps.Keys(old)) {
				c.replaceFile(c.a, path, old[path])
			}
		},
		"old segment": func(c *erasureCluster, old map[string][]byte) { c.restoreFirstSegment(old) },
		"old segment that was missing": func(c *erasureCluster, old map[string][]byte) {
			c.replaceFile(c.a, c.listSegments(c.a)[0], nil)
			c.isolatePeers(true)
			c.restartAfterPowerLoss(0)
			c.a.store.isCheckpointRequested = true
			c.runUntil("no checkpoint lacks the segment", func() bool { return len(c.a.store.checkpoints.durable.missingBases) > 0 })
			c.writeFirstSegment(old)
			c.runRounds(500)
			require.Zero(c.t, c.probes["blockstore.segment_returned"])
			c.restartAfterPowerLoss(0)
			c.requireComplete()
			c.isolatePeers(false)
		},
		"old segment, no checkpoint": func(c *erasureCluster, old map[string][]byte) {
			c.restoreFirstSegment(old)
			c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newErasureCluster(t, 1)
			c.appendEpochs(150)
			old := c.readFiles(c.a, "")
			c.appendTombstones(10)
			c.requireErased()
			c.trimFeed()
			restoreFiles(c, old)
			c.restartAfterPowerLoss(0)
			c.requireErased()
			revertedCount := c.probes["blockstore.segment_reverted"]
			c.restartAfterPowerLoss(0)
			require.Equal(t, revertedCount, c.probes["blockstore.segment_reverted"])
		})
	}
}

func TestOldSegmentServesNoEventWhileTombstonesAreUnreadable(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.appendEpochs(150)
	old := c.readFiles(c.a, "log")
	c.appendTombstones(10)
	c.requireErased()
	lastBase := fmt.Sprintf("%016x", c.a.store.log.FindSegment(c.a.store.log.GetEnd()).Start)
	c.appendEpochs(150)
	c.runUntil("the erasure does not end", c.a.store.eraser.isIdle)
	c.a.store.isCheckpointRequested = true
	c.runUntil("the checkpoint keeps the mask", func() bool { return len(c.a.store.checkpoints.durable.erasures.getMask()) == 0 })
	c.trimFeed()
	// The segments through those with the tombstones return to their state before the erasure.
	for _, path := range c.listSegments(c.a) {
		if filepath.Base(path)[:len(lastBase)] <= lastBase {
			c.replaceFile(c.a, path, nil)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(old)) {
		c.replaceFile(c.a, path, old[path])
	}
	c.isolatePeers(true)
	// The second start finds a checkpoint that lists the old files.
	for range 2 {
		c.restartAfterPowerLoss(0)
		c.runRounds(300)
		// The model verifies each answer.
		for _, stored := range c.committed {
			for index, event := range stored.events {
				if position := stored.commit.Position + uint64(index); protocol.EncodedEvent(event.payload).IsErased() && len(event.tags) > 0 {
					c.startRead(0, protocol.EventRequest{After: position - 1, Through: position, Tags: event.tags[:1]})
				}
			}
		}
		c.runUntil("a read has no answer", func() bool { return len(c.expectations) == 0 })
		require.Contains(t, c.describeProblems(), "serve no events")
	}
	c.isolatePeers(false)
	c.requireComplete()
	c.runUntil("the erasure does not end", c.a.store.eraser.isIdle)
	require.Equal(c.t, c.listLiveSecrets(), c.findSecrets(c.a))
}

func TestPurgeRequestRemovesFailedAttemptsWithoutATombstone(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.appendEpochs(40)
	require.NotEqual(t, c.listLiveSecrets(), c.findSecrets(c.a))
	c.changeMap(func(next *protocol.ClusterMap) { next.PurgeVersion = next.Version })
	c.waitUntilCurrent()
	c.restartAfterPowerLoss(0)
	require.Equal(t, 1, c.a.store.Status().PendingErasureCount)
	c.requireErased()
}

func TestPurgeIsRepeatedForASegmentThatIsPutBack(t *testing.T) {
	t.Parallel()
	for _, isRunning := range []bool{false, true} {
		c := addErasures(newFaultCluster(t, 1, 1))
		c.appendEpochs(20)
		c.restartAfterPowerLoss(0)
		c.appendEpochs(1)
		old := c.readFiles(c.a, "log")
		c.changeMap(func(next *protocol.ClusterMap) { next.PurgeVersion = next.Version })
		c.waitUntilCurrent()
		c.runUntil("the purge does not end", c.a.store.eraser.isIdle)
		c.a.store.isCheckpointRequested = true
		c.runUntil("the checkpoint lacks the purge", func() bool { return c.a.store.checkpoints.durable.erasures.purgedVersion != 0 })
		require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))

		path := slices.MaxFunc(slices.Sorted(maps.Keys(old)), func(a, b string) int { return len(old[a]) - len(old[b]) })
		for _, present := range c.listSegments(c.a) {
			if strings.HasPrefix(present, strings.TrimSuffix(path, "frames")) {
				c.replaceFile(c.a, present, nil)
			}
		}
		if isRunning {
			c.restartAfterPowerLoss(0)
			c.runRounds(500)
		}
		c.replaceFile(c.a, path, old[path])
		require.NotEqual(t, c.listLiveSecrets(), c.findSecrets(c.a))
		if isRunning {
			c.runUntil("the segment is not adopted", func() bool { return c.probes["blockstore.segment_returned"] > 0 })
		} else {
			c.restartAfterPowerLoss(0)
		}
		c.waitUntilCurrent()
		c.runUntil("the purge does not end", c.a.store.eraser.isIdle)
		require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a), "isRunning is %v", isRunning)
	}
}

func TestNodeThatStartsWithoutPartitionsKeepsNoEvent(t *testing.T) {
	t.Parallel()
	for _, tombstoneEpochCount := range []int{0, 5} {
		c := newErasureCluster(t, 1)
		c.appendEpochs(40)
		c.appendTombstones(tombstoneEpochCount)
		for partition := range partitionCount {
			c.setReplicas(partition, "", "b", "c")
		}
		c.restartAfterPowerLoss(0)
		c.runUntil("no purge is pending", func() bool { return c.a.store.Status().PendingErasureCount > 0 })
		c.runUntil("the purge does not end", func() bool { return c.a.store.Status().PendingErasureCount == 0 })
		require.Empty(t, c.findSecrets(c.a))
	}
}

func (c *erasureCluster) removeFiles(name string) {
	for _, path := range slices.Sorted(maps.Keys(c.readFiles(c.a, name))) {
		c.replaceFile(c.a, path, nil)
	}
}

func (c *erasureCluster) restoreFirstSegment(old map[string][]byte) {
	c.replaceFile(c.a, c.listSegments(c.a)[0], nil)
	c.writeFirstSegment(old)
}

func (c *erasureCluster) writeFirstSegment(old map[string][]byte) {
	paths := slices.Sorted(maps.Keys(old))
	path := paths[slices.IndexFunc(paths, func(path string) bool { return filepath.Dir(path) == c.a.store.getPath("log") })]
	c.replaceFile(c.a, path, old[path])
}

func TestCopyAfterAPurgeBringsNoFailedAttemptsOfPeersThatPurgeLater(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.waitUntilCurrent()
	c.a.isIsolated = true
	for range 40 {
		c.startEpoch()
		c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
	}
	c.runFor(2 * progressInterval)
	for _, peer := range c.nodes[1:] {
		peer.store.eraser.round = &eraseRound{isWorking: true}
	}
	c.filterMessage = func(next testMessage) bool {
		_, isTransfer := next.message.(*protocol.SpanReply)
		return !isTransfer
	}
	c.a.isIsolated = false
	c.changeMap(func(next *protocol.ClusterMap) { next.PurgeVersion = next.Version })
	c.runUntil("the node has not purged", func() bool { return c.a.store.erasures.purgedVersion == c.clusterMap.PurgeVersion })
	c.filterMessage = nil
	c.waitUntilCurrent()
	for _, peer := range c.nodes[1:] {
		peer.store.eraser.round = nil
	}
	c.requireErased()
}

func TestCopyEndsWhilePurgeRequestsKeepArriving(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.appendEpochs(100)
	c.trimFeed()
	c.removeFiles("")
	c.restartAfterPowerLoss(0)
	c.runUntil("the copy does not end", func() bool {
		c.changeMap(func(next *protocol.ClusterMap) { next.PurgeVersion = next.Version })
		c.sendView(0)
		return c.a.getDurablePosition() == c.head
	})
	require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
}

func TestMergeSkipsARemovedCopyOfACommittedRow(t *testing.T) {
	var builder format.Builder
	buildBlock := func(sequences ...uint64) format.Block {
		builder.Reset(1, hostedPartitions)
		for _, sequence := range sequences {
			builder.AddRow(format.RowHeader{Sequence: sequence, EventCount: 1}, nil)
			builder.AddEvent(format.Fingerprint{Low: 1}, 0, nil, []byte("payload"))
		}
		return slices.Clone(builder.Finish())
	}
	var columns format.Columns
	first := buildBlock(1, 2)
	require.NoError(t, first.Decode(&columns))
	first, err := first.RemoveRows(&columns, hostedPartitions, []format.RowFate{format.RowKept, format.RowRemoved})
	require.NoError(t, err)
	commits := []protocol.Commit{{Attempt: protocol.AttemptID{Lease: 1, Sequence: 1}, Position: 1}, {Attempt: protocol.AttemptID{Lease: 1, Sequence: 2}, Position: 2}}
	filter := partitionFilter{protocol.Hasher{PartitionCount: partitionCount}, protocol.PartitionSet{1}}
	merged, err := filter.mergeReplies([]*protocol.SpanReply{{Covered: 2, Commits: protocol.EncodeCommits(commits...), Blocks: []format.Block{first, buildBlock(2)}}})
	require.NoError(t, err)
	require.Equal(t, commits, merged.Commits.Decode())
}

// In each seed, the damage precedes an intact entry of the same write, which no repair replaces.
func TestErasureAfterARepairReachesTheEntriesBehindTheDamage(t *testing.T) {
	for fault, seeds := range map[string][]uint64{"unreadable": {89, 113, 139}, "zeroed": {53, 151, 260, 343, 363}} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(fault, " ", seed), func(t *testing.T) {
				t.Parallel()
				c := newErasureCluster(t, seed)
				c.fillStore()
				path := c.listSegments(c.a)[c.random.IntN(3)]
				intact := c.readFiles(c.a, "")[path]
				offset := c.random.IntN(len(bytes.TrimRight(intact, "\x00")))
				if fault == "unreadable" {
					c.unreadable.Path, c.unreadable.Offset = path, int64(offset-offset%durablefs.BlockBytes)
				} else {
					c.overwriteFile(c.a, path, offset, make([]byte, min(512, len(intact)-offset)))
				}
				c.readEverything()
				c.appendEpochs(2)
				c.waitForScrub()
				c.requireComplete()
				c.appendTombstones(10)
				c.requireErased()
			})
		}
	}
}
