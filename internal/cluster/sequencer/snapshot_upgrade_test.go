package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestOnlyASnapshotOfAnEarlierReleaseIsReplacedAtTheStart(t *testing.T) {
	for version, isReplaced := range map[byte]bool{3: true, 4: true, 5: false, 6: false} {
		c := startCluster(t, 1, Config{})
		node := c.nodes[0]
		c.registerClient()
		c.commitEvents(3)
		// The bootstrap snapshot has no term starts, and ends with zeros, of which the earlier versions lack one: the count of summaries.
		var initial state
		require.NoError(t, protocol.Decode(node.log.GetSnapshot().Data, &initial))
		data := protocol.EncodeAt(nil, protocol.ClusterVersion(max(version, 5)), &initial)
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
