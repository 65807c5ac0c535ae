package sequencer

import (
	"go.etcd.io/raft/v3"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// recoveryPhase is a step of a recovery. The phases follow each other in this order, and only abandonClaim goes back.
type recoveryPhase int

const (
	// recoveryComparingLogs lasts until enough other voters to intersect every majority have reported their term and last
	// entry, and have fenced every voter that has not (see peerFences). One of them has logged the next change of the
	// voters, if that has committed, so the same applies to every newer or pending roster that they report. For the nodes
	// outside the roster, see survey.go. The member then claims the next epoch of its node.
	recoveryComparingLogs recoveryPhase = iota
	// recoveryClaimingEpoch is a second round of reports, which excludes the node's earlier processes: see process_epochs.go.
	// In this phase the node's highest known epoch is the member's claim. The member then joins Raft in the highest
	// reported term, with that term's vote spent, so it neither votes twice nor follows a deposed leader.
	recoveryClaimingEpoch
	// recoveryCatchingUp lasts until the member leads, or holds the log that a leader reported. Only a leader is certain
	// to hold every commit. Until its log reaches the highest reported entry, the floor, it supports only candidates
	// whose log does. So an entry that it acknowledged and lost still constrains elections.
	recoveryCatchingUp
	// recoverySyncingLog lasts until that log is durable, which ends the recovery.
	recoverySyncingLog
)

// recoveryBasis is the evidence on which a member joins Raft.
type recoveryBasis int

const (
	// basisReports requires the complete rounds of the first two phases.
	basisReports recoveryBasis = iota
	// basisOwnLog awaits no report. It follows ForceRecovery, in any phase, or Config.IsLogCurrent.
	basisOwnLog
)

// recovery restores what Raft assumes of a member's disk, which may be intact, old, damaged or empty. All four pass
// through the same phases. After a total power loss the voter with the highest entry satisfies every floor.
type recovery struct {
	*localNode
	phase       recoveryPhase
	basis       recoveryBasis
	round       recoveryRound
	reports     map[protocol.NodeID]voterReport
	highestTerm uint64
	// pendingRosters holds the latest RecoveryReply.PendingRoster of each reporter.
	pendingRosters map[protocol.NodeID]protocol.Roster
	survey         rosterSurvey
	// leaderLast is the last entry in the first report of a leader after the member has joined Raft, or nil.
	leaderLast *raftlog.EntryID
	// hasStoredEpoch is set for each reporter that has stored the member's claim.
	hasStoredEpoch map[protocol.NodeID]bool
}

func newRecovery(node *localNode) *recovery {
	return &recovery{
		localNode: node, phase: recoveryComparingLogs, basis: basisReports,
		reports: map[protocol.NodeID]voterReport{}, pendingRosters: map[protocol.NodeID]protocol.Roster{},
		hasStoredEpoch: map[protocol.NodeID]bool{}, survey: newRosterSurvey(),
	}
}

func (r *recovery) hasJoinedRaft() bool { return r.phase >= recoveryCatchingUp }

// resumeFromOwnLog applies Config.IsLogCurrent. The member keeps the epoch that it has stored, if any.
func (r *recovery) resumeFromOwnLog() {
	r.basis = basisOwnLog
	if r.getOwnEpoch().Number != 0 {
		r.phase = recoveryClaimingEpoch
	}
}

// abandonClaim follows evidence that another process holds the claimed epoch or a higher one. It does nothing in other phases.
func (r *recovery) abandonClaim() {
	if r.phase == recoveryClaimingEpoch {
		r.phase = recoveryComparingLogs
	}
}

// isElectable reports whether this member may support a candidate whose log ends with last.
func (s *Sequencer) isElectable(last raftlog.EntryID) bool {
	return s.recovery == nil || last.Compare(s.recovery.getFloor()) >= 0
}

func (s *Sequencer) advanceRecovery() {
	r := s.recovery
	if r == nil || r.phase == recoverySyncingLog {
		return
	}
	if !r.hasJoinedRaft() && r.advanceRound() {
		s.joinRaft()
	}
	r.dropReportsOfRemovedVoters()
	r.sendRequestsIfDue()
	if s.hasCaughtUp() && len(r.listAwaitedEpochWriters()) == 0 {
		r.phase = recoverySyncingLog
		s.log.AfterSync(func() {
			if s.recovery == r {
				s.recovery = nil
			}
		})
	}
}

func (s *Sequencer) hasCaughtUp() bool {
	last, leaderLast := s.log.GetLastEntryID(), s.recovery.leaderLast
	if s.member == nil || s.state.clusterMap == nil || !s.isElectable(last) {
		return false
	}
	return s.member.isRaftLeader() || leaderLast != nil && last.Compare(*leaderLast) >= 0
}

func (s *Sequencer) joinRaft() {
	hardState := s.log.GetHardState()
	term := max(hardState.Term, s.recovery.highestTerm, s.log.GetLastEntryID().Term, bootstrapEntry.Term)
	if term > hardState.Term || hardState.Vote == 0 {
		hardState.Term, hardState.Vote = term, s.memberID
	}
	if s.hasLostCommitOfLastRemoval() {
		hardState.Commit = max(hardState.Commit, s.roster.Version)
	}
	s.log.SaveHardState(hardState)
	member, err := newMember(s)
	if err != nil {
		s.env.Fail(err)
		return
	}
	s.member, s.isReplaced = member, false
	s.recovery.phase, s.recovery.round.nextRequest, s.fences.nextQuery = recoveryCatchingUp, 0, 0
}

// hasLostCommitOfLastRemoval reports whether the roster makes this member the
// only voter, while its applied map has two. Raft would wait for the vote of the
// removed member, which is dormant after a restart. Every majority of one or two
// voters includes this member, so its own log is committed through roster.Version.
func (n *localNode) hasLostCommitOfLastRemoval() bool {
	return n.state.countVoters() == 2 && len(n.listOtherVoters()) == 0 &&
		n.isLogIntact() && n.roster.Version <= n.log.GetLastEntryID().Index
}

// ForceRecovery makes a recovering member proceed with the voters that still
// answer. Commits that only the others hold are lost, so the cluster starts a new
// history. It returns false, and does nothing, unless the member is in the roster and recovering.
func (s *Sequencer) ForceRecovery() bool {
	if s.recovery == nil || !s.isInRoster() {
		return false
	}
	s.env.Logger().Warn("operator forced sequencer recovery")
	// A member that already follows a leader only waits for its entries.
	hasLeader := s.member != nil && s.member.leaderID != raft.None
	if !hasLeader && !s.recordRecoveries(protocol.Recoveries{generateNonce(s.env)}) {
		return false
	}
	s.recovery.basis = basisOwnLog
	for node, report := range s.recovery.reports {
		if s.env.Now()-report.receiveTime > s.config.ElectionTimeout {
			delete(s.recovery.reports, node)
		}
	}
	return true
}

// IsLogCurrent reports whether the member relies on its own log. See Config.IsLogCurrent.
func (s *Sequencer) IsLogCurrent() bool {
	return s.member != nil && (s.recovery == nil || s.recovery.basis == basisOwnLog)
}
