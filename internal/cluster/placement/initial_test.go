package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const allRoles = protocol.RoleGateway | protocol.RoleSequencer | protocol.RoleStorage

func getNodeID(index int) protocol.NodeID { return protocol.NodeID(fmt.Sprintf("node%04d:1", index)) }

// newNodeInfo assigns nodes to machines, and machines to zones, in rotation.
func newNodeInfo(index, machineCount, zoneCount int) protocol.NodeInfo {
	machine := index % machineCount
	return protocol.NodeInfo{ID: getNodeID(index), Machine: fmt.Sprint(machine), Zone: fmt.Sprint(machine % zoneCount), Roles: allRoles}
}

func newTestMap(t require.TestingT, partitionCount, nodeCount, machineCount, zoneCount int) *protocol.ClusterMap {
	var nodes []protocol.NodeInfo
	for index := range nodeCount {
		nodes = append(nodes, newNodeInfo(index, machineCount, zoneCount))
	}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: uint16(partitionCount)}, nodes)
	require.NoError(t, err)
	return m
}

func listNodeIDs(m *protocol.ClusterMap, isIncluded func(protocol.Node) bool) (ids []protocol.NodeID) {
	for _, node := range m.Nodes {
		if isIncluded(node) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func isHealthy(node protocol.Node) bool { return !node.Down && !node.Draining }

func countDomains(m *protocol.ClusterMap, ids []protocol.NodeID) (machineCount, zoneCount int) {
	machines, zones := map[string]bool{}, map[string]bool{}
	for _, id := range ids {
		node := m.FindNode(id)
		machines[node.Machine], zones[node.Zone] = true, true
	}
	return len(machines), len(zones)
}

// requireMaximalSpread checks that each replica set and the desired voters use
// as many machines and zones as the healthy nodes allow.
func requireMaximalSpread(t require.TestingT, m *protocol.ClusterMap) {
	requireSpreadGroups(t, m, ChooseVoters(m))
	requireSpreadReplicas(t, m)
}

func requireSpreadReplicas(t require.TestingT, m *protocol.ClusterMap) {
	requireSpreadGroups(t, m, getLayout(m)...)
}

func requireSpreadGroups(t require.TestingT, m *protocol.ClusterMap, groups ...[]protocol.NodeID) {
	availableMachines, availableZones := countDomains(m, listNodeIDs(m, isHealthy))
	for _, group := range groups {
		machineCount, zoneCount := countDomains(m, group)
		require.GreaterOrEqual(t, machineCount, min(len(group), availableMachines), "machines of %v", group)
		require.GreaterOrEqual(t, zoneCount, min(len(group), availableZones), "zones of %v", group)
	}
}

// measureImbalance returns the largest difference of replica counts between healthy nodes.
// Only empty nodes beyond the limits on hosts and machines are exempt.
func measureImbalance(m *protocol.ClusterMap) int {
	loads := map[protocol.NodeID]int{}
	reserved := findMachinesWithoutStorage(m)
	for _, id := range listNodeIDs(m, func(node protocol.Node) bool { return isHealthy(node) && !reserved[getFailureDomain(&node)] }) {
		loads[id] = 0
	}
	for _, partition := range m.Partitions {
		for _, id := range partition.Replicas {
			loads[id]++
		}
	}
	hosts := machineSet{}
	hosts.addHosts(m)
	maxCount, isLimited := getMaxStorageMachineCount(m)
	if isLimited && len(hosts) >= maxCount {
		maps.DeleteFunc(loads, func(id protocol.NodeID, _ int) bool { return !hosts[getFailureDomain(m.FindNode(id))] })
	}
	sorted := slices.Sorted(maps.Values(loads))
	for (len(sorted) > len(m.Partitions)*ReplicaCount || isLimited && len(sorted) > maxDefaultHostCount) && sorted[0] == 0 {
		sorted = sorted[1:]
	}
	return sorted[len(sorted)-1] - sorted[0]
}

func TestInitialMap(t *testing.T) {
	for _, test := range []struct{ partitionCount, nodeCount, machineCount, zoneCount, voterCount, maxSetCount int }{
		{64, 1, 1, 1, 1, 1},
		{64, 2, 2, 1, 1, 1},
		{64, 3, 1, 1, 3, 1},
		{64, 4, 4, 1, 3, 4},
		{64, 5, 5, 1, 5, 5},
		{64, 12, 1, 1, 3, 4},
		{64, 12, 6, 3, 5, 4},
		{64, 16, 16, 1, 5, 2},
		{64, 32, 32, 1, 5, 5},
		{64, 48, 48, 1, 5, 8},
		{1024, 3003, 1001, 3, 5, 555},
		{1024, 3000, 999, 3, 5, 555},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			m := newTestMap(t, test.partitionCount, test.nodeCount, test.machineCount, test.zoneCount)
			require.EqualValues(t, 1, m.Version)
			require.Len(t, m.Voters, test.voterCount)
			for index, id := range ChooseVoters(m) {
				require.Equal(t, protocol.Voter{Node: id, MemberID: uint64(index + 1)}, m.Voters[index])
			}
			replicaSets := map[string]bool{}
			for _, partition := range m.Partitions {
				distinct := slices.Compact(slices.Sorted(slices.Values(partition.Replicas)))
				require.Len(t, distinct, min(ReplicaCount, test.nodeCount))
				replicaSets[fmt.Sprint(distinct)] = true
				for _, id := range distinct {
					hasSpareMachines := test.machineCount >= test.voterCount+minSpareMachineCount
					require.False(t, hasSpareMachines && findVoterMachines(m)[getFailureDomain(m.FindNode(id))], "%s shares a voter's machine", id)
				}
			}
			require.LessOrEqual(t, len(replicaSets), test.maxSetCount)
			require.LessOrEqual(t, measureImbalance(m), 1)
			requireMaximalSpread(t, m)
		})
	}
}

