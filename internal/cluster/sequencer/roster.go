package sequencer

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file decides which cluster the node belongs to, and as which member.

// findMemberID returns the member ID of node among voters, or 0.
func findMemberID(voters []protocol.Voter, node protocol.NodeID) uint64 {
	if index := slices.IndexFunc(voters, func(voter protocol.Voter) bool { return voter.Node == node }); index >= 0 {
		return voters[index].MemberID
	}
	return 0
}

// findMemberNode returns the node of memberID among voters, or "".
func findMemberNode(voters []protocol.Voter, memberID uint64) protocol.NodeID {
	if index := slices.IndexFunc(voters, func(voter protocol.Voter) bool { return voter.MemberID == memberID }); index >= 0 {
		return voters[index].Node
	}
	return ""
}

func (s *Sequencer) adoptMap(clusterMap *protocol.ClusterMap) {
	if clusterMap != nil {
		s.config.ElectionTimeout = placement.ScaleTimeout(s.baseElectionTimeout, placement.CountStartingNodes(clusterMap))
		s.adoptRoster(clusterMap.GetRoster())
	}
}

// mayJoin reports whether the node belongs to roster's cluster, or is free to.
func (s *Sequencer) mayJoin(roster *protocol.Roster) bool {
	if s.roster.ClusterID != 0 {
		return roster.ClusterID == s.roster.ClusterID
	}
	return roster.ClusterID != s.abandonedClusterID || hasFormed(roster) || s.env.Now() >= s.abandonedUntil
}

// adoptRoster keeps roster if it is newer, and starts recovery if it gives
// this node a new member ID. It returns false for another cluster's roster.
func (s *Sequencer) adoptRoster(roster protocol.Roster) bool {
	if !s.mayJoin(&roster) {
		s.env.Probe("sequencer_foreign_cluster")
		return false
	}
	if !roster.IsNewerThan(&s.roster) {
		return true
	}
	if s.hasOnlyVote() && roster.IsNewerThan(new(s.state.clusterMap.GetRoster())) {
		if s.deferRoster(roster) {
			return true
		}
		s.stopOnlyVoter(fmt.Sprintf("another node has version %d of the map, and this one has version %d", roster.Version, s.state.clusterMap.Version))
		return false
	}
	s.roster = roster
	s.config.HasSeveralInitialVoters = s.config.HasSeveralInitialVoters || hasFormed(&roster) && HasLaterInitialVoter(roster.Voters)
	if memberID := findMemberID(roster.Voters, s.env.Address().Node); memberID > s.memberID {
		s.memberID, s.member, s.leader, s.recovery = memberID, nil, nil, newRecovery(&s.localNode)
	}
	return true
}
