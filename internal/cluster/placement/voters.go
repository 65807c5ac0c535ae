package placement

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The sizes of a fault-tolerant Raft group.
const (
	smallVoterCount = 3
	largeVoterCount = 5
)

// The health ranks of a voter candidate, best first.
const (
	healthGood = iota
	healthDraining
	healthDead
	healthRetiring
)

// The membership ranks of a voter candidate, best first.
const (
	membershipVoter = iota
	membershipLearner
	membershipNone
)

type voterCandidate struct {
	id         protocol.NodeID
	domain     failureDomain
	health     int
	membership int
	isDown     bool
}

// ChooseVoters returns the desired voters, sorted: 5 given 5 machines, 3 given
// 3 nodes, otherwise 1. A current member is dropped only for a healthy node
// that replaces a dead or retiring one or improves the spread over failure
// domains, or when draining leaves fewer than 5 machines. One that is down is then dropped first.
func ChooseVoters(m *protocol.ClusterMap) []protocol.NodeID {
	candidates := listVoterCandidates(m)
	var chosen []voterCandidate
	var domains []failureDomain
	voterCount := chooseVoterCount(candidates)
	if voterCount == smallVoterCount {
		candidates = addDrainingCandidates(m, candidates)
	}
	for range voterCount {
		best := slices.MinFunc(candidates, func(a, b voterCandidate) int {
			return cmp.Or(a.health-b.health, a.domain.measureOverlap(domains)-b.domain.measureOverlap(domains), a.membership-b.membership)
		})
		chosen, domains = append(chosen, best), append(domains, best.domain)
		candidates = slices.DeleteFunc(candidates, func(candidate voterCandidate) bool { return candidate.id == best.id })
	}
	// With a voter down among three, the restart of another would stop the cluster. That outweighs the spread.
	admitsNonVoters := voterCount == smallVoterCount && drainsRunningVoter(m, chosen)
	dropped := slices.DeleteFunc(candidates, func(candidate voterCandidate) bool {
		return candidate.isDown || candidate.health != healthGood || candidate.membership != membershipVoter && !admitsNonVoters
	})
	slices.SortStableFunc(dropped, func(a, b voterCandidate) int { return a.membership - b.membership })
	var voters []protocol.NodeID
	for _, candidate := range chosen {
		if candidate.isDown && len(dropped) > 0 {
			candidate, dropped = dropped[0], dropped[1:]
		}
		voters = append(voters, candidate.id)
	}
	slices.Sort(voters)
	return voters
}

// ListEligibleVoters returns the running nodes that may become voters.
func ListEligibleVoters(m *protocol.ClusterMap) (nodes []protocol.NodeID) {
	for index := range m.Nodes {
		if isEligible(&m.Nodes[index], protocol.RoleSequencer) {
			nodes = append(nodes, m.Nodes[index].ID)
		}
	}
	return nodes
}

// drainsRunningVoter reports whether chosen omits a running voter that drains.
func drainsRunningVoter(m *protocol.ClusterMap, chosen []voterCandidate) bool {
	return slices.ContainsFunc(m.Voters, func(voter protocol.Voter) bool {
		node := m.FindNode(voter.Node)
		return !voter.Learner && node != nil && node.Draining && !node.Down &&
			!slices.ContainsFunc(chosen, func(candidate voterCandidate) bool { return candidate.id == voter.Node })
	})
}

func listVoterCandidates(m *protocol.ClusterMap) []voterCandidate {
	var candidates []voterCandidate
	for index := range m.Nodes {
		node := &m.Nodes[index]
		candidate := voterCandidate{id: node.ID, domain: getFailureDomain(node), health: healthGood, membership: getMembership(m, node.ID), isDown: node.Down}
		switch {
		case candidate.membership == membershipNone && !isEligible(node, protocol.RoleSequencer):
			continue
		case candidate.membership == membershipLearner && node.Dead:
			// It is never promoted, so the voter that it replaces could never leave.
			continue
		case isRetiring(node, protocol.RoleSequencer):
			candidate.health = healthRetiring
		case node.Dead:
			candidate.health = healthDead
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// addDrainingCandidates ranks the running nodes that drain before dead ones. With a dead voter
// among three, the restart of another would stop the cluster, so the drain waits for a new node.
func addDrainingCandidates(m *protocol.ClusterMap, candidates []voterCandidate) []voterCandidate {
	for index := range m.Nodes {
		node := &m.Nodes[index]
		membership := getMembership(m, node.ID)
		if node.Draining && !node.Dead && node.Roles&protocol.RoleSequencer != 0 && (!node.Down || membership != membershipNone) {
			candidates = append(candidates, voterCandidate{id: node.ID, domain: getFailureDomain(node), health: healthDraining, membership: membership})
		}
	}
	return candidates
}

func getMembership(m *protocol.ClusterMap, id protocol.NodeID) int {
	membership := membershipNone
	for _, voter := range m.Voters {
		if voter.Node == id {
			if !voter.Learner {
				return membershipVoter
			}
			membership = membershipLearner
		}
	}
	return membership
}

func chooseVoterCount(candidates []voterCandidate) int {
	machines := map[failureDomain]bool{}
	for _, candidate := range candidates {
		if candidate.health != healthRetiring {
			machines[candidate.domain] = true
		}
		if len(machines) == largeVoterCount {
			return largeVoterCount
		}
	}
	if len(candidates) >= smallVoterCount {
		return smallVoterCount
	}
	return min(1, len(candidates))
}
