package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestRolesSeparateAsMachinesAreAdded(t *testing.T) {
	for _, test := range []struct{ machineCount, nodesPerMachine, storageMachineCount, gatewayCount, sharedMachineCount int }{
		{11, 1, 11, 11, 11},
		{12, 1, 6, 5, 4},
		{16, 1, 6, 9, 4},
		{16, 2, 6, 18, 4},
		{32, 1, 15, 12, 0},
		{48, 1, 24, 19, 0},
		{96, 1, 48, 43, 0},
		{250, 1, 48, MaxPreferredGatewayCount, 0},
		{400, 3, 48, MaxPreferredGatewayCount, 0},
	} {
		m := newTestMap(t, 64, test.machineCount*test.nodesPerMachine, test.machineCount, 1)
		voters, storage, gateways, shared := findVoterMachines(m), machineSet{}, machineSet{}, machineSet{}
		for _, partition := range m.Partitions {
			for _, id := range partition.Replicas {
				storage.addNode(m, id)
			}
		}
		f := newFixture(t, m)
		f.runFor(time.Second)
		require.Zero(t, f.countMoves(protocol.MoveStart), "the initial placement must be stable")
		preferred := ChoosePreferredGateways(m, m.Voters[0].Node)
		require.Len(t, preferred, test.gatewayCount)
		require.LessOrEqual(t, measureImbalance(m), 1)
		for _, id := range preferred {
			gateways.addNode(m, id)
		}
		for machine := range gateways {
			if storage[machine] || voters[machine] {
				shared[machine] = true
			}
		}
		require.Len(t, storage, test.storageMachineCount)
		require.Len(t, shared, test.sharedMachineCount)
	}
}

func countStorageMachines(m *protocol.ClusterMap) int {
	machines := machineSet{}
	machines.addHosts(m)
	return len(machines)
}

func TestGrowthBeyond12MachinesMovesNoReplica(t *testing.T) {
	f := newFixture(t, newTestMap(t, 64, 11, 11, 1))
	for index := 11; index < 16; index++ {
		f.startNode(newNodeInfo(index, 16, 1))
	}
	f.runFor(10 * time.Second)
	require.Zero(t, f.countMoves(protocol.MoveStart))
}

func TestDeadStorageMachineIsReplacedByOneOther(t *testing.T) {
	f := newFixture(t, newTestMap(t, 64, 12, 12, 1))
	f.stopped[f.clusterMap.Partitions[0].Replicas[0]] = true
	f.runFor(testDeadTimeout + time.Minute)
	require.Equal(t, 32, f.countMoves(protocol.MoveSwap))
	require.Equal(t, 6, countStorageMachines(f.clusterMap))
}

func TestEveryMachineStoresIfTheOperatorHasDividedTheRoles(t *testing.T) {
	nodes := []protocol.NodeInfo{{ID: "gateway", Roles: protocol.RoleGateway}}
	for index := range 16 {
		nodes = append(nodes, newNodeInfo(index, 16, 1))
	}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 64}, nodes)
	require.NoError(t, err)
	require.Equal(t, 16, countStorageMachines(m))
}

// newDividedMap returns a cluster in which the first machine only serves clients.
func newDividedMap(t *testing.T, nodeCount, machineCount int) *protocol.ClusterMap {
	var nodes []protocol.NodeInfo
	for index := range nodeCount {
		if nodes = append(nodes, newNodeInfo(index, machineCount, 3)); index%machineCount == 0 {
			nodes[index].Roles = protocol.RoleGateway
		}
	}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 64}, nodes)
	require.NoError(t, err)
	return m
}

func TestDefaultRolesBoundTheStorageNodesButKeepExistingOnes(t *testing.T) {
	require.Len(t, getLayout(newTestMap(t, 64, 540, 180, 3)).countReplicas(), maxDefaultHostCount)

	m := newDividedMap(t, 540, 180)
	require.Len(t, getLayout(m).countReplicas(), 64*ReplicaCount)
	for index := range m.Nodes {
		m.Nodes[index].Roles = allRoles
	}
	f := newFixture(t, m)
	f.runFor(10 * time.Second)
	require.Zero(t, f.countMoves(protocol.MoveStart))
}

func TestBusyRolesOfALargeClusterHaveSeparateMachines(t *testing.T) {
	const machineCount, largeMachineInterval = 1000, 200
	var nodes []protocol.NodeInfo
	for index := range 3 * machineCount {
		info := newNodeInfo(index, machineCount, 3)
		if info.CoreCount = 1; index%largeMachineInterval == largeMachineInterval-1 {
			info.CoreCount = 8
		}
		nodes = append(nodes, info)
	}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 64}, nodes)
	require.NoError(t, err)
	leader := m.Voters[0].Node
	gateways, machines, routers := ChoosePreferredGateways(m, leader), findVoterMachines(m), map[protocol.NodeID]bool{}
	for _, voter := range m.Voters {
		require.EqualValues(t, 8, m.FindNode(voter.Node).CoreCount)
	}
	machines.addHosts(m)
	for _, id := range gateways {
		machines.addNode(m, id)
	}
	require.Len(t, machines, largeVoterCount+maxDefaultHostCount+MaxPreferredGatewayCount)
	for _, id := range gateways {
		routers[ChooseRequestRouters(m, leader, id, 8*lanesPerRouter)[0]] = true
	}
	require.Len(t, routers, 8)
	for id := range routers {
		require.Equal(t, getMembership(m, id) == membershipVoter, machines[getFailureDomain(m.FindNode(id))])
	}
}

// BenchmarkMapChange measures the work of one change of a large map.
func BenchmarkMapChange(b *testing.B) {
	var nodes []protocol.NodeInfo
	for index := range 3000 {
		nodes = append(nodes, newNodeInfo(index, 1000, 3))
	}
	m, err := NewInitialMap(7, protocol.Hasher{PartitionCount: 64}, nodes)
	require.NoError(b, err)
	for name, run := range map[string]func(){
		"every node": func() { NewRelayTree(ApplyDelta(m, &protocol.MapDelta{BaseVersion: m.Version})) },
		"gateways":   func() { ChoosePreferredGateways(m, "") },
		"voters":     func() { ChooseVoters(m) },
		"layout":     func() { planLayout(m, getHostLimits(m, nil)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
