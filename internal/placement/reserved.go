package placement

import "github.com/wildgate/tagstore/internal/protocol"

// minSpareMachineCount is the number of other machines that must be able to
// take a role before it is kept off a set of busier machines. With fewer, the
// cluster needs every machine's capacity more than it needs the isolation.
const minSpareMachineCount = 16

// machineSet is a set of machines.
type machineSet map[failureDomain]bool

// findVoterMachines returns the machines of the Raft group. Any of them may
// come to lead, and the leader handles every append of the cluster.
func findVoterMachines(m *protocol.ClusterMap) machineSet {
	machines := machineSet{}
	for _, voter := range m.Voters {
		machines.addNode(m, voter.Node)
	}
	return machines
}

func (s machineSet) addNode(m *protocol.ClusterMap, id protocol.NodeID) {
	if node := m.FindNode(id); node != nil {
		s[getFailureDomain(node)] = true
	}
}

// canReserve reports whether enough machines outside s can take role. Nodes
// that are merely down count, so that a restart changes nothing.
func (s machineSet) canReserve(m *protocol.ClusterMap, role protocol.Roles) bool {
	spare := machineSet{}
	for index := 0; index < len(m.Nodes) && len(spare) < minSpareMachineCount; index++ {
		if node := &m.Nodes[index]; !node.Dead && !isRetiring(node, role) && !s[getFailureDomain(node)] {
			spare[getFailureDomain(node)] = true
		}
	}
	return len(spare) == minSpareMachineCount
}

// findMachinesWithoutStorage returns the machines that should hold no replicas.
func findMachinesWithoutStorage(m *protocol.ClusterMap) machineSet {
	if machines := findVoterMachines(m); machines.canReserve(m, protocol.RoleStorage) {
		return machines
	}
	return nil
}

// findMachinesWithoutGateways returns the machines that clients should not use:
// those that vote or store, or else those that vote, if enough others remain.
func findMachinesWithoutGateways(m *protocol.ClusterMap) machineSet {
	busy := findVoterMachines(m)
	for index := range m.Partitions {
		for _, id := range m.Partitions[index].Replicas {
			busy.addNode(m, id)
		}
	}
	for _, machines := range []machineSet{busy, findVoterMachines(m)} {
		if machines.canReserve(m, protocol.RoleGateway) {
			return machines
		}
	}
	return nil
}
