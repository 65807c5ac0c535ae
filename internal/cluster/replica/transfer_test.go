package replica

import (
	"testing"
	"time"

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

func TestMoveIsPacedOnlyUnderLoadAndOvertakesTheHead(t *testing.T) {
	const bytesPerPosition, positionsPerCopy = 256, 4096
	learner := &partition{trimmed: 1, transfer: transferState{lastCopy: copySize{bytesPerPosition * positionsPerCopy, positionsPerCopy}}}
	r := &Replica{hosted: []*partition{learner}}
	// countRequests offers one copy per millisecond for one second.
	countRequests := func(commitsPerSecond uint64) (copyCount int) {
		for range 1000 {
			r.now, r.feed.head = r.now+time.Millisecond, r.feed.head+commitsPerSecond/1000
			if r.copyPacer.sampleLoad(r.now, r.feed.head); r.admitCopy(learner) {
				copyCount++
			}
		}
		return copyCount
	}
	require.Equal(t, 1000, countRequests(0))
	for _, commitsPerSecond := range []uint64{10_000, 300_000} {
		countRequests(commitsPerSecond)
		gainedBytes := (countRequests(commitsPerSecond)*positionsPerCopy - int(commitsPerSecond)) * bytesPerPosition
		require.InEpsilon(t, pacedBytesPerSecond, gainedBytes, 0.05)
	}
}
