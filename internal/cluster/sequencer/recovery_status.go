package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// findProblem returns what keeps the member from voting, or nil. blocking is the result of Sequencer.listBlockingVoters.
func (r *recovery) findProblem(blocking []protocol.NodeID) *dcb.Problem {
	newProblem := func(description, action string) *dcb.Problem {
		return &dcb.Problem{Description: description, Action: action}
	}
	switch {
	case r.needsSurvey() && r.isBehindRoster() && !r.log.IsDamaged():
		return newProblem(fmt.Sprintf("its sequencer is the only voter, and its log in %s is old or missing: it ends at index %d", r.config.Directory, r.log.GetLastEntryID().Index),
			"put its current data directory back, or reconnect the other voters if there are any. Otherwise restore a backup")
	case r.needsSurvey() && len(r.listUnsurveyedNodes()) > 0:
		return newProblem(fmt.Sprintf("its sequencer is the only voter that its disk names, and may not lead until %v have confirmed that the cluster has no others", r.listUnsurveyedNodes()),
			"start or reconnect those nodes. If the cluster has other voters, reconnect one of them. Only if it has none, start an empty node at the address of a lost one, or remove it from join and restart this node")
	case len(blocking) > 0:
		action := "start or reconnect those voters, with their data directories intact"
		if r.needsForcedRecovery(blocking) {
			action += ". Only if that is impossible, restore a backup or run `tagstore recover-sequencer --accept-data-loss` against the waiting node. " +
				"That can lose data: the confirmed commits that only those voters held"
		}
		return newProblem(fmt.Sprintf("its sequencer may not vote until it has compared its log with an intact one from the voters %v", blocking), action)
	case len(r.listUnsurveyedNodes()) > 0:
		return newProblem(fmt.Sprintf("its sequencer log may predate a change of the voters, so it may not vote until %v have answered or the others have a leader", r.listUnsurveyedNodes()),
			"start or reconnect those nodes; an empty node at the address of a lost one counts. If one is not a member, remove it from join and restart each voter that names it")
	case len(r.listUnsurveyedOtherMembers()) > 0:
		return newProblem(fmt.Sprintf("its sequencer log may predate a change of the voters, so it may not vote until %v have answered or are unreachable", r.listUnsurveyedOtherMembers()),
			"wait 10 s, then restart or stop those nodes")
	}
	return nil
}

func (r *recovery) listWarnings() []dcb.Problem {
	writers := r.listAwaitedEpochWriters()
	if !r.isInRoster() || len(writers) == 0 {
		return nil
	}
	return []dcb.Problem{{
		Description: fmt.Sprintf("its sequencer votes, but the voters %v have not stored its restart", writers),
		Action:      "check the disks of those voters, or start or reconnect them",
	}}
}

// needsForcedRecovery requires that waiting cannot help: each blocking voter
// has lost its log, or has been absent for as long as makes a node dead.
// ForceRecovery must also be necessary and able to help: a majority answers,
// and none of it has a leader.
func (r *recovery) needsForcedRecovery(blocking []protocol.NodeID) bool {
	voters, responsiveCount := r.listOtherVoters(), 1
	for _, node := range voters {
		duration := r.getUnresponsiveDuration(node)
		isResponsive := r.hasReported(node) && duration < r.config.ElectionTimeout
		if isResponsive && r.reports[node].hasLeader {
			return false
		}
		if isResponsive {
			responsiveCount++
		}
		isLost := isResponsive && !r.reports[node].intact || duration >= cmp.Or(r.config.DeadTimeout, placement.DefaultDeadTimeout)
		if !isLost && slices.Contains(blocking, node) {
			return false
		}
	}
	return responsiveCount > (len(voters)+1)/2
}

// getUnresponsiveDuration returns for how long node has not answered the recovery.
func (r *recovery) getUnresponsiveDuration(node protocol.NodeID) time.Duration {
	return r.env.Now() - max(r.round.startTime, r.reports[node].receiveTime)
}
