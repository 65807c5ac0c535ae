package sequencer

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// bootstrapEntry is the ID of the snapshot that every initial voter starts from.
var bootstrapEntry = raftlog.EntryID{Term: 1, Index: 1}

// hasFormed reports whether roster's cluster has committed a change of its map.
// A node must register that way before it serves, so until then there is no event.
func hasFormed(roster *protocol.Roster) bool { return roster.Version > bootstrapEntry.Index }

// handleBootstrap installs the first snapshot. It does not let the node vote: an
// initialization may outlast a wipe of this voter, so recovery follows as after
// any start.
func (s *Sequencer) handleBootstrap(from protocol.Address, request *protocol.Bootstrap) {
	clusterMap := request.Map
	if clusterMap == nil || findMemberID(clusterMap.Voters, s.env.Address().Node) == 0 {
		return
	}
	if request.Nonce == s.startNonce {
		s.storeInitialMap(clusterMap, true)
	}
	s.sendBootstrapReply(from)
}

// storeInitialMap does nothing unless the node is empty and a voter of clusterMap. isFirstStart is false if the
// sender has logged an entry: the first election follows a report of every voter, so this one has then lost its disk.
func (s *Sequencer) storeInitialMap(clusterMap *protocol.ClusterMap, isFirstStart bool) {
	isEmpty := s.state.clusterMap == nil && s.member == nil && !s.log.IsDamaged()
	if !isEmpty || findMemberID(clusterMap.Voters, s.env.Address().Node) == 0 || !s.mayJoin(&protocol.Roster{ClusterID: clusterMap.ClusterID}) {
		return
	}
	if err := s.config.AdoptVersion(clusterMap.GetClusterVersion()); err != nil {
		s.env.Fail(err)
		return
	}
	*s.state = state{getTime: s.env.Now, applied: bootstrapEntry, clusterMap: clusterMap, feed: newCommitFeed(len(clusterMap.Partitions))}
	snapshot := raftlog.Snapshot{Index: bootstrapEntry.Index, Term: bootstrapEntry.Term, Data: s.state.encodeValue(nil, s.state)}
	if err := s.log.InstallSnapshot(snapshot); err != nil {
		s.env.Fail(err)
		return
	}
	// Recovery spreads the roster, and other voters may yield to it, so it waits for the sync.
	s.roster.ClusterID, s.hasStoredInitialMap, s.isFirstStart = clusterMap.ClusterID, true, isFirstStart && s.config.ClusterID == 0
	s.log.AfterSync(func() { s.adoptMap(clusterMap) })
}

// needsInitialMap reports whether the node must store the first map before it
// adopts roster. Otherwise the loss of one disk could leave the voters in a
// cluster whose map nobody has.
func (s *Sequencer) needsInitialMap(roster *protocol.Roster) bool {
	return roster.Version == bootstrapEntry.Index && s.roster.Version == 0 && !s.log.IsDamaged() && s.mayJoin(roster)
}

// sendBootstrapReply names the node's cluster once the bootstrap snapshot is durable.
func (s *Sequencer) sendBootstrapReply(to protocol.Address) {
	reply := &protocol.BootstrapReply{ClusterID: s.roster.ClusterID, Nonce: s.startNonce}
	if s.state.applied != bootstrapEntry {
		s.env.Send(to, reply)
	} else if s.log.GetCallbackCount() < maxSyncCallbacks {
		s.log.AfterSync(func() { s.env.Send(to, reply) })
	}
}

// yieldToCluster handles the reply of a voter that belongs to another cluster.
//
// Overlapping initializations can each claim some of the other's voters. A cluster
// forms only once all of its voters have answered, so this one may never form. It
// yields to one that has formed, or else to the higher ID, so that one of them remains.
func (s *Sequencer) yieldToCluster(voter protocol.NodeID, reply *protocol.RecoveryReply) {
	// A former leader has left recovery, and sends only the queries of its fences.
	isRequested := s.recovery != nil && reply.Nonce == s.recovery.round.nonce || s.fences.isQueryReply(voter, reply)
	isAwaited := isRequested && slices.Contains(s.listOtherVoters(), voter)
	hasLeader := s.member != nil && s.member.leaderID != 0
	// A roster has version 0 until its map is durable. A crash could still erase that cluster.
	hasPrecedence := hasFormed(&reply.Roster) || reply.Roster.Version != 0 && reply.Roster.ClusterID > s.roster.ClusterID
	if !isAwaited || hasLeader || hasFormed(&s.roster) || !hasPrecedence {
		return
	}
	// Both requests are repeated, so a busy log only delays this.
	if !s.log.ResetIfIdle() {
		return
	}
	s.env.Probe("sequencer_bootstrap_abandoned")
	s.env.Logger().Warn("abandoned a cluster that cannot form, because another initialization has claimed a voter", "voter", voter)
	// The other cluster may vanish with one disk, and this one must then be able to form after all.
	s.abandonedClusterID, s.abandonedUntil = s.roster.ClusterID, s.env.Now()+recoveryRoundTimeouts*s.config.ElectionTimeout
	*s.state, s.roster, s.fences = state{getTime: s.env.Now}, protocol.Roster{}, newPeerFences(s.env, &s.roster, &s.epochs)
	s.memberID, s.member, s.leader, s.recovery, s.isFirstStart, s.isReplaced = 0, nil, nil, nil, false, false
}
