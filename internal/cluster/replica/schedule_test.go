package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

// stallTask starts a task that reads partition id of node, and returns a function that lets it run.
func (c *testCluster) stallTask(node *testNode, id protocol.PartitionID) (resume func()) {
	node.sendRead(id, c.head)
	node.replica.Flush()
	require.True(c.t, node.replica.partitions[id].isBusy)
	stalled := node.env.Tasks
	node.env.Tasks = nil
	return func() { node.env.Tasks = append(node.env.Tasks, stalled...) }
}

func TestStalledTaskDelaysOnlyItsPartition(t *testing.T) {
	c := startCluster(t, Config{MinBackgroundWork: 1})
	c.commitRecords(3, c.a, c.b)
	resume := c.stallTask(c.a, 0)
	c.commitRecords(20, c.a, c.b)
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 1))
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	resume()
	c.runFor(time.Second)
	require.Len(t, machinetest.TakeMessages[*protocol.LookupReply](c.a.env)[0].Message.Results[0].Events, 6)
	c.requireCaughtUp(c.a, c.b, c.c)
}

func TestRetiredPartitionKeepsItsIndexUntilItsTaskEnds(t *testing.T) {
	c := startCluster(t, Config{MinBackgroundWork: 1})
	c.commitRecords(3, c.a, c.b)
	resume := c.stallTask(c.a, 0)
	c.a.sendRead(0, c.head)
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Replicas = []protocol.NodeID{"b", "c", "d"} })
	c.runFor(lookupTimeout / 2)
	require.Len(t, c.a.replica.retired, 1)
	resume()
	c.runFor(time.Second)
	replies := machinetest.TakeMessages[*protocol.LookupReply](c.a.env)
	require.Len(t, replies[0].Message.Results[0].Events, 6)
	require.Equal(t, protocol.LookupUnavailable, replies[1].Message.Results[0].Status)
	require.Empty(t, c.a.replica.retired)
}

func TestLookupBacklogIsAnsweredInBoundedTasks(t *testing.T) {
	const taskLookupCount = maxLookupCost / lookupBaseCost
	c := startCluster(t, Config{})
	c.runFor(time.Second)
	c.a.replica.Step(gatewayAddress, &protocol.LookupBatch{Lookups: make([]protocol.Lookup, 2*taskLookupCount)})
	c.a.env.Time += maxReplyDelay
	c.a.replica.Flush()
	for range 2 {
		c.a.env.CompleteTasks()
		c.a.replica.Flush()
		require.Len(t, machinetest.TakeMessages[*protocol.LookupReply](c.a.env)[0].Message.Results, taskLookupCount)
	}
	require.Empty(t, c.a.env.Tasks)
}

func TestLookupWaitsForTheCommitsThatItsTaskCouldNotApply(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(1, c.a, c.b)
	// The uninstalled flush lets the next memtable fill up in the middle of a task.
	target := c.a.replica.partitions[0].index
	flush := target.PlanFlush(true, nil)
	c.frameLimit = c.head
	c.commitRecords(20, c.a, c.b)
	c.frameLimit = 0
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	flush.Run()
	require.NoError(t, target.InstallJob(flush))
	c.requireCaughtUp(c.a)
}

func TestLookupWaitsOnlyForTheCommitsThatItNeeds(t *testing.T) {
	const commitCount = 4 * commitSliceWork
	c := startCluster(t, Config{CoreCount: 2})
	c.commitRecords(1, c.a)
	r, appliedHead := c.a.replica, c.head
	r.partitions[0].index.SetMemoryLimits(1<<30, 0)
	c.frameLimit = c.head
	for range commitCount {
		c.commitAttempt(c.newAttempt(0), c.a)
	}
	c.frameLimit = 0
	r.Flush()
	r.Step(protocol.Address{Node: "leader"}, c.buildFrame(r.feed.main.request))
	for _, step := range []struct {
		minApplied   uint64
		pendingCount int
	}{{appliedHead, commitCount - commitCount/commitSliceDivisor}, {c.head, 0}} {
		r.Step(gatewayAddress, &protocol.LookupBatch{Lookups: []protocol.Lookup{{Kind: protocol.LookupKey, MinApplied: step.minApplied}}})
		r.tasks.startTasks(false)
		c.a.env.CompleteTasks()
		require.Zero(t, r.replies.unansweredCount)
		require.Len(t, r.partitions[0].pending, step.pendingCount)
	}
}
