package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestSegmentThatIsPutBackIsUsedWithoutARestart(t *testing.T) {
	for _, state := range []string{"absent at the start", "truncated at the start", "pending rebuild"} {
		t.Run(state, func(t *testing.T) {
			c, path := startClusterWithOldSegment(t)
			content, lost := c.readStore(c.a)[path], c.commits[len(c.commits)-2]
			c.crashNodes(c.b, c.c)
			c.removeFile(c.a, path)
			if state == "truncated at the start" {
				c.replaceFile(c.a, path, content[:50])
			}
			if state != "pending rebuild" {
				c.restartNodes(c.a)
			}
			c.skipTime(c.config.ScrubInterval)
			if p := c.a.replica.partitions[0]; state == "pending rebuild" {
				// A peer with the same loss can supply the record from its open file, but permits no rebuild.
				c.a.replica.fetches.repairRecords(p, []protocol.CommittedRecord{{Commit: lost.commit, Record: lost.record}})
				require.Error(t, p.damage)
			}
			for _, copied := range [][]byte{content[:100], content} {
				require.False(t, c.a.replica.Status().Ready)
				c.replaceFile(c.a, path, copied)
				c.skipTime(c.config.ScrubInterval)
				c.skipTime(c.config.ScrubInterval)
			}
			c.requireCaughtUp(c.a)
			c.commitRecords(3, c.a)
			c.requireSelfSufficient(c.a)
		})
	}
}

func TestUnflushedSegmentThatIsPutBackIsUsedWithoutARestart(t *testing.T) {
	c := startSingleNode(t, Config{})
	c.commitRecords(3, c.a)
	c.trimFeed(c.head)
	c.crashNodes(c.a)
	path := c.listPaths(c.a, "log")[0]
	content := c.readStore(c.a)[path]
	c.removeFile(c.a, path)
	c.startNodes(c.a)
	c.runFor(2 * stuckFailureCount * maxTransferTimeout)
	require.False(t, c.a.replica.Status().Ready)
	c.replaceFile(c.a, path, content)
	c.runFor(2*maxTransferTimeout + 3*checkpointInterval)
	c.requireSelfSufficient(c.a)
}

// No checkpoint states the size that the file had before its truncation.
func TestSegmentTruncatedBeyondTheCheckpointIsUsedOnceItIsPutBack(t *testing.T) {
	for _, startCount := range []int{1, 2} {
		c := startSingleNode(t, Config{})
		c.commitRecords(3, c.a)
		c.runFor(2 * checkpointInterval)
		path, checkpointPath := c.listPaths(c.a, "log")[0], testStorePath+checkpointFileName
		earlierFiles := c.readStore(c.a)
		c.commitRecords(3, c.a)
		c.trimFeed(c.head)
		c.crashNodes(c.a)
		content := c.readStore(c.a)[path]
		c.replaceFile(c.a, path, earlierFiles[path])
		c.replaceFile(c.a, checkpointPath, earlierFiles[checkpointPath])
		for range startCount {
			c.restartNodes(c.a)
			c.runFor(2 * stuckFailureCount * maxTransferTimeout)
			require.False(t, c.a.replica.Status().Ready)
		}
		c.replaceFile(c.a, path, content)
		c.runFor(2*maxTransferTimeout + 3*checkpointInterval)
		c.requireCaughtUp(c.a)
		c.requireSelfSufficient(c.a)
	}
}

// startNodeWithTruncatedSegment returns the path and the intact content of a segment whose truncation no checkpoint reveals.
func startNodeWithTruncatedSegment(t *testing.T) (c *testCluster, path string, content []byte) {
	c = startSingleNode(t, Config{})
	c.commitRecords(1, c.a)
	checkpointPath := testStorePath + checkpointFileName
	path = c.listPaths(c.a, "log")[0]
	earlierCheckpoint := c.readStore(c.a)[checkpointPath]
	c.commitRecords(3, c.a)
	truncatedContent := c.readStore(c.a)[path]
	c.commitAttempt(c.newAttempt(0), c.a)
	c.fenceAttempts()
	c.runFor(checkpointInterval)
	c.trimFeed(c.head)
	c.crashNodes(c.a)
	content = c.readStore(c.a)[path]
	c.replaceFile(c.a, path, truncatedContent)
	c.replaceFile(c.a, checkpointPath, earlierCheckpoint)
	c.restartNodes(c.a)
	// Partition 1 is complete. Its record and the flushes move the checkpoint past the truncated segment.
	c.commitAttempt(c.newAttempt(1), c.a)
	c.fenceAttempts()
	c.skipTime(maxUnflushedAge)
	c.runFor(3 * checkpointInterval)
	require.Greater(t, c.a.replica.checkpoints.replayFrom, c.a.replica.writes.startAddress)
	require.False(t, c.a.replica.Status().Ready)
	return c, path, content
}

func TestSegmentTruncatedBeyondTheCheckpointIsNotCompacted(t *testing.T) {
	c, path, content := startNodeWithTruncatedSegment(t)
	require.Contains(t, c.listPaths(c.a, "log"), path)

	c.replaceFile(c.a, path, content)
	c.runFor(stuckFailureCount * maxTransferTimeout)
	c.requireSelfSufficient(c.a)
}

func TestSegmentThatIsPutBackAfterAFullDiskIsUsedAfterARestart(t *testing.T) {
	c, path, content := startNodeWithTruncatedSegment(t)
	writes := c.a.replica.writes
	c.a.replica.config.MinFreeBytes, c.a.replica.config.FS, writes.freeBytes = 1<<20, measuredFS{c.a.replica.config.FS, 1}, 1
	c.runFor(3 * checkpointInterval)
	require.NotContains(t, c.listPaths(c.a, "log"), path, "the truncated segment was not compacted")

	c.replaceFile(c.a, path, content)
	c.restartNodes(c.a)
	c.runFor(stuckFailureCount * maxTransferTimeout)
	c.requireSelfSufficient(c.a)
}

func TestSegmentThatIsPutBackBehindARunningSearchIsUsed(t *testing.T) {
	c := startSingleNode(t, Config{})
	c.commitAttempt(c.newAttempt(0), c.a)
	c.fenceAttempts()
	c.runFor(checkpointInterval)
	c.trimFeed(c.head)
	c.crashNodes(c.a)
	path := c.listPaths(c.a, "log")[0]
	content := c.readStore(c.a)[path]
	c.removeFile(c.a, path)
	// Each start adds a segment, so that the search outlasts two listings of the files.
	for range 16 {
		c.restartNodes(c.a)
		c.commitAttempt(c.newAttempt(1), c.a)
		c.fenceAttempts()
		c.runFor(4 * appliedInterval)
	}
	for deadline := c.now + stuckFailureCount*maxTransferTimeout; c.a.replica.search.cursor == 0; c.runFor(appliedInterval) {
		require.Less(t, c.now, deadline)
	}

	c.replaceFile(c.a, path, content)
	c.runFor(stuckFailureCount * maxTransferTimeout)
	c.requireSelfSufficient(c.a)
}
