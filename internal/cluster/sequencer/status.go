package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/contention"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Phase is a sequencer's relation to the Raft group.
type Phase string

// The phases.
const (
	// PhaseDormant: the node is not a member.
	PhaseDormant Phase = "dormant"
	// PhaseVerifying: the member waits for other voters to report their logs.
	PhaseVerifying Phase = "verifying"
	// PhaseCatchingUp: the member's log is behind a reported one.
	PhaseCatchingUp Phase = "catching up"
	PhaseFollowing  Phase = "following"
	PhaseLeading    Phase = "leading"
)

// Status describes a Sequencer.
type Status struct {
	Phase Phase
	// Ready is false while a member recovers its log. A dormant node is ready once it has stored the roster.
	Ready        bool
	IsLeader     bool
	Term         uint64
	AppliedIndex uint64
	// DurableIndex is an applied index through which the member's own log is synced.
	DurableIndex uint64
	Head         uint64
	LeaseCount   int
	// FeedCommitCount is about the sum of the untrimmed commits of all partitions.
	FeedCommitCount int
	// TimestampSkew is 0 unless the node leads, and the last timestamp is ahead of the voters' clocks by more than one wrong clock explains.
	TimestampSkew time.Duration
	// RunCommitCount and Locks are zero unless the node leads. The former counts the requests that it has committed without decoding them.
	RunCommitCount uint64
	Locks          contention.Statistics
	// UnsurveyedNodes are the nodes and seeds outside the voters whose answer the member awaits.
	UnsurveyedNodes []protocol.NodeID
	// Problems and Warnings do not name the node. A warning leaves it ready.
	Problems, Warnings []dcb.Problem
}

// Status returns the current status. It must be called as a step of the machine.
func (s *Sequencer) Status() Status {
	status := Status{
		Phase: s.getPhase(), Ready: (!s.isRecoveringLog() || !s.isInRoster()) && !s.mustStoreRoster(), IsLeader: s.leader != nil,
		Term: s.log.GetHardState().Term, AppliedIndex: s.state.applied.Index, Head: s.state.head, LeaseCount: len(s.state.leases),
		DurableIndex: s.durability.index, UnsurveyedNodes: s.listUnsurveyedNodes(), Problems: s.listProblems(),
	}
	if writers := s.listAwaitedEpochWriters(); s.isInRoster() && len(writers) > 0 {
		status.Warnings = []dcb.Problem{{
			Description: fmt.Sprintf("its sequencer votes, but the voters %v have not stored its restart", writers),
			Action:      "check the disks of those voters, or start or reconnect them",
		}}
	}
	if err := s.storedPeers.err; err != nil && s.isInRoster() {
		status.Warnings = append(status.Warnings, dcb.Problem{
			Description: "its sequencer cannot store the restarts of the voters: " + err.Error(), Action: "free disk space, or remove the cause of that error",
		})
	}
	status.Warnings = append(status.Warnings, s.listSeedWarnings()...)
	if s.leader != nil {
		status.RunCommitCount, status.Locks, status.TimestampSkew = s.leader.decider.runCommitCount, s.leader.decider.locks.GetStatistics(), s.member.getTimestampSkew()
		status.Warnings = append(status.Warnings, s.leader.controller.ListWarnings()...)
	}
	status.FeedCommitCount = int(s.state.feed.countCommits())
	return status
}

func (s *Sequencer) getPhase() Phase {
	switch {
	case !s.isInRoster():
		return PhaseDormant
	case s.member == nil:
		return PhaseVerifying
	case s.leader != nil:
		return PhaseLeading
	case s.isRecoveringLog() && (s.member.leaderID != 0 || !s.isElectable(s.log.GetLastEntryID())):
		return PhaseCatchingUp
	default:
		return PhaseFollowing
	}
}

// durability tracks Status.DurableIndex.
type durability struct {
	index          uint64
	isAwaitingSync bool
}

func (s *Sequencer) trackDurability() {
	if index := s.state.applied.Index; index > s.durability.index && !s.durability.isAwaitingSync {
		s.durability.isAwaitingSync = true
		s.log.AfterSync(func() { s.durability = durability{index: index} })
	}
}

// listBlockingVoters returns the voters that keep a recovering member from
// voting: those that it awaits, or whose reported log it cannot obtain.
func (s *Sequencer) listBlockingVoters() []protocol.NodeID {
	switch phase := s.getPhase(); {
	case phase == PhaseVerifying:
		awaited, _ := s.listAwaitedVoters()
		return awaited
	case phase == PhaseCatchingUp && s.member.leaderID == 0:
		return slices.DeleteFunc(s.listOtherVoters(), func(node protocol.NodeID) bool {
			return s.recovery.reports[node].last.Compare(s.log.GetLastEntryID()) <= 0
		})
	}
	return nil
}

// getUnresponsiveDuration returns for how long node has not answered the recovery.
func (s *Sequencer) getUnresponsiveDuration(node protocol.NodeID) time.Duration {
	return s.env.Now() - max(s.recovery.round.startTime, s.recovery.reports[node].receiveTime)
}

