package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

func TestOldOrEmptyDiskCopiesTrimmedCommitsBeforeServing(t *testing.T) {
	for _, name := range []string{"old", "empty"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{MaxTransferBytes: 2000})
			c.commitRecords(30, c.a, c.b)
			replacement := map[string]*vfs.MemFS{"old": c.a.disk.CrashClone(vfs.CrashCloneCfg{}), "empty": vfs.NewCrashableMem()}[name]
			c.commitRecords(30, c.a, c.b)
			c.trimFeed(c.head)
			c.crashNodes(c.a, c.b, c.c)
			c.a.disk = replacement
			c.startNodes(c.a)
			c.runFor(time.Second)
			require.Empty(t, c.prepareAttempt(c.newAttempt(0), c.a).Ready)
			require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))

			c.startNodes(c.b, c.c)
			c.requireCaughtUp(c.a, c.b, c.c)
			require.Equal(t, 1, c.countCopies(c.a, c.commits[45]))
			require.Zero(t, c.b.env.Probes["replica.copy_requested"])
		})
	}
}

func TestCopyKeepsAcknowledgedPrepares(t *testing.T) {
	c := startCluster(t, Config{})
	c.crashNodes(c.a)
	c.commitRecords(20, c.b, c.c)
	c.trimFeed(c.head)
	c.startNodes(c.a)
	attempt := c.newAttempt(0, 1)
	c.prepareAttempt(attempt, c.a)
	c.requireCaughtUp(c.a)
	require.Positive(t, c.a.env.Probes["replica.copy_requested"])
	c.commitAttempt(attempt)
	c.requireCaughtUp(c.a, c.b, c.c)
}

func TestRecoveringReplicasServeEachOtherAfterTotalPowerLoss(t *testing.T) {
	c := startCluster(t, Config{})
	var attempts []*testAttempt
	for _, pair := range [][]*testNode{{c.a, c.b}, {c.b, c.c}, {c.a, c.c}} {
		attempts = append(attempts, c.newAttempt(0, 1))
		for _, node := range pair {
			c.prepareAttempt(attempts[len(attempts)-1], node)
		}
	}
	for _, attempt := range attempts {
		c.commitAttempt(attempt)
	}
	c.crashNodes(c.a, c.b, c.c)
	c.leases = nil
	c.startNodes(c.a, c.b, c.c)
	c.requireCaughtUp(c.a, c.b, c.c)
}

func TestInDoubtRecordSurvivesCheckpointAndCompaction(t *testing.T) {
	c := startCluster(t, Config{})
	inDoubt := c.newAttempt(0)
	c.prepareAttempt(inDoubt, c.a)
	for range 100 {
		c.commitAttempt(c.newAttempt(0, 1), c.a, c.b)
		c.runFor(3 * machine.TickInterval)
	}
	require.Positive(t, c.a.env.Probes["replica.segment_compacted"])
	c.crashNodes(c.a, c.b, c.c)
	c.commitAttempt(inDoubt)
	c.startNodes(c.a)
	c.requireCaughtUp(c.a)
}

func TestForeignOrDivergentDirectoryStopsNode(t *testing.T) {
	for expected, change := range map[string]func(*testCluster){
		"belongs to another cluster": func(c *testCluster) { c.clusterMap.ClusterID++ },
		"history diverges":           func(c *testCluster) { c.head = 0 },
	} {
		c := startCluster(t, Config{})
		c.commitRecords(1, c.a, c.b)
		c.crashNodes(c.a)
		change(c)
		c.startNodes(c.a)
		require.ErrorContains(t, c.a.env.Failure, expected)
	}
}

func TestMoveCopiesToLearnerAndReleasesOutgoingReplica(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(30, c.a, c.b)
	c.trimFeed(c.head - 10)
	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner, next.Partitions[0].Source = "d", "a" })
	c.commitRecords(5, c.a, c.b)
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.d, 0))
	require.Empty(t, c.prepareAttempt(c.newAttempt(0), c.d).Ready)

	// Only the outgoing replica can supply the last record before the swap.
	c.commitAttempt(c.newAttempt(0), c.a, c.b)
	c.crashNodes(c.b, c.c)
	c.changeMap(func(next *protocol.ClusterMap) {
		next.Partitions[0] = protocol.Partition{Replicas: []protocol.NodeID{"d", "b", "c"}, Outgoing: "a", SwapPosition: c.head}
	})
	require.Empty(t, c.prepareAttempt(c.newAttempt(0), c.d).Ready)
	require.Equal(t, protocol.PartitionSet{0b10}, c.prepareAttempt(c.newAttempt(0), c.a).Ready)
	c.requireCaughtUp(c.d)
	require.Equal(t, protocol.PartitionSet{0b01}, c.prepareAttempt(c.newAttempt(0), c.d).Ready)

	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Outgoing = "" })
	c.runFor(time.Second)
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	names, err := c.a.disk.List(c.a.replica.directory)
	require.NoError(t, err)
	require.NotContains(t, names, getIndexName(0))

	c.changeMap(func(next *protocol.ClusterMap) { next.Partitions[0].Learner = "a" })
	c.requireCaughtUp(c.a)
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 0))
}

