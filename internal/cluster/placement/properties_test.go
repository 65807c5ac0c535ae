package placement

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var historyCount = flag.Int("histories", 20, "number of seeds of each property test of the layout")

const (
	meanPartitionBytes  = 1 << 20
	maxExtraSetsPerNode = 12
	sufficientDiskBytes = 1 << 40
)

// history applies random changes to a cluster.
type history struct {
	*fixture
	random    *rand.Rand
	zoneCount int
	// machineCount and nodeCount include those that have left.
	machineCount, nodeCount, maxNodesPerMachine int
	chooseDiskBytes                             func() int64
}

func startHistory(t *testing.T, seed int, hasSmallDisks bool) *history {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	h := &history{random: random, zoneCount: []int{1, 2, 3, 3, 3, 4, 5}[random.IntN(7)], maxNodesPerMachine: []int{1, 1, 3}[random.IntN(3)]}
	partitionCount := []int{7, 64, 64, 100}[random.IntN(4)]
	var nodes []protocol.NodeInfo
	for range 3 + random.IntN(14) {
		nodes = append(nodes, h.newMachine(random.IntN(h.zoneCount))...)
	}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: uint16(partitionCount)}, nodes)
	require.NoError(t, err)
	h.fixture, h.chooseDiskBytes = newFixture(t, m), func() int64 { return sufficientDiskBytes }
	h.diskBytes = map[protocol.NodeID]int64{}
	for range partitionCount {
		h.partitionBytes = append(h.partitionBytes, meanPartitionBytes/2+random.Int64N(meanPartitionBytes))
	}
	h.partitionBytes[0] *= 5
	if meanBytes := int64(partitionCount * ReplicaCount * meanPartitionBytes / len(nodes)); hasSmallDisks {
		h.chooseDiskBytes = func() int64 { return random.Int64N(3 * meanBytes) }
	}
	for _, node := range nodes {
		h.diskBytes[node.ID] = h.getStoredBytes(node.ID) + h.chooseDiskBytes()
	}
	return h
}

// newMachine returns nodes whose IDs are unrelated to their zone and age.
func (h *history) newMachine(zone int) (nodes []protocol.NodeInfo) {
	h.machineCount++
	for range 1 + h.random.IntN(h.maxNodesPerMachine) {
		h.nodeCount++
		id := protocol.NodeID(fmt.Sprintf("node%02d-%d", h.random.IntN(100), h.nodeCount))
		nodes = append(nodes, protocol.NodeInfo{ID: id, Machine: fmt.Sprint(h.machineCount), Zone: fmt.Sprint(zone), Roles: allRoles})
	}
	return nodes
}

func (h *history) addMachine(zone int) {
	for _, node := range h.newMachine(zone) {
		h.diskBytes[node.ID] = h.chooseDiskBytes()
		h.startNode(node)
	}
}

func (f *fixture) getStoredBytes(id protocol.NodeID) (storedBytes int64) {
	for index, partition := range f.clusterMap.Partitions {
		if partition.Learner == id || partition.Outgoing == id || slices.Contains(partition.Replicas, id) {
			storedBytes += f.partitionBytes[index]
		}
	}
	return storedBytes
}

// restartNodes starts the stopped nodes, one heartbeat apart.
func (h *history) restartNodes() {
	for _, node := range h.clusterMap.Nodes {
		if h.stopped[node.ID] {
			h.startNode(node.NodeInfo)
			h.runChecked(1)
		}
	}
}

// applyRandomChange never stops more than one zone or machine at a time, and no zone that has all replicas of a partition.
func (h *history) applyRandomChange() {
	target := h.clusterMap.Nodes[h.random.IntN(len(h.clusterMap.Nodes))]
	switch kind := h.random.IntN(7); kind {
	case 0, 1:
		h.addMachine(h.random.IntN(h.zoneCount))
	case 2:
		zone := h.random.IntN(h.zoneCount)
		for range 1 + h.random.IntN(4) {
			h.addMachine(zone)
			h.runChecked(h.random.IntN(3))
		}
	case 3:
		h.controller.Step(protocol.Address{}, &protocol.Drain{Node: target.ID})
	case 4, 5:
		isAffected := func(id protocol.NodeID) bool {
			node := h.clusterMap.FindNode(id)
			return node.Zone == target.Zone && (kind == 4 || node.Machine == target.Machine)
		}
		if slices.Contains(slices.Collect(maps.Values(h.stopped)), true) {
			h.restartNodes()
		} else if !slices.ContainsFunc(h.clusterMap.Partitions, func(partition protocol.Partition) bool {
			return !slices.ContainsFunc(partition.Replicas, func(id protocol.NodeID) bool { return !isAffected(id) })
		}) {
			for _, node := range h.clusterMap.Nodes {
				h.stopped[node.ID] = isAffected(node.ID)
			}
		}
	case 6:
		h.restartNodes()
	}
}