// needsForcedRecovery requires that waiting cannot help: each blocking voter
// has lost its log, or has been absent for as long as makes a node dead.
// ForceRecovery must also be necessary and able to help: a majority answers,
// and none of it has a leader.
func (s *Sequencer) needsForcedRecovery() bool {
	blocking := s.listBlockingVoters()
	if len(blocking) == 0 {
		return false
	}
	voters, responsiveCount := s.listOtherVoters(), 1
	for _, node := range voters {
		duration := s.getUnresponsiveDuration(node)
		isResponsive := s.recovery.hasReported(node) && duration < s.config.ElectionTimeout
		if isResponsive && s.recovery.reports[node].hasLeader {
			return false
		}
		if isResponsive {
			responsiveCount++
		}
		isLost := isResponsive && !s.recovery.reports[node].intact || duration >= cmp.Or(s.config.DeadTimeout, placement.DefaultDeadTimeout)
		if !isLost && slices.Contains(blocking, node) {
			return false
		}
	}
	return responsiveCount > (len(voters)+1)/2
}

// listUnresponsiveVoters requires a member without a leader. It returns the voters that have sent nothing for longer than the interval of its campaigns.
func (s *Sequencer) listUnresponsiveVoters() []protocol.NodeID {
	nodes := s.listOtherVoters()
	for _, latest := range s.member.contacts {
		if s.env.Now()-latest.time < 2*maxCampaignTimeouts*s.config.ElectionTimeout {
			nodes = slices.DeleteFunc(nodes, func(node protocol.NodeID) bool { return node == latest.node })
		}
	}
	return nodes
}

func (s *Sequencer) listProblems() []dcb.Problem {
	var problems []dcb.Problem
	addProblem := func(description, action string) {
		problems = append(problems, dcb.Problem{Description: description, Action: action})
	}
	// Nothing reads or repairs the log of a former voter.
	if isFormerVoter := s.roster.Version != 0 && !s.isInRoster(); s.log.IsDamaged() && !isFormerVoter {
		addProblem("the sequencer log in "+s.config.Directory+" is damaged", "keep the other voters running: they repair it. If there are none, restore a backup")
	}
	if s.mustStoreRoster() {
		description := "its sequencer has not stored the list of voters in " + s.config.Directory
		if s.stored.err != nil {
			description += ": " + s.stored.err.Error()
		}
		addProblem(description, "if it persists, free disk space or check the disk")
	}
	if s.log.IsDiskFull() {
		addProblem("the disk of the sequencer log in "+s.config.Directory+" is full", "free disk space; the sequencer then resumes")
	}
	switch phase, blocking := s.getPhase(), s.listBlockingVoters(); {
	case s.needsSurvey() && s.isBehindRoster() && !s.log.IsDamaged():
		addProblem(fmt.Sprintf("its sequencer is the only voter, and its log in %s is old or missing: it ends at index %d", s.config.Directory, s.log.GetLastEntryID().Index),
			"put its current data directory back, or reconnect the other voters if there are any. Otherwise restore a backup")
	case s.needsSurvey() && len(s.listUnsurveyedNodes()) > 0:
		addProblem(fmt.Sprintf("its sequencer is the only voter that its disk names, and may not lead until %v have confirmed that the cluster has no others", s.listUnsurveyedNodes()),
			"start or reconnect those nodes. If the cluster has other voters, reconnect one of them. Only if it has none, start an empty node at the address of a lost one, or remove it from join and restart this node")
	case len(blocking) > 0:
		action := "start or reconnect those voters, with their data directories intact"
		if s.needsForcedRecovery() {
			action += ". Only if that is impossible, restore a backup or run `tagstore recover-sequencer --accept-data-loss` against the waiting node. " +
				"That can lose data: the confirmed commits that only those voters held"
		}
		addProblem(fmt.Sprintf("its sequencer may not vote until it has compared its log with an intact one from the voters %v", blocking), action)
	case len(s.listUnsurveyedNodes()) > 0:
		addProblem(fmt.Sprintf("its sequencer log may predate a change of the voters, so it may not vote until %v have answered or the others have a leader", s.listUnsurveyedNodes()),
			"start or reconnect those nodes; an empty node at the address of a lost one counts. If one is not a member, remove it from join and restart each voter that names it")
	case len(s.listUnsurveyedOtherMembers()) > 0:
		addProblem(fmt.Sprintf("its sequencer log may predate a change of the voters, so it may not vote until %v have answered or are unreachable", s.listUnsurveyedOtherMembers()),
			"wait 10 s, then restart or stop those nodes")
	case phase != PhaseDormant && s.isRecoveringLog():
		addProblem(fmt.Sprintf("its sequencer is catching up from log index %d", s.log.GetLastEntryID().Index), "keep the other voters running")
	case phase == PhaseFollowing && s.member.leaderID == 0:
		action := "wait for the election. If it persists, check the status of the other voters"
		if voters := s.listUnresponsiveVoters(); len(voters) > 0 {
			action = fmt.Sprintf("start or reconnect the voters %v", voters)
		}
		addProblem("its sequencer has no leader", action)
	}
	return problems
}
