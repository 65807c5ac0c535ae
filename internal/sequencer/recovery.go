package sequencer

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/machine"
	"github.com/wildgate/tagstore/internal/protocol"
	"github.com/wildgate/tagstore/internal/sequencer/raftlog"
)

const (
	recoveryRequestInterval = 50 * time.Millisecond
	// recoveryGraceTimeouts, in election timeouts, is how long recovery waits
	// for all voters before a quorum suffices. By then a silent leader or
	// candidate has lost the quorum that this member was part of.
	recoveryGraceTimeouts = 3
)

// recovery restores what Raft assumes of a member's disk, which may be intact,
// old, damaged or empty. All four take the same path:
//
//  1. The member stays out of Raft until enough other voters to intersect every
//     majority have reported their term and last entry.
//  2. It joins in the highest reported term, with that term's vote spent, so it
//     neither votes twice nor follows a deposed leader.
//  3. Until its log reaches the highest reported entry, the floor, it supports
//     only candidates whose log does. So an entry that it acknowledged and lost
//     still constrains elections.
//
// After a total power loss the voter with the highest entry satisfies every floor.
type recovery struct {
	nonce       uint64
	startTime   time.Duration
	nextRequest deadline
	reports     map[protocol.NodeID]voterReport
	highestTerm uint64
	// forced skips step 1 on the operator's command.
	forced bool
	// syncing is set once the log has reached the floor in memory.
	syncing bool
}

// voterReport merges one voter's replies. Each reply is a sufficient bound, so
// last is the lowest: a voter may since have lost an unsynced tail that nobody holds.
type voterReport struct {
	last        raftlog.EntryID
	intact      bool
	receiveTime time.Duration
}

func newRecovery(env machine.Environment) *recovery {
	return &recovery{nonce: env.Random().Uint64() | 1, startTime: env.Now(), reports: map[protocol.NodeID]voterReport{}}
}

func (r *recovery) getFloor() raftlog.EntryID {
	var floor raftlog.EntryID
	for _, report := range r.reports {
		if report.last.Compare(floor) > 0 {
			floor = report.last
		}
	}
	return floor
}

// isElectable reports whether this member may support a candidate whose log ends with last.
func (s *Sequencer) isElectable(last raftlog.EntryID) bool {
	return s.recovery == nil || last.Compare(s.recovery.getFloor()) >= 0
}

// isLogIntact is false if the log is known to be incomplete. Joining Raft
// stores a term, so term 0 marks an empty disk.
func (s *Sequencer) isLogIntact() bool { return s.log.GetHardState().Term > 0 && !s.log.IsDamaged() }

