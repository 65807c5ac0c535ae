package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestCatchUpTransfersEachRecordOnce(t *testing.T) {
	const recordCount = 40
	for name, isTrimmed := range map[string]bool{"copy": true, "fetch": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{MaxPendingCommits: 2 * recordCount, MaxTransferBytes: 2000})
			c.crashNodes(c.c)
			for index := range protocol.PartitionID(recordCount) {
				c.commitAttempt(c.newAttempt(index%2, 1-index%2), c.a, c.b)
			}
			c.requireCaughtUp(c.a, c.b)
			if isTrimmed {
				c.trimFeed(c.head)
			}
			c.startNodes(c.c)
			c.requireCaughtUp(c.c)
			require.Equal(t, recordCount, c.transferredRecordCount)
		})
	}
}
