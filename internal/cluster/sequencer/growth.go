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

// identifiedSeeds accumulates the results of Config.IdentifySeed for protocol.SeedDirect: the nodes that every survey awaits.
type identifiedSeeds struct {
	isNodeNamed map[protocol.NodeID]bool
	// isIdentified and isPending have seeds as keys.
	isIdentified, isPending map[protocol.NodeID]bool
	nextIdentification      deadline
}

func newIdentifiedSeeds() identifiedSeeds {
	return identifiedSeeds{isNodeNamed: map[protocol.NodeID]bool{}, isIdentified: map[protocol.NodeID]bool{}, isPending: map[protocol.NodeID]bool{}}
}

// isNamedBySeeds is false for the own node.
func (s *Sequencer) isNamedBySeeds(node protocol.NodeID) bool {
	return node != s.env.Address().Node && (s.seeds.isNodeNamed[node] || slices.Contains(s.config.Seeds, node))
}

func (s *Sequencer) listOtherSeeds() []protocol.NodeID {
	return slices.DeleteFunc(slices.Clone(s.config.Seeds), func(seed protocol.NodeID) bool { return seed == s.env.Address().Node })
}

// identifySeedsIfDue finds the nodes behind the seeds that are not the ID of a member.
func (s *Sequencer) identifySeedsIfDue() {
	seeds := &s.seeds
	if !seeds.nextIdentification.renewIfDue(s.env.Now(), seedIdentificationInterval) || s.config.IdentifySeed == nil {
		return
	}
	if !s.isGrowthRefused() && !s.lacksSequencerSeed() {
		return
	}
	for _, seed := range s.listOtherSeeds() {
		if seeds.isPending[seed] || s.findMapNode(seed) != nil {
			continue
		}
		seeds.isPending[seed] = true
		s.config.IdentifySeed(seed, protocol.SeedDirect, func(nodes []protocol.NodeID) {
			seeds.isPending[seed], seeds.isIdentified[seed] = false, nodes != nil
			// The survey accepts the answer of a node for the seed that is its ID, whatever other addresses that has.
			if slices.Contains(nodes, seed) {
				nodes = []protocol.NodeID{seed}
			}
			for _, node := range nodes {
				seeds.isNodeNamed[node] = true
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
func (s *Sequencer) mayHaveOutgrownOnlyVote() bool {
	firstVoter := findMemberNode(s.roster.Voters, 1)
	return len(s.listOtherVoters()) > 0 && !s.config.HasSeveralInitialVoters && !HasLaterInitialVoter(s.roster.Voters) &&
		(firstVoter == "" || firstVoter == s.env.Address().Node)
}

// CheckSeeds returns an error if an old copy of this node's disk could lead alone under Config.Seeds, because an
// earlier release has added the voters, or the seeds were removed since. It must precede the first step of the machine.
func (s *Sequencer) CheckSeeds() error {
	if !s.mayHaveOutgrownOnlyVote() || len(s.listOtherSeeds()) > 0 {
		return nil
	}
	return fmt.Errorf("join names no other node, so a copy of this data directory from a time with one voter could lead alone: add one of the voters %v to join", s.listOtherVoters())
}

// lacksSequencerSeed reports whether this node may once have been the only voter, and its seeds are not known to name
// another member with the sequencer role. Each such member stores the current voters before it is ready.
func (s *Sequencer) lacksSequencerSeed() bool {
	return s.mayHaveOutgrownOnlyVote() && s.state.clusterMap != nil && !slices.ContainsFunc(s.state.clusterMap.Nodes, func(node protocol.Node) bool {
		return node.Roles&protocol.RoleSequencer != 0 && s.isNamedBySeeds(node.ID)
	})
}

// hasOnlyUnsuitableSeeds covers what CheckSeeds cannot see. It does not stop the node, since a DNS record may be incomplete for a while.
// A seed that does not answer is suitable, because the survey awaits it.
func (s *Sequencer) hasOnlyUnsuitableSeeds() bool {
	seeds := s.listOtherSeeds()
	return len(seeds) > 0 && s.lacksSequencerSeed() &&
		!slices.ContainsFunc(seeds, func(seed protocol.NodeID) bool { return !s.seeds.isIdentified[seed] && s.findMapNode(seed) == nil })
}

func (s *Sequencer) listSeedWarnings() []dcb.Problem {
	const action = "add one of %v to join, and restart this node"
	switch {
	case s.isGrowthRefused():
		return []dcb.Problem{{
			Description: "its sequencer is the only voter, and adds no other until its join names a running member with the sequencer role by its advertised address",
			Action:      fmt.Sprintf(action, s.leader.voters.refused),
		}}
	case s.isInRoster() && s.hasOnlyUnsuitableSeeds():
		return []dcb.Problem{{
			Description: "its join names no other member with the sequencer role by its advertised address, so a copy of its data directory from a time with one voter could lead alone",
			Action:      fmt.Sprintf(action, s.listOtherVoters()),
		}}
	}
	return nil
}
