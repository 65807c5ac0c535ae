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
func (s *Sequencer) findUnloggedNodes() []protocol.NodeID {
	nodes := slices.Clone(s.config.KnownVoters)
	if len(nodes) == 0 {
		nodes = slices.DeleteFunc(slices.Clone(s.config.KnownPeers), s.isUnlikelyVoter)
	}
	voters := append(s.listOtherVoters(), s.env.Address().Node)
	return slices.DeleteFunc(nodes, func(node protocol.NodeID) bool { return slices.Contains(voters, node) })
}

// buildKnownNodes returns what this node's disk and settings name.
func (s *Sequencer) buildKnownNodes() protocol.KnownNodes {
	known := protocol.KnownNodes{Seeds: s.listSeedsAndKnownVoters(), Members: slices.DeleteFunc(s.listKnownNodes(), s.lacksSequencerRole)}
	known.OtherMembers = slices.DeleteFunc(s.listKnownNodes(), func(node protocol.NodeID) bool { return !s.lacksSequencerRole(node) })
	// After a failed write, as on a full disk, the identity is older than the log and may name drained nodes.
	if version := &s.config.KnownVersion; version.Version == 0 || version.IsNewerThan(&s.roster) {
		known.UnloggedVoters = s.unloggedNodes
	}
	return known
}

// listPossibleSuccessors returns the nodes and seeds that a member of a roster with several voters surveys.
func (s *Sequencer) listPossibleSuccessors() (nodes, seeds []protocol.NodeID) {
	if !s.mayHaveSuccessors() {
		return nil, nil
	}
	lacksIntactQuorum := s.needsLostLog()
	addNodes := func(known protocol.KnownNodes) {
		if nodes = append(nodes, known.UnloggedVoters...); lacksIntactQuorum {
			nodes, seeds = append(nodes, known.Members...), append(seeds, known.Seeds...)
		}
	}
	addNodes(s.buildKnownNodes())
	for _, voter := range mergeVoterSets(s.listVoterSets()) {
		addNodes(s.recovery.reports[voter].knownNodes)
	}
	return nodes, seeds
}

func (s *Sequencer) mayHaveSuccessors() bool {
	return s.member == nil && s.isInRoster() && !s.hasMajorityReportedLeader()
}

// needsLostLog reports whether the cluster has had a leader, and a quorum includes an empty or damaged log.
func (s *Sequencer) needsLostLog() bool {
	hasHadLeader := s.isClusterFormed() || s.recovery.getFloor().Compare(bootstrapEntry) > 0
	return hasHadLeader && slices.ContainsFunc(s.listVoterSets(), s.lacksIntactQuorum)
}

// hasMajorityReportedLeader does not rely on one report: a former voter that was paused still names its leader.
func (s *Sequencer) hasMajorityReportedLeader() bool {
	others := s.listOtherVoters()
	requiredCount := countRequiredReports(len(others))
	return len(slices.DeleteFunc(others, func(node protocol.NodeID) bool { return !s.recovery.reports[node].hasLeader })) >= requiredCount
}

// lacksIntactQuorum reports whether a quorum of this member and others would include a log that is not intact.
func (s *Sequencer) lacksIntactQuorum(others []protocol.NodeID) bool {
	logCounts := map[bool]int{s.isLogIntact(): 1}
	for _, node := range others {
		if report, found := s.recovery.reports[node]; found {
			logCounts[report.intact]++
		}
	}
	return logCounts[false] > 0 && logCounts[true] <= countRequiredReports(len(others))
}
