package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

const keyPartition, tagPartition protocol.PartitionID = 0, 1

// splitAttempt holds the split record and the key entry of one attempt.
type splitAttempt struct {
	events, key *testAttempt
	fields      protocol.KeyEntryFields
}

func (c *testCluster) newSplitAttempt() *splitAttempt {
	attempt := c.newAttempt(keyPartition, tagPartition)
	original, err := attempt.record.Open()
	require.NoError(c.t, err)
	event := dcb.Event{Type: "Tested", Tags: []string{getTag(tagPartition)}, Data: attempt.data}
	receipt := dcb.Receipt{CommandHash: c.sequence}
	attempt.record = protocol.EncodeSplittableRecord(original.Key, []dcb.Event{event, event}, receipt).Split(tagPartition)
	summary, err := attempt.record.Summarize(testHasher)
	require.NoError(c.t, err)
	fields := protocol.KeyEntryFields{Key: testHasher.HashKey(original.Key), Digest: summary.ContentDigest, RecordSummary: *summary}
	return &splitAttempt{events: attempt, key: &testAttempt{commit: attempt.commit, record: fields.Encode()}, fields: fields}
}

func (c *testCluster) prepareOnNodes(attempt *testAttempt, nodes ...*testNode) {
	for _, node := range nodes {
		require.Equal(c.t, protocol.PrepareStored, c.prepareAttempt(attempt, node).Status)
	}
}

// commitSplitRecords alternates the order in which nodes receive the two kinds.
func (c *testCluster) commitSplitRecords(count int, nodes ...*testNode) (attempts []*splitAttempt) {
	for index := range count {
		attempt := c.newSplitAttempt()
		parts := []*testAttempt{attempt.key, attempt.events}
		c.prepareOnNodes(parts[index%2], nodes...)
		c.prepareOnNodes(parts[1-index%2], nodes...)
		c.commitAttempt(attempt.events)
		c.fenceAttempts()
		c.runFor(machine.TickInterval)
		attempts = append(attempts, attempt)
	}
	return attempts
}

func (c *testCluster) executeLookup(node *testNode, lookup protocol.Lookup) protocol.LookupResult {
	lookup.MinApplied = c.head
	node.replica.Step(gatewayAddress, &protocol.LookupBatch{Lookups: []protocol.Lookup{lookup}})
	c.runFor(3 * machine.TickInterval)
	replies := machinetest.TakeMessages[*protocol.LookupReply](node.env)
	require.Len(c.t, replies, 1)
	return replies[0].Message.Results[0]
}

// requireSplitContent checks that each partition of node holds its own kind of attempts, and answers from it.
func (c *testCluster) requireSplitContent(node *testNode, attempts ...*splitAttempt) {
	c.t.Helper()
	c.runFor(settleDuration)
	require.Equal(c.t, protocol.LookupComplete, c.readPartition(node, tagPartition))
	require.EqualValues(c.t, c.head, c.executeLookup(node, protocol.Lookup{Kind: protocol.LookupTotal, Partition: tagPartition}).Total.Count)
	if node.replica.findPartition(keyPartition) == nil {
		return
	}
	require.Zero(c.t, c.executeLookup(node, protocol.Lookup{Kind: protocol.LookupTotal, Partition: keyPartition}).Total.Count)
	for _, attempt := range attempts {
		position := attempt.events.commit.Position
		found := c.executeLookup(node, protocol.Lookup{Kind: protocol.LookupKey, Partition: keyPartition, Key: attempt.fields.Key})
		require.Equal(c.t, []uint64{position, attempt.fields.Digest}, []uint64{found.Position, found.Digest})
		found = c.executeLookup(node, protocol.Lookup{Kind: protocol.LookupRecords, Summarizes: true, Partition: keyPartition, After: position - 1, Through: position})
		require.Equal(c.t, &attempt.fields.RecordSummary, found.Summary)
	}
}

