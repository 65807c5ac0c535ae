package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

func TestRecordsOfMovedPartitionAreReclaimed(t *testing.T) {
	movePartition := func(c *testCluster) {
		c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"a", "b", "d"} })
	}
	scenarios := map[string]func(*testCluster){
		"while running": movePartition,
		"while down": func(c *testCluster) {
			c.crashNodes(c.c)
			movePartition(c)
			c.startNodes(c.c)
		},
		"with a crash during the sweep": func(c *testCluster) {
			movePartition(c)
			c.runFor(5 * machine.TickInterval)
			c.crashNodes(c.c)
			c.startNodes(c.c)
		},
	}
	for name, runScenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{ScrubInterval: 25 * time.Millisecond})
			var moved []*testAttempt
			for round := range 30 {
				// Node c fetches the second record, so its transfer cache refers to it.
				moved = append(moved, c.commitAttempt(c.newAttempt(0), c.a, c.b, c.c), c.commitAttempt(c.newAttempt(0), c.a, c.b))
				c.commitAttempt(c.newAttempt([]protocol.PartitionID{0, 1}[round%2:]...), c.a, c.b, c.c)
			}
			// The segment that ends with these may have too little garbage.
			for range 10 {
				c.commitAttempt(c.newAttempt(0), c.a, c.b, c.c)
				c.runFor(machine.TickInterval)
			}
			c.commitRecords(20, c.a, c.b, c.c)
			c.runFor(maxUnflushedAge + settleDuration)

			runScenario(c)
			c.requireCaughtUp(c.c, c.d)
			for index, attempt := range moved {
				require.Zero(t, c.countCopies(c.c, attempt), "record %d", index)
			}

			c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"a", "b", "c"} })
			c.requireCaughtUp(c.c)
			require.Zero(t, c.c.env.Probes["replica.record_damaged"]+c.c.env.Probes["replica.unapplied_record_damaged"])
		})
	}
}

// The catch-up needs the space that only the sweep can free.
func TestFullDiskIsSweptBeforeTheNodeHasCaughtUp(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: 25 * time.Millisecond, MinFreeBytes: 1 << 20})
	setFreeBytes := func(node *testNode, freeBytes uint64) {
		node.replica.config.FS = measuredFS{node.replica.config.FS, freeBytes}
		node.replica.writes.freeBytes = freeBytes
	}
	for _, node := range c.nodes {
		setFreeBytes(node, 1<<30)
	}
	moved := c.commitAttempt(c.newAttempt(0), c.a, c.b, c.c)
	// A sweep rewrites a segment only if a quarter of it is garbage.
	for range 10 {
		c.commitAttempt(c.newAttempt(0), c.a, c.b, c.c)
	}
	c.commitRecords(20, c.a, c.b, c.c)
	c.crashNodes(c.c)
	c.commitRecords(20, c.a, c.b)
	c.trimFeed(c.head)
	c.startNodes(c.c)
	setFreeBytes(c.c, c.config.MinFreeBytes-1)
	c.runFor(settleDuration)
	require.Equal(t, 1, c.countCopies(c.c, moved))

	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"a", "b", "d"} })
	c.runFor(maxUnflushedAge + settleDuration)
	require.False(t, c.c.replica.Status().Ready)
	require.Zero(t, c.countCopies(c.c, moved))

	setFreeBytes(c.c, 1<<30)
	c.requireCaughtUp(c.c)
}
