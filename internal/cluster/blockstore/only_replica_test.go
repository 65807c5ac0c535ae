package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// The simulator damages only partitions that have peers. These tests damage an only replica, and put the file back.

// relocateCommits logs the rows of c.committed[start:end] again, as an erasure does if a chunk grows. A further commit must follow them.
func (c *faultCluster) relocateCommits(start, end int) {
	positions := positionRange{hostedPartitions, c.committed[start].commit.Position - 1, c.committed[end].commit.Position - 1}
	isDone := false
	c.a.store.fetcher.relocateRanges([]positionRange{positions}, func(err error) { isDone = err == nil })
	c.runUntil("the relocation does not end", func() bool { return isDone && len(c.a.store.directory.unlogged) == 0 })
}

// runRandomHistory returns earlier contents of a's checkpoint.
func (c *erasureCluster) runRandomHistory() (checkpoints [][]byte) {
	c.appendEpochs(20)
	for range 8 {
		switch c.random.IntN(7) {
		case 0:
			c.appendEpochs(1 + c.random.IntN(20))
		case 1, 2:
			start := c.random.IntN(len(c.committed) - 1)
			c.relocateCommits(start, min(start+1+c.random.IntN(30), len(c.committed)-1))
		case 3:
			require.True(c.t, c.runPurge())
		case 4:
			// The restart may interrupt the purge between a block and the span that lists it.
			c.a.store.reclaimer.requestPurge(func() {})
			c.runRounds(c.random.IntN(40))
			c.restartAfterPowerLoss(0)
			c.requireComplete()
		case 5:
			c.waitForCheckpoint(c.a)
		case 6:
			c.appendTombstones(2)
			c.runUntil("the erasure does not end", c.a.store.eraser.isIdle)
		}
		checkpoints = append(checkpoints, c.readFiles(c.a, "")[c.a.store.getPath(checkpointName)])
	}
	c.appendEpochs(1)
	c.runUntil("background work does not end", func() bool { return len(c.a.env.Tasks) == 0 && !c.a.store.reclaimer.isRunning })
	c.trimFeed()
	return checkpoints
}

// damageRandomSegment removes a file of a's log, truncates it, or flips a bit of it.
func (c *faultCluster) damageRandomSegment() (path string, intact []byte) {
	paths := c.listSegments(c.a)
	path = paths[c.random.IntN(len(paths))]
	intact = c.readFiles(c.a, "log")[path]
	switch offset := c.random.IntN(len(bytes.TrimRight(intact, "\x00"))); c.random.IntN(4) {
	case 0:
		c.replaceFile(c.a, path, nil)
	case 1:
		c.replaceFile(c.a, path, intact[:offset])
	default:
		c.overwriteFile(c.a, path, offset, []byte{intact[offset] ^ 1})
	}
	return path, intact
}

func TestPurgesOfADamagedOnlyReplicaLoseNothingThatItsFileRestores(t *testing.T) {
	for seed := range 8 * *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := addErasures(newFaultCluster(t, seed, 1))
			checkpoints := c.runRandomHistory()
			path, intact := c.damageRandomSegment()
			checkpointPath, checkpointFault := c.a.store.getPath(checkpointName), []string{"none", "missing", "old"}[seed%3]
			switch checkpointFault {
			case "missing":
				c.replaceFile(c.a, checkpointPath, nil)
			case "old":
				c.replaceFile(c.a, checkpointPath, checkpoints[c.random.IntN(len(checkpoints))])
			}
			for range 1 + c.random.IntN(2) {
				c.restartAfterPowerLoss(0)
				c.runPurge()
				c.readEverything()
			}
			// See TestKnownBugOldCheckpointHidesARelocatedSpanOfAnOnlyReplica.
			if c.replaceFile(c.a, path, intact); checkpointFault == "old" {
				c.replaceFile(c.a, checkpointPath, nil)
			}
			c.restartAfterPowerLoss(0)
			c.requireComplete()
			require.True(t, c.runPurge())
			c.requireSelfSufficient()
		})
	}
}

