package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// startSingleNode returns a cluster in which only a hosts partitions, so that no peer hides a fault.
func startSingleNode(t *testing.T, config Config) *testCluster {
	c := startCluster(t, config)
	c.crashNodes(c.b, c.c, c.d)
	c.changeMap(func(next *protocol.ClusterMap) {
		for id := range next.Partitions {
			next.Partitions[id].Replicas = []protocol.NodeID{"a"}
		}
	})
	return c
}

// newSizedAttempt returns a record of both partitions whose log entry has entryBytes.
func (c *testCluster) newSizedAttempt(entryBytes int) *testAttempt {
	attempt := c.newAttempt(0, 1)
	reader, err := attempt.record.Open()
	require.NoError(c.t, err)
	event := dcb.Event{Type: "Tested", Tags: []string{getTag(0), getTag(1)}, Data: attempt.data}
	encodePadded := func(paddingBytes int) protocol.Record {
		padded := event
		padded.Metadata = map[string]string{"padding": strings.Repeat("x", paddingBytes)}
		return protocol.EncodeRecord(reader.Key, []dcb.Event{event, padded})
	}
	// All lengths from minPaddingBytes on have varints of two bytes.
	const minPaddingBytes = 128
	recordBytes := entryBytes - recordlog.HeaderBytes - attemptBytes
	attempt.record = encodePadded(minPaddingBytes + recordBytes - len(encodePadded(minPaddingBytes)))
	require.Len(c.t, attempt.record, recordBytes)
	return attempt
}

func (c *testCluster) restartNodes(nodes ...*testNode) {
	c.crashNodes(nodes...)
	c.startNodes(nodes...)
}

// listPaths returns the sorted paths of the files of node below directory.
func (c *testCluster) listPaths(node *testNode, directory string) []string {
	return slices.Sorted(maps.Keys(c.readFiles(node, directory)))
}

func TestFullRestartsReplayEntriesThatEndAroundBlockBoundaries(t *testing.T) {
	for name, start := range map[string]func(*testing.T, Config) *testCluster{"one node": startSingleNode, "three nodes": startCluster} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				c := start(t, Config{ScrubInterval: time.Hour})
				c.random = rand.New(rand.NewPCG(seed, 4))
				nodes := c.nodes[:len(c.clusterMap.Partitions[0].Replicas)]
				for count, excessBytes := range c.random.Perm(4 * recordlog.HeaderBytes) {
					c.commitAttempt(c.newSizedAttempt((1+c.random.IntN(2))*durablefs.BlockBytes+excessBytes-2*recordlog.HeaderBytes), nodes...)
					c.fenceAttempts()
					if c.runFor(time.Duration(c.random.IntN(20)) * machine.TickInterval); count%12 < 11 {
						continue
					}
					c.runFor(4 * appliedInterval)
					c.trimFeed(c.head)
					c.restartNodes(nodes...)
					c.requireCaughtUp(nodes...)
					for _, node := range nodes {
						for _, probe := range []string{"replica.replay_skipped_bytes", "replica.replay_incomplete", "replica.copy_requested"} {
							require.Zero(t, node.env.Probes[probe], probe)
						}
					}
				}
			})
		}
	}
}

func TestReplayReportsMissingSegmentAndServesNothing(t *testing.T) {
	c := startSingleNode(t, Config{})
	c.commitRecords(60, c.a)
	c.trimFeed(c.head)
	c.crashNodes(c.a)
	paths := c.listPaths(c.a, "log")
	require.NoError(t, c.a.disk.Remove(paths[len(paths)-1]))
	c.startNodes(c.a)
	require.Positive(t, c.a.env.Probes["replica.replay_incomplete"])
	require.Contains(t, []protocol.LookupStatus{c.readPartition(c.a, 0), c.readPartition(c.a, 1)}, protocol.LookupUnavailable)
	require.False(t, c.a.replica.Status().Ready)
}
