package blockstore

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestNodeWhoseFlushesFailStopsFetchingMissingBlocks(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.failOperation = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "/index/") {
			return syscall.EACCES
		}
		return nil
	}
	// Without reports the feed is not trimmed, so no gap stops the node.
	c.filterMessage = func(next testMessage) bool {
		_, isReport := next.message.(*protocol.ProgressReport)
		return !isReport
	}
	commitEpoch := func() {
		c.startEpoch()
		c.runUntil("the epoch does not commit", func() bool { return len(c.epochs) == 0 })
	}
	c.runUntil("the memtables do not fill", func() bool {
		commitEpoch()
		return c.a.store.indexer.index.IsFull()
	})
	head := c.head
	for range 20 {
		commitEpoch()
	}
	c.runRounds(100)
	require.LessOrEqual(t, c.a.store.getApplied(hostedPartitions), head)
	require.True(t, c.a.store.GetHealth().RefusesBlocks)
	c.failOperation, c.filterMessage = nil, nil
	c.requireComplete()
	require.False(t, c.a.store.GetHealth().RefusesBlocks)
}

func TestCopyThatAwaitsAFlushDoesNotWaitForTheAgeOfItsSpan(t *testing.T) {
	c, _ := startClusterWithEmptyNode(t)
	store := c.nodes[0].store
	c.runUntil("the copy causes no backlog", func() bool {
		return store.indexer.index.IsBacklogged() && store.groups[0].hasGap() && len(store.directory.unlogged) > 0 && c.now < store.directory.openedAt+maxSpanAge/2
	})
	store.Flush()
	require.Empty(t, store.directory.unlogged)
}

// The partitions share one budget for memtables, so the others continue only until the failing one has used it.
func TestPartitionWhoseFlushesFailStopsNoOtherFlushWithinTheBudget(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.failOperations(syscall.ENOMEM, "/index/0", errorfs.OpCreate)
	c.runUntil("no flush fails", func() bool {
		c.runLoad(1, func() {})
		return strings.Contains(c.describeProblems(), syscall.ENOMEM.Error())
	})
	index, head := c.a.store.indexer.index, c.head
	c.runUntil("the other partitions do not flush", func() bool {
		c.runLoad(1, func() {})
		return min(index.GetFlushedPosition(1), index.GetFlushedPosition(2)) > head
	})
	require.Zero(t, index.GetFlushedPosition(0))
	c.failOperation = nil
	c.appendEpochs(0)
	c.requireSelfSufficient()
}
