package sequencer

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// firstJoinedMemberID exceeds the member IDs of initial voters. A later
// member's ID is this plus the index of the entry that added it, so none repeats.
const firstJoinedMemberID = 100

// The leader hands over once a write has taken this many election timeouts. The
// followers' disks commit meanwhile, so there is no urgency. The time includes
// the wait of the completion in the loop's queue, and the further fsyncs of a snapshot.
const (
	stalledWriteTimeouts    = 3
	stalledSnapshotTimeouts = 5
)

// voterChanges is the leader's state for moving the Raft group toward
// placement.ChooseVoters, one member at a time: add a learner, promote it once
// it has caught up, then remove the voter that it replaces.
type voterChanges struct {
	// pendingIndex is the entry of the latest proposed change.
	pendingIndex uint64
	// caughtUpIndex was the applied index at the previous maintenance run. A
	// member that has stored it counts as caught up.
	caughtUpIndex uint64
	// desired is placement.ChooseVoters of desiredMap, or for the only voter the result of restrictGrowth.
	desired    []protocol.NodeID
	desiredMap *protocol.ClusterMap
	// desired last changed at chosenAt, for the map of the entry at chosenIndex.
	chosenAt    time.Duration
	chosenIndex uint64
	// refused are the chosen nodes that the only voter may not add.
	refused        []protocol.NodeID
	isNamedBySeeds func(protocol.NodeID) bool
}

// applyVoterChange returns clusterMap after change, which is logged at index.
// The context of change is the member's node.
func applyVoterChange(clusterMap *protocol.ClusterMap, change *raftpb.ConfChange, index uint64) *protocol.ClusterMap {
	changed := *clusterMap
	changed.Version = index
	changed.Voters = slices.DeleteFunc(slices.Clone(clusterMap.Voters), func(voter protocol.Voter) bool { return voter.MemberID == change.GetNodeId() })
	isPromotion := change.GetType() == raftpb.ConfChangeAddNode
	if isPromotion || slices.ContainsFunc(clusterMap.Voters, func(voter protocol.Voter) bool { return voter.MemberID == change.GetNodeId() && !voter.Learner }) {
		for index := range changed.Voters {
			changed.Voters[index].IsLatestPromotion = false
		}
	}
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		changed.Voters = append(changed.Voters, protocol.Voter{
			Node: protocol.NodeID(change.GetContext()), MemberID: change.GetNodeId(), Learner: !isPromotion,
			IsLatestPromotion: isPromotion && clusterMap.GetClusterVersion() >= protocol.ClusterVersion7,
		})
	}
	return &changed
}

// countVoters returns the number of members that are not learners.
func (s *state) countVoters() (count int) {
	if s.clusterMap != nil {
		for _, voter := range s.clusterMap.Voters {
			if !voter.Learner {
				count++
			}
		}
	}
	return count
}

func (l *leader) maintainVoters() {
	v := &l.voters
	isOnlyVoter := l.state.countVoters() == 1
	if clusterMap := l.controller.MarkUnreachableNodes(l.state.clusterMap); clusterMap != v.desiredMap || isOnlyVoter {
		desired := placement.ChooseVoters(clusterMap)
		if v.refused = nil; isOnlyVoter {
			desired = l.restrictGrowth(desired, clusterMap)
		}
		if !slices.Equal(desired, v.desired) {
			v.desired, v.chosenAt, v.chosenIndex = desired, l.env.Now(), clusterMap.Version
		}
		v.desiredMap = clusterMap
	}
	// A leader whose disk has stalled commits only while all of a majority of
	// followers answer, and its unsynced entries accumulate.
	if l.isDiskStalled() && !l.isCaughtUp(l.member.id) {
		l.env.Probe("sequencer_slow_leader_disk")
		// If all followers are leaving, one of them must add their successors, which need a new snapshot.
		_ = l.transferLeadership() || slices.ContainsFunc(l.listVoters(), l.startTransferIfCaughtUp)
	} else if v.pendingIndex <= l.state.applied.Index && len(v.desired) > 0 {
		_ = l.removeSurplusVoter() || l.resolveLearner() || l.addLearner()
	}
	v.caughtUpIndex = l.state.applied.Index
}

func (l *leader) isDiskStalled() bool {
	timeoutCount := time.Duration(stalledWriteTimeouts)
	if l.member.log.IsReplacingFiles() {
		timeoutCount = stalledSnapshotTimeouts
	}
	return l.member.log.GetWriteDelay() > timeoutCount*l.member.config.ElectionTimeout
}

func (l *leader) isCaughtUp(memberID uint64) bool {
	progress := l.member.getProgress(memberID)
	return progress.State == tracker.StateReplicate && progress.Match >= l.voters.caughtUpIndex && l.member.isResponsive(memberID)
}

func (l *leader) isDesired(voter protocol.Voter) bool {
	return slices.Contains(l.voters.desired, voter.Node)
}

