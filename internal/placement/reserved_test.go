package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRolesSeparateAsMachinesAreAdded(t *testing.T) {
	for _, test := range []struct{ machineCount, nodesPerMachine, storageMachineCount, sharedMachineCount int }{
		{machineCount: 12, nodesPerMachine: 1, storageMachineCount: 12, sharedMachineCount: 12},
		{machineCount: 32, nodesPerMachine: 1, storageMachineCount: 27, sharedMachineCount: 27},
		{machineCount: 400, nodesPerMachine: 3, storageMachineCount: 48, sharedMachineCount: 0},
	} {
		m := newTestMap(t, 64, test.machineCount*test.nodesPerMachine, test.machineCount, 1)
		voters, storage, gateways, shared := findVoterMachines(m), machineSet{}, machineSet{}, machineSet{}
		for _, partition := range m.Partitions {
			for _, id := range partition.Replicas {
				storage.addNode(m, id)
			}
			_, target := newHostTable(m).chooseRebalance(partition.Replicas)
			require.Nil(t, target, "the initial placement must be stable")
		}
		for _, id := range ChoosePreferredGateways(m) {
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
