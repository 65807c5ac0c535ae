package sequencer

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A roster with one voter may come from a copy of the disk that predates the growth of the
// cluster. That voter committed the growth alone, so the roster names nobody who must know of it.
// Before it joins Raft, it therefore asks every node that may have become a voter for its roster:
// the nodes that its disk names, its seeds, and any leader that contacts it. A newer roster turns
// this into an ordinary recovery.
//
// One of the seeds knows of the growth; see growth.go. If the seeds are old too, which is outside the fault model,
// and no later voter reaches it in time, the start is indistinguishable from that of a one-node cluster.
// The member then leads, and stops as divergent at the first contact, before it can affect the others.

// hasOnlyVote reports whether the member has joined Raft as the only voter, and has logged no change of the voters since.
func (s *Sequencer) hasOnlyVote() bool {
	return s.member != nil && s.state.countVoters() == 1 && s.isOnlyVoterOfRoster() && s.findPendingRoster().Version == 0
}

// admitLeaderMessage handles the evidence in message that the cluster has other voters. It returns false after it has stopped the node.
func (s *Sequencer) admitLeaderMessage(from protocol.NodeID, message *raftpb.Message) bool {
	switch {
	case !isLeaderMessage(message) || message.GetTerm() < s.log.GetHardState().Term:
	case s.hasOnlyVote():
		s.stopOnlyVoter(fmt.Sprintf("%s leads in term %d", from, message.GetTerm()))
		return false
	case s.recovery != nil && s.recovery.needsSurvey() && !s.recovery.survey.hasAnswered[from]:
		s.recovery.survey.hasAnswered[from] = false
	}
	return true
}

// deferRoster keeps roster for compareDeferredRoster if it may be the result of an entry that the only voter has logged
// and not applied. A commit index is stored only with the next write, so a restart leaves such entries.
func (s *Sequencer) deferRoster(roster protocol.Roster) (isDeferred bool) {
	isDeferred = s.leader == nil && slices.Equal(roster.Voters, s.roster.Voters) &&
		s.state.applied.Index < roster.Version && roster.Version <= s.log.GetLastEntryID().Index
	if isDeferred && roster.IsNewerThan(&s.deferredRoster) {
		s.deferredRoster = roster
	}
	return isDeferred
}

// compareDeferredRoster stops the only voter if the applied entry has not resulted in that roster. It precedes the creation of a leader.
func (s *Sequencer) compareDeferredRoster() {
	if roster := s.deferredRoster; roster.Version != 0 && roster.Version <= s.state.applied.Index {
		s.deferredRoster = protocol.Roster{}
		s.adoptRoster(roster)
	}
}

// polledPosition is a position that node has applied.
type polledPosition struct {
	node     protocol.NodeID
	position uint64
}

// stopBehindReplica takes a position beyond the head. Only this voter can have published it, so its disk is old.
func (s *Sequencer) stopBehindReplica(polled polledPosition) {
	s.stopOnlyVoter(fmt.Sprintf("%s has applied position %d", polled.node, polled.position))
}

// RecordLaterRegistration takes a registration of this node that peer knows, and that follows the one of this process.
// The only voter has then registered in a log of its own, or been replaced. Such a peer sends it no other evidence.
func (s *Sequencer) RecordLaterRegistration(peer protocol.NodeID, incarnation uint64) {
	if s.hasOnlyVote() {
		s.stopOnlyVoter(fmt.Sprintf("%s knows a later process of this node, with incarnation %d", peer, incarnation))
	}
}

// stopOnlyVoter ends a member that has led on an old disk. Its entries may have the IDs of
// others in the true log, so it cannot catch up, and it must answer nothing more.
func (s *Sequencer) stopOnlyVoter(evidence string) {
	s.member, s.leader, s.polls, s.isStopped = nil, nil, feedPolls{}, true
	s.env.Fail(s.log.RecordDivergence(fmt.Errorf("%w: this node has led as the only voter up to position %d, but %s", errDivergentHistory, s.state.head, evidence)))
}
