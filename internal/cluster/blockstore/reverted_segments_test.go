package blockstore

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// finishErasures ends with a checkpoint whose mask is empty.
func (c *erasureCluster) finishErasures() {
	c.requireComplete()
	c.runUntil("an erasure does not end", c.a.store.eraser.isIdle)
	c.a.store.isCheckpointRequested = true
	c.runUntil("no checkpoint is written", func() bool { return !c.a.store.checkpoints.isOutdated() && !c.a.store.reclaimer.isRunning })
}

// readLargestSegment returns the largest file of the first node whose name starts with prefix.
func (c *erasureCluster) readLargestSegment(prefix string) (path string, content []byte) {
	files := c.readFiles(c.a, "log")
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return !strings.HasPrefix(filepath.Base(path), prefix) })
	path = slices.MaxFunc(slices.Sorted(maps.Keys(files)), func(a, b string) int { return len(files[a]) - len(files[b]) })
	return path, files[path]
}

func TestCopyFromBeforeAnEarlierRepairServesNoErasedEvent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version protocol.ClusterVersion
		// getGeneration, if set, renames the copy, since the sixth release has left any order of generations.
		getGeneration func(current uint64) uint64
	}{
		"Unchanged":        {version: 6},
		"HigherGeneration": {6, func(current uint64) uint64 { return current + 1<<40 }},
		"EqualGeneration":  {6, func(current uint64) uint64 { return current }},
		"EqualWithHashes":  {7, func(current uint64) uint64 { return current }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := addErasures(newFaultCluster(t, 1, 1))
			c.setClusterVersion(test.version)
			c.appendEpochs(20)
			// No merge crosses a start.
			c.restartAfterPowerLoss(0)
			olderPath, older := c.readLargestSegment("")
			base, _, _ := strings.Cut(filepath.Base(olderPath), ".")
			putBack := func(path string, content []byte) {
				current, _ := c.readLargestSegment(base)
				c.replaceFile(c.a, current, nil)
				c.replaceFile(c.a, path, content)
				c.restartAfterPowerLoss(0)
				c.finishErasures()
			}
			for range 6 {
				c.appendTombstones(1)
				c.finishErasures()
			}
			newerPath, newer := c.readLargestSegment(base)
			putBack(olderPath, older)
			c.appendTombstones(3)
			c.finishErasures()
			if test.getGeneration != nil {
				address, err := strconv.ParseUint(base, 16, 64)
				require.NoError(t, err)
				sizes := c.a.store.log.ListSegmentSizes()
				index, _ := slices.BinarySearchFunc(sizes, address, compareSegmentBase)
				_, hashAndSuffix, _ := strings.Cut(filepath.Base(newerPath), "-")
				newerPath = filepath.Join(filepath.Dir(newerPath), fmt.Sprintf("%s.%d-%s", base, test.getGeneration(sizes[index].Generation), hashAndSuffix))
			}
			putBack(newerPath, newer)
			require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
		})
	}
}

func TestCheckpointTrustsOnlyItsFileAndLaterRewrites(t *testing.T) {
	type file = recordlog.SegmentSize
	const logEnd = 1 << 40
	stored, config := &checkpoint{logEnd: logEnd}, &Config{SegmentBytes: 1 << 20}
	for name, test := range map[string]struct {
		listed, present file
		isTrusted       bool
	}{
		"GrownOriginal":              {file{FileBytes: 1}, file{FileBytes: 2}, true},
		"SameFileWithoutHash":        {file{Generation: 4, FileBytes: 1}, file{Generation: 4, FileBytes: 1, ContentHash: 9}, true},
		"OtherHash":                  {file{Generation: 4, FileBytes: 1, ContentHash: 8}, file{Generation: 4, FileBytes: 1, ContentHash: 9}, false},
		"CountOfTheSixthRelease":     {file{Generation: 4}, file{Generation: 8}, false},
		"RewriteAfterCheckpoint":     {file{Generation: 4}, file{Generation: logEnd + 1}, true},
		"RewriteDuringCheckpoint":    {file{Generation: 4}, file{Generation: logEnd - 1<<20}, true},
		"RewriteOfEarlierProcess":    {file{}, file{Generation: logEnd - config.getGenerationRange()}, false},
		"EarlierRewriteOfTheProcess": {file{Generation: logEnd}, file{Generation: logEnd - 1}, false},
	} {
		require.Equal(t, test.isTrusted, stored.isSameOrRewritten(test.present, test.listed, config), name)
	}
}

