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

// The health ranks of a voter candidate, best first. With a voter down among three, the restart
// of another would stop the cluster. So a drain waits for a new node, or for that voter's return.
const (
	healthGood = iota
	healthDraining
	healthDown
	healthDownAndDraining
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
	// storageRank is 1 for a node outside the group whose machine has replicas, which a voter's machine may have to give up.
	storageRank int
	// coreCount ranks last, since any voter may come to lead, and every append passes through the leader.
	coreCount int
}

type voterSet []voterCandidate

// ChooseVoters returns the desired voters, sorted. They are 5 on separate machines, unless only 3 allow a restart
// or survive the loss of each zone. With fewer than 3 nodes there is 1. A member is replaced if it is dead or
// retiring, if it is down and so prevents the restart of another, or to improve the spread over failure domains.
func ChooseVoters(m *protocol.ClusterMap) (voters []protocol.NodeID) {
	candidates, memberOrEligibleCount := listVoterCandidates(m)
	chosen := candidates.selectVoters(smallVoterCount)
	if memberOrEligibleCount < smallVoterCount {
		chosen = candidates.deleteNodes(func(c voterCandidate) bool { return c.isDraining() && c.membership == membershipNone }).selectVoters(1)
	}
	large := candidates.deleteNodes(func(c voterCandidate) bool { return c.isDraining() || c.health == healthRetiring }).selectVoters(largeVoterCount)
	if large.countMachines() == largeVoterCount &&
		(large.allowsRestart() || !chosen.allowsRestart()) && (large.survivesEachZoneLoss() || !chosen.survivesEachZoneLoss()) {
		chosen = large
	}
	for _, candidate := range chosen {
		voters = append(voters, candidate.id)
	}
	slices.Sort(voters)
	return voters
}

func (c voterCandidate) isDraining() bool {
	return c.health == healthDraining || c.health == healthDownAndDraining
}

func (s voterSet) deleteNodes(isDeleted func(voterCandidate) bool) voterSet {
	return slices.DeleteFunc(slices.Clone(s), isDeleted)
}

// getMaxDownCount returns how many of voterCount voters may be down while another restarts.
// The restart needs the reports of a majority of the voters, without its own.
func getMaxDownCount(voterCount int) int { return (voterCount-1)/2 - 1 }

// selectVoters returns the best voterCount of s, or all. Members that are down rank as running
// ones up to getMaxDownCount, so that the restart of one node among five moves no vote.
func (s voterSet) selectVoters(voterCount int) (chosen voterSet) {
	var domains []failureDomain
	for len(chosen) < voterCount && len(s) > 0 {
		keepsDownMember := voterCount == 1 || chosen.countDown() < getMaxDownCount(voterCount)
		getRank := func(c voterCandidate) int {
			if c.health == healthDown && keepsDownMember {
				return healthGood
			}
			return c.health
		}
		best := slices.MinFunc(s, func(a, b voterCandidate) int {
			return cmp.Or(getRank(a)-getRank(b), a.domain.measureOverlap(domains)-b.domain.measureOverlap(domains),
				a.membership-b.membership, a.health-b.health, a.storageRank-b.storageRank, b.coreCount-a.coreCount)
		})
		chosen, domains = append(chosen, best), append(domains, best.domain)
		s = s.deleteNodes(func(c voterCandidate) bool { return c.id == best.id })
	}
	return chosen
}

func (s voterSet) countDown() int {
	return len(s.deleteNodes(func(c voterCandidate) bool { return c.health < healthDown }))
}

func (s voterSet) countMachines() int {
	machines := map[failureDomain]bool{}
	for _, candidate := range s {
		machines[candidate.domain] = true
	}
	return len(machines)
}

func (s voterSet) allowsRestart() bool { return s.countDown() <= getMaxDownCount(len(s)) }

// survivesEachZoneLoss expects the return of the members that are down but not dead.
func (s voterSet) survivesEachZoneLoss() bool {
	return !slices.ContainsFunc(s, func(lost voterCandidate) bool {
		remaining := s.deleteNodes(func(c voterCandidate) bool { return c.domain.zone == lost.domain.zone || c.health >= healthDead })
		return len(remaining) <= len(s)/2
	})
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

// listVoterCandidates also returns the number of candidates other than draining nodes outside the group.
func listVoterCandidates(m *protocol.ClusterMap) (candidates voterSet, memberOrEligibleCount int) {
	hosts := machineSet{}
	hosts.addHosts(m)
	for index := range m.Nodes {
		node := &m.Nodes[index]
		candidate := voterCandidate{id: node.ID, domain: getFailureDomain(node), health: getVoterHealth(node), membership: getMembership(m, node.ID), coreCount: int(node.CoreCount)}
		// A dead learner is never promoted, so the voter that it replaces could never leave.
		if candidate.membership == membershipNone && candidate.health >= healthDown || candidate.membership == membershipLearner && node.Dead {
			continue
		}
		if candidate.membership == membershipNone && hosts[candidate.domain] {
			candidate.storageRank = 1
		}
		if candidate.membership != membershipNone || !node.Draining {
			memberOrEligibleCount++
		}
		candidates = append(candidates, candidate)
	}
	return candidates, memberOrEligibleCount
}

func getVoterHealth(node *protocol.Node) int {
	switch {
	case node.Roles&protocol.RoleSequencer == 0, node.Draining && node.Dead:
		return healthRetiring
	case node.Dead:
		return healthDead
	case node.Down && node.Draining:
		return healthDownAndDraining
	case node.Down:
		return healthDown
	case node.Draining:
		return healthDraining
	}
	return healthGood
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

// MarkUnreachableNodes returns m as if the heartbeats of the nodes that cannot reach the
// leader were not relayed. Raft's messages are not, so such a node cannot be a voter.
// A node that reports a full disk becomes one only if there is no other candidate, which it could block as a learner.
// That report starts while the replica still has two segments free, so the Raft log may still fit.
func (c *Controller) MarkUnreachableNodes(m *protocol.ClusterMap) *protocol.ClusterMap {
	if len(c.relayedSince)+len(c.planner.fullDisks) == 0 {
		return m
	}
	marked := cloneMap(m, m.Version)
	for id, since := range c.relayedSince {
		if node := marked.FindNode(id); node != nil {
			elapsed := c.env.Now() - since
			node.Down = node.Down || elapsed >= ScaleTimeout(c.config.DownTimeout, len(m.Nodes)) || getMembership(m, id) != membershipVoter
			if elapsed >= c.config.DeadTimeout {
				node.Down, node.Dead = true, true
			}
		}
	}
	if !slices.ContainsFunc(marked.Nodes, func(node protocol.Node) bool {
		return isEligible(&node, protocol.RoleSequencer) && !c.planner.hasFullDisk(node.ID) && getMembership(m, node.ID) != membershipVoter
	}) {
		return marked
	}
	for id := range c.planner.fullDisks {
		if node := marked.FindNode(id); node != nil && getMembership(m, id) != membershipVoter {
			node.Down, node.Dead = true, true
		}
	}
	return marked
}
