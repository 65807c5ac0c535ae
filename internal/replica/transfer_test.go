package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/protocol"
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

func TestCopyTimeoutGrowsWithOutstandingBytes(t *testing.T) {
	c := startCluster(t, Config{MaxTransferBytes: minTransferBytesPerSecond})
	c.crashNodes(c.c)
	c.commitAttempt(c.newAttempt(0, 1), c.a, c.b)
	c.requireCaughtUp(c.a, c.b)
	c.trimFeed(c.head)
	c.crashNodes(c.a, c.b)
	c.startNodes(c.c)
	// Each of the two copies adds one second to the timeout.
	for expectedCount := range 3 {
		c.runFor(time.Second)
		require.EqualValues(t, expectedCount, c.c.env.Probes["replica.transfer_timeout"])
	}
}
