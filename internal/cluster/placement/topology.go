package placement

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// MaxPreferredGatewayCount bounds the gateways that clients are told to use, since the leader's node probes
	// each. So many small machines can serve more requests than the sequencer decides.
	MaxPreferredGatewayCount = 192
	// MaxRelayCount bounds the nodes, besides voters, that send heartbeats to
	// the leader. It is near the square root of MaxNodeCount, so that a relay
	// and the leader have a similar number of peers.
	MaxRelayCount = 64
	// The requests of lanesPerRouter lanes to the leader share one of at least minRequestRouterCount routers.
	lanesPerRouter, minRequestRouterCount = 32, 4
	// MaxRequestRouterCount bounds those routers.
	MaxRequestRouterCount = 32
	// relayChoiceCount is the number of relays that a node fails over between.
	relayChoiceCount = 4
	// nodesPerTimeoutStep is the number of nodes for which ScaleTimeout adds the base timeout once.
	nodesPerTimeoutStep = 750
)

// ScaleTimeout extends base for the bursts of work that nodeCount nodes can cause on one node.
func ScaleTimeout(base time.Duration, nodeCount int) time.Duration {
	return base + base/nodesPerTimeoutStep*time.Duration(max(0, nodeCount-MaxRelayCount))
}

// CountStartingNodes returns the number of initial nodes that are still expected to register.
func CountStartingNodes(m *protocol.ClusterMap) (count int) {
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.Incarnation == 0 && !node.Down {
			count++
		}
	}
	return count
}

// rankedNode is a node with a pseudo-random rank.
type rankedNode struct {
	id   protocol.NodeID
	rank uint64
}

// insertRanked adds node to lowest, which keeps the limit lowest ranks in order.
func insertRanked(lowest []rankedNode, node rankedNode, limit int) []rankedNode {
	if len(lowest) == limit {
		if node.rank >= lowest[limit-1].rank {
			return lowest
		}
		lowest = lowest[:limit-1]
	}
	index, _ := slices.BinarySearchFunc(lowest, node, func(a, b rankedNode) int { return cmp.Compare(a.rank, b.rank) })
	return slices.Insert(lowest, index, node)
}

// sampleNodes returns the limit included nodes with the lowest hashes. A change
// to one node therefore replaces at most one member of the sample.
func sampleNodes(m *protocol.ClusterMap, limit int, isIncluded func(*protocol.Node) bool) []rankedNode {
	sample := make([]rankedNode, 0, min(limit, len(m.Nodes)))
	for index := range m.Nodes {
		if node := &m.Nodes[index]; isIncluded(node) {
			sample = insertRanked(sample, rankedNode{id: node.ID, rank: xxhash.Sum64String(string(node.ID))}, limit)
		}
	}
	return sample
}

func listIDs(nodes []rankedNode) []protocol.NodeID {
	ids := make([]protocol.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.id
	}
	return ids
}

// ChoosePreferredGateways returns the stable, bounded set of live gateways
// that clients should use, sorted.
func ChoosePreferredGateways(m *protocol.ClusterMap, leader protocol.NodeID) []protocol.NodeID {
	sampleGateways := func(excluded machineSet, isOnePerMachine bool) []protocol.NodeID {
		used := machineSet{}
		return listIDs(sampleNodes(m, MaxPreferredGatewayCount, func(node *protocol.Node) bool {
			machine := getFailureDomain(node)
			if !isEligible(node, protocol.RoleGateway) || excluded[machine] || used[machine] {
				return false
			}
			used[machine] = isOnePerMachine
			return true
		}))
	}
	excluded := findMachinesWithoutGateways(m, leader)
	gateways := sampleGateways(excluded, false)
	if len(gateways) == 0 {
		gateways = sampleGateways(nil, false)
	} else if len(gateways) == MaxPreferredGatewayCount {
		// Two gateways on one machine would share its cores while another is idle.
		if separate := sampleGateways(excluded, true); len(separate) == len(gateways) {
			gateways = separate
		}
	}
	slices.Sort(gateways)
	return gateways
}

