package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	heartbeatsPerElectionTimeout = 6
	// heartbeatsPerQuorumCheck also bounds a leadership transfer.
	heartbeatsPerQuorumCheck = 8
	// maxCampaignTimeouts election timeouts bound the doubling of the delay between failed
	// campaigns, which lets an election finish on slow disks or links.
	maxCampaignTimeouts = 4
	maxRaftMessageBytes = 1 << 20
	// maxInflightMessages and maxInflightBytes pause replication to a slow follower.
	maxInflightMessages = 1024
	maxInflightBytes    = 16 << 20
	// maxSyncCallbacks bounds the replies that wait for a stalled disk. Further
	// ones are dropped, as the network might drop them.
	maxSyncCallbacks = 1 << 14
)

// member drives this node's Raft instance: its timers, messages and storage,
// and the application of committed entries to the state.
type member struct {
	// leaderCount counts the leaders that the member has had.
	leaderCount uint32

	env    machine.Environment
	config *Config
	log    *raftlog.Log
	state  *state
	roster *protocol.Roster
	fences *peerFences
	// pendingRecoveries and epochs belong to the Sequencer.
	pendingRecoveries *protocol.Recoveries
	epochs            *protocol.ProcessEpochs
	// isReplaced drops the messages that still await a sync, since they would name the epoch of the replacement.
	isReplaced bool

	id       uint64
	node     *raft.RawNode
	leaderID uint64
	// contacts holds the latest message from each member, in the roster or not.
	contacts map[uint64]contact
	// confirmedReads are the results of ReadIndex that the leader has not consumed.
	confirmedReads []raft.ReadState
	// promotion is the latest received entry that promotes this member. It reaches log only with the next flush.
	promotion raftlog.EntryID
	// savedAt is the time by which log had all its entries. clockNonce identifies the origin of that clock.
	savedAt    time.Duration
	clockNonce uint64

	// announcements, acknowledged and hasReceivedAnnouncement belong to announcements.go. processReady clears the last.
	announcements           []*raftpb.Message
	acknowledged            raftlog.EntryID
	hasReceivedAnnouncement bool

	nextHeartbeat deadline
	// nextProbeTimes holds, per follower, when a heartbeat response may next repeat a probe.
	nextProbeTimes map[uint64]time.Duration
	// Raft draws its election timeouts from a global source. To stay
	// deterministic, only a leader ticks, and these fields time elections.
	leaderContactTime time.Duration
	campaignTime      time.Duration
	timersAdvancedAt  time.Duration
	// campaignCount counts the campaigns since a leader was last known.
	campaignCount peerhealth.Backoff

	// compactionPercent is the share of the configured limits at which the next snapshot is due.
	compactionPercent int
	snapshotTransfers
}

type contact struct {
	node protocol.NodeID
	time time.Duration
	// wallTime is RaftMessage.WallTime.
	wallTime int64
}

func newMember(s *Sequencer) (*member, error) {
	m := &member{env: s.env, config: &s.config, log: s.log, state: s.state, roster: &s.roster, fences: s.fences, id: s.memberID, contacts: map[uint64]contact{}}
	m.pendingRecoveries, m.epochs, m.nextProbeTimes, m.timersAdvancedAt = &s.pendingRecoveries, &s.epochs, map[uint64]time.Duration{}, s.env.Now()
	m.savedAt, m.clockNonce = s.env.Now(), s.startNonce
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        m.id,
		HeartbeatTick:             1,
		ElectionTick:              heartbeatsPerQuorumCheck,
		Storage:                   raftStorage{s.log.MemoryStorage, m},
		Applied:                   s.state.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxRaftMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(s.env.Logger().Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft member %d: %w", m.id, err)
	}
	m.node, m.snapshotRequested = node, lacksReserve(s.log.GetSnapshot())
	m.drawCompactionPercent()
	if len(s.roster.Voters) > 1 {
		m.scheduleCampaign(0)
	}
	return m, nil
}

func (m *member) isRaftLeader() bool { return m.leaderID == m.id }

