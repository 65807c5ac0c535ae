package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// importedHistory is what one node had stored under data format 4.
type importedHistory struct {
	applied, prepared []*modelAppend
	// The append at lostIndex, unless that is 0, was damaged.
	lostIndex int
}

// newUpgradedCluster returns a cluster whose feed has 16 commits without a nonce. Each has one event with a tag of partition 0.
func newUpgradedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	c.config.MaxTransferBytes = 256
	for c.sequences[0] < 16 {
		c.sequences[0], c.head = c.sequences[0]+1, c.head+1
		c.committed = append(c.committed, &modelAppend{
			RowHeader: format.RowHeader{Sequence: c.head, EventCount: 1}, commit: protocol.Commit{Attempt: protocol.AttemptID{Lease: 1, Sequence: c.head}, Position: c.head},
			events: []modelEvent{{eventType: c.drawType(), tags: []format.Fingerprint{c.drawTag(1)}, payload: fmt.Appendf(nil, "payload %d", c.head)}},
		})
	}
	c.leaders = protocol.LeaderSpans{{}, {Start: c.head, Nonce: 1}}
	return c
}

// listWithLostCommit returns the commits with another payload in the last, which keeps its position, timestamp, attempt and tags.
func (c *testCluster) listWithLostCommit() []*modelAppend {
	last := len(c.committed) - 1
	lost := *c.committed[last]
	lost.events = slices.Clone(lost.events)
	lost.events[0].payload = []byte("lost")
	return append(slices.Clone(c.committed[:last]), &lost)
}

// upgradeNodes starts the first nodes on histories, and marks the others as down.
func (c *testCluster) upgradeNodes(histories ...importedHistory) {
	for index, n := range c.nodes {
		n.isIsolated = true
		c.changeMap(func(next *protocol.ClusterMap) {
			next.Nodes[index].Down, next.Nodes[index].Roles = true, protocol.RoleStorage
		})
	}
	for index, history := range histories {
		c.upgradeNode(index, history)
	}
}

func (c *testCluster) upgradeNode(index int, history importedHistory) {
	n, config := c.nodes[index], c.config
	n.disk, n.isIsolated = disk.New(c.random), false
	config.FS = n.disk.Mount(func(bool) {})
	require.NoError(c.t, config.FS.MkdirAll("/replica", 0))
	importer, err := NewImporter(config, "/replica/"+GetDirectoryName(1), c.clusterMap, n.id, protocol.HistoryPoint{Position: uint64(len(history.applied))}, protocol.LeaderSpan{})
	require.NoError(c.t, err)
	buildBlock := func(stored *modelAppend) format.Block {
		return c.buildBlock(&modelEpoch{lease: 1, appends: []*modelAppend{stored}}, hostedPartitions)
	}
	for index, stored := range history.applied {
		if position := stored.commit.Position; index > 0 && index == history.lostIndex {
			importer.AddLostRange(hostedPartitions, position-1, position)
		} else {
			require.NoError(c.t, importer.AddRange(hostedPartitions, position-1, position, []format.Block{buildBlock(stored)}, []protocol.Commit{stored.commit}))
		}
	}
	for _, stored := range history.prepared {
		importer.AddUnapplied(buildBlock(stored))
	}
	require.NoError(c.t, importer.Finish())
	c.changeMap(func(next *protocol.ClusterMap) { next.Nodes[index].Down = false })
	c.startNode(index)
}

// runUntilStopped returns the error that stops the node, or nil. Until then it must neither serve partition 0 nor report progress in it.
func (c *testCluster) runUntilStopped(index int) error {
	n := c.nodes[index]
	n.mayFail = true
	for round := 0; round < 500 && n.env.Failure == nil; round++ {
		c.runRound()
		require.False(c.t, n.store.canAnswer(protocol.PartitionSet{1}, 0) || n.store.getAcknowledging().Contains(0))
		require.Zero(c.t, c.getReportedPosition(n.id, 0))
	}
	// The membership agent stops with the store.
	c.changeMap(func(next *protocol.ClusterMap) { next.Nodes[index].Down = n.env.Failure != nil })
	return n.env.Failure
}

func (c *testCluster) waitUntilReady(indexes ...int) {
	c.runUntil("a node is not ready", func() bool {
		return !slices.ContainsFunc(indexes, func(index int) bool { return !c.nodes[index].store.GetHealth().Ready })
	})
}

