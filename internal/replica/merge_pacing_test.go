package replica

import (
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
	maxRunCount, load := 0, &c.a.replica.logLoad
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