func (s *Sequencer) listOtherVoters() []protocol.NodeID {
	var nodes []protocol.NodeID
	for _, voter := range s.roster.Voters {
		if !voter.Learner && voter.Node != s.env.Address().Node {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

// listAwaitedVoters returns the voters without a usable report, and how many
// of them must still report. Two members that both lost their logs cannot
// vouch for each other, unless no voter has ever stored an entry.
func (s *Sequencer) listAwaitedVoters() (awaited []protocol.NodeID, missingCount int) {
	others := s.listOtherVoters()
	isNewCluster := !s.isLogIntact() && s.recovery.getFloor().Compare(foundingEntry) <= 0 && s.roster.Version <= foundingEntry.Index
	for _, node := range others {
		if report, found := s.recovery.reports[node]; !found || !report.intact && !s.isLogIntact() && !isNewCluster {
			awaited = append(awaited, node)
		}
	}
	requiredCount := min(len(others), len(others)/2+1)
	if isNewCluster {
		requiredCount = len(others)
	}
	if s.log.IsDamaged() {
		requiredCount = max(requiredCount, 1)
	}
	return awaited, max(0, requiredCount-(len(others)-len(awaited)))
}

func (s *Sequencer) advanceRecovery() {
	r := s.recovery
	if r == nil || r.syncing {
		return
	}
	if r.nextRequest.renewIfDue(s.env.Now(), recoveryRequestInterval) {
		for _, node := range s.listOtherVoters() {
			s.env.Send(getSequencerAddress(node), &protocol.RecoveryRequest{Nonce: r.nonce, Roster: s.roster})
		}
	}
	if s.member == nil && (r.forced || s.hasEnoughReports()) {
		s.joinRaft()
	}
	if s.member != nil && s.state.clusterMap != nil && s.isElectable(s.log.GetLastEntryID()) {
		r.syncing = true
		s.log.AfterSync(func() {
			if s.recovery == r {
				s.recovery = nil
			}
		})
	}
}

func (s *Sequencer) hasEnoughReports() bool {
	awaited, missingCount := s.listAwaitedVoters()
	graceElapsed := s.env.Now()-s.recovery.startTime >= recoveryGraceTimeouts*s.config.ElectionTimeout
	return missingCount == 0 && (len(awaited) == 0 || graceElapsed)
}

func (s *Sequencer) joinRaft() {
	hardState := s.log.GetHardState()
	term := max(hardState.Term, s.recovery.highestTerm, s.log.GetLastEntryID().Term, foundingEntry.Term)
	if term > hardState.Term || hardState.Vote == 0 {
		hardState.Term, hardState.Vote = term, s.memberID
	}
	s.log.SaveHardState(hardState)
	member, err := newMember(s)
	if err != nil {
		s.env.Fail(err)
		return
	}
	s.member = member
}

func (s *Sequencer) handleRecoveryRequest(from protocol.Address, request *protocol.RecoveryRequest) {
	if !s.adoptRoster(request.Roster) {
		return
	}
	last := s.log.GetLastEntryID()
	s.env.Send(from, &protocol.RecoveryReply{
		Nonce: request.Nonce, Roster: s.roster, Intact: s.isLogIntact(),
		Term: max(s.log.GetHardState().Term, last.Term), LastTerm: last.Term, LastIndex: last.Index,
	})
}

func (s *Sequencer) handleRecoveryReply(from protocol.Address, reply *protocol.RecoveryReply) {
	if !s.adoptRoster(reply.Roster) || s.recovery == nil || reply.Nonce != s.recovery.nonce {
		return
	}
	report := voterReport{last: raftlog.EntryID{Term: reply.LastTerm, Index: reply.LastIndex}, intact: reply.Intact}
	if previous := s.recovery.reports[from.Node]; previous.intact && previous.last.Compare(report.last) < 0 {
		report = previous
	}
	report.receiveTime = s.env.Now()
	s.recovery.reports[from.Node] = report
	s.recovery.highestTerm = max(s.recovery.highestTerm, reply.Term)
}

// handleRaftMessage passes to Raft the messages that recovery permits.
func (s *Sequencer) handleRaftMessage(from protocol.Address, envelope *protocol.RaftMessage) {
	message := &raftpb.Message{}
	if !s.adoptRoster(protocol.Roster{ClusterID: envelope.ClusterID}) || proto.Unmarshal(envelope.Payload, message) != nil {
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
	case raftpb.MsgTimeoutNow:
		if !s.isElectable(s.log.GetLastEntryID()) {
			return
		}
	}
	s.member.receiveMessage(from.Node, message)
}

// ForceRecovery makes a recovering member proceed with the voters that still
// answer. Commits that only the others hold are lost. It returns false, and
// does nothing, unless the member is recovering.
func (s *Sequencer) ForceRecovery() bool {
	if s.recovery == nil {
		return false
	}
	s.env.Logger().Warn("operator forced sequencer recovery")
	s.recovery.forced = true
	for node, report := range s.recovery.reports {
		if s.env.Now()-report.receiveTime > s.config.ElectionTimeout {
			delete(s.recovery.reports, node)
		}
	}
	return true
}
