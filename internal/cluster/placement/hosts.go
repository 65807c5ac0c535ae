package placement

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file decides which nodes store, and how many replicas each should have.

// hostLimits bounds the nodes and the machines of a layout.
type hostLimits struct{ nodeCount, machineCount int }

// getHostLimits allows as many nodes and machines as previous has, so growth never lowers the capacity.
// previous should be no layout between two target layouts, since that has the machines of both.
func getHostLimits(m *protocol.ClusterMap, previous layout) hostLimits {
	nodeCount, machineCount := len(m.Partitions)*ReplicaCount, findMachinesWithoutStorage(m).countOthers(m, protocol.RoleStorage, MaxNodeCount)
	if limit, isLimited := getMaxStorageMachineCount(m); isLimited {
		nodes, machines := previous.countReplicas(), machineSet{}
		for id := range nodes {
			machines.addNode(m, id)
		}
		nodeCount, machineCount = min(nodeCount, max(maxDefaultHostCount, len(nodes))), min(machineCount, max(limit, len(machines)))
	}
	return hostLimits{nodeCount, machineCount}
}

// domain is a zone, a machine or a node.
type domain struct {
	// maxShare is the number of one partition's replicas that the domain may hold.
	maxShare int
	// quota is the number of all replicas that it should hold.
	quota int
	// share is its number of replicas in the set that is being built.
	share int
	// childCount is the number of its machines or nodes that are ranked.
	childCount int
	// rank is the index among the children of its parent.
	rank int
}

// The indexes of host.domains.
const (
	levelNode = iota
	levelMachine
	levelZone
	levelCount
)

// host is a node that may hold replicas.
type host struct {
	id            protocol.NodeID
	failureDomain failureDomain
	domains       [levelCount]*domain
	// replicaCount is that of the layout from which the plan starts.
	replicaCount int
	isDown       bool
}

func (h *host) getQuota() int { return h.domains[levelNode].quota }

func compareBools(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	default:
		return -1
	}
}

// rankCandidates returns the nodes that may hold replicas, so that every prefix spans the zones and then the machines evenly.
// Within a zone, those that hold the most of current come first. A node that is merely down stays a candidate, so that a restart moves nothing.
func rankCandidates(m *protocol.ClusterMap, current layout) (candidates []*host) {
	replicaCounts, machineReplicaCounts := current.countReplicas(), map[failureDomain]int{}
	reserved, avoided := findMachinesWithoutStorage(m), machineSet{}
	if _, isLimited := getMaxStorageMachineCount(m); isLimited {
		avoided = findVoterMachines(m)
	}
	for index := range m.Nodes {
		node := &m.Nodes[index]
		machine := getFailureDomain(node)
		if replicaCounts[node.ID] > 0 {
			machineReplicaCounts[machine] += replicaCounts[node.ID]
		}
		if !needsReplacement(node) {
			candidates = append(candidates, &host{id: node.ID, failureDomain: machine, replicaCount: replicaCounts[node.ID], isDown: node.Down})
		}
	}
	slices.SortStableFunc(candidates, func(a, b *host) int {
		return cmp.Or(compareBools(reserved[a.failureDomain], reserved[b.failureDomain]),
			machineReplicaCounts[b.failureDomain]-machineReplicaCounts[a.failureDomain], b.replicaCount-a.replicaCount,
			compareBools(a.isDown, b.isDown), compareBools(avoided[a.failureDomain], avoided[b.failureDomain]))
	})
	zones, machines := map[uint64]*domain{}, map[failureDomain]*domain{}
	addChild := func(parent *domain) *domain {
		parent.childCount++
		return &domain{rank: parent.childCount - 1}
	}
	for _, h := range candidates {
		zone, machine := zones[h.failureDomain.zone], machines[h.failureDomain]
		if zone == nil {
			zone = new(domain)
		}
		if machine == nil {
			machine = addChild(zone)
		}
		zones[h.failureDomain.zone], machines[h.failureDomain], h.domains = zone, machine, [levelCount]*domain{addChild(machine), machine, zone}
	}
	slices.SortStableFunc(candidates, func(a, b *host) int {
		return cmp.Or(a.domains[levelNode].rank-b.domains[levelNode].rank, a.domains[levelMachine].rank-b.domains[levelMachine].rank)
	})
	return candidates
}

// needsReplacement reports whether the replicas of node must move to others.
func needsReplacement(node *protocol.Node) bool {
	return node.Dead || isRetiring(node, protocol.RoleStorage)
}

// chooseHosts returns the nodes that should hold replicas, with their quotas.
func chooseHosts(m *protocol.ClusterMap, current layout, limits hostLimits) (hosts []*host) {
	machines := machineSet{}
	for _, h := range rankCandidates(m, current) {
		if len(hosts) < limits.nodeCount && (machines[h.failureDomain] || len(machines) < limits.machineCount) {
			hosts, machines[h.failureDomain] = append(hosts, h), true
		}
	}
	slices.SortStableFunc(hosts, func(a, b *host) int { return b.replicaCount - a.replicaCount })
	assignQuotas(hosts, len(current))
	return hosts
}

// assignQuotas gives hosts one replica each in turn, as far as the spread of each partition allows.
func assignQuotas(hosts []*host, partitionCount int) {
	replicaCount := min(ReplicaCount, len(hosts))
	for level := range levelCount {
		domains := map[*domain]bool{}
		for _, h := range hosts {
			domains[h.domains[level]] = true
		}
		for _, h := range hosts {
			h.domains[level].maxShare = max(1, replicaCount+1-len(domains))
		}
	}
	isFull := func(d *domain) bool { return d.quota == d.maxShare*partitionCount }
	for remainingCount := replicaCount * partitionCount; remainingCount > 0; {
		for _, h := range hosts {
			if remainingCount > 0 && !slices.ContainsFunc(h.domains[:], isFull) {
				h.addQuota(1)
				remainingCount--
			}
		}
	}
}

func (h *host) addQuota(count int) {
	for _, d := range h.domains {
		d.quota += count
	}
}
