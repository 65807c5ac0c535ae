package placement

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	minHostLimit       = 48
	minReplicasPerHost = 4
)

// host is a node with its storage load.
type host struct {
	node   *protocol.Node
	domain failureDomain
	// replicaCount assumes that every move in progress completes.
	replicaCount int
	learnerCount int
	// machineReplicaCount is the sum of replicaCount over the nodes of the machine that keep their replicas.
	machineReplicaCount *int
	// isReserved marks a node that takes a replica only to improve its spread.
	isReserved bool
	// isAvoided marks a node whose machine, if it has no replica, should stay so.
	isAvoided bool
}

// hostTable chooses nodes for replicas.
type hostTable struct {
	byID map[protocol.NodeID]*host
	// eligible can take replicas, and is sorted by ID.
	eligible     []*host
	learnerCount int
	// vacancyCount is the number of further nodes that may take replicas.
	vacancyCount int
	// machineVacancyCount is the same for machines.
	machineVacancyCount int
}

func (t *hostTable) addReplicas(h *host, count int) {
	if !h.node.Dead {
		t.vacancyCount += min(h.replicaCount, 1) - min(h.replicaCount+count, 1)
	}
	if !h.node.Dead && !isRetiring(h.node, protocol.RoleStorage) {
		t.machineVacancyCount += min(*h.machineReplicaCount, 1) - min(*h.machineReplicaCount+count, 1)
		*h.machineReplicaCount += count
	}
	h.replicaCount += count
}

// getLoad ranks the nodes that should hold no replicas after all others.
func (t *hostTable) getLoad(h *host) int {
	switch {
	case h.isReserved:
		return h.replicaCount + 2*protocol.MaxPartitionCount
	case *h.machineReplicaCount == 0 && h.isAvoided:
		return protocol.MaxPartitionCount + 1
	case h.replicaCount == 0 && t.vacancyCount <= 0, *h.machineReplicaCount == 0 && t.machineVacancyCount <= 0:
		return protocol.MaxPartitionCount
	default:
		return h.replicaCount
	}
}

// getMaxHostCount bounds the nodes that hold replicas. A gateway sends a frame
// to each of them per round, so further ones would only shrink its batches.
func getMaxHostCount(m *protocol.ClusterMap) int {
	return max(minHostLimit, len(m.Partitions)*ReplicaCount/minReplicasPerHost)
}

func newHostTable(m *protocol.ClusterMap) *hostTable {
	table := &hostTable{byID: make(map[protocol.NodeID]*host, len(m.Nodes)), vacancyCount: getMaxHostCount(m), machineVacancyCount: MaxNodeCount}
	var avoided machineSet
	if maxCount, isLimited := getMaxStorageMachineCount(m); isLimited {
		table.machineVacancyCount, avoided = maxCount, findVoterMachines(m)
	}
	reserved, machineReplicaCounts := findMachinesWithoutStorage(m), map[failureDomain]*int{}
	for index := range m.Nodes {
		node := &m.Nodes[index]
		domain := getFailureDomain(node)
		if machineReplicaCounts[domain] == nil {
			machineReplicaCounts[domain] = new(int)
		}
		entry := &host{node: node, domain: domain, machineReplicaCount: machineReplicaCounts[domain], isReserved: reserved[domain], isAvoided: avoided[domain]}
		table.byID[node.ID] = entry
		if isEligible(node, protocol.RoleStorage) {
			table.eligible = append(table.eligible, entry)
		}
	}
	for index := range m.Partitions {
		partition := &m.Partitions[index]
		for _, id := range partition.Replicas {
			table.addReplicas(table.byID[id], 1)
		}
		if partition.Learner != "" {
			table.countMove(partition.Source, table.byID[partition.Learner])
		}
	}
	return table
}

func (t *hostTable) countMove(source protocol.NodeID, learner *host) {
	if source != "" {
		t.addReplicas(t.byID[source], -1)
	}
	t.addReplicas(learner, 1)
	learner.learnerCount++
	t.learnerCount++
}

// getDomains returns the failure domains of replicas other than excluded.
func (t *hostTable) getDomains(replicas []protocol.NodeID, excluded protocol.NodeID) []failureDomain {
	domains := make([]failureDomain, 0, ReplicaCount)
	for _, id := range replicas {
		if id != excluded {
			domains = append(domains, t.byID[id].domain)
		}
	}
	return domains
}

// chooseTarget returns the best node to replace source among replicas, or to
// join them if source is empty; nil if there is none. It minimizes the overlap
// with the remaining replicas, then the node's load, then its machine's. Breaking
// ties by ID makes the same groups recur, so the number of distinct replica sets stays small.
func (t *hostTable) chooseTarget(replicas []protocol.NodeID, source protocol.NodeID) (best *host, bestOverlap int) {
	remaining := t.getDomains(replicas, source)
	for _, candidate := range t.eligible {
		overlap := candidate.domain.measureOverlap(remaining)
		isBetter := best == nil ||
			cmp.Or(overlap-bestOverlap, t.getLoad(candidate)-t.getLoad(best), *candidate.machineReplicaCount-*best.machineReplicaCount) < 0
		if isBetter && !slices.Contains(replicas, candidate.node.ID) {
			best, bestOverlap = candidate, overlap
		}
	}
	return best, bestOverlap
}

// chooseRepair returns a move that replaces a dead or retiring replica, or
// that adds a missing one. target is nil if none is needed or possible.
func (t *hostTable) chooseRepair(replicas []protocol.NodeID) (source protocol.NodeID, target *host) {
	for _, id := range replicas {
		if node := t.byID[id].node; node.Dead || source == "" && isRetiring(node, protocol.RoleStorage) {
			source = id
		}
	}
	if source != "" || len(replicas) < ReplicaCount {
		target, _ = t.chooseTarget(replicas, source)
	}
	return source, target
}

// chooseRebalance returns a move that lowers the overlap of replicas, or that
// keeps it and narrows a load difference. Each such move lowers the pair (total
// overlap, sum of squared loads), so rebalancing terminates.
func (t *hostTable) chooseRebalance(replicas []protocol.NodeID) (source protocol.NodeID, target *host) {
	bestOverlapGain, bestLoadGain := 0, 1
	for _, id := range replicas {
		current := t.byID[id]
		candidate, overlap := t.chooseTarget(replicas, id)
		if candidate == nil || !isEligible(current.node, protocol.RoleStorage) {
			return "", nil
		}
		overlapGain := current.domain.measureOverlap(t.getDomains(replicas, id)) - overlap
		loadGain := t.getLoad(current) - t.getLoad(candidate)
		if overlapGain > bestOverlapGain || overlapGain == bestOverlapGain && loadGain > bestLoadGain {
			source, target, bestOverlapGain, bestLoadGain = id, candidate, overlapGain, loadGain
		}
	}
	return source, target
}
