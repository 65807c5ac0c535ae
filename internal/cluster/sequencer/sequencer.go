package sequencer

import (
	"fmt"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// maxDeferredRequests bounds the requests that wait for a newly elected leader
// to apply its first entry. Further ones are dropped, and their senders resend.
const maxDeferredRequests = 1024

// Sequencer is the machine of the sequencer role. It is dormant until its node
// is a member of the Raft group.
type Sequencer struct {
	localNode
	// baseElectionTimeout is the configured value, from which adoptMap derives config.ElectionTimeout.
	baseElectionTimeout time.Duration
	rosterFile          rosterFile
	peersFile           peersFile
	seeds               seedResolver
	slots               *gatewaySlots
	// deferredRoster, unless its version is 0, is set by deferRoster.
	deferredRoster protocol.Roster
	// isStopped is set by stopOnlyVoter.
	isStopped bool
	// abandonedClusterID is set by yieldToCluster, and refused until abandonedUntil.
	abandonedClusterID uint64
	abandonedUntil     time.Duration
	// viewLeader is the leader according to the node's membership agent.
	viewLeader protocol.NodeID
	// viewMap is the map of that view, or nil.
	viewMap   *protocol.ClusterMap
	tokenScan tokenScan

	// recovery is nil once the member holds all that it may have acknowledged.
	recovery *recovery
	member   *member
	leader   *leader
	fences   *peerFences
	// pendingRecoveries are the known forced recoveries that the applied map lacks. Sent messages share its elements.
	pendingRecoveries protocol.Recoveries
	// historyTerm, unless 0, is the lowest term in which this member proposes their history.
	historyTerm uint64

	deferred []deferredRequest
	polls    feedPolls
	// furthestPoll is the highest position that a replica has named while this member did not lead.
	furthestPoll polledPosition
	durability   durability
}

type deferredRequest struct {
	from    protocol.Address
	message protocol.Message
}

// New loads the sequencer's state from config.Directory.
func New(env machine.Environment, config Config) (*Sequencer, error) {
	log, err := raftlog.Open(env, config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	config = config.applyDefaults()
	s := &Sequencer{localNode: localNode{startNonce: generateNonce(env), env: env, config: config, log: log, state: &state{getTime: env.Now}}}
	s.rosterFile.localNode, s.peersFile.localNode = &s.localNode, &s.localNode
	s.baseElectionTimeout, s.fences = s.config.ElectionTimeout, newPeerFences(env, &s.roster, &s.epochs)
	s.seeds, s.slots = newSeedResolver(&s.localNode), newGatewaySlots(env, &s.config)
	if err := s.state.loadLog(log); err != nil {
		return nil, fmt.Errorf("load sequencer state from %s: %w", config.Directory, err)
	}
	recoveries, err := loadRecoveries(&config)
	if err != nil {
		return nil, fmt.Errorf("list the forced recoveries in %s: %w", config.Directory, err)
	}
	s.pendingRecoveries = recoveries.Subtract(s.state.getRecoveries())
	if log.IsDamaged() {
		env.Probe("sequencer_log_damaged")
		env.Logger().Warn("sequencer log is damaged; it can be recovered only from other voters", "directory", config.Directory)
	}
	if s.rosterFile.stored, err = log.LoadRoster(); err != nil {
		return nil, fmt.Errorf("load the roster from %s: %w", config.Directory, err)
	}
	if err = s.peersFile.loadPeers(); err != nil {
		return nil, fmt.Errorf("load the processes of the voters from %s: %w", config.Directory, err)
	}
	if s.state.clusterMap != nil {
		if err := config.AdoptVersion(s.state.clusterMap.GetClusterVersion()); err != nil {
			return nil, err
		}
	}
	s.adoptMap(s.state.clusterMap)
	if hasFormed(&s.rosterFile.stored) {
		s.adoptRoster(s.rosterFile.stored)
	}
	if config.ClusterID != 0 && hasFormed(&s.roster) && s.roster.ClusterID != config.ClusterID {
		return nil, fmt.Errorf("%s belongs to cluster %016x, but this node to cluster %016x: put its own directory back, or remove this one",
			config.Directory, s.roster.ClusterID, config.ClusterID)
	}
	s.unloggedNodes = s.findUnloggedNodes()
	if s.recovery != nil && config.IsLogCurrent && s.isLogIntact() {
		s.recovery.resumeFromOwnLog()
	}
	return s, nil
}

// GetAppliedMap returns the map of the applied log, or nil. It must be called as a step of the machine, or before the first.
func (s *Sequencer) GetAppliedMap() *protocol.ClusterMap { return s.state.clusterMap }

// Close releases the log file. The machine and its background work must have stopped.
func (s *Sequencer) Close() error { return s.log.Close() }

// Step implements machine.Machine.
func (s *Sequencer) Step(from protocol.Address, message protocol.Message) {
	if s.isStopped {
		return
	}
	switch message := message.(type) {
	case *protocol.CommitBatch, *protocol.LockBatch, *protocol.LeaseRequest, *protocol.HeadRequest:
		s.slots.recordRequest(from)
		s.routeToLeader(from, message)
	case *protocol.Register, *protocol.Heartbeat, *protocol.Drain, *protocol.VersionRaise, *protocol.BarrierRequest, *protocol.RestoreChange, *protocol.PurgeRequest:
		s.routeToLeader(from, message)
	case *protocol.FeedRequest:
		s.handleFeedRequest(from, message)
	case *protocol.RaftMessage:
		s.handleRaftMessage(from, message)
	case *protocol.SnapshotRequest:
		if s.member != nil {
			s.member.handleSnapshotRequest(from, message)
		}
	case *protocol.SnapshotChunk:
		if s.member != nil {
			s.member.handleSnapshotChunk(from, message)
		}
	case *protocol.RecoveryRequest:
		s.handleRecoveryRequest(from, message)
	case *protocol.RecoveryReply:
		s.handleRecoveryReply(from, message)
	case *protocol.Bootstrap:
		s.handleBootstrap(from, message)
	case *protocol.ClusterQuery:
		s.sendBootstrapReply(from)
	case *protocol.View:
		// A view follows a registration, so its map is newer than anything on the disk.
		s.viewLeader, s.unloggedNodes = message.Leader, nil
		s.viewMap = message.Map
		s.adoptMap(message.Map)
		s.rosterFile.storeRosterIfDue()
	}
}

// Flush implements machine.Machine.
func (s *Sequencer) Flush() {
	if s.isStopped {
		return
	}
	s.rosterFile.storeRosterIfDue()
	s.advanceRecovery()
	s.peersFile.storeEpochsIfChanged()
	s.peersFile.repairIfNeeded()
	if s.member != nil {
		if err := s.advanceMember(); err != nil {
			s.env.Fail(fmt.Errorf("sequencer stopped after log index %d: %w", s.state.applied.Index, err))
			return
		}
	}
	if err := s.removeReplacedTokens(); err != nil {
		s.env.Fail(fmt.Errorf("remove a replaced source token from %s: %w", s.config.Directory, err))
		return
	}
	s.slots.expireSlotsIfDue()
	s.answerFeedPolls()
	s.log.SetOnlyCopy(s.state.countVoters() == 1)
	s.trackDurability()
	s.log.Flush()
}

// GetIdleDuration implements machine.Idler. A dormant node has no timers.
func (s *Sequencer) GetIdleDuration() time.Duration {
	if s.memberID != 0 {
		return 0
	}
	return machine.MaxIdleDuration
}

func (s *Sequencer) advanceMember() error {
	if s.isInRoster() {
		s.fences.queryRosterIfDue()
		s.seeds.identifySeedsIfDue(s.isGrowthRefused())
	}
	s.member.advanceTimers(s.isInRoster() && s.isElectable(s.log.GetLastEntryID()))
	// Applying first frees pipeline slots for the proposals of this flush.
	if err := s.member.processReady(); err != nil {
		return err
	}
	if s.compareDeferredRoster(); s.isStopped {
		return nil
	}
	s.updateLeadership()
	if s.leader != nil && s.furthestPoll.position > s.state.head && s.hasOnlyVote() {
		s.stopBehindReplica(s.furthestPoll)
		return nil
	}
	if s.leader != nil {
		s.leader.submitPendingWork()
		if err := s.member.processReady(); err != nil {
			return err
		}
		s.leader.advanceLocks()
		s.leader.releaseReplies()
		s.leader.flushLockNotices()
	}
	if s.state.applied.Index == s.log.GetLastEntryID().Index {
		s.member.sendAnnouncements()
	}
	s.adoptMap(s.state.clusterMap)
	s.member.compactIfDue()
	return nil
}

// updateLeadership discards a leader whose proposals might not commit, and
// creates one once the whole log is applied. The log then ends with an entry
// of the current term, so the state includes every earlier leader's commits.
func (s *Sequencer) updateLeadership() {
	status := s.member.node.BasicStatus()
	mayLead := s.member.isRaftLeader() && status.LeadTransferee == 0
	isApplied := s.state.applied == s.log.GetLastEntryID()
	if s.pendingRecoveries = s.pendingRecoveries.Subtract(s.state.getRecoveries()); len(s.pendingRecoveries) > 0 {
		if mayLead && isApplied {
			s.advanceHistory(status.GetTerm())
		}
		mayLead = false
	} else {
		s.historyTerm = 0
	}
	if previous := s.leader; previous != nil && (!mayLead || previous.term != status.GetTerm() || previous.proposalDropped) {
		s.discardLeader()
	}
	if s.leader == nil && mayLead && isApplied {
		s.leader = newLeader(s.member, s.slots)
		s.leader.voters.isNamedBySeeds = s.seeds.isNamedBySeeds
		s.env.Logger().Info("leading the sequencer", "term", s.leader.term, "head", s.state.head)
	}
	if s.leader != nil || !s.member.isRaftLeader() {
		deferred := s.deferred
		s.deferred = nil
		for _, request := range deferred {
			s.routeToLeader(request.from, request.message)
		}
	}
}

func (s *Sequencer) discardLeader() {
	if previous := s.leader; previous != nil {
		s.leader = nil
		previous.redirectClients(s.getLeaderHint())
	}
}

func (s *Sequencer) routeToLeader(from protocol.Address, message protocol.Message) {
	switch {
	case s.leader != nil:
		s.leader.handleRequest(from, message)
	case s.member == nil || !s.member.isRaftLeader():
		s.env.Send(from, &protocol.NotLeader{Leader: s.getLeaderHint()})
	case len(s.deferred) < maxDeferredRequests:
		s.env.Probe("sequencer_request_deferred")
		s.deferred = append(s.deferred, deferredRequest{from, message})
	}
}

// getLeaderHint returns the node that is believed to accept requests, or "".
func (s *Sequencer) getLeaderHint() protocol.NodeID {
	hint := s.viewLeader
	if s.member != nil && s.isInRoster() {
		hint = s.member.findNode(s.member.leaderID)
	}
	if hint == s.env.Address().Node && s.leader == nil {
		return ""
	}
	return hint
}
