package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

const (
	readsPerSlice = sliceWork / (2 * protocol.ShortLookupWork)
	longReadCount = 4 * readsPerSlice
)

// startLongReads returns a cluster whose node a has received longReadCount long reads.
func startLongReads(t *testing.T) *testCluster {
	c := startCluster(t, Config{CoreCount: 2})
	for range protocol.ShortLookupWork {
		c.commitAttempt(c.newAttempt(0), c.a, c.b)
	}
	c.requireCaughtUp(c.a)
	for range longReadCount {
		c.a.sendRead(0, c.head)
	}
	return c
}

// runStep completes the running tasks of n, and returns the results that follow.
func (n *testNode) runStep() (results []protocol.LookupResult) {
	n.env.CompleteTasks()
	n.replica.Flush()
	for _, sent := range machinetest.TakeMessages[*protocol.LookupReply](n.env) {
		results = append(results, sent.Message.Results...)
	}
	return results
}

func TestLongLookupsRunOneSliceAtATimeBehindShortOnes(t *testing.T) {
	c := startLongReads(t)
	var eventCounts []int
	for step := 0; len(eventCounts) <= longReadCount; step++ {
		require.Less(t, step, 1000)
		for _, result := range c.a.runStep() {
			if eventCounts = append(eventCounts, len(result.Events)); len(eventCounts) == 1 {
				c.a.replica.Step(gatewayAddress, &protocol.LookupBatch{Lookups: []protocol.Lookup{{Kind: protocol.LookupKey}}})
			}
		}
		require.LessOrEqual(t, c.a.replica.scans.taskCount, readsPerSlice)
	}
	require.Contains(t, eventCounts[:2*readsPerSlice], 0, "the key lookup passes the waiting reads")
	require.Equal(t, 2*protocol.ShortLookupWork, eventCounts[longReadCount])
	require.Zero(t, c.a.replica.scans.longLookups.runningWork)
}

func TestLongLookupsOfARetiredPartitionAreAnswered(t *testing.T) {
	c := startLongReads(t)
	for len(c.a.replica.scans.longLookups.waiting) == 0 {
		require.Zero(t, len(c.a.runStep()))
	}
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"b", "c", "d"} })
	c.runFor(settleDuration)
	require.Zero(t, c.a.replica.replies.unansweredCount)
	require.Zero(t, c.a.replica.scans.longLookups.runningWork)
}

func TestSmallLongLookupPassesOnlyRecentSlices(t *testing.T) {
	var q longLookupQueue
	old, recent := &replyBuilder{}, &replyBuilder{receivedAt: lookupTimeout / 2}
	lookups := []waitingLookup{{reply: old, longWork: sliceWork}, {reply: recent, longWork: sliceWork}, {reply: recent, longWork: minScanWork}}
	for _, lookup := range lookups {
		q.addLookup(lookup)
	}
	require.Equal(t, []waitingLookup{lookups[0], lookups[2], lookups[1]}, q.waiting)
}
