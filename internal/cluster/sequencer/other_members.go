package sequencer

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A member without the sequencer role may know the successors of the voters, but its absence must not block a restart.
// So the last step of the survey in unlogged_nodes.go awaits each such member until it answers or a dial to it fails.

// listUnsurveyedOtherMembers is empty until nothing else is awaited, so that no earlier failure of a dial counts.
func (r *recovery) listUnsurveyedOtherMembers() []protocol.NodeID {
	if r.config.IdentifySeed == nil || !r.mayHaveSuccessors() || !r.needsLostLog() {
		return nil
	}
	if _, hasQuorum := r.listAwaitedVoters(); !hasQuorum || len(r.listUnsurveyedNodes()) > 0 {
		return nil
	}
	nodes := r.buildKnownNodes().OtherMembers
	for _, voter := range mergeVoterSets(r.listVoterSets()) {
		nodes = append(nodes, r.reports[voter].knownNodes.OtherMembers...)
	}
	nodes = slices.DeleteFunc(nodes, func(node protocol.NodeID) bool { return !r.isUnsurveyed(node) || r.survey.isUnreachable[node] })
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// dialOtherMembers repeats a successful dial, since the node may stop before it answers.
func (r *recovery) dialOtherMembers(nodes []protocol.NodeID) {
	survey := r.survey
	for _, node := range nodes {
		if !survey.pendingSeeds[node] {
			survey.pendingSeeds[node] = true
			r.config.IdentifySeed(node, protocol.SeedMajority, func(identified []protocol.NodeID) {
				survey.isUnreachable[node], survey.pendingSeeds[node] = !slices.Contains(identified, node), false
			})
		}
	}
}
