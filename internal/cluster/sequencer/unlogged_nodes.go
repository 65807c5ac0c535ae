package sequencer

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A former voter may lack the roster file: it was drained while down, the file is damaged, or the directory predates
// format 5. The reports of an old roster then reveal no later one. So a member without a leader first surveys
// the nodes outside its roster that may be the current voters, according to its own node or a reporter:
//
//   - Always, those that an identity newer than the log names as voters.
//   - If too few of the logs are intact, the seeds and the members with the sequencer role. An empty node may be a former voter,
//     whose disk does not count in the fault model, so another log may be an old copy. For the remaining members, see other_members.go.
//
// It reports to the others meanwhile.

// findUnloggedNodes returns the known voters that the loaded roster lacks. An identity of format 4 lists the voters among
// its peers. Those count too, except unlikely voters: a lost node that was never drained would block the upgrade.
func (n *localNode) findUnloggedNodes() []protocol.NodeID {
	nodes := slices.Clone(n.config.KnownVoters)
	if len(nodes) == 0 {
		nodes = slices.DeleteFunc(slices.Clone(n.config.KnownPeers), n.isUnlikelyVoter)
	}
	voters := append(n.listOtherVoters(), n.env.Address().Node)
	return slices.DeleteFunc(nodes, func(node protocol.NodeID) bool { return slices.Contains(voters, node) })
}

// buildKnownNodes returns what this node's disk and settings name.
func (n *localNode) buildKnownNodes() protocol.KnownNodes {
	known := protocol.KnownNodes{Seeds: n.listSeedsAndKnownVoters(), Members: slices.DeleteFunc(n.listKnownNodes(), n.lacksSequencerRole)}
	known.OtherMembers = slices.DeleteFunc(n.listKnownNodes(), func(node protocol.NodeID) bool { return !n.lacksSequencerRole(node) })
	// After a failed write, as on a full disk, the identity is older than the log and may name drained nodes.
	if version := &n.config.KnownVersion; version.Version == 0 || version.IsNewerThan(&n.roster) {
		known.UnloggedVoters = n.unloggedNodes
	}
	return known
}

// listPossibleSuccessors returns the nodes and seeds that a member of a roster with several voters surveys.
func (r *recovery) listPossibleSuccessors() (nodes, seeds []protocol.NodeID) {
	if !r.mayHaveSuccessors() {
		return nil, nil
	}
	lacksIntactQuorum := r.needsLostLog()
	addNodes := func(known protocol.KnownNodes) {
		if nodes = append(nodes, known.UnloggedVoters...); lacksIntactQuorum {
			nodes, seeds = append(nodes, known.Members...), append(seeds, known.Seeds...)
		}
	}
	addNodes(r.buildKnownNodes())
	for _, voter := range mergeVoterSets(r.listVoterSets()) {
		addNodes(r.reports[voter].knownNodes)
	}
	return nodes, seeds
}

func (r *recovery) mayHaveSuccessors() bool {
	return !r.hasJoinedRaft() && r.isInRoster() && !r.hasMajorityReportedLeader()
}

// needsLostLog reports whether the cluster has had a leader, and a quorum includes an empty or damaged log.
func (r *recovery) needsLostLog() bool {
	hasHadLeader := r.isClusterFormed() || r.getFloor().Compare(bootstrapEntry) > 0
	return hasHadLeader && slices.ContainsFunc(r.listVoterSets(), r.lacksIntactQuorum)
}

// hasMajorityReportedLeader does not rely on one report: a former voter that was paused still names its leader.
func (r *recovery) hasMajorityReportedLeader() bool {
	others := r.listOtherVoters()
	requiredCount := countRequiredReports(len(others))
	return len(slices.DeleteFunc(others, func(node protocol.NodeID) bool { return !r.reports[node].hasLeader })) >= requiredCount
}

// lacksIntactQuorum reports whether a quorum of this member and others would include a log that is not intact.
func (r *recovery) lacksIntactQuorum(others []protocol.NodeID) bool {
	logCounts := map[bool]int{r.isLogIntact(): 1}
	for _, node := range others {
		if report, found := r.reports[node]; found {
			logCounts[report.intact]++
		}
	}
	return logCounts[false] > 0 && logCounts[true] <= countRequiredReports(len(others))
}
