package sequencer

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// truncateAfterPromotion removes from a MsgApp the entries that follow this learner's uncommitted promotion in its term.
// They could commit with this member's copy, which a recovery ignores unless the member has stored the promotion's commit.
// A later leader's message stays whole, because that leader commits the promotion only with an entry of its own.
func (m *member) truncateAfterPromotion(message *raftpb.Message) {
	isOwnVote := func(voter protocol.Voter) bool { return voter.MemberID == m.id && !voter.Learner }
	if m.state.clusterMap != nil && slices.ContainsFunc(m.state.clusterMap.Voters, isOwnVote) {
		return
	}
	var uncommitted []*raftpb.Entry
	if first, last := max(m.state.applied.Index, message.GetCommit())+1, m.log.GetLastEntryID().Index; first <= last {
		uncommitted, _ = m.log.Entries(first, last+1, math.MaxUint64) // Only committed entries are compacted.
	}
	for _, entry := range slices.Concat(uncommitted, message.Entries) {
		if id := (raftlog.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}); m.isOwnPromotion(entry) && id.Compare(m.promotion) > 0 {
			m.promotion = id
		}
	}
	if m.promotion.Term == message.GetTerm() && m.promotion.Index > message.GetCommit() {
		message.Entries = slices.DeleteFunc(message.Entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() > m.promotion.Index })
	}
}

func (m *member) isOwnPromotion(entry *raftpb.Entry) bool {
	change := new(raftpb.ConfChange)
	return entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.GetData(), change) == nil &&
		change.GetType() == raftpb.ConfChangeAddNode && change.GetNodeId() == m.id
}
