package sequencer

import (
	"maps"
	"slices"
	"time"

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

// advanceRound runs the two phases outside Raft, each of which ends with a complete round. The first round awaits all
// voters. If only a quorum answers, the next round awaits that quorum.
func (r *recovery) advanceRound() (mayJoinRaft bool) {
	voterSets := r.listVoterSets()
	voters := mergeVoterSets(voterSets)
	if r.round.nonce == 0 || !slices.EqualFunc(voterSets, r.round.voterSets, slices.Equal) || r.round.acceptsUnstoredEpoch && !r.isEpochDurable() {
		r.startRound(voters)
	}
	_, hasQuorum := r.listAwaitedVoters()
	hasQuorum = hasQuorum && r.isSurveyComplete()
	switch {
	case r.basis == basisOwnLog:
		if r.phase == recoveryComparingLogs {
			r.claimEpoch(forcedEpochIncrement)
		}
		return true
	case hasQuorum && len(r.selectReported(r.round.reporters)) == len(r.round.reporters):
		if r.phase == recoveryClaimingEpoch {
			return true
		}
		r.claimEpoch(1)
		clear(r.hasStoredEpoch)
		r.phase = recoveryClaimingEpoch
		if len(r.round.reporters) == 0 {
			return true
		}
		r.startRound(r.round.reporters)
	case hasQuorum && r.hasRoundTimedOut():
		r.env.Probe("sequencer_silent_voter_fenced")
		r.startRound(r.selectReported(voters))
	case r.hasRoundTimedOut() && !r.round.acceptsUnstoredEpoch && r.isEpochDurable():
		r.startRound(r.round.reporters)
		r.round.acceptsUnstoredEpoch = true
	}
	return false
}

func (r *recovery) startRound(reporters []protocol.NodeID) {
	r.round = recoveryRound{nonce: generateNonce(r.env), voterSets: r.listVoterSets(), reporters: reporters, startTime: r.env.Now()}
}

func (r *recovery) hasRoundTimedOut() bool {
	return r.env.Now()-r.round.startTime >= recoveryRoundTimeouts*r.config.ElectionTimeout
}

func (r *recovery) sendRequestsIfDue() {
	if r.hasJoinedRaft() && !r.isInRoster() || !r.round.nextRequest.renewIfDue(r.env.Now(), recoveryRequestInterval) {
		return
	}
	for _, node := range mergeVoterSets(r.listVoterSets()) {
		r.env.Send(protocol.GetSequencerAddress(node), &protocol.RecoveryRequest{
			Nonce: r.round.nonce, Roster: r.roster, Reporters: r.round.reporters, Epochs: r.epochs, IsReplaced: r.isReplaced,
			// The round before the claim needs no write, since the next one awaits it.
			AcceptsUnstoredEpoch: r.round.acceptsUnstoredEpoch || r.phase == recoveryComparingLogs && r.hasRoundTimedOut(),
		})
	}
	r.sendSurveyRequests()
}

func (r *recovery) recordReport(node protocol.NodeID, reply *protocol.RecoveryReply) {
	report := voterReport{nonce: reply.Nonce, last: raftlog.EntryID{Term: reply.LastTerm, Index: reply.LastIndex}, intact: reply.Intact}
	if !r.hasJoinedRaft() && !slices.Contains(r.listOtherVoters(), node) {
		// A learner whose promotion is pending cannot be elected, so its log could be a floor that no candidate reaches.
		report.last = raftlog.EntryID{}
	}
	if r.leaderLast == nil && r.hasJoinedRaft() && reply.IsLeader && reply.Term >= r.log.GetHardState().Term {
		r.leaderLast = new(report.last)
	}
	if previous := r.reports[node]; r.hasReported(node) && previous.intact && previous.last.Compare(report.last) < 0 {
		report = previous
	}
	report.hasLeader, report.knownNodes, report.receiveTime = reply.HasLeader, reply.KnownNodes, r.env.Now()
	r.reports[node], r.highestTerm = report, max(r.highestTerm, reply.Term)
	r.pendingRosters[node] = reply.PendingRoster
	r.hasStoredEpoch[node] = r.hasStoredEpoch[node] || !reply.IsEpochUnstored
	if r.isEpochContested(reply.Epochs) {
		r.abandonClaim()
	}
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

// dropReportsOfRemovedVoters waits until enough other voters have reported after the removal.
// A removed voter does not campaign, so its log could be a floor that no candidate reaches.
func (r *recovery) dropReportsOfRemovedVoters() {
	voterSets := r.listVoterSets()
	voters := mergeVoterSets(voterSets)
	removedVoters := slices.DeleteFunc(slices.Collect(maps.Keys(r.reports)), func(node protocol.NodeID) bool {
		return slices.Contains(voters, node) || r.reports[node].last == raftlog.EntryID{}
	})
	if len(removedVoters) == 0 {
		return
	}
	if !slices.EqualFunc(voterSets, r.round.voterSets, slices.Equal) {
		// Earlier reports omit what the removed voter has since committed as the leader, with an acknowledgment that this member lost.
		r.round.nonce, r.round.voterSets, r.round.nextRequest = generateNonce(r.env), voterSets, 0
	}
	if _, hasQuorum := r.listAwaitedVoters(); hasQuorum {
		for _, node := range removedVoters {
			delete(r.reports, node)
		}
	}
}

// listVoterSets returns the other voters of the roster and, until the member has joined Raft, of each pending one.
func (r *recovery) listVoterSets() [][]protocol.NodeID {
	sets := [][]protocol.NodeID{r.listOtherVoters()}
	for _, node := range slices.Sorted(maps.Keys(r.pendingRosters)) {
		pending := r.pendingRosters[node]
		voters := r.listOtherVotersOf(&pending)
		if !r.hasJoinedRaft() && pending.IsNewerThan(&r.roster) && !slices.ContainsFunc(sets, func(set []protocol.NodeID) bool { return slices.Equal(set, voters) }) {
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

// mayHaveVotedInPreviousRoster is false for a learner, and for the voter whose promotion has made the roster. Neither was part of an earlier majority.
func (r *recovery) mayHaveVotedInPreviousRoster() bool {
	return slices.ContainsFunc(r.roster.Voters, func(voter protocol.Voter) bool {
		return voter.MemberID == r.memberID && !voter.Learner && !voter.IsLatestPromotion
	})
}

// listAwaitedVoters returns the voters without a usable report, in the sets that need more
// reports, and whether all sets have enough. Two members that both lost their logs cannot
// confirm each other's recovery, unless no voter has ever stored an entry, or this is the first start of the
// member. It then needs the reports of all voters, which include every commit unless a majority has lost it.
func (r *recovery) listAwaitedVoters() (awaited []protocol.NodeID, hasQuorum bool) {
	isNewCluster := !r.isLogIntact() && r.getFloor().Compare(bootstrapEntry) <= 0 && !r.isClusterFormed()
	hasQuorum = true
	for index, others := range r.listVoterSets() {
		if r.isFirstStart && len(r.selectReported(others)) == len(others) {
			continue
		}
		missing := slices.DeleteFunc(slices.Clone(others), func(node protocol.NodeID) bool {
			return r.hasReported(node) && (r.reports[node].intact || r.isLogIntact() || isNewCluster)
		})
		requiredCount := countRequiredReports(len(others))
		if isNewCluster {
			requiredCount = len(others)
		} else if index == 0 && r.mayHaveVotedInPreviousRoster() {
			// The latest commits may be on a majority of the previous roster only, which had one voter more or fewer.
			requiredCount = min(len(others), countRequiredReports(len(others)+1))
		}
		if len(others)-len(missing) < requiredCount {
			awaited, hasQuorum = mergeVoterSets([][]protocol.NodeID{awaited, missing}), false
		}
	}
	return awaited, hasQuorum && (!r.log.IsDamaged() || len(r.listOtherVoters()) > 0)
}
