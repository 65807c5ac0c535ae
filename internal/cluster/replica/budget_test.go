package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowLogDoesNotDeferMerges(t *testing.T) {
	c := startCluster(t, Config{})
	const maxFanIn = 3
	for range 300 {
		c.a.replica.budget.recordWrite(time.Millisecond, c.now)
		c.a.replica.budget.recordWrite(100*time.Millisecond, c.now)
		c.commitAttempt(c.newAttempt(0, 1), c.a, c.b, c.c)
		c.runFor(20 * time.Millisecond)
		require.Less(t, c.a.replica.partitions[0].index.GetStatistics().RunCount, 3*maxFanIn)
	}
}

func TestJobsShareOneBudgetThatGrowsWithTheirBacklog(t *testing.T) {
	const unitCount, basePause = 64, 2 * time.Millisecond
	var totalPause time.Duration
	budget := backgroundBudget{basePause: basePause, sleep: func(pause time.Duration) { totalPause += pause }}
	measureMeanPause := func(pauseJob func(), p *partition) time.Duration {
		totalPause = 0
		for range unitCount {
			budget.updatePauses([]*partition{{}, p}, 0)
			pauseJob()
		}
		return totalPause / unitCount
	}
	require.Equal(t, basePause, measureMeanPause(budget.pauseMerge, &partition{flushUrgency: 3}))
	require.Equal(t, basePause/8, measureMeanPause(budget.pauseFlush, &partition{flushUrgency: 3}))
	budget.flushes.runningCount, budget.merges.runningCount = 2, 1
	require.Equal(t, 3*basePause, measureMeanPause(budget.pauseMerge, &partition{}))
	budget.recordSlowPeer(0)
	require.Equal(t, 3*slowPauseFactor*basePause, measureMeanPause(budget.pauseMerge, &partition{}))
	require.Zero(t, measureMeanPause(budget.pauseMerge, &partition{mergeUrgency: 12}))
}

// A stopping node waits for its running merge.
func TestMergeStopsPausingOnceTheMachineHasStopped(t *testing.T) {
	var pausedDuration time.Duration
	c := startCluster(t, Config{Sleep: func(duration time.Duration) { pausedDuration += duration }})
	c.a.replica.budget.slowUntil = time.Hour
	c.runFor(time.Second)
	for range 1000 {
		c.a.replica.budget.pauseMerge()
	}
	require.Positive(t, pausedDuration)
	require.LessOrEqual(t, pausedDuration, time.Second)
}

// The removed inputs of a merge occupy the disk until they are closed.
func TestMergeThatFillsTheDiskReleasesItsInputs(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	r := c.a.replica
	r.budget.merges.pausedUntil = time.Hour
	c.commitRecords(60, c.a, c.b, c.c)
	target := r.partitions[0].index
	merge := target.PlanMerge(nil)
	merge.Run()
	r.config.FS = measuredFS{r.config.FS, 0}
	c.runFor(time.Second)
	r.budget.merges.pausedUntil = 0
	require.NoError(t, target.InstallJob(merge))
	c.runFor(time.Second)
	require.Nil(t, target.PlanMerge(nil), "the release of the inputs is still due")
}

func TestCopyYieldsToASlowLogButOvertakesTheHead(t *testing.T) {
	const span = 3000
	// measureAdvance offers one range per millisecond for ten seconds, and returns the positions per second.
	measureAdvance := func(isSlow bool, commitsPerSecond uint64) (positionCount uint64) {
		var budget backgroundBudget
		if isSlow {
			budget.slowUntil = time.Hour
		}
		for step := range uint64(10_000) {
			now := time.Duration(step) * time.Millisecond
			if budget.recordHead(1+step*commitsPerSecond/1000, true); budget.canCopy(now) {
				budget.recordCopy(span, now)
				positionCount += span
			}
		}
		return positionCount / 10
	}
	require.EqualValues(t, 1000*span, measureAdvance(false, 300_000))
	require.InEpsilon(t, minCopySpeedFactor*300_000, measureAdvance(true, 300_000), 0.01)
	require.InEpsilon(t, span*int(time.Second/slowCopyPause), measureAdvance(true, 1000), 0.01)
}

func TestFlushBecomesUrgentAsTheNextMemtableFills(t *testing.T) {
	c := startCluster(t, Config{})
	p := c.a.replica.partitions[0]
	c.a.replica.budget.flushes.pausedUntil = time.Hour
	c.commitRecords(1, c.a, c.b, c.c)
	require.NotNil(t, p.index.PlanFlush(true, nil))
	c.runFor(time.Second)
	require.EqualValues(t, c.a.replica.budget.basePause, c.a.replica.budget.flushes.pause.Load())
	c.commitRecords(20, c.a, c.b, c.c)
	require.Less(t, c.a.replica.budget.flushes.pause.Load(), int64(time.Microsecond))
}