func TestReplicaWithReusedPositionsStopsIfItReturnsAfterTheUpgrade(t *testing.T) {
	for _, trimmed := range []uint64{0, 16} {
		c := newUpgradedCluster(t)
		c.trimmed[0] = trimmed
		c.upgradeNodes(importedHistory{applied: c.listWithLostCommit()}, importedHistory{applied: c.committed}, importedHistory{applied: c.committed})
		require.ErrorContains(t, c.runUntilStopped(0), "in partition 0, this node has other records than [b c]")
		c.upgradeNode(0, importedHistory{})
		c.waitUntilReady(1, 2)
	}
}

func TestMismatchOfTwoReplicasAwaitsTheThirdAcrossRestarts(t *testing.T) {
	c := newUpgradedCluster(t)
	// The first range must reach the lost commit, since none is accepted without node c.
	c.trimmed[0], c.config.MaxTransferBytes = c.head, 1<<20
	c.upgradeNodes(importedHistory{applied: c.listWithLostCommit()}, importedHistory{applied: c.committed})
	// Node a now stores a nonce that the voters accept.
	c.head++
	require.NoError(t, c.runUntilStopped(0))
	c.startNode(0)
	require.NoError(t, c.runUntilStopped(0))
	require.Contains(t, fmt.Sprint(c.nodes[1].store.GetHealth().Problems), "partitions [0] have other records than another replica")

	c.upgradeNode(2, importedHistory{applied: c.committed})
	require.ErrorContains(t, c.runUntilStopped(0), "other records than [b c]")
	c.upgradeNode(0, importedHistory{})
	c.waitUntilReady(1, 2)
}

// Node b cannot apply the replacement, because it lacks the append before.
func TestPeerThatOnlyPreparedTheReplacementContradictsTheLostCommit(t *testing.T) {
	c := newUpgradedCluster(t)
	c.upgradeNodes(importedHistory{applied: c.listWithLostCommit()}, importedHistory{applied: c.committed[:14], prepared: c.committed[15:]})
	c.filterMessage = func(next testMessage) bool {
		request, isRequest := next.message.(*protocol.SpanRequest)
		return !isRequest || request.IsComparison
	}
	require.NoError(t, c.runUntilStopped(0))
	c.upgradeNode(2, importedHistory{applied: c.committed[:15], prepared: c.committed[15:]})
	require.ErrorContains(t, c.runUntilStopped(0), "other records than [b c]")
	c.filterMessage = nil
	c.upgradeNode(0, importedHistory{})
	c.waitUntilReady(1, 2)
}

func TestFeedContradictsTwoReplicasWithTheSameLostCommit(t *testing.T) {
	c := newUpgradedCluster(t)
	c.upgradeNodes(importedHistory{applied: c.committed}, importedHistory{applied: c.committed}, importedHistory{applied: c.committed[:15]})
	c.committed, c.nodes[1].mayFail = c.committed[:15], true
	require.ErrorContains(t, c.runUntilStopped(0), "this node has other commits than the sequencer")
}

// In each case node c is lost and then drained, and the feed is trimmed beyond the first commits.
func TestUpgradeWithoutLostCommitsNeedsNoDrainedReplica(t *testing.T) {
	for _, peerState := range []string{"current", "lagging", "blocked", "empty", "damaged", "drained", "without the role"} {
		t.Run(peerState, func(t *testing.T) {
			c := newUpgradedCluster(t)
			c.trimmed[0] = 12
			running := []int{0, 1}
			c.upgradeNodes(importedHistory{applied: c.committed}, map[string]importedHistory{
				"current": {applied: c.committed}, "lagging": {applied: c.committed[:8]}, "blocked": {applied: c.committed[:8], prepared: c.committed[15:]},
				"damaged": {applied: c.committed, lostIndex: 3},
			}[peerState])
			if peerState == "drained" || peerState == "without the role" {
				running, c.nodes[1].isIsolated = running[:1], true
			}
			require.NoError(t, c.runUntilStopped(0))
			c.changeMap(func(next *protocol.ClusterMap) {
				if next.Nodes[2].Draining = true; peerState == "drained" {
					next.Nodes[1].Down, next.Nodes[1].Draining = true, true
				} else if peerState == "without the role" {
					next.Nodes[1].Roles = protocol.RoleGateway
				}
			})
			c.waitUntilReady(running...)

			c.nodes[1].isIsolated = true
			c.startNode(0)
			c.waitUntilReady(0)
		})
	}
}

