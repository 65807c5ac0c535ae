package blockstore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

var rareType = format.Fingerprint{Low: 12345}

// startFlushedCluster returns a cluster whose first append alone has rareType. The result counts the reads of the first node's files.
func startFlushedCluster(t *testing.T) (c *testCluster, readCounts map[string]int) {
	c, readCounts = newTestCluster(t, 1), map[string]int{}
	c.nodes[0].wrapFS = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for _, directory := range []string{"log", "index"} {
				if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/"+directory+"/") {
					readCounts[directory]++
				}
			}
			return nil
		}))
	}
	c.restartAfterPowerLoss(0)
	// Not every append commits.
	rare := new(modelAppend)
	for rare.commit.Position == 0 {
		c.editAppend = func(drawn *modelAppend) {
			if len(drawn.events) > 0 && drawn.Home < 3 {
				drawn.events[0].eventType, c.editAppend, rare = rareType, nil, drawn
			}
		}
		c.startEpoch()
		c.runUntil("the epoch does not end", func() bool { return len(c.epochs) == 0 })
	}
	c.runLoad(400, func() {})
	c.requireWholeHistory()
	return c, readCounts
}

// stepNode delivers message to the first node, and returns the background work that this starts.
func (c *testCluster) stepNode(message protocol.Message) []machinetest.Task {
	n := c.nodes[0]
	n.env.CompleteTasks()
	n.env.Sent = nil
	n.store.Step(laneAddress, message)
	n.store.epochs.answerRequests()
	n.store.reads.startReads()
	tasks := n.env.Tasks
	n.env.Tasks = nil
	return tasks
}

func TestColdLookupReadsNoFileOnTheMachineAndDelaysNoAcknowledgment(t *testing.T) {
	c, readCounts := startFlushedCluster(t)
	n, request, head := c.nodes[0], &protocol.EpochRequest{ID: c.newID()}, c.head
	for _, stored := range c.committed[:20] {
		if stored.HasKey {
			request.Keys = append(request.Keys, stored.Key)
		}
	}
	n.env.CompleteTasks()
	clear(readCounts)
	tasks := c.stepNode(request)
	require.Len(t, tasks, 1)
	require.Empty(t, readCounts)

	c.nodes[1].isIsolated = true
	c.startEpoch()
	c.runUntil("an epoch has not committed", func() bool { return len(c.epochs) == 0 })
	n.env.Tasks = append(n.env.Tasks, tasks...)
	n.env.CompleteTasks()
	n.store.Flush()
	replies := machinetest.TakeMessages[*protocol.EpochReply](n.env)
	require.Len(t, replies, 1)
	require.Len(t, replies[0].Message.UsedKeys, len(request.Keys))
	require.Equal(t, head, replies[0].Message.Covered, "the results hold for the position of their start")
}

func TestScanFromDiskMatchesTheModelAndDelaysNoOther(t *testing.T) {
	c, readCounts := startFlushedCluster(t)
	n := c.nodes[0]
	for range 200 {
		request := protocol.EventRequest{
			After: c.random.Uint64N(c.head / 2), Through: c.head/2 + c.random.Uint64N(c.head/2), IsBackward: c.random.IntN(2) == 0,
			MaxEvents: c.random.Uint32N(12), MaxBytes: c.random.Uint32N(4) * 1000, Tags: []format.Fingerprint{c.drawTag(3)},
		}
		if other := c.drawTag(partitionCount); other != request.Tags[0] && c.random.IntN(2) == 0 {
			request.Tags = append(request.Tags, other)
		}
		n.env.CompleteTasks()
		clear(readCounts)
		c.startRead(0, request)
		sent := c.network[len(c.network)-1].message
		c.network = c.network[:len(c.network)-1]
		stalledTasks := c.stepNode(sent)
		require.Empty(t, readCounts, "the machine has read a file")
		early := n.env.Sent

		require.Empty(t, c.stepNode(&protocol.EpochRequest{ID: c.newID()}))
		n.store.Flush()
		require.Len(t, machinetest.TakeMessages[*protocol.EpochReply](n.env), 1)

		n.env.Tasks, n.env.Sent = append(n.env.Tasks, stalledTasks...), append(n.env.Sent, early...)
		answeredCount, id := c.answeredCount, sent.(*protocol.EventRequest).ID
		c.runUntil("the scan has no answer", func() bool { return c.expectations[id] == nil })
		require.Equal(t, answeredCount+1, c.answeredCount)
	}
}

