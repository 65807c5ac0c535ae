package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergesYieldToASlowLogWithinABoundOnRuns(t *testing.T) {
	pauseCount := 0
	c := startCluster(t, Config{Sleep: func(time.Duration) { pauseCount++ }})
	statistics := c.a.replica.partitions[0].index.GetStatistics
	c.commitRecords(60, c.a, c.b, c.c)
	require.Zero(t, pauseCount)

	const maxFanIn = 3
	maxRunCount, load := 0, &c.a.replica.pacer
	for range 300 {
		load.recordWrite(time.Millisecond, c.now)
		load.recordWrite(100*time.Millisecond, c.now)
		c.commitAttempt(c.newAttempt(0, 1), c.a, c.b, c.c)
		c.runFor(20 * time.Millisecond)
		maxRunCount = max(maxRunCount, statistics().RunCount)
	}
	require.Positive(t, pauseCount)
	require.GreaterOrEqual(t, maxRunCount, c.config.Index.MergeFanIn*slowFanInFactor)
	require.Less(t, maxRunCount, 2*maxFanIn*slowFanInFactor)

	c.requireCaughtUp(c.a)
	require.Less(t, statistics().RunCount, 3*maxFanIn)
}

// A stopping node waits for its running merge.
func TestMergeStopsPausingOnceTheMachineHasStopped(t *testing.T) {
	var pausedDuration time.Duration
	c := startCluster(t, Config{Sleep: func(duration time.Duration) { pausedDuration += duration }})
	c.a.replica.pacer.slowUntil = time.Hour
	c.runFor(time.Second)
	for range 1000 {
		c.a.replica.throttleMerge()
	}
	require.Positive(t, pausedDuration)
	require.LessOrEqual(t, pausedDuration, logLoadInterval)
}

// The removed inputs of a merge occupy the disk until they are closed.
func TestMergeThatFillsTheDiskReleasesItsInputs(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	r := c.a.replica
	r.maintenance.merges.pausedUntil = time.Hour
	c.commitRecords(60, c.a, c.b, c.c)
	target := r.partitions[0].index
	merge := target.PlanMerge(nil)
	merge.Run()
	r.config.FS = measuredFS{r.config.FS, 0}
	c.runFor(time.Second)
	r.maintenance.merges.pausedUntil = 0
	require.NoError(t, target.InstallJob(merge))
	c.runFor(time.Second)
	require.Nil(t, target.PlanMerge(nil), "the release of the inputs is still due")
}

func TestCopyYieldsToASlowLogButOvertakesTheHead(t *testing.T) {
	const span = 3000
	// measureAdvance offers one range per millisecond for ten seconds, and returns the positions per second.
	measureAdvance := func(isSlow bool, commitsPerSecond uint64) (positionCount uint64) {
		pacer := backgroundPacer{isSlow: isSlow}
		for step := range uint64(10_000) {
			now := time.Duration(step) * time.Millisecond
			if pacer.recordHead(1+step*commitsPerSecond/1000, true); pacer.canCopy(now) {
				pacer.recordCopy(span, now)
				positionCount += span
			}
		}
		return positionCount / 10
	}
	require.EqualValues(t, 1000*span, measureAdvance(false, 300_000))
	require.InEpsilon(t, minCopySpeedFactor*300_000, measureAdvance(true, 300_000), 0.01)
	require.InEpsilon(t, span*int(time.Second/backgroundPause), measureAdvance(true, 1000), 0.01)
}

func TestFlushPausesUntilItIsOverdue(t *testing.T) {
	var pauses []time.Duration
	c := startCluster(t, Config{JobPause: time.Millisecond, Sleep: func(pause time.Duration) { pauses = append(pauses, pause) }})
	c.commitRecords(20, c.a, c.b, c.c)
	require.Equal(t, []time.Duration{time.Millisecond}, slices.Compact(pauses))

	p := c.a.replica.partitions[0]
	c.a.replica.maintenance.flushes.pausedUntil = time.Hour
	c.commitRecords(1, c.a, c.b, c.c)
	require.NotNil(t, p.index.PlanFlush(true, nil))
	c.runFor(time.Second)
	require.False(t, p.isFlushOverdue.Load())
	c.commitRecords(20, c.a, c.b, c.c)
	require.True(t, p.isFlushOverdue.Load())
}
