package sequencer

import (
	"slices"

	"github.com/wildgate/tagstore/internal/placement"
	"github.com/wildgate/tagstore/internal/protocol"
	"github.com/wildgate/tagstore/internal/sequencer/raftlog"
)

// This file decides which cluster the node belongs to, and as which member.

// foundingEntry is the ID of the snapshot that every founding voter starts from.
var foundingEntry = raftlog.EntryID{Term: 1, Index: 1}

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
		s.config.ElectionTimeout = placement.ScaleTimeout(s.baseElectionTimeout, clusterMap)
		s.adoptRoster(protocol.Roster{ClusterID: clusterMap.ClusterID, Version: clusterMap.Version, Voters: clusterMap.Voters})
	}
}

// adoptRoster keeps roster if it is newer, and starts recovery if it gives
// this node a new member ID. It returns false for another cluster's roster.
func (s *Sequencer) adoptRoster(roster protocol.Roster) bool {
	if s.roster.ClusterID != 0 && roster.ClusterID != s.roster.ClusterID {
		s.env.Probe("sequencer_foreign_cluster")
		return false
	}
	if roster.Version <= s.roster.Version {
		return true
	}
	s.roster = roster
	if memberID := findMemberID(roster.Voters, s.env.Address().Node); memberID > s.memberID {
		s.memberID, s.member, s.leader, s.recovery = memberID, nil, nil, &recovery{reports: map[protocol.NodeID]voterReport{}}
	}
	return true
}

// handleFound installs the first snapshot. It does not let the node vote: an
// initialization may outlast a wipe of this voter, so recovery follows as after
// any start.
func (s *Sequencer) handleFound(from protocol.Address, found *protocol.Found) {
	clusterMap := found.Map
	if clusterMap == nil || findMemberID(clusterMap.Voters, s.env.Address().Node) == 0 {
		return
	}
	isEmpty := s.state.clusterMap == nil && s.member == nil && !s.log.IsDamaged()
	if isEmpty && found.Nonce == s.startNonce && (s.roster.ClusterID == 0 || s.roster.ClusterID == clusterMap.ClusterID) {
		*s.state = state{applied: foundingEntry, clusterMap: clusterMap, feeds: make([]partitionFeed, len(clusterMap.Partitions))}
		snapshot := raftlog.Snapshot{Index: foundingEntry.Index, Term: foundingEntry.Term, Data: protocol.Encode(nil, s.state)}
		if err := s.log.InstallSnapshot(snapshot); err != nil {
			s.env.Fail(err)
			return
		}
		// Recovery spreads the roster. If a crash then lost the snapshot, the other
		// voters would belong to a cluster whose map nobody has.
		s.roster.ClusterID = clusterMap.ClusterID
		s.log.AfterSync(func() { s.adoptMap(clusterMap) })
	}
	s.sendFoundReply(from)
}

// sendFoundReply names the node's cluster once the founding snapshot is durable.
func (s *Sequencer) sendFoundReply(to protocol.Address) {
	reply := &protocol.FoundReply{ClusterID: s.roster.ClusterID, Nonce: s.startNonce}
	if s.state.applied != foundingEntry {
		s.env.Send(to, reply)
	} else if s.log.GetCallbackCount() < maxSyncCallbacks {
		s.log.AfterSync(func() { s.env.Send(to, reply) })
	}
}