// The checkpoint from before the start must not take the edited file for a rewrite of the one that it lists.
func TestRevertedSegmentIsNotEditedBeforeACheckpointListsIt(t *testing.T) {
	t.Parallel()
	c := addErasures(newFaultCluster(t, 1, 1))
	c.appendEpochs(20)
	c.restartAfterPowerLoss(0)
	path, content := c.readLargestSegment("")
	c.appendTombstones(3)
	c.finishErasures()
	current, _ := c.readLargestSegment(strings.TrimSuffix(filepath.Base(path), "frames"))
	c.replaceFile(c.a, current, nil)
	c.replaceFile(c.a, path, content)
	c.restartAfterPowerLoss(0)
	c.a.store.checkpoints.retryAt = math.MaxInt64
	c.runUntil("no edit waits", func() bool { return len(c.a.store.reclaimer.edits) > 0 })
	c.runRounds(100)
	require.Contains(t, c.listSegments(c.a), path)
}

func TestOlderFilesBesideTheCurrentOnesKeepNoErasedBytes(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		c := addErasures(newFaultCluster(t, 1, replicaCount))
		c.appendEpochs(20)
		// No merge crosses a start, and no later purge reaches the first segments.
		c.restartAfterPowerLoss(0)
		c.changeMap(func(next *protocol.ClusterMap) { next.PurgeVersion = next.Version })
		c.waitUntilCurrent()
		c.finishErasures()
		old := c.readFiles(c.a, "log")
		c.appendTombstones(5)
		c.finishErasures()
		for _, path := range slices.Sorted(maps.Keys(old)) {
			if strings.HasSuffix(path, ".compact") {
				c.replaceFile(c.a, path, old[path])
			}
		}
		require.NotEqual(t, c.listLiveSecrets(), c.findSecrets(c.a))
		c.restartAfterPowerLoss(0)
		require.NotZero(t, c.a.store.Status().PendingErasureCount)
		c.finishErasures()
		require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
	}
}

func TestCheckpointOfEachVersionDistrustsACopyWithTheSameGenerationAndSize(t *testing.T) {
	for _, version := range []protocol.ClusterVersion{contentHashVersion - 1, contentHashVersion} {
		for _, listed := range []recordlog.SegmentSize{{ContentHash: 8}, {ContentHash: hashSignBit + 8}, {ContentHash: 8, LossCount: 1}} {
			listed.Generation, listed.FileBytes = 4, 1
			var stored checkpoint
			require.NoError(t, protocol.Decode(protocol.EncodeAt(nil, version, &checkpoint{segments: []recordlog.SegmentSize{listed}}), &stored))
			require.Equal(t, listed.LossCount, stored.segments[0].LossCount)
			require.Equal(t, listed.LossCount == 0 || version == contentHashVersion, stored.isSameOrRewritten(listed, stored.segments[0], new(Config)))
			other := recordlog.SegmentSize{Generation: 4, FileBytes: 1, ContentHash: 9}
			require.False(t, stored.isSameOrRewritten(other, stored.segments[0], new(Config)), "version %d, listed %+v", version, listed)
		}
	}
}

// A checkpoint of the sixth release has only the generation and the size of a file.
func TestKnownBugCopyWithTheSameGenerationAndSizePassesForTheListedFile(t *testing.T) {
	listed, present := recordlog.SegmentSize{Generation: 4, FileBytes: 1}, recordlog.SegmentSize{Generation: 4, FileBytes: 1, ContentHash: 9}
	var checkError error
	if new(checkpoint).isSameOrRewritten(present, listed, new(Config)) {
		checkError = errors.New("the checkpoint trusts another file")
	}
	knownbug.Expect(t, "trusts another file", checkError)
}

