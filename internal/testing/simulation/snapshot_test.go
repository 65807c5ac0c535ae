package simulation

import (
	"testing"
	"time"
)

// The leader takes several snapshots during each transfer. Without the entries since the transferred one, the voter would need the next for ever.
func TestVoterCatchesUpWhenATransferOutlastsSeveralSnapshots(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, repeatRoles(allRoles, 3))
	s.settings.sequencer.SnapshotInterval, s.settings.sequencer.SnapshotChunkBytes = 10, 2
	s.settings.operationInterval = 10 * time.Millisecond
	s.NoError(s.runScript(func() {
		s.waitUntilConverged()
		s.startClients()
		lagging := s.listFollowers()[0]
		s.killProcess(lagging)
		s.advanceTime(time.Second)
		s.startProcess(lagging)
		s.waitForCounter("sequencer_snapshot_installed", 1)
		s.advanceTime(3 * time.Second)
		s.Equal(1, s.counters["sequencer_snapshot_installed"])
		s.InDelta(s.findLeader().process.sequencer.Status().AppliedIndex, lagging.process.sequencer.Status().AppliedIndex, 10)
	}).Err)
}
