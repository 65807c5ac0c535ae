package sequencer

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A member without the sequencer role may know the successors of the voters, but its absence must not block a restart.
// So the last step of the survey in unlogged_nodes.go awaits each such member until it answers or a dial to it fails.

// listUnsurveyedOtherMembers is empty until nothing else is awaited, so that no earlier failure of a dial counts.
func (s *Sequencer) listUnsurveyedOtherMembers() []protocol.NodeID {
	if s.config.IdentifySeed == nil || !s.mayHaveSuccessors() || !s.needsLostLog() {
		return nil
	}
	if _, hasQuorum := s.listAwaitedVoters(); !hasQuorum || len(s.listUnsurveyedNodes()) > 0 {
		return nil
	}
	nodes := s.buildKnownNodes().OtherMembers
	for _, voter := range mergeVoterSets(s.listVoterSets()) {
		nodes = append(nodes, s.recovery.reports[voter].knownNodes.OtherMembers...)
	}
	nodes = slices.DeleteFunc(nodes, func(node protocol.NodeID) bool { return !s.isUnsurveyed(node) || s.recovery.survey.isUnreachable[node] })
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// dialOtherMembers repeats a successful dial, since the node may stop before it answers.
func (s *Sequencer) dialOtherMembers(nodes []protocol.NodeID) {
	survey := s.recovery.survey
	for _, node := range nodes {
		if !survey.pendingSeeds[node] {
			survey.pendingSeeds[node] = true
			s.config.IdentifySeed(node, protocol.SeedMajority, func(identified []protocol.NodeID) {
				survey.isUnreachable[node], survey.pendingSeeds[node] = !slices.Contains(identified, node), false
			})
		}
	}
}
