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
		{250, 1, 135, 110, 0},
		{400, 3, 192, MaxPreferredGatewayCount, 0},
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

func TestPreferredGatewaysOfALargeClusterHaveSeparateMachines(t *testing.T) {
	m, machines := newTestMap(t, 64, 3000, 1000, 3), machineSet{}
	for _, id := range ChoosePreferredGateways(m, m.Voters[0].Node) {
		machines.addNode(m, id)
	}
	require.Len(t, machines, MaxPreferredGatewayCount)
	require.Equal(t, 64*ReplicaCount, countStorageMachines(m))
}
