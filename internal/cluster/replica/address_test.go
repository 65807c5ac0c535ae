package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const testStorePath = "/data/replica/cluster-0000000000000001-v1/"

func TestAddressesThatOnlyTheIndexRemembersAreNotReused(t *testing.T) {
	c := startCluster(t, Config{ScrubInterval: time.Hour})
	c.commitRecords(40, c.a, c.b, c.c)
	c.runFor(maxUnflushedAge + settleDuration)
	lostEnd := c.a.replica.log.GetEnd()
	c.crashNodes(c.a)
	for _, path := range append(c.listPaths(c.a, "log"), testStorePath+checkpointFileName) {
		require.NoError(t, c.a.disk.Remove(path))
	}
	c.startNodes(c.a)
	require.Greater(t, c.a.replica.log.GetEnd(), lostEnd)
	c.commitRecords(40, c.a, c.b, c.c)
	// Any answer before the rebuild has to be correct.
	c.readPartition(c.a, 0)
	c.requireCaughtUp(c.a)
}

func TestNodesLogAtDistinctAddressesAboveThoseOfEarlierFormats(t *testing.T) {
	c := startCluster(t, Config{})
	rangeNumbers := map[uint64]bool{0: true}
	for _, node := range c.nodes {
		rangeNumbers[node.replica.log.GetEnd()>>48] = true
	}
	require.Len(t, rangeNumbers, 1+len(c.nodes))
}

func TestIntactRecordOfAnotherPositionIsNeitherServedNorCopied(t *testing.T) {
	for name, detect := range map[string]func(*testCluster){
		"lookup": func(c *testCluster) { require.Equal(c.t, protocol.LookupUnavailable, c.readPartition(c.a, 0)) },
		"copy": func(c *testCluster) {
			c.c.disk = vfs.NewCrashableMem()
			c.startNodes(c.c)
		},
		"scrub": func(c *testCluster) { c.a.replica.scrub.dueAt = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{ScrubInterval: time.Hour})
			c.commitRecords(60, c.a, c.b, c.c)
			c.trimFeed(c.head)
			c.crashNodes(c.b, c.c)
			replaced, other := c.commits[3], c.commits[4]
			require.Len(t, other.record, len(replaced.record))
			stored, _, err := c.a.replica.partitions[0].index.FindRecord(replaced.commit.Position)
			require.NoError(t, err)
			address, _ := getLocation(stored).getEntry()
			prefix := encodeAttempt(other.commit.Attempt)
			_, err = c.a.replica.log.Repair(recordlog.Entry{Address: address, Kind: kindRecord, Payload: append(prefix[:], other.record...)})
			require.NoError(t, err)

			detect(c)
			c.runFor(time.Second)
			require.Positive(t, c.a.env.Probes["replica.record_damaged"])
			c.startNodes(c.b)
			c.requireCaughtUp(c.a, c.b)
			if c.c.replica != nil {
				c.requireCaughtUp(c.c)
			}
		})
	}
}