func TestNodeWithOneKindFetchesTheOther(t *testing.T) {
	c := startCluster(t, Config{})
	var attempts []*splitAttempt
	for range 5 {
		attempt := c.newSplitAttempt()
		c.prepareOnNodes(attempt.key, c.a, c.b)
		c.commitAttempt(attempt.events, c.a, c.c)
		attempts = append(attempts, attempt)
	}
	for _, node := range []*testNode{c.a, c.b, c.c} {
		c.requireSplitContent(node, attempts...)
	}
}

func TestNodeWithNeitherKindFetchesBoth(t *testing.T) {
	c := startCluster(t, Config{})
	c.requireSplitContent(c.c, c.commitSplitRecords(10, c.a, c.b)...)
}

func TestPeerNeverServesTheOtherKind(t *testing.T) {
	c := startCluster(t, Config{})
	attempt := c.newSplitAttempt()
	c.prepareOnNodes(attempt.key, c.a, c.b)
	c.commitAttempt(attempt.events, c.a)
	c.crashNodes(c.a)
	c.runFor(settleDuration)
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.b, tagPartition))
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.c, tagPartition))
	c.startNodes(c.a)
	c.requireSplitContent(c.c, attempt)
}

func TestCopyBringsBothKindsOnce(t *testing.T) {
	// The small limit ends a reply at its first record.
	for _, transferBytes := range []int{1, 0} {
		c := startCluster(t, Config{MaxTransferBytes: transferBytes})
		c.crashNodes(c.c)
		attempts := c.commitSplitRecords(20, c.a, c.b)
		c.runFor(settleDuration)
		c.trimFeed(c.head)
		c.startNodes(c.c)
		c.requireSplitContent(c.c, attempts...)
		require.Zero(t, c.c.env.Probes["replica.copy_refused"]+c.c.env.Probes["replica.fetch_requested"])
		for _, attempt := range attempts {
			require.Equal(t, []int{1, 1}, []int{c.countCopies(c.c, attempt.key), c.countCopies(c.c, attempt.events)})
		}
	}
}

func TestBothKindsSurviveRestartBelowTheCheckpoint(t *testing.T) {
	c := startCluster(t, Config{})
	pinned := c.newSplitAttempt()
	c.prepareOnNodes(pinned.key, c.a)
	c.prepareOnNodes(pinned.events, c.a)
	earlier := c.newSplitAttempt()
	c.prepareOnNodes(earlier.key, c.a)
	c.commitAttempt(earlier.events, c.a)
	c.runFor(maxUnflushedAge + settleDuration)
	require.Greater(t, c.a.replica.checkpoints.replayFrom, c.a.replica.records.prepared.findRecord(pinned.events.commit.Attempt, tagPartition).address)
	c.crashNodes(c.a, c.b, c.c)
	c.commitAttempt(pinned.events)
	c.startNodes(c.a)
	c.requireSplitContent(c.a, earlier, pinned)
}

func TestDamagedKeyEntryIsRepaired(t *testing.T) {
	c := startCluster(t, Config{})
	attempts := c.commitSplitRecords(10, c.a, c.b, c.c)
	c.runFor(settleDuration)
	c.flipBit(c.a, "log", func(content []byte) int { return bytes.Index(content, attempts[3].key.record[5:15]) })
	c.requireSplitContent(c.a, attempts...)
	require.Positive(t, c.a.env.Probes["replica.record_repaired"])
	require.Equal(t, 1, c.countCopies(c.a, attempts[3].key))
}

func TestEachKindBelongsOnlyToItsOwnPartition(t *testing.T) {
	attempt := startCluster(t, Config{}).newSplitAttempt()
	for _, moved := range []protocol.PartitionID{keyPartition, tagPartition} {
		isHosted := newMembershipTest(testHasher, protocol.PartitionSet{1 << (1 - moved)})
		for id, record := range []protocol.Record{keyPartition: attempt.key.record, tagPartition: attempt.events.record} {
			isKept, err := isHosted(record)
			require.NoError(t, err)
			require.Equal(t, protocol.PartitionID(id) != moved, isKept)
		}
	}
}
