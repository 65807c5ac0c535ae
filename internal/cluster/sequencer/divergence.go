package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Outside the fault model the voters can lose commits, and then reuse their
// positions and terms. A node that applied those commits must stop, even if it
// returns only after the head has passed them.
//
// A new history always starts with a new term. Timestamps never decrease, so
// whatever follows that start in the true history is at least as late. The lost
// commits follow it by position, but precede it in time. A wrong clock can hide
// that contradiction, but cannot cause one.

// maxTermStarts bounds state.termStarts. Further ones replace the oldest.
const maxTermStarts = 1024

var errDivergentHistory = errors.New("divergent history")

// termStart is the head before the first command of term, and that command's timestamp.
type termStart struct {
	term uint64
	protocol.HistoryPoint
}

func (t *termStart) Code(c *protocol.Codec) {
	c.Uvarint(&t.term)
	t.HistoryPoint.Code(c)
}

// recordTermStart precedes the commits of each command. It never modifies the elements, which snapshots share.
func (s *state) recordTermStart() {
	starts := s.termStarts
	if last := len(starts) - 1; last >= 0 && starts[last].term == s.applied.Term {
		return
	} else if last >= 0 && starts[last].Position == s.head {
		// The later start contradicts all that the earlier one does.
		starts = starts[:last]
	}
	added := termStart{s.applied.Term, protocol.HistoryPoint{Position: s.head, Timestamp: s.timestamp}}
	s.termStarts = append(slices.Clone(starts[max(0, len(starts)+1-maxTermStarts):]), added)
}

// contradicts reports whether point is certainly not a part of the committed history.
func (s *state) contradicts(point protocol.HistoryPoint) bool {
	for _, start := range slices.Backward(s.termStarts) {
		if start.Position < point.Position {
			return point.Timestamp < start.Timestamp
		}
	}
	return false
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
