package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/contention"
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
		Phase: s.getPhase(), Ready: (!s.isRecoveringLog() || !s.isInRoster()) && !s.rosterFile.mustStoreRoster(), IsLeader: s.leader != nil,
		Term: s.log.GetHardState().Term, AppliedIndex: s.state.applied.Index, Head: s.state.head, LeaseCount: len(s.state.leases),
		DurableIndex: s.durability.index, Problems: s.listProblems(),
	}
	if s.recovery != nil {
		status.UnsurveyedNodes, status.Warnings = s.recovery.listUnsurveyedNodes(), s.recovery.listWarnings()
	}
	if err := s.peersFile.err; err != nil && s.isInRoster() {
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
		awaited, _ := s.recovery.listAwaitedVoters()
		return awaited
	case phase == PhaseCatchingUp && s.member.leaderID == 0:
		return slices.DeleteFunc(s.listOtherVoters(), func(node protocol.NodeID) bool {
			return s.recovery.reports[node].last.Compare(s.log.GetLastEntryID()) <= 0
		})
	}
	return nil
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
	if s.rosterFile.mustStoreRoster() {
		description := "its sequencer has not stored the list of voters in " + s.config.Directory
		if s.rosterFile.err != nil {
			description += ": " + s.rosterFile.err.Error()
		}
		addProblem(description, "if it persists, free disk space or check the disk")
	}
	if s.log.IsDiskFull() {
		addProblem("the disk of the sequencer log in "+s.config.Directory+" is full", "free disk space; the sequencer then resumes")
	}
	if s.recovery != nil {
		if problem := s.recovery.findProblem(s.listBlockingVoters()); problem != nil {
			return append(problems, *problem)
		}
	}
	switch phase := s.getPhase(); {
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