// listVoters returns the members that are not learners.
func (l *leader) listVoters() []protocol.Voter {
	return slices.DeleteFunc(slices.Clone(l.clusterMap.Voters), func(voter protocol.Voter) bool { return voter.Learner })
}

// hasCaughtUpMajority reports whether a group of voters could commit now.
func (l *leader) hasCaughtUpMajority(voters []protocol.Voter) bool {
	caughtUpCount := 0
	for _, voter := range voters {
		if l.isCaughtUp(voter.MemberID) {
			caughtUpCount++
		}
	}
	return caughtUpCount > len(voters)/2
}

// isUnconfirmed reports whether voter is desired and not marked down, but may have been lost before that choice.
// Its next heartbeat or the mark ends this state, whatever its disk does.
func (l *leader) isUnconfirmed(voter protocol.Voter) bool {
	v, node := &l.voters, l.state.clusterMap.FindNode(voter.Node)
	hasAnswered := voter.MemberID == l.member.id || l.member.getProgress(voter.MemberID).Match >= v.chosenIndex ||
		l.member.contacts[voter.MemberID].time > v.chosenAt || l.controller.HasHeartbeatAfter(voter.Node, v.chosenAt)
	return l.isDesired(voter) && node != nil && !node.Down && !hasAnswered
}

// removeSurplusVoter, like resolveLearner and addLearner, reports whether it acted.
func (l *leader) removeSurplusVoter() bool {
	voters := l.listVoters()
	if len(voters) <= len(l.voters.desired) {
		return false
	}
	// ChooseVoters may keep a voter that is down once the running ones have left.
	if index := slices.IndexFunc(voters, func(voter protocol.Voter) bool { return !l.isDesired(voter) && !l.member.isResponsive(voter.MemberID) }); index > 0 {
		voters[0], voters[index] = voters[index], voters[0]
	}
	for index, voter := range voters {
		if l.isDesired(voter) || !l.hasCaughtUpMajority(slices.Concat(voters[:index], voters[index+1:])) {
			continue
		}
		if l.member.isResponsive(voter.MemberID) && slices.ContainsFunc(voters, l.isUnconfirmed) {
			// The silent voter may be lost, and ChooseVoters replaces it only before the running ones have left. No other change overtakes this one.
			return true
		}
		if voter.MemberID == l.member.id {
			return l.transferLeadership()
		}
		l.proposeVoterChange(raftpb.ConfChangeRemoveNode, voter)
		return true
	}
	return false
}

func (l *leader) resolveLearner() bool {
	for _, voter := range l.clusterMap.Voters {
		switch {
		case !voter.Learner:
		case !l.isDesired(voter):
			l.proposeVoterChange(raftpb.ConfChangeRemoveNode, voter)
			return true
		case l.isCaughtUp(voter.MemberID):
			l.proposeVoterChange(raftpb.ConfChangeAddNode, voter)
			return true
		}
	}
	return false
}

func (l *leader) addLearner() bool {
	for _, node := range l.voters.desired {
		if findMemberID(l.clusterMap.Voters, node) == 0 {
			l.proposeIfNotEmpty()
			l.proposeVoterChange(raftpb.ConfChangeAddLearnerNode, protocol.Voter{Node: node, MemberID: firstJoinedMemberID + l.nextIndex})
			return true
		}
	}
	return false
}

func (l *leader) proposeVoterChange(changeType raftpb.ConfChangeType, voter protocol.Voter) {
	l.env.Probe("sequencer_voter_change")
	l.env.Logger().Info("changing sequencer voters", "change", changeType.String(), "voter", voter.Node)
	// The replies of the open command expect it at nextIndex.
	l.proposeIfNotEmpty()
	change := &raftpb.ConfChange{Type: &changeType, NodeId: &voter.MemberID, Context: []byte(voter.Node)}
	l.clusterMap, l.voters.pendingIndex = applyVoterChange(l.clusterMap, change, l.nextIndex), l.nextIndex
	l.proposeEntry(func() error { return l.member.node.ProposeConfChange(change) })
}

// transferLeadership starts a transfer to a caught-up voter, and reports whether there is one.
func (l *leader) transferLeadership() bool { return l.transferLeadershipTo(l.voters.desired) }

func (l *leader) transferLeadershipTo(successors []protocol.NodeID) bool {
	voters := l.listVoters()
	for _, node := range successors {
		if id := findMemberID(voters, node); id != 0 && slices.Contains(l.voters.desired, node) && l.startTransferIfCaughtUp(protocol.Voter{Node: node, MemberID: id}) {
			return true
		}
	}
	return false
}

func (l *leader) startTransferIfCaughtUp(successor protocol.Voter) (hasStarted bool) {
	if successor.MemberID == l.member.id || !l.isCaughtUp(successor.MemberID) {
		return false
	}
	l.env.Logger().Info("transferring sequencer leadership", "successor", successor.Node)
	l.proposeIfNotEmpty()
	l.member.node.TransferLeader(successor.MemberID)
	return true
}
