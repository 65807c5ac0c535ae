package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASnapshotOfAnEarlierReleaseIsReplacedAtTheStart(t *testing.T) {
	for version, isReplaced := range map[byte]bool{3: true, 4: true, snapshotVersion: false} {
		c := startCluster(t, 1, Config{})
		node := c.nodes[0]
		c.registerClient()
		c.commitEvents(3)
		// The bootstrap snapshot has no term starts, and ends with zeros, of which the earlier versions lack one: the count of summaries.
		data := slices.Clone(node.log.GetSnapshot().Data)
		if data[0] = version; isReplaced {
			data = data[:len(data)-1]
		}
		node.log.StartCompaction(bootstrapEntry, bootstrapEntry.Index, func() []byte { return data })
		c.runFor(time.Second)

		c.startNode(node, node.copyDisk())
		c.runFor(time.Second)
		require.Equal(t, isReplaced, node.log.GetSnapshot().Index > bootstrapEntry.Index, "version %d", version)
		c.requireConvergedHead(3)
	}
}
