package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASnapshotOfAnEarlierReleaseIsReplacedAtTheStart(t *testing.T) {
	for version, isReplaced := range map[byte]bool{3: true, snapshotVersion: false} {
		c := startCluster(t, 1, Config{})
		node := c.nodes[0]
		c.registerClient()
		c.commitEvents(3)
		// The bootstrap snapshot has no term starts, so only its first byte depends on these versions.
		data := slices.Clone(node.log.GetSnapshot().Data)
		data[0] = version
		node.log.StartCompaction(bootstrapEntry, func() []byte { return data })
		c.runFor(time.Second)

		c.startNode(node, node.copyDisk())
		c.runFor(time.Second)
		require.Equal(t, isReplaced, node.log.GetSnapshot().Index > bootstrapEntry.Index, "version %d", version)
		c.requireConvergedHead(3)
	}
}
