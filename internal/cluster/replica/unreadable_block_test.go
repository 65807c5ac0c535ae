package replica

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// failReadsOfSuffix gives EIO for each read of a file whose path ends with suffix, while isFailing returns true.
func failReadsOfSuffix(suffix string, isFailing func() bool) func(errorfs.Op) error {
	return func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, suffix) && isFailing() {
			return syscall.EIO
		}
		return nil
	}
}

func TestNodeIsNotHealthyBetweenTwoAttemptsOfAnUnreadableFile(t *testing.T) {
	for _, suffix := range []string{".frames", ".run", checkpointFileName} {
		c := startCluster(t, Config{ScrubInterval: 2 * diskErrorReportDuration})
		c.commitRecords(60, c.a, c.b, c.c)
		c.skipTime(maxUnflushedAge)
		c.a.injectFault = failReadsOfSuffix(suffix, func() bool { return true })
		c.runFor(settleDuration)
		for end := c.now + 2*settleDuration; c.now < end; c.runFor(machine.TickInterval) {
			health := c.a.replica.GetHealth()
			require.False(t, health.Ready, suffix)
			require.Contains(t, health.Problems[0].Description, syscall.EIO.Error())
		}
		c.a.injectFault = nil
		c.runFor(2 * settleDuration)
		c.requireCaughtUp(c.a)
		require.Empty(t, c.a.replica.GetHealth().Problems)
		requireNoDamage(t, c.a)
	}
}

func TestStartOutlastsADeviceErrorThatEndsBeforeTheTimeout(t *testing.T) {
	for _, suffix := range []string{".frames", checkpointFileName} {
		c := startCluster(t, Config{})
		c.commitRecords(5, c.a, c.b, c.c)
		c.runFor(settleDuration)
		c.crashNodes(c.nodes...)
		var sleptDuration atomic.Int64
		c.config.Sleep = func(duration time.Duration) { sleptDuration.Add(int64(duration)) }
		c.a.injectFault = failReadsOfSuffix(suffix, func() bool { return sleptDuration.Load() < int64(deviceFailureTimeout) })
		c.startNodes(c.a)
		c.requireCaughtUp(c.a)
		requireNoDamage(t, c.a)
		require.Zero(t, c.a.env.Probes["replica.replay_skipped_bytes"])
	}
}

func TestStartTreatsAPermanentDeviceErrorAsDamage(t *testing.T) {
	for _, directory := range []string{"log", ""} {
		c := startCluster(t, Config{Sleep: func(time.Duration) {}})
		c.commitRecords(5, c.a, c.b, c.c)
		c.runFor(settleDuration)
		c.crashNodes(c.a)
		c.a.injectFault = failReadsOfSuffix(slices.Min(slices.Collect(maps.Keys(c.readFiles(c.a, directory)))), func() bool { return true })
		if c.startNodes(c.a); directory == "" {
			// The next checkpoint has the same name, but other sectors.
			c.a.injectFault = nil
		}
		for range 3 {
			c.skipTime(deviceFailureTimeout)
		}
		c.requireCaughtUp(c.a)
	}
}

func TestOnlyCopySurvivesAStartThatCouldNotReadIt(t *testing.T) {
	c := startCluster(t, Config{Sleep: func(time.Duration) {}})
	c.commitRecords(5, c.a, c.b, c.c)
	c.runFor(settleDuration)
	c.trimFeed(c.head)
	c.crashNodes(c.nodes...)
	c.a.injectFault = failReadsOfSuffix(".frames", func() bool { return true })
	c.startNodes(c.a)
	c.runFor(settleDuration)
	require.NotEqual(t, protocol.LookupComplete, c.readPartition(c.a, 0))
	c.fenceAttempts()
	for range 3 {
		c.skipTime(deviceFailureTimeout)
	}

	c.crashNodes(c.a)
	c.a.injectFault = nil
	c.startNodes(c.a)
	c.runFor(4 * settleDuration)
	c.requireCaughtUp(c.a)
}

func TestDeviceErrorOfALookupMovesTheScrubToItsRecord(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	c.commitRecords(60, c.a, c.b, c.c)
	c.skipTime(maxUnflushedAge)
	p := c.a.replica.findPartition(0)
	p.scrubbed = c.head
	c.a.injectFault = failReadsOfSuffix(slices.Min(slices.Collect(maps.Keys(c.readFiles(c.a, "log")))), func() bool { return true })
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	c.runFor(settleDuration)
	require.False(t, c.a.replica.GetHealth().Ready)
	require.Less(t, p.scrubbed, c.head)
	requireNoDamage(t, c.a)
}

func TestUnreadablePatchFileOfTheActiveSegmentCausesOneRebuild(t *testing.T) {
	c := startCluster(t, Config{})
	// All copies fit into one segment.
	c.config.SegmentBytes = 64 << 20
	c.restartNodes(c.a)
	c.commitRecords(5, c.a, c.b, c.c)
	c.damageRecord(c.a, c.commits[3])
	c.skipTime(maxUnflushedAge)
	require.Positive(t, c.a.env.Probes["replica.record_repaired"])

	c.a.injectFault = failReadsOfSuffix(".patch", func() bool { return true })
	for range 4 {
		c.skipTime(deviceFailureTimeout)
	}
	require.LessOrEqual(t, c.a.env.Probes["replica.partition_rebuilt"], testPartitionCount)
	c.requireSelfSufficient(c.a)
}