func TestInitialMapRespectsRoles(t *testing.T) {
	nodes := []protocol.NodeInfo{{ID: "gateway", Roles: protocol.RoleGateway}, {ID: "sequencer", Roles: protocol.RoleSequencer}, {ID: "storage", Roles: protocol.RoleStorage}}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 1}, nodes)
	require.NoError(t, err)
	require.Equal(t, []protocol.NodeID{"gateway"}, ChoosePreferredGateways(m, ""))
	require.Equal(t, []protocol.NodeID{"sequencer"}, ChooseVoters(m))
	require.Equal(t, []protocol.NodeID{"storage"}, m.Partitions[0].Replicas)

	_, err = NewInitialMap(7, protocol.Hasher{PartitionCount: 1}, nodes[:2])
	require.ErrorContains(t, err, "storage role")
	_, err = NewInitialMap(7, protocol.Hasher{PartitionCount: 1025}, nodes)
	require.ErrorContains(t, err, "partition count 1025")
}

func TestChooseVoters(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		change    protocol.NodeChangeKind
		expected  []int
	}{
		"a down voter among five stays":          {6, protocol.NodeDown, []int{0, 1, 2, 3, 4}},
		"a down voter among three is replaced":   {4, protocol.NodeDown, []int{1, 2, 3}},
		"a dead voter is replaced":               {4, protocol.NodeDead, []int{1, 2, 3}},
		"a draining voter is replaced":           {6, protocol.NodeDraining, []int{1, 2, 3, 4, 5}},
		"a dead voter without a successor stays": {5, protocol.NodeDead, []int{0, 1, 2, 3, 4}},
		"draining below 5 machines leaves 3":     {5, protocol.NodeDraining, []int{1, 2, 3}},
	} {
		m := newTestMap(t, 1, test.nodeCount, test.nodeCount, 1)
		m = Apply(m, protocol.MapChange{Nodes: []protocol.NodeChange{{Kind: test.change, Node: getNodeID(0)}}}, 2, 0)
		var expected []protocol.NodeID
		for _, index := range test.expected {
			expected = append(expected, getNodeID(index))
		}
		require.Equal(t, expected, ChooseVoters(m), name)
	}
}

func TestLosingAPreferredGatewayReplacesOnlyThatOne(t *testing.T) {
	m := newTestMap(t, 1, 500, 500, 1)
	before := ChoosePreferredGateways(m, "")
	after := ChoosePreferredGateways(Apply(m, protocol.MapChange{Nodes: []protocol.NodeChange{{Kind: protocol.NodeDown, Node: before[0]}}}, 2, 0), "")
	require.Len(t, after, MaxPreferredGatewayCount)
	require.NotContains(t, after, before[0])
	require.Subset(t, after, before[1:])
}
