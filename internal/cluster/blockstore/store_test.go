package blockstore

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

var seedCount = flag.Uint64("seed-count", 4, "seeds of each randomized test")

func runSeeds(t *testing.T, run func(c *testCluster)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(newTestCluster(t, seed))
		})
	}
}

func TestAnswersMatchTheModelDespiteLostMessages(t *testing.T) {
	runSeeds(t, func(c *testCluster) {
		c.lossPercent = 3
		c.runLoad(600, func() {})
		c.requireWholeHistory()
		require.Greater(c.t, c.answeredCount, 200)
		for _, probe := range []string{"partial_reply", "blockstore.span_requested"} {
			require.Positive(c.t, c.probes[probe], probe)
		}
		require.True(c.t, slices.ContainsFunc(c.nodes[0].store.directory.chains, func(h *chain) bool { return len(h.pages) > 0 }))
	})
}

func TestCommitsSurvivePowerLossesInsideWrites(t *testing.T) {
	runSeeds(t, func(c *testCluster) {
		c.runLoad(900, func() {
			switch draw := c.random.IntN(300); {
			case draw < 6:
				c.nodes[draw%3].changesUntilCrash = 1 + c.random.IntN(30)
			case draw == 6:
				for index := range c.nodes {
					c.restartAfterPowerLoss(index)
				}
			}
		})
		c.requireWholeHistory()
		require.Greater(c.t, len(c.committed), 100)
	})
}

func TestNodeWithAnOldOrEmptyDiskCatchesUpBeforeItCounts(t *testing.T) {
	runSeeds(t, func(c *testCluster) {
		for _, isEmpty := range []bool{false, true} {
			c.runLoad(100, func() {})
			replacement := c.nodes[1].disk.Clone()
			if c.runLoad(300, func() {}); isEmpty {
				replacement = disk.New(c.random)
			}
			c.nodes[1].disk = replacement
			c.restartAfterPowerLoss(1)
			startPosition := c.head
			c.runLoad(100, func() {
				status := c.nodes[1].store.GetHealth().Partitions[0]
				require.False(c.t, status.IsAcknowledging && status.Durable < startPosition)
			})
			c.requireWholeHistory()
			require.Positive(c.t, c.nodes[1].store.Status().TransferredBytes)
		}
	})
}

func TestRestartNeedsNoPeerWithOrWithoutItsDerivedFiles(t *testing.T) {
	for _, removed := range []string{"nothing", checkpointName, "index"} {
		c := newTestCluster(t, 1)
		c.runLoad(400, func() {})
		c.waitUntilCurrent()
		n := c.nodes[0]
		require.Positive(t, n.store.checkpoints.durable.replayFrom)
		require.NoError(t, n.mount.RemoveAll(n.store.getPath(removed)))
		n.mount.Detach()
		c.startNode(0)
		require.Equal(t, c.head, n.getDurablePosition(), removed)
		// The index stays behind the directory, and must not answer.
		n.isDiskStalled = true
		c.runLoad(100, func() {})
		n.isDiskStalled = false
		c.requireWholeHistory()
	}
}

func TestNoBlockCommitsBeforeAMajorityHasSyncedIt(t *testing.T) {
	c := newTestCluster(t, 1)
	c.waitUntilCurrent()
	c.nodes[0].isDiskStalled, c.nodes[1].isDiskStalled = true, true
	c.runLoad(100, func() {})
	require.NotEmpty(t, c.epochs)
	require.Zero(t, c.head)
	c.nodes[0].isDiskStalled, c.nodes[1].isDiskStalled = false, false
	c.requireWholeHistory()
	require.Positive(t, c.head)
}

func TestDamagedBlockInTheReplayedLogComesFromAPeer(t *testing.T) {
	for seed := range 4 * *seedCount {
		c := newTestCluster(t, seed)
		c.waitUntilCurrent()
		c.runLoad(8, c.startEpoch)
		c.waitUntilCurrent()
		n := c.nodes[0]
		// Without a checkpoint the whole log is replayed. A block before one is not repaired yet.
		require.NoError(t, n.mount.RemoveAll(n.store.getPath(checkpointName)))
		require.NoError(t, durablefs.SyncDirectory(n.mount, n.store.getPath("")))
		require.NotEmpty(t, n.disk.FlipBit(n.store.getPath("log")))
		c.restartAfterPowerLoss(0)
		for _, replayed := range n.store.directory.listSections(n.store.hosted, 0, maxPosition) {
			reader := rangeReader{directoryState: replayed.directoryState, log: n.store.log.NewSnapshot(), after: replayed.after, through: replayed.through}
			require.NoError(t, reader.visitRuns(func(*loadedBlock, int64, []committedRow) bool { return true }), "the replay has taken a span without its blocks")
		}
		c.requireWholeHistory()
	}
}

func TestDamagedIndexIsRebuiltFromTheLogUnderLoad(t *testing.T) {
	runSeeds(t, func(c *testCluster) {
		c.runLoad(400, func() {})
		n := c.nodes[0]
		c.waitUntilCurrent()
		c.runUntil("the index has jobs", func() bool { return len(n.env.Tasks) == 0 })
		require.NotEmpty(c.t, n.disk.FlipBit(n.store.getPath("index")))
		c.restartAfterPowerLoss(0)
		for c.probes["blockstore.index_damaged"] == 0 {
			require.Less(c.t, c.now, 5*time.Minute, "neither a lookup nor the scrub has found the damage")
			c.now += n.store.config.ScrubInterval
			c.runLoad(2, func() {})
		}
		c.runLoad(100, func() {})
		c.requireWholeHistory()
	})
}

func TestFullDiskRefusesBlocksAndResumes(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(50, func() {})
	c.nodes[0].disk.Space = disk.SpaceExhausted
	c.runLoad(200, func() {})
	require.True(t, c.nodes[0].store.GetHealth().DiskFull)
	require.Positive(t, c.probes["blockstore.block_refused_disk_full"])
	c.nodes[0].disk.Space = disk.SpaceSufficient
	c.requireWholeHistory()
}
