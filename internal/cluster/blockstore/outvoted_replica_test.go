package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Node c has the only copy of the append that the voters have committed.
func TestTwoReplicasWithTheSameLostCommitServeNothingAndCanBeReplaced(t *testing.T) {
	for _, trimmed := range []uint64{0, 16} {
		c := newUpgradedCluster(t)
		c.trimmed[0] = trimmed
		c.upgradeNodes(importedHistory{applied: c.listWithLostCommit()}, importedHistory{applied: c.listWithLostCommit()})
		require.NoError(t, c.runUntilStopped(0))
		c.upgradeNode(2, importedHistory{applied: c.committed})
		require.ErrorContains(t, c.runUntilStopped(2), "other records than [a b]")
		require.NoError(t, c.runUntilStopped(0))
		require.NoError(t, c.runUntilStopped(1))

		// These are the documented steps in favour of node c.
		c.upgradeNode(0, importedHistory{})
		c.upgradeNode(1, importedHistory{})
		require.NoError(t, c.nodes[2].disk.Mount(func(bool) {}).Remove("/replica/DIVERGED"))
		c.changeMap(func(next *protocol.ClusterMap) { next.Nodes[2].Down = false })
		c.startNode(2)
		c.waitUntilReady(0, 1, 2)
		c.requireWholeHistory()
	}
}
