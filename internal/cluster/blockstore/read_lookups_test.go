package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestColdIndexAnswersALargeRequestWithSeveralReaders(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.config.MaxReplayEntries = 20
	c.restartAfterPowerLoss(0)
	c.appendEpochs(100)
	c.runRounds(50)
	c.restartAfterPowerLoss(0)
	c.requireComplete()
	store := c.a.store
	var request protocol.EpochRequest
	var expected []protocol.UsedKey
	for index := 0; len(request.Keys) < 3*minPartLookups+1; index++ {
		if holder := c.committed[index%len(c.committed)]; holder.HasKey && store.hostsName(holder.Key) {
			expected = append(expected, protocol.UsedKey{Index: uint32(len(request.Keys)), Position: holder.commit.Position, Digest: holder.Digest})
			request.Keys = append(request.Keys, holder.Key)
		}
	}
	for _, expectedCount := range []int{3, 1} {
		request.ID, store.epochs.hasFastSearches = c.newID(), expectedCount == 1
		isAnswered := false
		c.expectations[request.ID] = func(answer protocol.Message) {
			isAnswered = true
			require.Equal(t, expected, answer.(*protocol.EpochReply).UsedKeys)
		}
		store.Step(laneAddress, &request)
		store.Flush()
		queue := &store.pool.queues[checkClass]
		require.Equal(t, expectedCount, queue.runningCount+len(queue.waiting))
		c.runUntil("the request has no answer", func() bool { return isAnswered })
	}
}
