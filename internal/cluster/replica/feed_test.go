package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestLookupWaitsForMinAppliedUntilTimeout(t *testing.T) {
	c := startCluster(t, Config{})
	c.a.sendRead(0, 2)
	c.a.sendRead(0, 4)
	c.runFor(lookupTimeout / 2)
	require.Empty(t, machinetest.TakeMessages[*protocol.LookupReply](c.a.env))

	// The commit belongs to the other partition: an idle one advances too.
	c.commitAttempt(c.newAttempt(1), c.a, c.b)
	c.runFor(lookupTimeout)
	replies := machinetest.TakeMessages[*protocol.LookupReply](c.a.env)
	require.Len(t, replies, 2)
	require.Equal(t, protocol.LookupComplete, replies[0].Message.Results[0].Status)
	require.Equal(t, protocol.LookupUnavailable, replies[1].Message.Results[0].Status)
	require.Zero(t, c.a.replica.replies.unansweredCount)
}

func TestFeedLeavesSilentLeaderAndReturns(t *testing.T) {
	c := startCluster(t, Config{})
	c.silentVoter = "leader"
	c.commitAttempt(c.newAttempt(0), c.a, c.b)
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 0))

	c.silentVoter = ""
	c.runFor(2 * avoidDuration)
	require.EqualValues(t, "leader", c.a.replica.feed.source)
}

func TestMissedRecordIsFetchedAndLoggedOnce(t *testing.T) {
	c := startCluster(t, Config{})
	whilePrepared := c.commitAttempt(c.newAttempt(0, 1), c.a, c.b)
	c.requireCaughtUp(c.c)
	require.Equal(t, 1, c.countCopies(c.c, whilePrepared))

	// After the fence only the peers' indexes locate the record.
	c.crashNodes(c.c)
	c.commitRecords(1, c.a, c.b)
	c.crashNodes(c.a)
	c.startNodes(c.c)
	c.requireCaughtUp(c.c)
	require.Equal(t, 1, c.countCopies(c.c, c.commits[1]))
}

func TestStuckPartitionStaysBoundedAndKeepsAcknowledgedRecords(t *testing.T) {
	const maxPendingCommits = 4
	c := startCluster(t, Config{MaxPendingCommits: maxPendingCommits})
	c.crashNodes(c.b)
	// Only a acknowledges these, as if the disk of the other acknowledger was lost.
	var acknowledged []*testAttempt
	for range 3 * maxPendingCommits {
		acknowledged = append(acknowledged, c.newAttempt(0))
		require.True(t, c.prepareAttempt(acknowledged[len(acknowledged)-1], c.a).Ready.Contains(0))
	}
	c.commitAttempt(c.newAttempt(0), c.c)
	c.crashNodes(c.c)
	for _, attempt := range acknowledged {
		c.commitAttempt(attempt)
		c.runFor(2 * machine.TickInterval)
	}
	for range 200 {
		c.commitAttempt(c.newAttempt(1), c.a)
		require.Equal(t, protocol.PartitionSet{0b10}, c.prepareAttempt(c.newAttempt(0), c.a).Ready)
		c.fenceAttempts()
		c.runFor(4 * machine.TickInterval)
	}
	c.runFor(2 * time.Second)
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	require.Equal(t, protocol.LookupComplete, c.readPartition(c.a, 1))
	require.Len(t, c.a.replica.partitions[0].pending, maxPendingCommits)
	require.Zero(t, c.a.replica.Status().InDoubtCount)
	require.Contains(t, c.a.replica.Status().Problems[0].Description, "partitions [0] need records")
	require.Positive(t, c.a.env.Probes["replica.segment_compacted"])

	c.crashNodes(c.a)
	c.startNodes(c.a)
	c.runFor(settleDuration)
	c.startNodes(c.b, c.c)
	c.runFor(settleDuration)
	c.requireCaughtUp(c.a, c.b, c.c)
}

func TestProgressIsReportedOnlyOnceDurable(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitAttempt(c.newAttempt(0), c.a, c.b)
	for _, expected := range []uint64{0, c.head} {
		c.a.isDiskStalled = expected == 0
		c.runFor(2 * progressInterval)
		reports := machinetest.TakeMessages[*protocol.ProgressReport](c.a.env)
		reported := reports[len(reports)-1].Message.Partitions
		require.Equal(t, []protocol.PartitionProgress{{Partition: 0, Durable: expected, Bytes: reported[0].Bytes, CopyBytes: reported[0].CopyBytes}, {Partition: 1, Durable: expected}}, reported)
	}
}

func TestScanFromDiskMatchesLookupAndDelaysNoOther(t *testing.T) {
	c := startCluster(t, Config{})
	for index := range 90 {
		c.commitAttempt(c.newAttempt([]protocol.PartitionID{0, 1}[:1+index%2]...), c.a, c.b)
	}
	c.runFor(time.Second)
	c.a.isDiskStalled = true
	tags := []protocol.Fingerprint{testHasher.HashTag(getTag(0)), testHasher.HashTag(getTag(1))}
	for range 200 {
		lookup := protocol.Lookup{
			ID: 1, Kind: protocol.LookupTotal + protocol.LookupKind(c.random.IntN(3)), Item: protocol.Item{Tags: tags},
			After: c.random.Uint64N(20), Through: 20 + c.random.Uint64N(20),
			MaxEvents: c.random.Uint32N(12), MaxBytes: c.random.Uint32N(4) * 1000,
		}
		if lookup.Kind != protocol.LookupTotal {
			lookup.Item.Tags = tags[:1+c.random.IntN(2)]
		}
		expected, err := c.a.replica.partitions[0].index.ExecuteLookup(&lookup, c.head, c.a.replica.log.Read)
		require.NoError(t, err)

		c.a.replica.Step(gatewayAddress, &protocol.LookupBatch{Lookups: []protocol.Lookup{lookup, {ID: 2, Kind: protocol.LookupKey}}})
		c.runNode(c.a)
		require.EqualValues(t, 2, machinetest.TakeMessages[*protocol.LookupReply](c.a.env)[0].Message.Results[0].ID)
		c.a.env.CompleteTasks()
		c.runNode(c.a)
		require.Equal(t, []protocol.LookupResult{expected}, machinetest.TakeMessages[*protocol.LookupReply](c.a.env)[0].Message.Results)
	}
}