// isResponsive reports whether memberID is this member or has sent a message recently.
func (m *member) isResponsive(memberID uint64) bool {
	latest, found := m.contacts[memberID]
	return memberID == m.id || found && m.env.Now()-latest.time < m.config.ElectionTimeout
}

// findNode returns the node of memberID, or "". Raft's quorum is that of the
// applied map, which may include a voter that the roster has already removed.
func (m *member) findNode(memberID uint64) protocol.NodeID {
	node := findMemberNode(m.roster.Voters, memberID)
	if node == "" && m.state.clusterMap != nil {
		node = findMemberNode(m.state.clusterMap.Voters, memberID)
	}
	return cmp.Or(node, m.contacts[memberID].node)
}

func (m *member) scheduleCampaign(minDelay time.Duration) {
	m.campaignTime = m.env.Now() + minDelay + time.Duration(m.env.Random().Int64N(int64(m.config.ElectionTimeout/2)))
}

// getSuccessionDelay returns the silence of leaderID after which this member first campaigns. The followers
// go in roster order, since random delays often split the vote. The first waits until all have abandoned the leader.
func (m *member) getSuccessionDelay(leaderID uint64) time.Duration {
	delay := m.config.ElectionTimeout + m.config.ElectionTimeout/16
	for _, voter := range m.roster.Voters {
		if voter.MemberID == m.id {
			break
		}
		if voter.MemberID != leaderID && !voter.Learner {
			delay += m.config.ElectionTimeout / 8
		}
	}
	return delay
}

// discountStall counts at most one heartbeat interval between two flushes as the
// leader's silence. A member that did not run could not receive heartbeats, and
// voters that share a host or start the same work stall together.
func (m *member) discountStall(now time.Duration) {
	stall := now - m.timersAdvancedAt - m.config.ElectionTimeout/heartbeatsPerElectionTimeout
	if m.timersAdvancedAt = now; stall > 0 {
		m.leaderContactTime = min(m.leaderContactTime+stall, now)
		m.campaignTime = max(m.campaignTime, min(m.campaignTime+stall, now+m.config.ElectionTimeout*3/2))
	}
}

func (m *member) advanceTimers(mayCampaign bool) {
	now := m.env.Now()
	m.discountStall(now)
	m.expireSnapshotUploads()
	if m.isRaftLeader() {
		if m.nextHeartbeat.renewIfDue(now, m.config.ElectionTimeout/heartbeatsPerElectionTimeout) {
			m.node.Tick()
			m.sendAnnouncements()
			m.scheduleCampaign(m.config.ElectionTimeout)
		}
		return
	}
	// Neither ForgetLeader nor Campaign can fail.
	if m.leaderID != raft.None && now-m.leaderContactTime >= m.config.ElectionTimeout {
		_ = m.node.ForgetLeader()
	}
	// A member whose disk has stalled could not store its own vote.
	if mayCampaign && now >= m.campaignTime && m.log.GetWriteDelay() == 0 {
		m.scheduleCampaign(m.campaignCount.IncreaseDelay(m.config.ElectionTimeout/2, maxCampaignTimeouts*m.config.ElectionTimeout))
		_ = m.node.Campaign()
	}
}

func isLeaderMessage(message *raftpb.Message) bool {
	messageType := message.GetType()
	return messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgSnap
}

func (m *member) receiveMessage(from protocol.NodeID, message *raftpb.Message, wallTime int64) {
	m.contacts[message.GetFrom()] = contact{from, m.env.Now(), wallTime}
	messageType := message.GetType()
	if isLeaderMessage(message) && message.GetTerm() >= m.log.GetHardState().Term {
		if err := m.verifyAppliedEntries(message); err != nil {
			m.env.Fail(m.log.RecordDivergence(err))
			return
		}
		m.leaderContactTime = m.env.Now()
		m.campaignTime = m.env.Now() + m.getSuccessionDelay(message.GetFrom())
		switch messageType {
		case raftpb.MsgHeartbeat:
			m.verifyHeartbeat(message)
		case raftpb.MsgSnap:
			m.startSnapshotDownload(from, message)
			return
		}
	}
	// Raft would answer a follower that has lost acknowledged entries with the same
	// append, without pause, until verifyHeartbeat has caused a new term.
	if messageType == raftpb.MsgAppResp && message.GetReject() && message.GetIndex() <= m.getProgress(message.GetFrom()).Match &&
		message.GetTerm() == m.log.GetHardState().Term {
		return
	}
	if messageType == raftpb.MsgHeartbeatResp && !m.admitHeartbeatResponse(message.GetFrom()) {
		return
	}
	if messageType == raftpb.MsgApp {
		m.truncateAfterPromotion(message)
	}
	m.hasReceivedAnnouncement = m.hasReceivedAnnouncement || m.isAnnouncement(message)
	m.stepRaft(message)
}

