package replica

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

func TestNodeWithATruncatedSegmentIsNotReadyUntilItIsRepaired(t *testing.T) {
	for _, suffix := range []string{".frames", ".compact"} {
		for _, state := range []string{"running", "stopped"} {
			t.Run(state+suffix, func(t *testing.T) {
				c, _ := startClusterWithOldSegment(t)
				path := c.addFlushedSegment()
				if suffix == ".compact" {
					segmentCount := len(c.listPaths(c.a, "log"))
					c.commitRecords(20, c.a, c.b, c.c)
					c.skipTime(maxUnflushedAge)
					path = c.listPaths(c.a, "log")[segmentCount]
				}
				require.Contains(t, path, suffix)
				c.crashNodes(c.b, c.c)
				c.replaceFile(c.a, path, c.readStore(c.a)[path][:200])
				if state == "stopped" {
					c.restartNodes(c.a)
				} else {
					c.skipTime(c.config.ScrubInterval)
				}
				c.requireNotReadyUntilPeersStart()
			})
		}
	}
}

func TestUpgradeFindsASegmentThatWasAlreadyMissing(t *testing.T) {
	c, path := startClusterWithOldSegment(t)
	stored, err := c.a.replica.checkpoints.readCheckpoint()
	require.NoError(t, err)
	c.crashNodes(c.nodes...)
	payload := protocol.Encode(nil, stored)
	payload = payload[:len(payload)-len(protocol.Encode(nil, &stored.segments))]
	require.NoError(t, recordlog.WriteCheckpoint(c.a.disk, testStorePath+checkpointFileName, payload))
	c.removeFile(c.a, path)
	c.startNodes(c.a)
	c.requireNotReadyUntilPeersStart()
}

func TestMissingSegmentIsFoundWhileNoCheckpointCanBeWritten(t *testing.T) {
	c, path := startClusterWithOldSegment(t)
	c.crashNodes(c.b, c.c)
	c.a.injectFault = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}
	c.removeFile(c.a, testStorePath+checkpointFileName)
	c.skipTime(c.config.ScrubInterval)
	require.False(t, c.a.replica.Status().Partitions[0].IsDamaged)
	c.removeFile(c.a, path)
	c.skipTime(c.config.ScrubInterval)
	require.True(t, c.a.replica.Status().Partitions[0].IsDamaged)
}

func TestFailedLookupOfOneSegmentHidesNoOther(t *testing.T) {
	c, path := startClusterWithOldSegment(t)
	c.crashNodes(c.b, c.c)
	failingPath := c.listPaths(c.a, "log")[0]
	c.a.injectFault = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat && operation.Path == failingPath {
			return syscall.EIO
		}
		return nil
	}
	c.removeFile(c.a, path)
	c.skipTime(c.config.ScrubInterval)
	c.a.injectFault = nil
	c.requireNotReadyUntilPeersStart()
}

func TestIdleNodeRestoresItsDeletedActiveSegment(t *testing.T) {
	c := startSingleNode(t, Config{})
	c.commitRecords(1, c.a)
	c.removeFile(c.a, c.listPaths(c.a, "log")[0])
	c.runFor(2 * checkpointInterval)
	c.restartNodes(c.a)
	c.requireCaughtUp(c.a)
}

func TestNodeWithoutPeersIsReadyAfterTwoDistantSegmentsAreRestored(t *testing.T) {
	c, firstPath := startClusterWithOldSegment(t)
	c.commitScrubSteps(8)
	paths, contents := []string{firstPath, c.addFlushedSegment()}, c.readStore(c.a)
	c.crashNodes(c.b, c.c)
	for _, path := range paths {
		c.removeFile(c.a, path)
	}
	c.skipTime(c.config.ScrubInterval)
	c.runFor(2 * stuckFailureCount * maxTransferTimeout)
	require.False(t, c.a.replica.Status().Ready)
	for _, path := range paths {
		c.replaceFile(c.a, path, contents[path])
	}
	for range 3 * testPartitionCount {
		c.skipTime(c.config.ScrubInterval)
	}
	require.True(t, c.a.replica.Status().Ready, "problems: %v", c.a.replica.Status().Problems)
}
