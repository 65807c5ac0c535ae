package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestDamagedRecordIsNotServedAndIsRepairedWithoutRebuild(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	c.commitRecords(60, c.a, c.b, c.c)
	c.damageRecord(c.a, c.commits[3])
	require.Equal(t, protocol.LookupUnavailable, c.readPartition(c.a, 0))
	c.requireCaughtUp(c.a)
	require.Equal(t, 1, c.countCopies(c.a, c.commits[3]))
	require.Zero(t, c.a.env.Probes["replica.partition_rebuilt"])
}

func TestScrubRepairsDifferentDamageOnEveryReplica(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(60, c.a, c.b, c.c)
	for index, node := range c.nodes[:3] {
		c.damageRecord(node, c.commits[index])
		c.damageRecord(node, c.commits[(index+1)%3])
	}
	c.runFor(settleDuration)
	for _, node := range c.nodes[:3] {
		for _, attempt := range c.commits[:3] {
			require.Equal(t, 1, c.countCopies(node, attempt))
		}
		require.Empty(t, node.replica.Status().Problems)
	}
}

func TestScrubStepOfLargeRecordsIsBoundedByBytes(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	for range 3 {
		attempt := c.newAttempt(0)
		reader, err := attempt.record.Open()
		require.NoError(t, err)
		event := dcb.Event{Type: "Large", Tags: []string{getTag(0)}, Data: make([]byte, dcb.MaxEventDataBytes)}
		attempt.record = protocol.EncodeRecord(reader.Key, slices.Repeat([]dcb.Event{event}, reader.EventCount))
		c.commitAttempt(attempt, c.a, c.b, c.c)
	}
	c.runFor(settleDuration)
	r := c.a.replica
	for _, expected := range []uint64{c.commits[0].commit.Position, c.commits[1].commit.Position, 0} {
		r.scrub.dueAt, r.scrub.cursor = 0, len(r.hosted)-1
		c.runFor(settleDuration)
		require.Equal(t, expected, r.findPartition(0).scrubbed)
	}
}

func TestCopySkipsNothingWhenSourcesAreDamaged(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	c.crashNodes(c.c)
	c.commitRecords(60, c.a, c.b)
	c.trimFeed(c.head)
	c.damageRecord(c.a, c.commits[5])
	c.damageRecord(c.b, c.commits[9])
	c.startNodes(c.c)
	c.requireCaughtUp(c.c)
}

func TestNodeRecoversFromDamagedOrMissingFiles(t *testing.T) {
	getMiddle := func(content []byte) int { return len(content) / 2 }
	removeFile := func(c *testCluster, directory string, choosePath func([]string) string) {
		require.NoError(c.t, c.a.disk.Remove(choosePath(slices.Collect(maps.Keys(c.readFiles(c.a, directory))))))
	}
	for name, damage := range map[string]func(*testCluster){
		"index block": func(c *testCluster) { c.flipBit(c.a, getIndexName(0), getMiddle) },
		"index footer": func(c *testCluster) {
			c.flipBit(c.a, getIndexName(0), func(content []byte) int { return len(content) - 20 })
		},
		"newest run":    func(c *testCluster) { removeFile(c, getIndexName(0), slices.Max) },
		"checkpoint":    func(c *testCluster) { c.flipBit(c.a, "", getMiddle) },
		"newest record": func(c *testCluster) { c.damageRecord(c.a, c.commits[len(c.commits)-1]) },
		"segment heads": func(c *testCluster) { c.flipBit(c.a, "log", func([]byte) int { return 12 }) },
		"first segment": func(c *testCluster) { removeFile(c, "log", slices.Min) },
		"last segment":  func(c *testCluster) { removeFile(c, "log", slices.Max) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.commitRecords(61, c.a, c.b, c.c)
			c.trimFeed(c.head)
			c.crashNodes(c.a)
			damage(c)
			c.startNodes(c.a)
			// Any answer before the repair has to be correct.
			c.readPartition(c.a, 0)
			c.runFor(settleDuration)
			c.requireCaughtUp(c.a)

			c.crashNodes(c.a, c.b, c.c)
			c.startNodes(c.a)
			c.requireCaughtUp(c.a)
			require.Empty(t, c.a.replica.Status().Problems)
		})
	}
}

func TestDamagedIndexIsKeptUntilPeerHoldsItsRecords(t *testing.T) {
	c := startCluster(t, Config{})
	c.commitRecords(60, c.a, c.b, c.c)
	c.trimFeed(c.head)
	c.crashNodes(c.a, c.b, c.c)
	c.flipBit(c.a, getIndexName(0), func([]byte) int { return 10 })
	c.startNodes(c.a)
	c.runFor(settleDuration)
	// A peer that answers with an incomplete replica does not permit the rebuild either.
	c.a.replica.Step(protocol.Address{}, &protocol.TransferReply{ID: c.a.replica.partitions[0].transfer.id, Durable: 1})
	c.runFor(settleDuration)
	require.False(t, c.a.replica.Status().Ready)
	require.Contains(t, c.a.replica.Status().Problems[0].Description, "partitions [0] have damaged data")
	require.Zero(t, c.a.env.Probes["replica.partition_rebuilt"])

	c.startNodes(c.b, c.c)
	c.requireCaughtUp(c.a)
	require.Equal(t, 1, c.a.env.Probes["replica.partition_rebuilt"])
}

func TestPartitionsOfALostSegmentAreRebuiltWithOneCopy(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	c.commitRecords(60, c.a, c.b, c.c)
	c.trimFeed(c.head)
	require.NoError(t, c.a.disk.Remove(slices.Min(slices.Collect(maps.Keys(c.readFiles(c.a, "log"))))))
	c.readPartition(c.a, 0)
	c.requireCaughtUp(c.a)
	require.Equal(t, testPartitionCount, c.a.env.Probes["replica.partition_rebuilt"])
	// The records of the segment were also fetched for a repair.
	require.Less(t, c.transferredRecordCount, len(c.commits)*3/2)
}