// returnRepairedFile puts a segment back after the repair of its loss and an erasure. It returns the missingBases of the checkpoint before that.
func returnRepairedFile(t *testing.T, version protocol.ClusterVersion) (_ *erasureCluster, missingBases []uint64) {
	c := newErasureCluster(t, 1)
	c.setClusterVersion(version)
	c.appendEpochs(20)
	c.restartAfterPowerLoss(0)
	c.appendEpochs(1)
	c.finishErasures()
	path := c.listSegments(c.a)[0]
	content := c.readFiles(c.a, "log")[path]
	c.replaceFile(c.a, path, nil)
	c.restartAfterPowerLoss(0)
	c.appendTombstones(5)
	c.finishErasures()
	missingBases = c.a.store.checkpoints.durable.missingBases
	c.replaceFile(c.a, path, content)
	c.restartAfterPowerLoss(0)
	// The index still locates the events in that file.
	c.a.store.eraser.round = &eraseRound{isWorking: true}
	c.requireComplete()
	c.requireErasedAnswers(0)
	c.a.store.eraser.round = nil
	c.finishErasures()
	return c, missingBases
}

func TestFileThatReturnsAfterItsRepairFromPeersKeepsNoErasedBytes(t *testing.T) {
	t.Parallel()
	c, _ := returnRepairedFile(t, repairedBasesVersion)
	require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
	c.requireSelfSufficient()
}

// After a rollback, the sixth release would use the file of a listed base without a purge, and serve its erased events.
func TestCheckpointOfTheSixthVersionListsNoRepairedSegment(t *testing.T) {
	t.Parallel()
	c, missingBases := returnRepairedFile(t, repairedBasesVersion-1)
	require.Empty(t, missingBases)
	require.Len(t, c.a.store.log.ListUnusedFiles(), 1)
	c.requireSelfSufficient()
}

// returnFileOfWipedDisk puts a segment from before a wipe and an erasure back. Its address is above or below those of the new log.
func returnFileOfWipedDisk(t *testing.T, isAbove bool) *erasureCluster {
	c := newErasureCluster(t, 1)
	c.appendEpochs(20)
	old, oldEnd := c.readFiles(c.a, "log"), c.a.store.log.GetEnd()
	for {
		c.removeFiles("")
		if c.restartAfterPowerLoss(0); c.a.store.log.GetEnd() < oldEnd == isAbove {
			break
		}
	}
	c.appendTombstones(5)
	c.finishErasures()
	c.writeFirstSegment(old)
	c.restartAfterPowerLoss(0)
	c.finishErasures()
	return c
}

func TestFileFromBeforeAWipeThatIsReplayedServesNoErasedEvent(t *testing.T) {
	t.Parallel()
	c := returnFileOfWipedDisk(t, true)
	require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
	c.requireSelfSufficient()
	require.Equal(t, 1, c.probes["blockstore.segment_reverted"])
}

// Nothing tells this file from one of a history that was rolled back, which may have the only copy of its commits.
func TestKnownBugUnusedFileFromBeforeAWipeKeepsErasedBytes(t *testing.T) {
	t.Parallel()
	returnFileOfWipedDisk(t, false).expectErasedBytes(t)
}

func TestKnownBugFileThatWasRepairedAtTheSixthVersionKeepsErasedBytes(t *testing.T) {
	t.Parallel()
	c, _ := returnRepairedFile(t, repairedBasesVersion-1)
	c.expectErasedBytes(t)
}

func (c *erasureCluster) expectErasedBytes(t *testing.T) {
	t.Helper()
	var checkError error
	if !slices.Equal(c.listLiveSecrets(), c.findSecrets(c.a)) {
		checkError = errors.New("the unused file keeps removed bytes")
	}
	knownbug.Expect(t, "keeps removed bytes", checkError)
}