// runChecked checks that each node that receives a replica keeps its headroom. The first learner of a node that has not reported is exempt.
func (h *history) runChecked(heartbeatCount int) {
	for range heartbeatCount {
		changeCount := len(h.changes)
		h.runFor(HeartbeatInterval)
		for _, change := range h.changes[changeCount:] {
			for _, move := range change.Moves {
				if _, hasReported := h.controller.planner.progress[move.Learner]; move.Kind == protocol.MoveStart && hasReported {
					storedBytes := h.getStoredBytes(move.Learner)
					require.LessOrEqual(h.t, storedBytes+storedBytes/headroomDivisor, h.diskBytes[move.Learner], "disk of %s", move.Learner)
				}
			}
		}
	}
}

// runUntilSettled returns once the map has not changed for longer than any timeout.
func (h *history) runUntilSettled() {
	const quietCount = int(testDeadTimeout/HeartbeatInterval) + 2
	for range 40 {
		previous := h.clusterMap
		if h.runChecked(quietCount); h.clusterMap == previous {
			return
		}
	}
	require.Fail(h.t, "the layout does not converge")
}

// requireStableUnderNewLeader also checks that no move is unfinished.
func (h *history) requireStableUnderNewLeader() {
	settled := h.clusterMap
	h.changeLeader()
	h.runChecked(8)
	require.Same(h.t, settled, h.clusterMap)
	require.False(h.t, slices.ContainsFunc(settled.Partitions, func(partition protocol.Partition) bool { return isMoving(&partition) }))
}

// countSets returns the number of distinct replica sets, and the most that one node is in.
func countSets(m *protocol.ClusterMap) (setCount, maxPerNode int) {
	sets, byNode := map[string]bool{}, map[protocol.NodeID]int{}
	for _, partition := range m.Partitions {
		if key := fmt.Sprint(slices.Sorted(slices.Values(partition.Replicas))); !sets[key] {
			sets[key] = true
			for _, id := range partition.Replicas {
				byNode[id]++
			}
		}
	}
	return len(sets), slices.Max(slices.Collect(maps.Values(byNode)))
}

// requireBalancedZones checks that the hosts of a zone differ by at most one replica, unless a machine has one of every
// partition, and that a zone has an empty machine only if no other has two more machines that store.
func requireBalancedZones(t require.TestingT, m *protocol.ClusterMap) {
	loads, machineLoads := getLayout(m).countReplicas(), map[string]int{}
	for id, load := range loads {
		machineLoads[m.FindNode(id).Machine] += load
	}
	zoneLoads, zoneMachines := map[string][]int{}, map[string]map[string]bool{}
	for id, load := range loads {
		node := m.FindNode(id)
		if zoneMachines[node.Zone] == nil {
			zoneMachines[node.Zone] = map[string]bool{}
		}
		if zoneMachines[node.Zone][node.Machine] = true; machineLoads[node.Machine] < len(m.Partitions) {
			zoneLoads[node.Zone] = append(zoneLoads[node.Zone], load)
		}
	}
	for zone, loads := range zoneLoads {
		require.LessOrEqual(t, slices.Max(loads)-slices.Min(loads), 1, "loads %v in zone %s", loads, zone)
	}
	for _, node := range m.Nodes {
		for zone, machines := range zoneMachines {
			if hostCount := len(zoneMachines[node.Zone]); isHealthy(node) && machineLoads[node.Machine] == 0 && slices.Max(append(zoneLoads[node.Zone], 0)) > 1 {
				require.LessOrEqual(t, len(machines), hostCount+1, "zone %s has an empty machine and %d hosts, against zone %s", node.Zone, hostCount, zone)
			}
		}
	}
}

