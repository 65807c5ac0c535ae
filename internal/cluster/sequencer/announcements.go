package sequencer

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// This file omits Raft messages that a later one makes redundant, as the network might.
//
// Raft announces each commit with an empty MsgApp, and the follower acknowledges that. Together they
// double the frames of an entry, although the next entry of a busy leader has the commit index too.

// holdAnnouncement takes a MsgApp, and reports whether it is left to sendAnnouncements.
func (m *member) holdAnnouncement(message *raftpb.Message) bool {
	m.announcements = slices.DeleteFunc(m.announcements, func(held *raftpb.Message) bool { return held.GetTo() == message.GetTo() })
	if len(message.Entries) > 0 || m.getProgress(message.GetTo()).State != tracker.StateReplicate {
		return false
	}
	m.announcements = append(m.announcements, message)
	return true
}

// sendAnnouncements runs when no entry is uncommitted, and with each heartbeat,
// since Raft also sends an empty MsgApp to detect that entries were lost.
func (m *member) sendAnnouncements() {
	for _, message := range m.announcements {
		m.sendMessage(message)
	}
	m.announcements = m.announcements[:0]
}

// isAnnouncement reports whether a received message only commits entries. The leader knows that a
// majority has them. If it lacks this member's acknowledgment, it asks again after the next heartbeat.
func (m *member) isAnnouncement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && message.GetCommit() > m.state.applied.Index && message.GetIndex() > m.state.applied.Index
}

// isAcknowledgmentRedundant reports whether response, which is about to be sent, repeats the previous one for an announcement.
func (m *member) isAcknowledgmentRedundant(response *raftpb.Message) bool {
	if response.GetType() != raftpb.MsgAppResp || response.GetReject() || response.GetTo() == m.id {
		return false
	}
	previous := m.acknowledged
	m.acknowledged.Term, m.acknowledged.Index = response.GetTerm(), response.GetIndex()
	return m.hasReceivedAnnouncement && m.acknowledged == previous
}
