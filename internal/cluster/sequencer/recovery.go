package sequencer

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

const (
	recoveryRequestInterval = 50 * time.Millisecond
	// recoveryRoundTimeouts, in election timeouts, is how long a round waits for
	// a silent voter before the next round fences it. Only availability depends
	// on it: fencing a running leader causes an election.
	recoveryRoundTimeouts = 3
)

// recovery restores what Raft assumes of a member's disk, which may be intact,
// old, damaged or empty. All four take the same path:
//
//  1. The member stays out of Raft until enough other voters to intersect every
//     majority have reported their term and last entry, and have fenced every
//     voter that has not (see peerFences). One of them has logged the next change
//     of the voters, if that has committed, so the same applies to every newer
//     or pending roster that they report. For a roster of one, see only_voter.go.
//     A second round of reports excludes the node's earlier processes: see epochs.go.
//  2. It joins in the highest reported term, with that term's vote spent, so it
//     neither votes twice nor follows a deposed leader.
//  3. Until its log reaches the highest reported entry, the floor, it supports
//     only candidates whose log does. So an entry that it acknowledged and lost
//     still constrains elections.
//  4. It has recovered once it leads, or has also stored the log that a leader
//     reported. Only a leader is certain to hold every commit.
//
// After a total power loss the voter with the highest entry satisfies every floor.
type recovery struct {
	round       recoveryRound
	reports     map[protocol.NodeID]voterReport
	highestTerm uint64
	// pendingRosters holds the latest RecoveryReply.PendingRoster of each reporter.
	pendingRosters map[protocol.NodeID]protocol.Roster
	survey         rosterSurvey
	// leaderLast is the last entry in the first report of a leader after step 2, or nil.
	leaderLast *raftlog.EntryID
	// forced skips step 1 on the operator's command, or with Config.IsLogCurrent.
	forced bool
	// hasEpoch is set while the node's highest known epoch is this member's claim.
	hasEpoch bool
	// hasStoredEpoch is set for each reporter that has stored that claim.
	hasStoredEpoch map[protocol.NodeID]bool
	// syncing is set once the log is complete in memory.
	syncing bool
}

func newRecovery() *recovery {
	return &recovery{
		reports: map[protocol.NodeID]voterReport{}, pendingRosters: map[protocol.NodeID]protocol.Roster{},
		hasStoredEpoch: map[protocol.NodeID]bool{}, survey: newRosterSurvey(),
	}
}

// recoveryRound is one attempt to collect a report from each of reporters.
type recoveryRound struct {
	nonce uint64
	// voterSets is the result of listVoterSets at startTime. reporters is a subset of their union.
	voterSets   [][]protocol.NodeID
	reporters   []protocol.NodeID
	startTime   time.Duration
	nextRequest deadline
	// acceptsUnstoredEpoch is set only if isEpochDurable held at startTime.
	acceptsUnstoredEpoch bool
}

func (r *recoveryRound) hasVoter(node protocol.NodeID) bool {
	return slices.ContainsFunc(r.voterSets, func(voters []protocol.NodeID) bool { return slices.Contains(voters, node) })
}

// voterReport merges one voter's replies in one round. Each is a sufficient bound,
// so last is the lowest: a voter may since have lost an unsynced tail that nobody holds.
type voterReport struct {
	nonce  uint64
	last   raftlog.EntryID
	intact bool
	// hasLeader, knownNodes and receiveTime describe the latest reply.
	hasLeader   bool
	knownNodes  protocol.KnownNodes
	receiveTime time.Duration
}

func (r *recovery) hasReported(node protocol.NodeID) bool {
	report, found := r.reports[node]
	return found && report.nonce == r.round.nonce
}

// expireReport makes the round await node again. The process that has reported may have lost what it stored, or been replaced.
func (r *recovery) expireReport(node protocol.NodeID) {
	if report, found := r.reports[node]; found {
		report.nonce = 0
		r.reports[node] = report
	}
}

// selectReported returns those of nodes that have reported in the current round.
func (r *recovery) selectReported(nodes []protocol.NodeID) []protocol.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node protocol.NodeID) bool { return !r.hasReported(node) })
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

func (s *Sequencer) listOtherVoters() []protocol.NodeID { return s.listOtherVotersOf(&s.roster) }

