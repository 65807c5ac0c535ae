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
