package sequencer

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

func (s *Sequencer) handleRecoveryRequest(from protocol.Address, request *protocol.RecoveryRequest) {
	if s.needsInitialMap(&request.Roster) {
		s.env.Send(from, &protocol.RecoveryRequest{Roster: protocol.Roster{ClusterID: request.Roster.ClusterID}})
		return
	}
	if !s.adoptRoster(request.Roster) {
		s.env.Send(from, &protocol.RecoveryReply{Nonce: request.Nonce, Roster: s.roster})
		return
	}
	s.mergeEpochs(from.Node, request.Epochs)
	// A replaced process lacks what its replacement has acknowledged. It reports only to another one, or they could block each other permanently.
	if s.isReplaced && !request.IsReplaced {
		return
	}
	// A query that is no part of a round also starts the write, and needs no delay.
	isStored := s.peersFile.storePeer(from.Node)
	if !isStored && len(request.Reporters) > 0 && !request.AcceptsUnstoredEpoch {
		return
	}
	s.fences.applyRequest(from.Node, request)
	last := s.log.GetLastEntryID()
	reply := &protocol.RecoveryReply{
		Nonce: request.Nonce, Roster: s.roster, PendingRoster: s.findPendingRoster(), Intact: s.isLogIntact(), PendingRecoveries: s.pendingRecoveries,
		Term: max(s.log.GetHardState().Term, last.Term), LastTerm: last.Term, LastIndex: last.Index, Epochs: s.epochs,
		IsEpochUnstored: !isStored, IsDiskFull: s.log.IsDiskFull(),
	}
	if clusterMap := s.state.clusterMap; request.Roster.Version == 0 && clusterMap != nil && !hasFormed(&s.roster) {
		reply.InitialMap = clusterMap
	}
	if len(request.Reporters) > 0 {
		reply.KnownNodes = s.buildKnownNodes()
	}
	if s.member != nil {
		status := s.member.node.BasicStatus()
		reply.Term, reply.CommitIndex, reply.HasLeader = status.GetTerm(), status.GetCommit(), status.Lead != raft.None
		reply.IsCandidate, reply.IsLeader = status.RaftState == raft.StateCandidate, status.RaftState == raft.StateLeader
	}
	s.env.Send(from, reply)
}

func (s *Sequencer) handleRecoveryReply(from protocol.Address, reply *protocol.RecoveryReply) {
	if s.needsInitialMap(&reply.Roster) {
		if reply.InitialMap != nil {
			s.storeInitialMap(reply.InitialMap, reply.LastIndex <= bootstrapEntry.Index)
		}
		return
	}
	if s.isRoundReply(reply) && s.member == nil && !s.recovery.round.hasVoter(from.Node) {
		s.recordSurveyAnswer(from.Node, &reply.Roster)
		return
	}
	if from.Actor != protocol.ActorSequencer {
		return
	}
	if !s.adoptRoster(reply.Roster) {
		s.yieldToCluster(from.Node, reply)
		return
	}
	if !s.recordRecoveries(reply.PendingRecoveries) || !s.mergeEpochs(from.Node, reply.Epochs) {
		return
	}
	if s.leader != nil && reply.IsDiskFull {
		s.leader.controller.RecordFullDisk(from.Node)
	}
	// A leader that cannot commit without this member never lifts its fence in this term.
	if s.fences.applyReply(from.Node, reply) > s.config.ElectionTimeout && reply.IsLeader && s.member != nil && s.member.findNode(s.member.leaderID) == from.Node {
		s.env.Probe("sequencer_fenced_leader_deposed")
		s.member.requestNewTerm(s.member.leaderID, reply.Term)
	}
	if s.isRoundReply(reply) {
		s.recovery.recordReport(from.Node, reply)
	}
}

func (s *Sequencer) isRoundReply(reply *protocol.RecoveryReply) bool {
	return s.recovery != nil && reply.Nonce != 0 && reply.Nonce == s.recovery.round.nonce
}

// handleRaftMessage passes to Raft the messages that recovery permits.
func (s *Sequencer) handleRaftMessage(from protocol.Address, envelope *protocol.RaftMessage) {
	message := &raftpb.Message{}
	if !s.adoptRoster(protocol.Roster{ClusterID: envelope.ClusterID}) || proto.Unmarshal(envelope.Payload, message) != nil ||
		!s.recordRecoveries(envelope.PendingRecoveries) || !s.admitLeaderMessage(from.Node, message) {
		return
	}
	if !s.mergeEpochs(from.Node, envelope.Epochs) {
		return
	}
	if message.GetTo() > s.memberID {
		// The reply's roster tells this node that it is a member.
		s.env.Send(from, &protocol.RecoveryRequest{Roster: protocol.Roster{ClusterID: envelope.ClusterID}})
	}
	if s.member == nil || message.GetTo() != s.memberID {
		return
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !s.isElectable(raftlog.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}) {
			s.env.Probe("sequencer_vote_below_floor")
			return
		}
	case raftpb.MsgAppResp:
		if s.leader != nil && !message.GetReject() && message.GetTerm() == s.leader.term && envelope.Clock != nil {
			s.leader.clocks.recordReading(message.GetFrom(), message.GetIndex(), s.leader.decider.fences.getLastIndex(), envelope.Clock)
		}
	case raftpb.MsgTimeoutNow:
		if !s.isElectable(s.log.GetLastEntryID()) {
			return
		}
	}
	s.member.receiveMessage(from.Node, message, envelope.WallTime)
}
