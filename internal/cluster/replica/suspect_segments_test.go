package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// zeroActiveSegment gives the last segment of a the bytes that it would have after a truncation and a write.
func (c *testCluster) zeroActiveSegment() {
	paths := c.listPaths(c.a, "log")
	path := paths[len(paths)-1]
	c.overwriteFile(c.a, path, 0, make([]byte, len(c.readStore(c.a)[path])))
}

func TestNodeIsNotReadyAfterAWriteHasHiddenATruncation(t *testing.T) {
	const checkpointPath = testStorePath + checkpointFileName
	for _, state := range []string{"running", "restart", "restart after a new checkpoint", "restart with an old checkpoint"} {
		t.Run(state, func(t *testing.T) {
			c, _ := startClusterWithOldSegment(t)
			c.config.SegmentBytes = 1 << 20
			oldCheckpoint := c.readStore(c.a)[checkpointPath]
			c.addFlushedSegment()
			c.crashNodes(c.b, c.c)
			c.zeroActiveSegment()
			c.prepareAttempt(c.newAttempt(0), c.a)
			switch state {
			case "restart after a new checkpoint":
				c.runFor(2 * checkpointInterval)
			case "restart with an old checkpoint":
				c.replaceFile(c.a, checkpointPath, oldCheckpoint)
			}
			if state == "running" {
				c.skipTime(c.config.ScrubInterval)
			} else {
				c.restartNodes(c.a)
			}
			c.requireNotReadyUntilPeersStart()
		})
	}
}

func TestTruncatedRecordIsFoundIfItCommitsAfterTheCheck(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	c.runFor(settleDuration)
	c.a.replica.scrub.dueAt = 100 * time.Hour
	attempt := c.newAttempt(0)
	c.prepareAttempt(attempt, c.a)
	c.zeroActiveSegment()
	c.prepareAttempt(c.newAttempt(0), c.a)
	for range 3 {
		c.skipTime(c.config.ScrubInterval)
	}
	require.False(t, c.a.replica.Status().Ready, "the prepared record is lost")
	c.commitAttempt(attempt, c.b, c.c)
	c.fenceAttempts()
	c.runFor(time.Second)
	require.Zero(t, c.countCopies(c.a, attempt))
	require.False(t, c.a.replica.Status().Ready, "the committed record is lost")
	require.NotEmpty(t, c.a.replica.Status().Problems)
	c.skipTime(c.config.ScrubInterval)
	require.Equal(t, 1, c.countCopies(c.a, attempt))
	require.True(t, c.a.replica.Status().Ready)
}

func TestNodeWithoutAPatchFileIsNotReadyUntilItIsRepaired(t *testing.T) {
	for _, state := range []string{"running", "restart", "second restart"} {
		t.Run(state, func(t *testing.T) {
			c, path := startClusterWithOldSegment(t)
			c.damageRecord(c.a, c.commits[len(c.commits)-2])
			require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
			c.requireCaughtUp(c.a)
			c.crashNodes(c.b, c.c)
			patchPath := strings.TrimSuffix(path, "frames") + "patch"
			require.Contains(t, c.listPaths(c.a, "log"), patchPath)
			c.removeFile(c.a, patchPath)
			if state == "running" {
				c.skipTime(c.config.ScrubInterval)
			} else if c.restartNodes(c.a); state == "second restart" {
				c.skipTime(maxUnflushedAge)
				c.restartNodes(c.a)
			}
			c.requireNotReadyUntilPeersStart()
		})
	}
}
