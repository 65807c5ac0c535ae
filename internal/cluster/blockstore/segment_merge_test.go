package blockstore

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// runErasureRounds appends tombstones until the first node has finished count further rounds.
func (c *erasureCluster) runErasureRounds(count int) {
	for count += c.a.store.erasures.roundCount; c.a.store.erasures.roundCount < count; {
		c.appendTombstones(1)
		c.runUntil("an erasure does not end", c.a.store.eraser.isIdle)
	}
}

// newUnmergedCluster has the small segments of roundCount erasures, and a cluster version without merges.
func newUnmergedCluster(t *testing.T, seed uint64, replicaCount, roundCount int) *erasureCluster {
	c := addErasures(newFaultCluster(t, seed, replicaCount))
	c.setClusterVersion(segmentMergeVersion - 1)
	c.appendEpochs(2)
	c.runErasureRounds(roundCount)
	c.runRounds(500)
	require.Greater(t, len(c.listSegments(c.a)), roundCount)
	return c
}

func (c *testCluster) setClusterVersion(version protocol.ClusterVersion) {
	c.changeMap(func(next *protocol.ClusterMap) { next.ClusterVersion = version })
	for index := range c.nodes {
		c.sendView(index)
	}
}

func TestLogFilesFollowTheDataAndNotTheNumberOfErasures(t *testing.T) {
	t.Parallel()
	const roundCount = 8
	c := newErasureCluster(t, 1)
	c.appendEpochs(2)
	c.runErasureRounds(roundCount)
	c.runRounds(2000)
	require.Less(t, len(c.listSegments(c.a)), roundCount+c.measureLog()/c.config.SegmentBytes)
	c.requireErased()
}

func TestSegmentMergeSurvivesPowerLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newUnmergedCluster(t, seed, 1+2*int(seed%2), 6)
			fileCount, logEnd := len(c.listSegments(c.a)), c.a.store.log.GetEnd()
			c.setClusterVersion(segmentMergeVersion)
			for range 12 {
				c.a.changesUntilCrash = 1 + c.random.IntN(16)
				for round := 0; c.a.changesUntilCrash > 0 && round < 300; round++ {
					c.runRound()
				}
				c.a.changesUntilCrash = 0
				c.requireComplete()
			}
			require.Less(t, len(slices.DeleteFunc(c.a.store.log.ListSegments(), func(segment recordlog.AddressRange) bool { return segment.Start >= logEnd })), fileCount)
			c.appendTombstones(5)
			c.runUntil("an erasure does not end", c.a.store.eraser.isIdle)
			c.requireComplete()
			require.Equal(t, c.listLiveSecrets(), c.findSecrets(c.a))
		})
	}
}

func TestFilesFromBeforeAMergeReplaceItsResultOnASingleNode(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"AllAtOnce", "FirstToLast", "LastToFirst"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			c := newUnmergedCluster(t, 1, 1, 4)
			old := c.readFiles(c.a, "log")
			c.setClusterVersion(segmentMergeVersion)
			c.runRounds(1000)
			require.Less(t, len(c.listSegments(c.a)), len(old))
			for _, path := range c.listSegments(c.a) {
				if old[path] == nil {
					c.replaceFile(c.a, path, nil)
				}
			}
			present, paths := c.listSegments(c.a), slices.Sorted(maps.Keys(old))
			if order == "LastToFirst" {
				slices.Reverse(paths)
			}
			for _, path := range paths {
				if slices.Contains(present, path) {
					continue
				}
				if order != "AllAtOnce" {
					c.restartAfterPowerLoss(0)
					c.runUntil("no checkpoint is written", func() bool { return !c.a.store.checkpoints.isOutdated() })
				}
				c.replaceFile(c.a, path, old[path])
			}
			c.restartAfterPowerLoss(0)
			c.requireComplete()
		})
	}
}

func TestMergesBoundTheFilesAndTheRewrittenBytes(t *testing.T) {
	const maxBytes, segmentCount = 1 << 10, 10000
	var segments []recordlog.AddressRange
	var mergedBytes uint64
	for end := range uint64(segmentCount) {
		segments = append(segments, recordlog.AddressRange{Start: end, End: end + 1})
		for merged, isFound := selectMerge(segments, maxBytes); isFound; merged, isFound = selectMerge(segments, maxBytes) {
			require.LessOrEqual(t, merged.End-merged.Start, uint64(maxBytes))
			index := slices.IndexFunc(segments, merged.Overlaps)
			segments, mergedBytes = slices.Insert(slices.DeleteFunc(segments, merged.Overlaps), index, merged), mergedBytes+merged.End-merged.Start
		}
		require.LessOrEqual(t, len(segments), int(2*end/maxBytes)+bits.Len(maxBytes))
	}
	require.Less(t, int(mergedBytes), segmentCount*bits.Len(maxBytes))
}

func TestRepeatedRelocationsAddNoChains(t *testing.T) {
	t.Parallel()
	c := newErasureCluster(t, 1)
	c.appendEpochs(20)
	c.requireComplete()
	var chainCounts []int
	for range 5 {
		isDone := false
		c.a.store.fetcher.relocateRanges([]positionRange{{hostedPartitions, 0, c.head}}, func(err error) {
			require.NoError(t, err)
			isDone = true
		})
		c.runUntil("the relocation does not end", func() bool { return isDone && len(c.a.store.directory.unlogged) == 0 })
		chainCounts = append(chainCounts, len(c.a.store.directory.chains))
	}
	require.Equal(t, chainCounts[0], slices.Max(chainCounts))
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	c.requireSelfSufficient()
}