// admitHeartbeatResponse limits the rate of responses from a follower in
// StateProbe. Raft answers each with up to maxRaftMessageBytes of entries, and a
// follower that was paused returns thousands at once: one per ReadIndex.
func (m *member) admitHeartbeatResponse(memberID uint64) bool {
	if m.getProgress(memberID).State != tracker.StateProbe {
		return true
	}
	if m.env.Now() < m.nextProbeTimes[memberID] {
		return false
	}
	m.nextProbeTimes[memberID] = m.env.Now() + m.config.ElectionTimeout/heartbeatsPerElectionTimeout/2
	return true
}

// getProgress returns what Raft knows of the log of memberID.
func (m *member) getProgress(memberID uint64) (found tracker.Progress) {
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == memberID {
			found = progress
		}
	})
	return found
}

// stepRaft ignores errors: they report a message from a removed member, or of
// a local type, and Raft has then dropped it.
func (m *member) stepRaft(message *raftpb.Message) { _ = m.node.Step(message) }

// verifyHeartbeat detects that this member has lost entries that it
// acknowledged. Raft would commit whatever the log holds at the heartbeat's
// commit index, so sendMessage adds that entry's term for comparison.
//
// A leader never lowers its record of a follower's log within a term. So the
// member makes the leader campaign at once for a new term, which resets it.
func (m *member) verifyHeartbeat(heartbeat *raftpb.Message) {
	term, err := m.log.Term(heartbeat.GetCommit())
	if errors.Is(err, raft.ErrCompacted) || err == nil && term == heartbeat.GetLogTerm() {
		return
	}
	heartbeat.Commit = nil
	// Without a term the leader has compacted that entry, and will send a snapshot.
	if heartbeat.GetLogTerm() != 0 {
		m.env.Probe("sequencer_acknowledged_entries_lost")
		m.requestNewTerm(heartbeat.GetFrom(), heartbeat.GetTerm())
	}
}

// requestNewTerm makes leaderID, if it is still in term, step down and campaign at once.
func (m *member) requestNewTerm(leaderID, term uint64) {
	m.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &m.id, To: &leaderID, Term: new(term + 1)})
}

func (m *member) sendMessage(message *raftpb.Message) {
	if message.GetTo() == m.id {
		m.stepRaft(message)
		return
	}
	node := m.findNode(message.GetTo())
	if m.isReplaced || node == "" || !m.fences.admitMessage(node, message) {
		return
	}
	var clock *protocol.ClockReading
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if term, err := m.log.Term(message.GetCommit()); err == nil {
			message.LogTerm = &term
		}
	case raftpb.MsgAppResp:
		clock = &protocol.ClockReading{Nonce: m.clockNonce, Now: m.env.Now(), SavedAt: m.savedAt}
	case raftpb.MsgSnap:
		m.startSnapshotUpload(message.GetTo())
	case raftpb.MsgVoteResp:
		if !message.GetReject() {
			m.scheduleCampaign(m.config.ElectionTimeout)
		}
	}
	payload, err := proto.Marshal(message)
	if err != nil {
		m.env.Fail(fmt.Errorf("encode Raft message %s: %w", message.GetType(), err))
		return
	}
	m.env.Send(protocol.GetSequencerAddress(node), &protocol.RaftMessage{
		ClusterID: m.roster.ClusterID, Payload: payload, PendingRecoveries: *m.pendingRecoveries, Epochs: *m.epochs, WallTime: m.env.WallTime().UnixMicro(), Clock: clock,
	})
}