func forEachSeed(t *testing.T, test func(t *testing.T, seed int)) {
	for seed := range *historyCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestLayoutIsSpreadBalancedAndGroupedAfterAnyHistory(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed int) {
		h, minMoveCount := startHistory(t, seed, false), 0
		for range 8 {
			earlierLoads := getLayout(h.clusterMap).countReplicas()
			h.applyRandomChange()
			if h.random.IntN(4) == 0 {
				h.runChecked(3)
				h.changeLeader()
			}
			h.runUntilSettled()
			h.requireStableUnderNewLeader()
			loads := getLayout(h.clusterMap).countReplicas()
			for id, load := range loads {
				minMoveCount += max(load-earlierLoads[id], 0)
			}
			if len(listNodeIDs(h.clusterMap, isHealthy)) < ReplicaCount {
				continue
			}
			requireSpreadReplicas(t, h.clusterMap)
			requireBalancedZones(t, h.clusterMap)
			setCount, maxPerNode := countSets(h.clusterMap)
			require.LessOrEqual(t, setCount, len(loads), "replica sets against hosts")
			// The only host of a zone shares a set with each host of another.
			sorted := slices.Sorted(maps.Values(loads))
			require.LessOrEqual(t, maxPerNode, sorted[len(sorted)-1]/sorted[0]+maxExtraSetsPerNode, "replica sets of one node")
		}
		require.LessOrEqual(t, h.countMoves(protocol.MoveStart), 2*minMoveCount+len(h.partitionBytes))
	})
}

func TestMovesOverfillNoDiskAndWithheldRepairsAreReported(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed int) {
		h := startHistory(t, seed, true)
		for range 8 {
			h.applyRandomChange()
			if h.random.IntN(4) == 0 {
				h.runChecked(3)
				h.changeLeader()
			}
			h.runUntilSettled()
			for index, partition := range h.clusterMap.Partitions {
				if _, isRepair := findRepair(h.clusterMap, partition.Replicas); !isRepair {
					continue
				}
				for _, id := range listNodeIDs(h.clusterMap, func(node protocol.Node) bool { return isHealthy(node) && !slices.Contains(partition.Replicas, node.ID) }) {
					neededBytes := h.getStoredBytes(id) + h.sharingFactor*h.partitionBytes[index]
					require.Greater(t, neededBytes+neededBytes/headroomDivisor+headroomDivisor, h.diskBytes[id], "%s has capacity for partition %d", id, index)
					require.Contains(t, h.controller.planner.withheld, index)
				}
			}
		}
		for id := range h.diskBytes {
			h.diskBytes[id] = sufficientDiskBytes
		}
		h.restartNodes()
		h.runUntilSettled()
		require.Empty(t, h.controller.ListWarnings())
		requireSpreadReplicas(t, h.clusterMap)
		requireBalancedZones(t, h.clusterMap)
	})
}

// The review runs on the leader's commit path. A zone has died, or the cluster is settled.
func BenchmarkReviewLayout(b *testing.B) {
	for _, size := range []struct{ partitionCount, nodeCount int }{{64, 48}, {64, 3000}, {1024, 3000}} {
		for _, state := range []string{"settled", "dead zone", "dead zone and full disks"} {
			b.Run(fmt.Sprintf("%+v/%s", size, state), func(b *testing.B) {
				m := newTestMap(b, size.partitionCount, size.nodeCount, min(size.nodeCount, 1000), 3)
				f := newFixture(b, m)
				if state == "dead zone and full disks" {
					f.partitionBytes = slices.Repeat([]int64{meanPartitionBytes}, size.partitionCount)
				}
				for index, node := range m.Nodes {
					f.reportProgress(node, 0)
					if node.Zone == "0" && state != "settled" {
						m.Nodes[index].Down, m.Nodes[index].Dead = true, true
					}
				}
				for b.Loop() {
					if state == "dead zone" {
						f.controller.planner.targetLayout = nil
					}
					f.controller.planner.reviewLayout(m)
				}
			})
		}
	}
}