func (s *Sequencer) listOtherVotersOf(roster *protocol.Roster) []protocol.NodeID {
	var nodes []protocol.NodeID
	for _, voter := range roster.Voters {
		if !voter.Learner && voter.Node != s.env.Address().Node {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

// listVoterSets returns the other voters of the roster and, until the member has joined Raft, of each pending one.
func (s *Sequencer) listVoterSets() [][]protocol.NodeID {
	sets := [][]protocol.NodeID{s.listOtherVoters()}
	for _, node := range slices.Sorted(maps.Keys(s.recovery.pendingRosters)) {
		pending := s.recovery.pendingRosters[node]
		voters := s.listOtherVotersOf(&pending)
		if s.member == nil && pending.IsNewerThan(&s.roster) && !slices.ContainsFunc(sets, func(set []protocol.NodeID) bool { return slices.Equal(set, voters) }) {
			sets = append(sets, voters)
		}
	}
	return sets
}

// mergeVoterSets returns the union of sets, in the order of first occurrence.
func mergeVoterSets(sets [][]protocol.NodeID) (union []protocol.NodeID) {
	for _, node := range slices.Concat(sets...) {
		if !slices.Contains(union, node) {
			union = append(union, node)
		}
	}
	return union
}

// countRequiredReports returns how many of otherCount other voters intersect every majority.
func countRequiredReports(otherCount int) int { return min(otherCount, otherCount/2+1) }

// listAwaitedVoters returns the voters without a usable report, in the sets that need more
// reports, and whether all sets have enough. Two members that both lost their logs cannot
// confirm each other's recovery, unless no voter has ever stored an entry, or this is the first start of the
// member. It then needs the reports of all voters, which include every commit unless a majority has lost it.
func (s *Sequencer) listAwaitedVoters() (awaited []protocol.NodeID, hasQuorum bool) {
	isNewCluster := !s.isLogIntact() && s.recovery.getFloor().Compare(bootstrapEntry) <= 0 && !s.isClusterFormed()
	hasQuorum = true
	for index, others := range s.listVoterSets() {
		if s.isFirstStart && len(s.recovery.selectReported(others)) == len(others) {
			continue
		}
		missing := slices.DeleteFunc(slices.Clone(others), func(node protocol.NodeID) bool {
			return s.recovery.hasReported(node) && (s.recovery.reports[node].intact || s.isLogIntact() || isNewCluster)
		})
		requiredCount := countRequiredReports(len(others))
		if isNewCluster {
			requiredCount = len(others)
		} else if index == 0 && slices.Contains(s.roster.Voters, protocol.Voter{Node: s.env.Address().Node, MemberID: s.memberID}) {
			// The latest commits may be on a majority of the previous roster only, which had one voter more or fewer.
			// A learner was part of no majority.
			requiredCount = min(len(others), countRequiredReports(len(others)+1))
		}
		if len(others)-len(missing) < requiredCount {
			awaited, hasQuorum = mergeVoterSets([][]protocol.NodeID{awaited, missing}), false
		}
	}
	return awaited, hasQuorum && (!s.log.IsDamaged() || len(s.listOtherVoters()) > 0)
}

func (s *Sequencer) advanceRecovery() {
	r := s.recovery
	if r == nil || r.syncing {
		return
	}
	if s.member == nil {
		s.advanceRound()
	}
	s.dropReportsOfRemovedVoters()
	if (s.member == nil || s.isInRoster()) && r.round.nextRequest.renewIfDue(s.env.Now(), recoveryRequestInterval) {
		for _, node := range mergeVoterSets(s.listVoterSets()) {
			s.env.Send(getSequencerAddress(node), &protocol.RecoveryRequest{
				Nonce: r.round.nonce, Roster: s.roster, Reporters: r.round.reporters, Epochs: s.epochs, IsReplaced: s.isReplaced,
				// The round before the claim needs no write, since the next one awaits it.
				AcceptsUnstoredEpoch: r.round.acceptsUnstoredEpoch || s.member == nil && !r.hasEpoch && s.hasRoundTimedOut(),
			})
		}
		s.sendSurveyRequests()
	}
	if s.hasCaughtUp() && len(s.listAwaitedEpochWriters()) == 0 {
		r.syncing = true
		s.log.AfterSync(func() {
			if s.recovery == r {
				s.recovery = nil
			}
		})
	}
}

// dropReportsOfRemovedVoters waits until enough other voters have reported after the removal.
// A removed voter does not campaign, so its log could be a floor that no candidate reaches.
func (s *Sequencer) dropReportsOfRemovedVoters() {
	r, voterSets := s.recovery, s.listVoterSets()
	voters := mergeVoterSets(voterSets)
	removedVoters := slices.DeleteFunc(slices.Collect(maps.Keys(r.reports)), func(node protocol.NodeID) bool {
		return slices.Contains(voters, node) || r.reports[node].last == raftlog.EntryID{}
	})
	if len(removedVoters) == 0 {
		return
	}
	if !slices.EqualFunc(voterSets, r.round.voterSets, slices.Equal) {
		// Earlier reports omit what the removed voter has since committed as the leader, with an acknowledgment that this member lost.
		r.round.nonce, r.round.voterSets, r.round.nextRequest = generateNonce(s.env), voterSets, 0
	}
	if _, hasQuorum := s.listAwaitedVoters(); hasQuorum {
		for _, node := range removedVoters {
			delete(r.reports, node)
		}
	}
}

func (s *Sequencer) hasCaughtUp() bool {
	last, leaderLast := s.log.GetLastEntryID(), s.recovery.leaderLast
	if s.member == nil || s.state.clusterMap == nil || !s.isElectable(last) {
		return false
	}
	return s.member.isRaftLeader() || leaderLast != nil && last.Compare(*leaderLast) >= 0
}

// advanceRound claims an epoch once a round is complete, and joins Raft after the next one. The first round awaits all
// voters. If only a quorum answers, the next round awaits that quorum.
func (s *Sequencer) advanceRound() {
	r, voterSets := s.recovery, s.listVoterSets()
	voters := mergeVoterSets(voterSets)
	startRound := func(reporters []protocol.NodeID) {
		r.round = recoveryRound{nonce: generateNonce(s.env), voterSets: voterSets, reporters: reporters, startTime: s.env.Now()}
	}
	if r.round.nonce == 0 || !slices.EqualFunc(voterSets, r.round.voterSets, slices.Equal) || r.round.acceptsUnstoredEpoch && !s.isEpochDurable() {
		startRound(voters)
	}
	_, hasQuorum := s.listAwaitedVoters()
	hasQuorum = hasQuorum && s.isSurveyComplete()
	switch {
	case r.forced || hasQuorum && len(r.selectReported(r.round.reporters)) == len(r.round.reporters):
		switch {
		case r.hasEpoch:
		case r.forced:
			s.claimEpoch(forcedEpochIncrement)
		default:
			s.claimEpoch(1)
			clear(r.hasStoredEpoch)
			if r.hasEpoch = true; len(r.round.reporters) > 0 {
				startRound(r.round.reporters)
				return
			}
		}
		s.joinRaft()
	case hasQuorum && s.hasRoundTimedOut():
		s.env.Probe("sequencer_silent_voter_fenced")
		startRound(r.selectReported(voters))
	case s.hasRoundTimedOut() && !r.round.acceptsUnstoredEpoch && s.isEpochDurable():
		startRound(r.round.reporters)
		r.round.acceptsUnstoredEpoch = true
	}
}

func (s *Sequencer) hasRoundTimedOut() bool {
	return s.env.Now()-s.recovery.round.startTime >= recoveryRoundTimeouts*s.config.ElectionTimeout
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
	s.recovery.round.nextRequest, s.fences.nextQuery = 0, 0
}

// hasLostCommitOfLastRemoval reports whether the roster makes this member the
// only voter, while its applied map has two. Raft would wait for the vote of the
// removed member, which is dormant after a restart. Every majority of one or two
// voters includes this member, so its own log is committed through roster.Version.
func (s *Sequencer) hasLostCommitOfLastRemoval() bool {
	return s.state.countVoters() == 2 && len(s.listOtherVoters()) == 0 &&
		s.isLogIntact() && s.roster.Version <= s.log.GetLastEntryID().Index
}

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
	isStored := s.storePeer(from.Node)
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
		s.recordReport(from.Node, reply)
	}
}

func (s *Sequencer) isRoundReply(reply *protocol.RecoveryReply) bool {
	return s.recovery != nil && reply.Nonce != 0 && reply.Nonce == s.recovery.round.nonce
}

func (s *Sequencer) recordReport(node protocol.NodeID, reply *protocol.RecoveryReply) {
	r := s.recovery
	report := voterReport{nonce: reply.Nonce, last: raftlog.EntryID{Term: reply.LastTerm, Index: reply.LastIndex}, intact: reply.Intact}
	if s.member == nil && !slices.Contains(s.listOtherVoters(), node) {
		// A learner whose promotion is pending cannot be elected, so its log could be a floor that no candidate reaches.
		report.last = raftlog.EntryID{}
	}
	if r.leaderLast == nil && s.member != nil && reply.IsLeader && reply.Term >= s.log.GetHardState().Term {
		r.leaderLast = new(report.last)
	}
	if previous := r.reports[node]; r.hasReported(node) && previous.intact && previous.last.Compare(report.last) < 0 {
		report = previous
	}
	report.hasLeader, report.knownNodes, report.receiveTime = reply.HasLeader, reply.KnownNodes, s.env.Now()
	r.reports[node], r.highestTerm = report, max(r.highestTerm, reply.Term)
	r.pendingRosters[node] = reply.PendingRoster
	r.hasStoredEpoch[node] = r.hasStoredEpoch[node] || !reply.IsEpochUnstored
	r.hasEpoch = r.hasEpoch && !s.isEpochContested(reply.Epochs)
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
	s.recovery.forced = true
	for node, report := range s.recovery.reports {
		if s.env.Now()-report.receiveTime > s.config.ElectionTimeout {
			delete(s.recovery.reports, node)
		}
	}
	return true
}

// IsLogCurrent reports whether the member relies on its own log. See Config.IsLogCurrent.
func (s *Sequencer) IsLogCurrent() bool {
	return s.member != nil && (s.recovery == nil || s.recovery.forced)
}
