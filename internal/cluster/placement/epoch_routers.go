package placement

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A route group has up to maxEpochRouterCount routers on idle machines. Each costs its storage nodes frames,
// and fewer than minEpochRouterCount would be saturated by the lanes.
const minEpochRouterCount, maxEpochRouterCount = 2, 3

// findBusyMachines returns those that vote, store or serve clients.
func findBusyMachines(m *protocol.ClusterMap, leader protocol.NodeID) machineSet {
	busy := findVoterMachines(m)
	busy.addHosts(m)
	for _, gateway := range ChoosePreferredGateways(m, leader) {
		busy.addNode(m, gateway)
	}
	return busy
}

// ChooseEpochRouters returns the routers of each of groupCount route groups, or nil if too few machines are idle.
// Each has its own machine, and those of a group span the zones. Rendezvous hashing keeps the
// others when a machine leaves, and a node that is merely down stays, so that their connections remain open.
func ChooseEpochRouters(m *protocol.ClusterMap, groupCount int) [][]*protocol.Node {
	type candidate struct {
		node   *protocol.Node
		domain failureDomain
	}
	var candidates []candidate
	used := findBusyMachines(m, "")
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if domain := getFailureDomain(node); !used[domain] && !node.Dead && !node.Draining {
			candidates, used[domain] = append(candidates, candidate{node, domain}), true
		}
	}
	if len(candidates) < minEpochRouterCount*groupCount {
		return nil
	}
	routers, domains := make([][]*protocol.Node, groupCount), make([][]failureDomain, groupCount)
	for slot := range min(len(candidates), maxEpochRouterCount*groupCount) {
		group, slotHash := slot%groupCount, xxhash.Sum64([]byte{byte(slot)})
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			return cmp.Or(a.domain.measureOverlap(domains[group])-b.domain.measureOverlap(domains[group]), cmp.Compare(a.domain.machine*(slotHash|1), b.domain.machine*(slotHash|1)))
		})
		routers[group], domains[group] = append(routers[group], best.node), append(domains[group], best.domain)
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.node == best.node })
	}
	return routers
}
