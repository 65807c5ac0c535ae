package blockstore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

func (c *faultCluster) restartWithoutIndex() {
	c.replaceFile(c.a, c.a.store.getPath("index"), nil)
	c.restartAfterPowerLoss(0)
	require.NotNil(c.t, c.a.store.indexer.lagging)
}

func TestReindexingUsesEachCore(t *testing.T) {
	for _, coreCount := range []int{1, 2, 8} {
		c := newFaultCluster(t, 1, 3)
		c.config.CoreCount, c.config.Index.MemoryBytes = coreCount, 64<<20
		c.restartAfterPowerLoss(0)
		c.editAppend = func(drawn *modelAppend) {
			for index := range drawn.events {
				drawn.events[index].payload = drawn.events[index].payload[:1]
			}
			drawn.events = slices.Repeat(drawn.events, 40)
			drawn.EventCount = len(drawn.events)
		}
		c.appendEpochs(100)
		c.restartWithoutIndex()
		maxRunningCount := 0
		c.runUntil("the index lags", func() bool {
			maxRunningCount = max(maxRunningCount, c.a.store.reindexer.runningCount)
			return c.a.store.indexer.lagging == nil
		})
		require.Equal(t, min(coreCount, maxConcurrentSteps), maxRunningCount)
		c.waitUntilCurrent()
		// The model of totals does not cover tags that are this common.
		c.expectOnlyAnswers()
		for range 10 {
			c.startRead(0, protocol.EventRequest{Through: c.head, Tags: []format.Fingerprint{c.drawTag(3)}})
		}
		c.runUntil("a read has no answer", func() bool { return len(c.expectations) == 0 })
	}
}

func TestConcurrentReindexStepsMayStartInsideAppends(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newFaultCluster(t, seed, 3)
			c.appendEpochs(60)
			c.restartWithoutIndex()
			c.runUntil("the index lags", func() bool {
				c.a.store.reindexer.stepLength = 1 + c.random.Uint64N(12)
				return c.a.store.indexer.lagging == nil
			})
			c.requireComplete()
		})
	}
}

func TestRestartsStoreNoTagListAgain(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.config.Index.MemoryBytes = 64 << 20
	c.restartAfterPowerLoss(0)
	c.editAppend = func(drawn *modelAppend) {
		for index := range drawn.events {
			for range 8 {
				drawn.events[index].tags = append(drawn.events[index].tags, format.Fingerprint{Low: c.random.Uint64()})
			}
		}
	}
	c.appendEpochs(60)
	c.runRounds(200)
	var listBytes []uint64
	for range 3 {
		c.restartAfterPowerLoss(0)
		c.runUntil("the index lags", func() bool { return c.a.store.indexer.lagging == nil })
		// The shard of the tag lists follows those of the partitions.
		index := c.a.store.indexer.index
		listCount := index.GetAppliedPosition(partitionCount)
		index.RequestFlushThrough(partitionCount, listCount)
		c.runUntil("the tag lists are not flushed", func() bool { return index.GetFlushedPosition(partitionCount) == listCount })
		listBytes = append(listBytes, index.GetPartitionBytes(partitionCount))
	}
	require.Less(t, listBytes[2], listBytes[0]*11/10)
}

func TestPartitionThatLeavesDuringItsFirstReindexStepKeepsNoEntries(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.appendEpochs(20)
	c.restartWithoutIndex()
	c.a.store.Flush()
	require.Positive(t, c.a.store.reindexer.runningCount)
	c.removeReplica(2)
	c.runUntil("the index lags", func() bool { return c.a.store.indexer.lagging == nil })
	require.Zero(t, c.a.store.indexer.index.GetAppliedPosition(2))
	c.requireComplete()
}