func TestReplicasThatEachLackAnotherImportedAppendRepairEachOther(t *testing.T) {
	c := newUpgradedCluster(t)
	c.config.MaxTransferBytes, c.trimmed[0] = 0, c.head
	c.upgradeNodes(importedHistory{applied: c.committed, lostIndex: 3}, importedHistory{applied: c.committed, lostIndex: 4}, importedHistory{applied: c.committed, lostIndex: 9})
	c.waitUntilReady(0, 1, 2)
	c.requireWholeHistory()
}

func TestComparisonsTakeTurnsWithinMaxPiecesAhead(t *testing.T) {
	c := newUpgradedCluster(t)
	c.config.MaxPiecesAhead = 1
	// With different peers, each partition has a comparison of its own. The first two never end.
	// Before the turn of the third, node b empties the rows of the partitions that it does not host.
	c.addNode("silent1")
	c.addNode("silent2")
	c.setReplicas(0, "", "a", "silent1", "silent2")
	c.setReplicas(1, "", "a", "silent1", "c")
	c.setReplicas(2, "", "a", "b")
	c.upgradeNodes(importedHistory{applied: c.committed}, importedHistory{applied: c.committed})
	c.changeMap(func(next *protocol.ClusterMap) {
		for index := range next.Nodes {
			next.Nodes[index].Down = false
		}
	})
	requestedAt := map[uint64]time.Duration{}
	c.filterMessage = func(next testMessage) bool {
		if request, isRequest := next.message.(*protocol.SpanRequest); isRequest && next.from.Node == "a" && next.to.Node == "a" {
			requestedAt[request.Partitions[0]] = cmp.Or(requestedAt[request.Partitions[0]], c.now)
		}
		return true
	}
	c.runUntil("a comparison gets no turn", func() bool {
		return len(requestedAt) == 3 && c.nodes[0].store.comparer.hasCompared(protocol.PartitionSet{0b100}, c.head)
	})
	require.Greater(t, requestedAt[0b010]-requestedAt[0b001], comparisonTurn/2)
	require.Greater(t, requestedAt[0b100]-requestedAt[0b010], comparisonTurn/2)
}

func TestComparisonReadsTheLogOnceForAllReplicaSets(t *testing.T) {
	c := newUpgradedCluster(t)
	for _, stored := range c.committed {
		stored.events[0].tags = append(stored.events[0].tags, format.Fingerprint{High: 1, Low: 1}, format.Fingerprint{High: 2, Low: 2})
	}
	c.trimmed = [partitionCount]uint64{c.head, c.head, c.head}
	c.setReplicas(1, "", "a", "b")
	c.setReplicas(2, "", "a", "c")
	replicaSets, rowRequestCount := map[uint64]bool{}, 0
	c.filterMessage = func(next testMessage) bool {
		if request, isRequest := next.message.(*protocol.SpanRequest); isRequest && request.IsComparison && next.to.Node == "a" {
			if replicaSets[request.Partitions[0]] = true; request.MaxBytes != digestMaxBytes {
				rowRequestCount++
			}
		}
		return true
	}
	c.upgradeNodes(slices.Repeat([]importedHistory{{applied: c.committed}}, 3)...)
	c.waitUntilReady(0, 1, 2)
	require.Len(t, replicaSets, 3)
	require.Zero(t, rowRequestCount)
	require.Len(t, c.nodes[0].store.server.digests, 1)
}

// A node of the sixth release answers a request for a digest with the first row.
func TestComparisonFallsBackToRowsIfAPeerSendsNoDigest(t *testing.T) {
	c := newUpgradedCluster(t)
	c.trimmed[0] = c.head
	c.filterMessage = func(next testMessage) bool {
		if request, isRequest := next.message.(*protocol.SpanRequest); isRequest && request.MaxBytes == digestMaxBytes && next.to.Node == "b" {
			request.MaxBytes++
		}
		return true
	}
	c.upgradeNodes(importedHistory{applied: c.committed}, importedHistory{applied: c.listWithLostCommit()}, importedHistory{applied: c.committed})
	require.ErrorContains(t, c.runUntilStopped(1), "other records than [a c]")
	require.NoError(t, c.runUntilStopped(0))
}
