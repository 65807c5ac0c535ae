package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A copy of the only voter's disk names no later node, so only Config.Seeds can lead the survey in only_voter.go to one.
// The second voter is therefore always a node that those seeds name. It stores the growth before any commit
// that the first voter does not make alone, and keeps that knowledge after its own removal.

// seedIdentificationInterval separates two calls of Config.IdentifySeed for one seed.
const seedIdentificationInterval = time.Second

// seedResolver accumulates the results of Config.IdentifySeed for protocol.SeedDirect: the nodes that every survey awaits.
type seedResolver struct {
	*localNode
	isNodeNamed map[protocol.NodeID]bool
	// isIdentified and isPending have seeds as keys.
	isIdentified, isPending map[protocol.NodeID]bool
	nextIdentification      deadline
}

func newSeedResolver(node *localNode) seedResolver {
	return seedResolver{localNode: node, isNodeNamed: map[protocol.NodeID]bool{}, isIdentified: map[protocol.NodeID]bool{}, isPending: map[protocol.NodeID]bool{}}
}

// isNamedBySeeds is false for the own node.
func (r *seedResolver) isNamedBySeeds(node protocol.NodeID) bool {
	return node != r.env.Address().Node && (r.isNodeNamed[node] || slices.Contains(r.config.Seeds, node))
}

// identifySeedsIfDue finds the nodes behind the seeds that are not the ID of a member.
func (r *seedResolver) identifySeedsIfDue(isGrowthRefused bool) {
	if !r.nextIdentification.renewIfDue(r.env.Now(), seedIdentificationInterval) || r.config.IdentifySeed == nil {
		return
	}
	if !isGrowthRefused && !r.lacksSequencerSeed() {
		return
	}
	for _, seed := range r.listOtherSeeds() {
		if r.isPending[seed] || r.findMapNode(seed) != nil {
			continue
		}
		r.isPending[seed] = true
		r.config.IdentifySeed(seed, protocol.SeedDirect, func(nodes []protocol.NodeID) {
			r.isPending[seed], r.isIdentified[seed] = false, nodes != nil
			// The survey accepts the answer of a node for the seed that is its ID, whatever other addresses that has.
			if slices.Contains(nodes, seed) {
				nodes = []protocol.NodeID{seed}
			}
			for _, node := range nodes {
				r.isNodeNamed[node] = true
			}
		})
	}
}

// restrictGrowth returns the part of desired that the only voter may add, and sets voterChanges.refused if that is none.
// A named node that desired lacks becomes a voter until its successors have joined.
func (l *leader) restrictGrowth(desired []protocol.NodeID, clusterMap *protocol.ClusterMap) []protocol.NodeID {
	self, isNamed := l.env.Address().Node, l.voters.isNamedBySeeds
	added := slices.DeleteFunc(slices.Clone(desired), func(node protocol.NodeID) bool { return node == self })
	if len(added) == 0 {
		return desired
	}
	if slices.ContainsFunc(added, isNamed) {
		return slices.DeleteFunc(desired, func(node protocol.NodeID) bool { return node != self && !isNamed(node) })
	}
	eligible := placement.ListEligibleVoters(clusterMap)
	if index := slices.IndexFunc(eligible, isNamed); index >= 0 {
		return []protocol.NodeID{self, eligible[index]}
	}
	l.voters.refused = added
	return []protocol.NodeID{self}
}

func (s *Sequencer) isGrowthRefused() bool {
	return s.leader != nil && len(s.leader.voters.refused) > 0
}

// HasLaterInitialVoter reports whether voters includes an initial voter other than the first.
// The cluster then never had only one, since a group does not shrink from three voters to one.
func HasLaterInitialVoter(voters []protocol.Voter) bool {
	return slices.ContainsFunc(voters, func(voter protocol.Voter) bool { return voter.MemberID > 1 && voter.MemberID < firstJoinedMemberID })
}

// mayHaveOutgrownOnlyVote reports whether the roster has other voters, and this node may once have been the only one.
func (n *localNode) mayHaveOutgrownOnlyVote() bool {
	firstVoter := findMemberNode(n.roster.Voters, 1)
	return len(n.listOtherVoters()) > 0 && !n.config.HasSeveralInitialVoters && !HasLaterInitialVoter(n.roster.Voters) &&
		(firstVoter == "" || firstVoter == n.env.Address().Node)
}

// CheckSeeds returns an error if an old copy of this node's disk could lead alone under Config.Seeds, because an
// earlier release has added the voters, or the seeds were removed since. It must precede the first step of the machine.
func (n *localNode) CheckSeeds() error {
	if !n.mayHaveOutgrownOnlyVote() || len(n.listOtherSeeds()) > 0 {
		return nil
	}
	return fmt.Errorf("join names no other node, so a copy of this data directory from a time with one voter could lead alone: add one of the voters %v to join", n.listOtherVoters())
}

// lacksSequencerSeed reports whether this node may once have been the only voter, and its seeds are not known to name
// another member with the sequencer role. Each such member stores the current voters before it is ready.
func (r *seedResolver) lacksSequencerSeed() bool {
	return r.mayHaveOutgrownOnlyVote() && r.state.clusterMap != nil && !slices.ContainsFunc(r.state.clusterMap.Nodes, func(node protocol.Node) bool {
		return node.Roles&protocol.RoleSequencer != 0 && r.isNamedBySeeds(node.ID)
	})
}

// hasOnlyUnsuitableSeeds covers what CheckSeeds cannot see. It does not stop the node, since a DNS record may be incomplete for a while.
// A seed that does not answer is suitable, because the survey awaits it.
func (r *seedResolver) hasOnlyUnsuitableSeeds() bool {
	seeds := r.listOtherSeeds()
	return len(seeds) > 0 && r.lacksSequencerSeed() &&
		!slices.ContainsFunc(seeds, func(seed protocol.NodeID) bool { return !r.isIdentified[seed] && r.findMapNode(seed) == nil })
}

func (s *Sequencer) listSeedWarnings() []dcb.Problem {
	const action = "add one of %v to join, and restart this node"
	switch {
	case s.isGrowthRefused():
		return []dcb.Problem{{
			Description: "its sequencer is the only voter, and adds no other until its join names a running member with the sequencer role by its advertised address",
			Action:      fmt.Sprintf(action, s.leader.voters.refused),
		}}
	case s.isInRoster() && s.seeds.hasOnlyUnsuitableSeeds():
		return []dcb.Problem{{
			Description: "its join names no other member with the sequencer role by its advertised address, so a copy of its data directory from a time with one voter could lead alone",
			Action:      fmt.Sprintf(action, s.listOtherVoters()),
		}}
	}
	return nil
}
