package sequencer

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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

// isInRoster is false for a removed member. That member still answers Raft
// messages, because voters that have not applied its removal may need its vote.
func (s *Sequencer) isInRoster() bool {
	return findMemberID(s.roster.Voters, s.env.Address().Node) != 0
}

func (s *Sequencer) adoptMap(clusterMap *protocol.ClusterMap) {
	if clusterMap != nil {
		s.config.ElectionTimeout = placement.ScaleTimeout(s.baseElectionTimeout, placement.CountStartingNodes(clusterMap))
		s.adoptRoster(clusterMap.GetRoster())
	}
}

// findPendingRoster returns the roster after the voter changes that are logged and not applied. Without any, its version is 0.
func (s *Sequencer) findPendingRoster() (pending protocol.Roster) {
	// The only possible error is ErrUnavailable, for a log without entries.
	entries, _ := s.log.Entries(s.state.applied.Index+1, s.log.GetLastEntryID().Index+1, math.MaxUint64)
	clusterMap := s.state.clusterMap
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange || clusterMap == nil {
			continue
		}
		// An undecodable change stops the node when it is applied.
		if change := new(raftpb.ConfChange); proto.Unmarshal(entry.GetData(), change) == nil {
			clusterMap = applyVoterChange(clusterMap, change, entry.GetIndex())
			pending = clusterMap.GetRoster()
		}
	}
	return pending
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
		s.memberID, s.member, s.leader, s.recovery = memberID, nil, nil, newRecovery()
	}
	return true
}
