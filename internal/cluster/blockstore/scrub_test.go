package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScrubStepCoversSeveralSmallSegments(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.fillStore()
	c.config.ScrubInterval *= 1000
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	scrubber, segments := &c.a.store.scrubber, c.a.store.log.ListSegments()
	require.Greater(t, len(segments), 3)
	c.runUntil("a step is running", func() bool { return scrubber.current == nil || !scrubber.current.isRunning })
	scrubber.current, scrubber.unusedBudget, scrubber.cursor = nil, auditBudget{}, segments[0].Start
	scrubber.stepDueAt, scrubber.stepLogEnd = 0, c.a.store.log.GetEnd()
	deadline := c.now + c.config.ScrubInterval/2
	for ; scrubber.cursor != 0 && scrubber.cursor < segments[2].Start; c.runRound() {
		require.Less(t, c.now, deadline, "the step has ended at address %d", scrubber.cursor)
	}
}

func TestSlowGrowthPostponesTheScrubAndThePurgeOnlyOnASmallMachine(t *testing.T) {
	for coreCount, isBusy := range map[int]bool{1: true, 2: true, 8: false} {
		c := newFaultCluster(t, 1, 3)
		c.config.CoreCount = coreCount
		c.fillStore()
		c.restartAfterPowerLoss(0)
		c.requireComplete()
		store := c.a.store
		store.reclaimer.activity = activityMeter{logEnd: store.log.GetEnd() - uint64(store.config.SegmentBytes/quietGrowthDivisor/4)}
		require.Equal(t, !isBusy, store.reclaimer.mayPurgeAhead(), "%d cores", coreCount)

		store.scrubber.stepLogEnd = store.log.GetEnd() - uint64(scrubBudget.byteCount/4)
		require.Equal(t, isBusy, store.scrubber.takeBudget() != scrubBudget, "%d cores", coreCount)
	}
}
