package sequencer

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A process that hangs may be replaced under its node's name, and then resume. The transport refuses
// it only at the nodes that have met it or know its registration. Epochs exclude it from every majority:
//
//   - A member's first complete recovery round tells it the epoch of each predecessor that has joined Raft. It
//     claims the next one, and joins after a second round, whose reporters have stored that claim.
//   - Each message between sequencers has all epochs that its sender knows. The receiver merges them, and
//     then ignores the Raft messages and the reports of lower epochs.
//   - Every majority includes a reporter, so a leader or candidate learns of the claim before it completes
//     one. It repeats its pending reads, and peerFences covers the votes and acknowledgments that it has counted.
//   - A member that learns of a higher epoch of its own node leaves Raft and recovers again. So
//     the claim of a process that ended before it joined excludes no successor permanently.
//
// A reporter with a stalled disk cannot store the claim. Once the claim is durable (see isEpochDurable), a third
// round accepts reporters that hold it only in memory: one that restarts learns it again in its own recovery.
// That tolerates no further lost disk, so the member reports a problem until a full quorum of reporters has stored it.

// forcedEpochIncrement skips the epochs that only the voters absent from a forced recovery know.
const forcedEpochIncrement = 1 << 32

func (n *localNode) getOwnEpoch() protocol.ProcessEpoch {
	return n.epochs.FindEpoch(n.env.Address().Node)
}

func (n *localNode) claimEpoch(increment uint64) {
	number := n.getOwnEpoch().Number
	if n.memberID >= firstJoinedMemberID {
		// The voters drop the epoch of a removed member, but an absent former voter keeps it. The member
		// ID follows the log index, which grows with each registered start, so it exceeds that epoch.
		number = max(number, n.roster.RecoveryCount*forcedEpochIncrement+n.memberID)
	}
	n.setEpoch(protocol.ProcessEpoch{Node: n.env.Address().Node, Number: number + increment, Nonce: n.startNonce})
}

// isEpochNeeded reports whether node is this one or a member. Raft's quorum is that of the applied map, which may be behind the roster.
func (n *localNode) isEpochNeeded(node protocol.NodeID) bool {
	return node == n.env.Address().Node || findMemberID(n.roster.Voters, node) != 0 ||
		n.state.clusterMap != nil && findMemberID(n.state.clusterMap.Voters, node) != 0
}

func (n *localNode) setEpoch(epoch protocol.ProcessEpoch) {
	n.epochs = append(slices.DeleteFunc(slices.Clone(n.epochs), func(known protocol.ProcessEpoch) bool {
		return known.Node == epoch.Node || !n.isEpochNeeded(known.Node)
	}), epoch)
}

// mergeEpochs takes the epochs of a message from sender. It returns false if this node knows a higher epoch of sender.
func (s *Sequencer) mergeEpochs(sender protocol.NodeID, epochs protocol.ProcessEpochs) (isSenderCurrent bool) {
	for _, epoch := range epochs {
		if epoch.Number <= s.epochs.FindEpoch(epoch.Node).Number || !s.isEpochNeeded(epoch.Node) {
			continue
		}
		s.setEpoch(epoch)
		switch {
		case epoch.Node == s.env.Address().Node:
			s.abandonEpoch(sender)
		case s.leader != nil:
			s.leader.heads.restartRounds()
		case s.member == nil && s.recovery != nil:
			s.recovery.expireReport(epoch.Node)
		}
	}
	return epochs.FindEpoch(sender).Number >= s.epochs.FindEpoch(sender).Number
}

// abandonEpoch follows a message in which sender names a higher epoch of this node.
func (s *Sequencer) abandonEpoch(sender protocol.NodeID) {
	switch {
	case s.hasOnlyVote():
		// The only voter has no reporters. It must remain a member to detect that it has led on an old disk.
		s.claimEpoch(1)
	case s.member != nil:
		s.env.Probe("sequencer_process_replaced")
		s.env.Logger().Warn("another process has started as this node, so its sequencer recovers again; if both are running, stop the earlier one", "peer", sender)
		s.member.isReplaced = true
		s.member, s.recovery = nil, newRecovery(&s.localNode)
		s.isReplaced = true
		s.discardLeader()
	case s.recovery != nil:
		s.recovery.abandonClaim()
	}
}

// isEpochContested reports whether a reporter with epochs has stored this member's number for another process.
func (n *localNode) isEpochContested(epochs protocol.ProcessEpochs) bool {
	own := n.getOwnEpoch()
	reported := epochs.FindEpoch(own.Node)
	return reported.Number == own.Number && reported.Nonce != own.Nonce
}

// listMissingEpochWriters returns the voters that have not stored this member's claim, in each voter set
// in which fewer than countRequired of the other voters have.
func (r *recovery) listMissingEpochWriters(countRequired func(otherCount int) int) []protocol.NodeID {
	var missingSets [][]protocol.NodeID
	for _, others := range r.listVoterSets() {
		missing := slices.DeleteFunc(slices.Clone(others), func(node protocol.NodeID) bool { return r.hasStoredEpoch[node] })
		if len(others)-len(missing) < countRequired(len(others)) {
			missingSets = append(missingSets, missing)
		}
	}
	return mergeVoterSets(missingSets)
}

// isEpochDurable reports whether the voters that have stored this member's claim intersect the reporters of every later recovery.
func (r *recovery) isEpochDurable() bool {
	return r.phase == recoveryClaimingEpoch && len(r.listMissingEpochWriters(func(otherCount int) int { return otherCount - countRequiredReports(otherCount) + 1 })) == 0
}

// listAwaitedEpochWriters returns the voters whose write a member awaits after it has joined Raft in a third round.
func (r *recovery) listAwaitedEpochWriters() []protocol.NodeID {
	if !r.hasJoinedRaft() || r.basis == basisOwnLog || !r.round.acceptsUnstoredEpoch {
		return nil
	}
	return r.listMissingEpochWriters(countRequiredReports)
}

// isRecoveringLog is false for a member that has caught up and awaits only epoch writers. That one
// serves the feed and is ready, since every voter with a working disk may be in this state.
func (s *Sequencer) isRecoveringLog() bool {
	return s.recovery != nil && (len(s.recovery.listAwaitedEpochWriters()) == 0 || !s.hasCaughtUp())
}
