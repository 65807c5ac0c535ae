package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func requireEqualDisjointSets(t *testing.T, m *protocol.ClusterMap, expectedSetCount int) {
	setCount, maxPerNode := countSets(m)
	require.Equal(t, expectedSetCount, setCount)
	require.Equal(t, 1, maxPerNode)
	require.Equal(t, len(m.Partitions)/expectedSetCount, slices.Max(slices.Collect(maps.Values(getLayout(m).countReplicas()))))
	requireSpreadReplicas(t, m)
}

func TestZoneThatReturnsOrIsAddedLastTakesEqualShares(t *testing.T) {
	for machineCount, setCount := range map[int]int{12: 2, 24: 4, 48: 8} {
		var zone, others []protocol.NodeInfo
		for index := range machineCount {
			if info := newNodeInfo(index, machineCount, 3); info.Zone == "1" {
				zone = append(zone, info)
			} else {
				others = append(others, info)
			}
		}
		startZone := func(f *fixture) {
			for _, info := range zone {
				f.startNode(info)
				f.runFor(HeartbeatInterval)
			}
			f.runFor(20 * time.Second)
		}
		t.Run(fmt.Sprint("returns/", machineCount), func(t *testing.T) {
			f := newFixture(t, newTestMap(t, 64, machineCount, machineCount, 3))
			for _, info := range zone {
				f.stopped[info.ID] = true
			}
			f.runFor(testDeadTimeout + 10*time.Second)
			require.Subset(t, listNodeIDs(f.clusterMap, isHealthy), slices.Concat(getLayout(f.clusterMap)...))
			startZone(f)
			requireEqualDisjointSets(t, f.clusterMap, setCount)
		})
		t.Run(fmt.Sprint("added/", machineCount), func(t *testing.T) {
			m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 64}, others)
			require.NoError(t, err)
			f := newFixture(t, m)
			startZone(f)
			require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(getLayout(f.clusterMap).countReplicas()))), 64/setCount)
			requireSpreadReplicas(t, f.clusterMap)
		})
	}
}

func TestLayoutCanGiveEachReplicaItsOwnMachine(t *testing.T) {
	m := newTestMap(t, 64, 1000, 1000, 3)
	for index, replicas := range planLayout(m, hostLimits{64 * ReplicaCount, MaxNodeCount}) {
		m.Partitions[index].Replicas = replicas
	}
	requireEqualDisjointSets(t, m, 64)
}

// newFixtureWithData returns four nodes with 48 partitions of 1 MiB each, and with spareBytes.
func newFixtureWithData(t *testing.T, spareBytes int64) *fixture {
	f := newFixture(t, newTestMap(t, 64, 4, 4, 1))
	f.partitionBytes, f.diskBytes = slices.Repeat([]int64{1 << 20}, 64), map[protocol.NodeID]int64{}
	for _, node := range f.clusterMap.Nodes {
		f.diskBytes[node.ID] = 48<<20 + spareBytes
	}
	return f
}

func TestRepairThatWouldFillTheDisksIsWithheldUntilANodeIsAdded(t *testing.T) {
	f := newFixtureWithData(t, 12<<20)
	f.stopped[getNodeID(3)] = true
	f.runFor(3 * testDeadTimeout)
	require.Zero(t, f.countMoves(protocol.MoveStart))
	warnings := f.controller.ListWarnings()
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0].Description, "48 partitions: no suitable node has disk space for a further replica of up to 3.0 MiB")
	require.Contains(t, warnings[0].Action, "add a storage node")

	f.diskBytes[getNodeID(4)] = 70 << 20
	f.startNode(newNodeInfo(4, 5, 1))
	f.runFor(time.Minute)
	require.Empty(t, f.controller.ListWarnings())
	require.Zero(t, f.getStoredBytes(getNodeID(3)))
}

func TestLearnersAreCanceledWhenTheirDiskFills(t *testing.T) {
	f := newFixtureWithData(t, sufficientDiskBytes)
	added := getNodeID(4)
	f.diskBytes[added], f.stalled[added] = sufficientDiskBytes, true
	f.startNode(newNodeInfo(4, 5, 1))
	f.runFor(5 * time.Second)
	require.Positive(t, f.getStoredBytes(added))

	f.diskBytes[added] = 0
	f.runFor(5 * time.Second)
	require.Zero(t, f.getStoredBytes(added))
}

func TestRepairOfPartitionsThatShareMostRecordsStartsOnlyWhereItFits(t *testing.T) {
	// A survivor has capacity for 6.4 MiB, and each copy takes a third of a node's 48 MiB.
	f := newFixtureWithData(t, 20<<20)
	f.sharingFactor, f.stopped[getNodeID(3)] = 16, true
	f.runFor(3 * testDeadTimeout)
	require.Zero(t, f.countMoves(protocol.MoveStart))

	// Copies that start together store a record once, so the 48 need much less than 48 times 16 MiB.
	added := getNodeID(4)
	f.diskBytes[added], f.stalled[added] = 200<<20, true
	f.startNode(newNodeInfo(4, 5, 1))
	f.runFor(5 * time.Second)
	require.GreaterOrEqual(t, f.getStoredBytes(added), int64(48<<20))
}

func TestTargetLayoutThatNamesARemovedNodeIsReplaced(t *testing.T) {
	f := newFixture(t, newTestMap(t, 8, 2, 1, 1))
	f.runFor(time.Second)
	planner := &f.controller.planner
	for index, replicas := range planner.targetLayout {
		planner.targetLayout[index] = append(slices.Clone(replicas), "removed:1")
	}
	planner.targetLayoutVersion--
	require.Empty(t, planner.reviewLayout(f.clusterMap))
	require.NotContains(t, planner.targetLayout.countReplicas(), protocol.NodeID("removed:1"))
}