// A purge ends with a checkpoint that lists the active segment, but refers to nothing in it.
func TestMissingSegmentWithOnlySpansAboveTheCheckpointIsUsedOnceItIsPutBack(t *testing.T) {
	for index, restarts := range []bool{false, true, false, true} {
		c := newFaultCluster(t, 1, 1)
		if index >= 2 {
			c.setClusterVersion(repairedBasesVersion - 1)
		}
		c.appendEpochs(5)
		require.True(t, c.runPurge())
		c.waitForCheckpoint(c.a)
		c.appendEpochs(1)
		c.trimFeed()
		paths := c.listSegments(c.a)
		path := paths[len(paths)-1]
		intact := c.readFiles(c.a, "log")[path]
		c.replaceFile(c.a, path, nil)
		c.restartAfterPowerLoss(0)
		c.waitForProblem("need records")
		c.waitForCheckpoint(c.a)
		if c.replaceFile(c.a, path, intact); restarts {
			c.restartAfterPowerLoss(0)
		}
		c.requireComplete()
		c.requireSelfSufficient()
	}
}

// A start of the sixth release without the newest segment leaves a checkpoint that omits it, with searchFrom above its base.
func TestKnownBugSegmentThatTheSixthReleaseHasMissedIsNotUsed(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.setClusterVersion(repairedBasesVersion - 1)
	c.appendEpochs(5)
	require.True(t, c.runPurge())
	c.waitForCheckpoint(c.a)
	searchFrom := c.a.store.log.GetDurableEnd()
	c.appendEpochs(1)
	c.trimFeed()
	paths := c.listSegments(c.a)
	path := paths[len(paths)-1]
	intact := c.readFiles(c.a, "log")[path]
	c.replaceFile(c.a, path, nil)
	c.restartAfterPowerLoss(0)
	c.waitForProblem("need records")
	c.a.store.searcher.searchFrom = searchFrom
	c.waitForCheckpoint(c.a)
	c.replaceFile(c.a, path, intact)
	c.restartAfterPowerLoss(0)
	var checkError error
	if !c.readEverything() {
		checkError = errors.New("a read is refused")
	}
	knownbug.Expect(t, "is refused", checkError)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
}

// The second relocation supersedes a part of the first, whose span then counts as damaged, and only where the checkpoint has no chain.
func TestKnownBugOldCheckpointHidesARelocatedSpanOfAnOnlyReplica(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(40)
	c.waitForCheckpoint(c.a)
	checkpointPath := c.a.store.getPath(checkpointName)
	old := c.readFiles(c.a, "")[checkpointPath]
	c.relocateCommits(10, 60)
	c.relocateCommits(50, 60)
	require.True(t, c.runPurge())
	c.trimFeed()
	c.replaceFile(c.a, checkpointPath, old)
	c.restartAfterPowerLoss(0)
	require.False(t, c.runPurge())
	var checkError error
	if !c.readEverything() {
		checkError = errors.New("a read is refused")
	}
	knownbug.Expect(t, "is refused", checkError)
	c.replaceFile(c.a, checkpointPath, nil)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
}

func TestTruncatedSegmentThatIsPutBackAfterAFullDiskIsUsed(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(1)
	c.waitForCheckpoint(c.a)
	earlier, path := c.readFiles(c.a, ""), c.listSegments(c.a)[0]
	c.appendEpochs(3)
	intact := c.readFiles(c.a, "log")[path]
	c.trimFeed()
	for _, name := range []string{path, c.a.store.getPath(checkpointName)} {
		c.replaceFile(c.a, name, earlier[name])
	}
	c.a.disk.Space = disk.SpaceLow
	c.restartAfterPowerLoss(0)
	c.waitForProblem("need records")
	c.runPurge()
	c.replaceFile(c.a, path, intact)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	c.a.disk.Space = disk.SpaceSufficient
	c.requireSelfSufficient()
}

func TestSegmentThatIsPutBackBehindARunningSearchIsUsed(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	for range 8 {
		c.appendEpochs(2)
		c.restartAfterPowerLoss(0)
	}
	c.trimFeed()
	files, path := c.readFiles(c.a, "log"), c.listSegments(c.a)[0]
	c.replaceFile(c.a, path, nil)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	c.restartAfterPowerLoss(0)
	c.runUntil("no search starts", func() bool { return c.a.store.searcher.cursor > 0 })
	require.False(t, c.a.store.GetHealth().Ready)
	c.replaceFile(c.a, path, files[path])
	c.requireComplete()
	c.requireSelfSufficient()
}
