package sequencer

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// processReady performs all work that Raft has pending.
func (m *member) processReady() error {
	for m.node.HasReady() {
		ready := m.node.Ready()
		if ready.SoftState != nil {
			if m.leaderID = ready.Lead; m.leaderID != raft.None {
				m.campaignCount = 0
			}
		}
		m.confirmedReads = append(m.confirmedReads, ready.ReadStates...)
		if err := m.dispatchMessages(ready.Messages); err != nil {
			return err
		}
	}
	m.hasReceivedAnnouncement = false
	return nil
}

func (m *member) dispatchMessages(messages []*raftpb.Message) error {
	var voteRequests []*raftpb.Message
	for _, message := range messages {
		var err error
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			err = m.saveToLog(message)
		case message.GetTo() == raft.LocalApplyThread:
			err = m.applyEntries(message)
		case message.GetType() == raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		case message.GetType() == raftpb.MsgApp && m.holdAnnouncement(message):
		default:
			m.sendMessage(message)
		}
		if err != nil {
			return err
		}
	}
	// A voter that forgets its vote learns the term from the candidate's
	// report, so the term must be durable before anyone votes in it.
	for _, request := range voteRequests {
		m.log.AfterSync(func() { m.sendMessage(request) })
	}
	return nil
}

// saveToLog handles a MsgStorageAppend. Votes and acknowledgments, also the
// leader's to itself, wait for the fsync. MsgStorageAppendResp only states that
// the entries are readable, so it does not wait, and a member with a slow disk
// still applies what a majority of the others has stored.
func (m *member) saveToLog(request *raftpb.Message) error {
	if request.Snapshot != nil || len(request.Entries) > 0 {
		m.savedAt = m.env.Now()
	}
	if request.Snapshot != nil {
		if err := m.installSnapshot(request.Snapshot); err != nil {
			return err
		}
	}
	if err := m.log.SaveEntries(request.Entries); err != nil {
		return err
	}
	if request.Term != nil {
		m.log.SaveHardState(raftlog.HardState{Term: request.GetTerm(), Vote: request.GetVote(), Commit: request.GetCommit()})
	}
	for _, response := range request.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			m.stepRaft(response)
		} else if response.GetTo() == m.id || m.log.GetCallbackCount() < maxSyncCallbacks && !m.isAcknowledgmentRedundant(response) {
			m.log.AfterSync(func() { m.sendMessage(response) })
		}
	}
	return nil
}

// applyEntries handles a MsgStorageApply.
func (m *member) applyEntries(request *raftpb.Message) error {
	for _, entry := range request.Entries {
		change, err := m.state.applyEntry(entry)
		if errors.Is(err, errDivergentHistory) {
			return m.log.RecordDivergence(err)
		} else if err != nil {
			return err
		}
		if err := m.config.AdoptVersion(m.state.clusterMap.GetClusterVersion()); err != nil {
			return err
		}
		if change != nil {
			m.node.ApplyConfChange(change)
			// A restart with the previous roster of four or six voters would need one more report, possibly of a removed voter.
			if voterCount := m.state.countVoters(); voterCount == 5 || voterCount == 3 && change.GetType() == raftpb.ConfChangeRemoveNode {
				m.log.StoreCommitIndex()
			}
		}
	}
	for _, response := range request.Responses {
		m.stepRaft(response)
	}
	return nil
}
