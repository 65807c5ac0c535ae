package sequencer

import (
	"fmt"

	"github.com/wildgate/tagstore/dcb"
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
	// Ready is false while a member recovers. A dormant node is ready.
	Ready        bool
	IsLeader     bool
	Term         uint64
	AppliedIndex uint64
	Head         uint64
	LeaseCount   int
	// FeedCommitCount sums the untrimmed commits of all partitions.
	FeedCommitCount int
	Problems        []dcb.Problem
}

// Status returns the current status. It must be called as a step of the machine.
func (s *Sequencer) Status() Status {
	status := Status{
		Phase: s.getPhase(), Ready: s.recovery == nil || !s.isInRoster(), IsLeader: s.leader != nil,
		Term: s.log.GetHardState().Term, AppliedIndex: s.state.applied.Index, Head: s.state.head, LeaseCount: len(s.state.leases),
		Problems: s.listProblems(),
	}
	for index := range s.state.feeds {
		status.FeedCommitCount += int(s.state.feeds[index].end - s.state.feeds[index].start)
	}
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
	case s.recovery != nil && (s.member.leaderID != 0 || !s.isElectable(s.log.GetLastEntryID())):
		return PhaseCatchingUp
	default:
		return PhaseFollowing
	}
}

func (s *Sequencer) listProblems() []dcb.Problem {
	const forceAdvice = "If they are lost for good, run tagstore recover-sequencer against this node; commits that only they hold are then lost."
	var problems []dcb.Problem
	addProblem := func(description, action string) {
		problems = append(problems, dcb.Problem{Description: description, Action: action})
	}
	if s.log.IsDamaged() {
		addProblem("The sequencer log in "+s.config.Directory+" is damaged.", "Keep the other voters running: they repair it. If there are none, restore a backup.")
	}
	if s.log.IsDiskFull() {
		addProblem("The disk of the sequencer log in "+s.config.Directory+" is full.", "Free disk space; the sequencer then resumes.")
	}
	switch phase := s.getPhase(); {
	case phase == PhaseVerifying:
		if awaited, missingCount := s.listAwaitedVoters(); missingCount > 0 && len(awaited) > 0 {
			addProblem(fmt.Sprintf("The sequencer must compare its log with %d more of the voters %v before it votes.", missingCount, awaited),
				"Start or reconnect those voters. "+forceAdvice)
		}
	case phase == PhaseCatchingUp:
		addProblem(fmt.Sprintf("The sequencer is catching up from log index %d.", s.log.GetLastEntryID().Index),
			"Keep the other voters running. "+forceAdvice)
	case phase == PhaseFollowing && s.member.leaderID == 0:
		addProblem("The sequencer has no leader.", fmt.Sprintf("Start or reconnect the voters %v. If they run, see their status.", s.listOtherVoters()))
	}
	return problems
}