func TestReadOfARareTypeVisitsOnlyItsEvents(t *testing.T) {
	c, readCounts := startFlushedCluster(t)
	n := c.nodes[0]
	for _, isBackward := range []bool{false, true} {
		n.env.Tasks = c.stepNode(&protocol.EventRequest{Through: c.head, Homes: hostedPartitions, Types: []format.Fingerprint{rareType}, IsBackward: isBackward})
		clear(readCounts)
		n.env.CompleteTasks()
		reply := machinetest.TakeMessages[*protocol.EventReply](n.env)[0].Message
		require.True(t, reply.Status == protocol.LookupComplete && len(reply.Events) == 1 && !reply.IsLongRead)
		require.LessOrEqual(t, readCounts["log"], 2)
	}
	require.Empty(t, c.stepNode(&protocol.EpochRequest{Homes: hostedPartitions, Totals: []protocol.TotalLookup{{TypeCount: 1}}, Names: []format.Fingerprint{{Low: 54321}}}), "an absent type needs no file")

	n.env.Tasks = c.stepNode(&protocol.EventRequest{Through: c.head, Homes: hostedPartitions})
	n.env.CompleteTasks()
	require.True(t, machinetest.TakeMessages[*protocol.EventReply](n.env)[0].Message.IsLongRead)
}

func TestLongTasksWaitBehindSmallerOnesAndDelayNoOtherClass(t *testing.T) {
	env := machinetest.NewEnvironment(protocol.Address{}, 1)
	pool := readPool{node: &node{env: env, config: Config{CoreCount: 1}}}
	var finished []string
	addTask := func(name string, class readClass, work int) {
		pool.addTask(class, readTask{receivedAt: env.Time, work: work, run: func() {}, finish: func(hasRun bool) {
			if !hasRun {
				name += " refused"
			}
			finished = append(finished, name)
		}})
	}
	addTask("running", longClass, maxTaskWork)
	addTask("expired", longClass, maxTaskWork)
	env.Time = lookupTimeout / 4
	addTask("old", longClass, maxTaskWork)
	env.Time = lookupTimeout
	addTask("recent", longClass, maxTaskWork)
	addTask("small", longClass, 200)
	addTask("short", shortClass, 1)
	require.Len(t, env.Tasks, 2)
	env.CompleteTasks()
	require.Equal(t, []string{"running", "expired refused", "short", "old", "small", "recent"}, finished)

	for finished = nil; finished == nil; {
		addTask("excess", longClass, maxTaskWork)
	}
	require.Len(t, pool.queues[longClass].waiting, maxWaitingWork/maxTaskWork)
}

func TestExpensiveSearchContinuesInTheLongQueue(t *testing.T) {
	const eventCount = 50_000
	index, err := entryindex.Open(entryindex.Config{FS: vfs.NewMem(), PartitionCount: 1})
	require.NoError(t, err)
	defer index.Close()
	events := make([]entryindex.Event, eventCount)
	for number := range events {
		events[number].Position = uint64(number + 1)
	}
	index.Apply([]uint64{1}, nil, events, eventCount)
	reader, totals := index.OpenReader(), make([]entryindex.PartialTotal, 1)
	reader.AddTotals([]entryindex.Query{{Tags: []format.Fingerprint{entryindex.GetHomeTag(0)}, MayDecline: true}}, eventCount, totals)

	env := machinetest.NewEnvironment(protocol.Address{}, 1)
	pool, afterRunCount := readPool{node: &node{env: env, config: Config{CoreCount: 1}}}, 0
	pool.queues[longClass].runningCount = 1
	pool.addSearch(checkClass, 0, reader, func() { afterRunCount++ }, func(hasRun bool) {
		require.True(t, hasRun)
		require.NoError(t, reader.Close())
	})
	env.CompleteTasks()
	require.Zero(t, pool.queues[checkClass].runningCount+afterRunCount)
	pool.queues[longClass].runningCount = 0
	pool.startTasks(longClass)
	env.CompleteTasks()
	require.Equal(t, 1, afterRunCount)
	require.Equal(t, uint64(eventCount), totals[0].Total.Count)
}

func TestReadsOfAPartitionThatLeavesGetRightAnswersOrRefusals(t *testing.T) {
	c := newFaultCluster(t, 1, 3)
	c.fillStore()
	c.a.isDiskStalled = true
	for range 20 {
		c.startRead(0, protocol.EventRequest{Through: c.head, Tags: []format.Fingerprint{c.drawTag(1)}})
		c.startRead(0, protocol.EventRequest{Through: c.head, Homes: protocol.PartitionSet{1}})
	}
	c.runRounds(10)
	for _, class := range []readClass{shortClass, longClass} {
		require.Positive(t, c.a.store.pool.queues[class].runningCount)
	}
	c.dropPartitions(0)
	c.runRounds(10)
	c.a.isDiskStalled = false
	c.runUntil("a read has no answer", func() bool { return len(c.expectations) == 0 })
	c.runUntil("the index of the partition remains", func() bool { return len(c.readFiles(c.a, "index/0")) == 0 })
	require.Empty(t, c.describeProblems())
	c.requireNoDamageProbes()
}