// RelayTree is the two-level tree along which heartbeats travel to the leader
// and maps travel back. Every node derives it from the map. In a cluster of up
// to MaxRelayCount nodes, every node reports to the leader.
type RelayTree struct {
	relays []rankedNode
	// direct holds the relays and the members of the Raft group, sorted.
	direct []protocol.NodeID
}

// NewRelayTree returns the tree of m.
func NewRelayTree(m *protocol.ClusterMap) RelayTree {
	relays := sampleNodes(m, MaxRelayCount, isUp)
	direct := listIDs(relays)
	for _, voter := range m.Voters {
		direct = append(direct, voter.Node)
	}
	slices.Sort(direct)
	return RelayTree{relays: relays, direct: slices.Compact(direct)}
}

// GetRelays returns the relays of node id, best first, or nil if it reports to
// the leader. id need not be in the map.
func (t RelayTree) GetRelays(id protocol.NodeID) []protocol.NodeID {
	if t.isDirect(id) {
		return nil
	}
	return chooseRelays(t.relays, id)
}

func (t RelayTree) isDirect(id protocol.NodeID) bool {
	_, isDirect := slices.BinarySearch(t.direct, id)
	return isDirect || len(t.relays) < MaxRelayCount
}

// DrawRelay returns any relay of a tree that has some.
func (t RelayTree) DrawRelay(random *rand.Rand) protocol.NodeID {
	return t.relays[random.IntN(len(t.relays))].id
}

// GetDiscoverySender returns the relay that contacts node id while it is absent, or "" for the leader.
func (t RelayTree) GetDiscoverySender(id protocol.NodeID) protocol.NodeID {
	if t.isDirect(id) {
		return ""
	}
	return t.relays[xxhash.Sum64String(string(id))%MaxRelayCount].id
}

// ChooseRequestRouters returns the nodes through which the gateway id may send requests to the sequencer,
// best first, if laneCount lanes do so. Followers come first, since they serve no clients, and then idle machines.
func ChooseRequestRouters(m *protocol.ClusterMap, leader, id protocol.NodeID, laneCount int) []protocol.NodeID {
	isVoter := func(node *protocol.Node) bool {
		return slices.ContainsFunc(m.Voters, func(voter protocol.Voter) bool { return voter.Node == node.ID })
	}
	// Powers of two keep most lanes on their routers while laneCount varies.
	count := min(max(minRequestRouterCount, 1<<bits.Len(uint(max(laneCount-1, 0)/lanesPerRouter))), MaxRequestRouterCount)
	routers := sampleNodes(m, count, func(node *protocol.Node) bool { return isUp(node) && node.ID != leader && isVoter(node) })
	if count > len(routers) {
		busy := findBusyMachines(m, leader)
		if !busy.canReserve(m, protocol.RoleGateway, 2*count) {
			busy = nil
		}
		routers = append(routers, sampleNodes(m, count-len(routers), func(node *protocol.Node) bool {
			return isUp(node) && !isVoter(node) && !busy[getFailureDomain(node)]
		})...)
	}
	return chooseRelays(routers, id)
}

func isUp(node *protocol.Node) bool { return !node.Down }

// chooseRelays uses rendezvous hashing: replacing a relay reassigns only that relay's share.
func chooseRelays(relays []rankedNode, id protocol.NodeID) []protocol.NodeID {
	choices := make([]rankedNode, 0, relayChoiceCount)
	var digest xxhash.Digest
	for _, relay := range relays {
		digest.ResetWithSeed(relay.rank)
		_, _ = digest.WriteString(string(id)) // WriteString never fails.
		choices = insertRanked(choices, rankedNode{id: relay.id, rank: digest.Sum64()}, relayChoiceCount)
	}
	return listIDs(choices)
}
