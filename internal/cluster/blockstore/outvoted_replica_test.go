package blockstore

import (
	"testing"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// Node c has the only copy of the append that the voters have committed.
func TestKnownBugTwoReplicasWithTheSameLostCommitStopTheCorrectOne(t *testing.T) {
	c := newUpgradedCluster(t)
	c.upgradeNodes(importedHistory{applied: c.listWithLostCommit()}, importedHistory{applied: c.listWithLostCommit()}, importedHistory{applied: c.committed})
	knownbug.Expect(t, "other records than [a b]", c.runUntilStopped(2))
}
