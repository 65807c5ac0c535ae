package placement

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// This file keeps the roles on separate machines once there are enough. If every
// machine both stored and served clients, each would exchange small frames with
// all others, and spend much of its processor on them.

const (
	// minSpareMachineCount is the number of other machines with which a role
	// always leaves a set of busier machines.
	minSpareMachineCount = 16
	// minDividedMachineCount is the number of machines from which only about half of them take replicas.
	minDividedMachineCount = 12
	// storageCost machines that store and gatewayCost that serve are equally busy. See journal/columnar-on-48-machines.md.
	storageCost, gatewayCost = 24, 19
	// maxDefaultHostCount bounds the nodes that store unless the operator has divided the roles. More
	// need routers, which cost latency and processor time. See journal/bounded-fan-out.md.
	maxDefaultHostCount = 48
	// minGatewayMachineCount is the least number of machines to which clients are confined.
	minGatewayMachineCount = 4
)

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

func (s machineSet) addHosts(m *protocol.ClusterMap) {
	for index := range m.Partitions {
		for _, id := range m.Partitions[index].Replicas {
			s.addNode(m, id)
		}
	}
}

// countOthers returns the number of machines outside s that can take role, up to
// limit. Nodes that are merely down count, so that a restart changes nothing.
func (s machineSet) countOthers(m *protocol.ClusterMap, role protocol.Roles, limit int) int {
	others := machineSet{}
	for index := 0; index < len(m.Nodes) && len(others) < limit; index++ {
		if node := &m.Nodes[index]; !node.Dead && !isRetiring(node, role) && !s[getFailureDomain(node)] {
			others[getFailureDomain(node)] = true
		}
	}
	return len(others)
}

// canReserve reports whether spareCount machines outside s can take role.
func (s machineSet) canReserve(m *protocol.ClusterMap, role protocol.Roles, spareCount int) bool {
	return s.countOthers(m, role, spareCount) == spareCount
}

// getMaxStorageMachineCount returns the number of machines that should store.
// There is no limit if the operator has divided the roles.
func getMaxStorageMachineCount(m *protocol.ClusterMap) (maxCount int, isLimited bool) {
	const bothRoles = protocol.RoleGateway | protocol.RoleStorage
	machineRoles := map[failureDomain]protocol.Roles{}
	for index := range m.Nodes {
		if node := &m.Nodes[index]; !isRetiring(node, bothRoles) {
			machineRoles[getFailureDomain(node)] |= node.Roles & bothRoles
		}
	}
	isLimited = len(machineRoles) >= minDividedMachineCount
	for _, roles := range machineRoles {
		isLimited = isLimited && roles == bothRoles
	}
	count := max(len(machineRoles)/2, (len(machineRoles)-largeVoterCount)*storageCost/(storageCost+gatewayCost))
	// A multiple of ReplicaCount loads three zones equally.
	return min(count/ReplicaCount*ReplicaCount, maxDefaultHostCount), isLimited
}

// findMachinesWithoutStorage returns the machines that should give up their replicas.
func findMachinesWithoutStorage(m *protocol.ClusterMap) machineSet {
	if machines := findVoterMachines(m); machines.canReserve(m, protocol.RoleStorage, minSpareMachineCount) {
		return machines
	}
	return nil
}

// findMachinesWithoutGateways returns the machines that clients should not use: those
// that store or vote, or else store or lead, or else vote, if enough others remain.
func findMachinesWithoutGateways(m *protocol.ClusterMap, leader protocol.NodeID) machineSet {
	// More than a third of the machines is enough.
	spareCount := max(machineSet{}.countOthers(m, protocol.RoleGateway, 3*minSpareMachineCount-1)/3+1, minGatewayMachineCount)
	leading := machineSet{}
	leading.addNode(m, leader)
	for _, busy := range []machineSet{findVoterMachines(m), leading} {
		if busy.addHosts(m); busy.canReserve(m, protocol.RoleGateway, spareCount) {
			return busy
		}
	}
	if voters := findVoterMachines(m); voters.canReserve(m, protocol.RoleGateway, minSpareMachineCount) {
		return voters
	}
	return nil
}
