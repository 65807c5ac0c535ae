package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Outside the fault model the voters can lose commits, and then reuse their
// positions and terms. A node that applied those commits must stop, even if it
// returns only after the head has passed them.
//
// A new history always starts with a new leader, whose first command has a random nonce. A node
// names the nonce of the leader that committed its latest position, and every voter knows that of
// each position. The list grows by one element per leader with commits, and is never truncated.
//
// Earlier releases have no nonces, and the upgrade stops all nodes. So a position has a nonce on all nodes or on none.
// If it has none, only times can be compared. Timestamps never decrease, so whatever follows the start of a
// term in the true history is at least as late. Lost commits follow it by position, but precede
// it in time. A wrong clock can hide that contradiction, but cannot cause one.

var errDivergentHistory = errors.New("divergent history")

// termStart is the head before the first command of a leader in term, and that command's timestamp and leaderNonce.
type termStart struct {
	term, nonce uint64
	protocol.HistoryPoint
}

// Code omits nonce, which follows later in a snapshot.
func (t *termStart) Code(c *protocol.Codec) {
	c.Uvarint(&t.term)
	t.HistoryPoint.Code(c)
}

// recordTermStart precedes the commits of each command. It never modifies the elements, which snapshots share.
func (s *state) recordTermStart(leaderNonce uint64) {
	starts := s.termStarts
	if last := len(starts) - 1; last >= 0 && starts[last].term == s.applied.Term && leaderNonce == 0 {
		return
	} else if last >= 0 && starts[last].Position == s.head {
		// The later start contradicts all that the earlier one does.
		starts = slices.Clip(starts[:last])
	}
	s.termStarts = append(starts, termStart{s.applied.Term, leaderNonce, protocol.HistoryPoint{Position: s.head, Timestamp: s.timestamp}})
}

func (s *state) countStartsBefore(position uint64) int {
	return sort.Search(len(s.termStarts), func(index int) bool { return s.termStarts[index].Position >= position })
}

// findTermStart returns the latest start before position, or nil.
func (s *state) findTermStart(position uint64) *termStart {
	if count := s.countStartsBefore(position); count > 0 {
		return &s.termStarts[count-1]
	}
	return nil
}

// findSpan returns the span that contains position, or the zero value.
func (s *state) findSpan(position uint64) protocol.LeaderSpan {
	if start := s.findTermStart(position); start != nil && position <= s.head {
		return protocol.LeaderSpan{Start: start.Position, Nonce: start.nonce}
	}
	return protocol.LeaderSpan{}
}

// listEarlierSpans returns the spans with positions in (after, through], except the one that contains through.
func (s *state) listEarlierSpans(after, through uint64) (spans protocol.LeaderSpans) {
	if after >= through || through > s.head {
		return nil
	}
	for index, end := max(s.countStartsBefore(after+1)-1, 0), s.countStartsBefore(through)-1; index < end; index++ {
		spans = append(spans, protocol.LeaderSpan{Start: s.termStarts[index].Position, Nonce: s.termStarts[index].nonce})
	}
	return spans
}

// contradicts reports whether the point that request has reached is certainly not a part of the committed history.
func (s *state) contradicts(request *protocol.FeedRequest) bool {
	point, span := request.Reached, request.ReachedSpan
	if span.Start < point.Position && point.Position <= s.head && s.findSpan(point.Position).Nonce != span.Nonce {
		return true
	}
	start := s.findTermStart(point.Position)
	return start != nil && point.Timestamp < start.Timestamp
}

// verifyAppliedEntries compares the entries that a leader's message names with those that this member
// has applied. Every leader holds all committed entries, unless commits were lost.
func (m *member) verifyAppliedEntries(message *raftpb.Message) error {
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		return m.verifyAppliedTerm(message.GetCommit(), message.GetLogTerm())
	case raftpb.MsgApp:
		err := m.verifyAppliedTerm(message.GetIndex(), message.GetLogTerm())
		for _, entry := range message.GetEntries() {
			if err == nil {
				err = m.verifyAppliedTerm(entry.GetIndex(), entry.GetTerm())
			}
		}
		return err
	default:
		return nil
	}
}

// verifyAppliedTerm accepts a leaderTerm of 0, which means that the leader has compacted the entry.
func (m *member) verifyAppliedTerm(index, leaderTerm uint64) error {
	if index > m.state.applied.Index || leaderTerm == 0 {
		return nil
	}
	term, err := m.log.Term(index)
	if err == nil && term != leaderTerm || leaderTerm > m.state.applied.Term {
		return fmt.Errorf("%w: this voter has applied entry %d, which the leader has replaced in term %d", errDivergentHistory, index, leaderTerm)
	}
	return nil
}
