package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// startClusterWithOldSegment returns the path of a segment of a that neither a replay nor the scrub reads.
func startClusterWithOldSegment(t *testing.T) (c *testCluster, path string) {
	c = startCluster(t, Config{ScrubInterval: time.Hour})
	// The first step of the scrub after a start ends with these records.
	c.commitScrubSteps(1)
	return c, c.addFlushedSegment()
}

// commitScrubSteps commits the records that stepCount steps of the scrub verify in each partition.
func (c *testCluster) commitScrubSteps(stepCount int) {
	for range stepCount * scrubRecordCount / 64 {
		for range 64 {
			c.commitAttempt(c.newAttempt(0, 1), c.b, c.c)
		}
		c.fenceAttempts()
		c.runFor(time.Second)
	}
}

// addFlushedSegment returns the path of a new segment of a, whose one record is in the flushed indexes.
func (c *testCluster) addFlushedSegment() (path string) {
	c.restartNodes(c.a)
	c.commitRecords(1, c.a, c.b, c.c)
	segmentCount := len(c.listPaths(c.a, "log"))
	c.restartNodes(c.a)
	c.commitRecords(1, c.a, c.b, c.c)
	c.skipTime(maxUnflushedAge)
	c.trimFeed(c.head)
	return c.listPaths(c.a, "log")[segmentCount-1]
}

func (c *testCluster) requireNotReadyUntilPeersStart() {
	c.t.Helper()
	for range 100 {
		require.False(c.t, c.a.replica.Status().Ready)
		require.NotEmpty(c.t, c.a.replica.Status().Problems)
		c.runFor(machine.TickInterval)
	}
	c.startNodes(c.b, c.c)
	c.runFor(2 * maxTransferTimeout)
	c.requireSelfSufficient(c.a)
}

func TestNodeWithoutAnOldSegmentIsNotReadyUntilItIsRepaired(t *testing.T) {
	for name, continueNode := range map[string]func(*testCluster){
		"running": func(c *testCluster) { c.skipTime(c.config.ScrubInterval) },
		"restart": func(c *testCluster) { c.restartNodes(c.a) },
		"restart without a checkpoint": func(c *testCluster) {
			c.removeFile(c.a, testStorePath+checkpointFileName)
			c.restartNodes(c.a)
		},
		"second restart after a new checkpoint": func(c *testCluster) {
			c.restartNodes(c.a)
			c.skipTime(maxUnflushedAge)
			c.restartNodes(c.a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, path := startClusterWithOldSegment(t)
			c.crashNodes(c.b, c.c)
			c.removeFile(c.a, path)
			continueNode(c)
			c.requireNotReadyUntilPeersStart()
		})
	}
}

func TestRestartWithAllSegmentsChecksNoAddresses(t *testing.T) {
	c, _ := startClusterWithOldSegment(t)
	c.crashNodes(c.a)
	c.startNodes(c.a)
	require.Len(t, c.a.replica.hosted, testPartitionCount)
	for _, p := range c.a.replica.hosted {
		require.False(t, p.needsSegmentCheck())
	}
}

func TestLostSegmentBehindTheCheckpointIsFoundThroughTheFlushedIndexes(t *testing.T) {
	const checkpointPath = testStorePath + checkpointFileName
	c, _ := startClusterWithOldSegment(t)
	oldCheckpoint := c.readStore(c.a)[checkpointPath]
	path := c.addFlushedSegment()
	c.crashNodes(c.nodes...)
	c.removeFile(c.a, path)
	c.replaceFile(c.a, checkpointPath, oldCheckpoint)
	c.startNodes(c.a)
	c.requireNotReadyUntilPeersStart()
}

func TestRestartChecksAllAddressesOfAPartitionRebuiltAfterTheCheckpoint(t *testing.T) {
	const checkpointPath = testStorePath + checkpointFileName
	c, _ := startClusterWithOldSegment(t)
	oldCheckpoint := c.readStore(c.a)[checkpointPath]
	c.a.replica.scrub.recordDamage(c.a.replica.partitions[0], errors.New("injected damage"))
	c.requireCaughtUp(c.a)
	c.skipTime(maxUnflushedAge)
	c.crashNodes(c.a)
	c.replaceFile(c.a, checkpointPath, oldCheckpoint)
	c.startNodes(c.a)
	require.Equal(t, &segmentCheck{through: c.head}, c.a.replica.partitions[0].segmentCheck)
	c.requireSelfSufficient(c.a)
}

func TestNodeWithoutPeersIsReadyBeforeTheScrubReachesARestoredSegment(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	// A pass of the scrub needs 8 steps in each partition to reach the segment.
	c.commitScrubSteps(8)
	path := c.addFlushedSegment()
	content := c.readStore(c.a)[path]
	c.crashNodes(c.b, c.c)
	c.removeFile(c.a, path)
	c.skipTime(c.config.ScrubInterval)
	c.runFor(2 * stuckFailureCount * maxTransferTimeout)
	require.False(t, c.a.replica.Status().Ready)

	c.replaceFile(c.a, path, content)
	for range 2 * testPartitionCount {
		c.skipTime(c.config.ScrubInterval)
	}
	require.True(t, c.a.replica.Status().Ready, "problems: %v", c.a.replica.Status().Problems)
}