// appendToMajority offers a record to random nodes, and commits it if two acknowledgments count.
func (c *testCluster) appendToMajority() {
	attempt := c.newAttempt([][]protocol.PartitionID{{0}, {1}, {0, 1}}[c.random.IntN(3)]...)
	acknowledgmentCount := 0
	for _, node := range c.nodes[:3] {
		if node.replica == nil || node.isDiskStalled || c.random.IntN(5) == 0 {
			continue
		}
		// A write that a stall left outstanding has to finish first.
		node.env.CompleteTasks()
		ready := c.prepareAttempt(attempt, node).Ready
		if !slices.ContainsFunc(attempt.partitions, func(id protocol.PartitionID) bool { return !ready.Contains(id) }) {
			acknowledgmentCount++
		}
	}
	if acknowledgmentCount >= 2 {
		c.commitAttempt(attempt)
	}
	c.fenceAttempts()
}

func (c *testCluster) trimFeedAtMajority() {
	var positions [3]uint64
	for index, node := range c.nodes[:3] {
		if node.replica != nil {
			positions[index] = min(node.replica.partitions[0].durable, node.replica.partitions[1].durable)
		}
	}
	slices.Sort(positions[:])
	c.trimFeed(positions[1])
}

func TestRandomCrashesAndStallsLoseNothing(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startCluster(t, Config{MaxPendingCommits: 6, MaxTransferBytes: 1000})
			c.random = rand.New(rand.NewPCG(seed, 3))
			for range 600 {
				c.appendToMajority()
				c.runFor(time.Duration(c.random.IntN(5)) * machine.TickInterval)
				c.trimFeedAtMajority()
				switch node, choice := c.nodes[c.random.IntN(3)], c.random.IntN(100); {
				case node.replica == nil && choice < 20:
					c.startNodes(node)
				case node.replica != nil && choice < 4:
					c.crashNodes(node)
				case choice < 40:
					node.isDiskStalled = choice < 8
				}
			}
			c.crashNodes(c.nodes...)
			c.startNodes(c.nodes...)
			require.NotEmpty(t, c.commits)
			c.requireCaughtUp(c.a, c.b, c.c)
		})
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add(protocol.Encode(nil, &checkpoint{replayFrom: 9, applied: appliedBatch{{partition: 3, through: 5}}, pinned: make([]pinnedRecord, 2)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second checkpoint
		if protocol.Decode(data, &first) == nil {
			require.NoError(t, protocol.Decode(protocol.Encode(nil, &first), &second))
			require.Equal(t, first, second)
		}
	})
}

func TestRunningNodeStopsWhenTheSequencerLostItsCommits(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(2, c.a, c.b)
	c.requireCaughtUp(c.a)
	c.a.replica.Step(protocol.Address{}, &protocol.HeadReply{ID: 1, Head: 1})
	require.NoError(t, c.a.env.Failure, "a delayed reply to an earlier poll")
	c.a.replica.Step(protocol.Address{}, &protocol.HeadReply{ID: c.head, Head: c.head - 1})
	require.ErrorContains(t, c.a.env.Failure, "history diverges")
}

func TestStartWaitsOnceForTheUnreadableRecordsOfOneBatch(t *testing.T) {
	c := startCluster(t, Config{})
	attempt := c.newAttempt(0, 1)
	c.prepareAttempt(attempt, c.a)
	// The applied batch is in a later segment than its record.
	c.restartNodes(c.a)
	c.commitAttempt(attempt, c.b, c.c)
	c.runFor(settleDuration)
	c.crashNodes(c.a)
	var sleptDuration atomic.Int64
	c.config.Sleep = func(duration time.Duration) { sleptDuration.Add(int64(duration)) }
	c.a.injectFault = failReadsOfSuffix(c.listPaths(c.a, "log")[0], func() bool { return true })
	c.startNodes(c.a)
	require.Positive(t, c.a.env.Probes["replica.replay_record_damaged"])
	require.Equal(t, deviceFailureTimeout, time.Duration(sleptDuration.Load()))
}
