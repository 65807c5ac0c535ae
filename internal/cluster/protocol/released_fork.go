package protocol

import (
	"fmt"
	"math"

	"github.com/wildgate/tagstore/dcb"
)

// Data formats 4 and 5 have no list of histories. They store one fork for all restores, without a
// cluster ID, and one for all forced recoveries. This file converts both.

// noFork is the position of a ReleasedFork that does not exist.
const noFork = math.MaxUint64

// ReleasedFork is the last position that all restored histories share, or noFork.
type ReleasedFork uint64

// Code exchanges 0 and noFork, since data format 4 has 0 for no fork.
func (f *ReleasedFork) Code(c *Codec) {
	exchangeEnds := func(value uint64) uint64 {
		if value == 0 || value == noFork {
			return ^value
		}
		return value
	}
	stored := exchangeEnds(uint64(*f))
	if c.Uvarint(&stored); c.decoding {
		*f = ReleasedFork(exchangeEnds(stored))
	}
}

// replaceIn makes f the fork of the history without a cluster ID.
func (f ReleasedFork) replaceIn(histories dcb.Histories) dcb.Histories {
	if histories = histories.Remove(""); f == noFork {
		return histories
	}
	return dcb.Histories{{ForkPosition: uint64(f)}}.Merge(histories...)
}

// applyReleasedFork applies the fields that m has in a log entry of data format 4 or 5.
func (m *RestoreChange) applyReleasedFork(histories dcb.Histories, head uint64) dcb.Histories {
	switch {
	case m.Fork != nil && m.InheritsPositions:
		return min(*m.Fork, ReleasedFork(head)).replaceIn(histories)
	case m.Fork != nil:
		return m.Fork.replaceIn(histories)
	case m.InheritsPositions && head > 0:
		return ReleasedFork(head).replaceIn(histories)
	}
	return histories
}

// DecodeReleasedRestore decodes m.Restore from a snapshot of data format 4 or 5. It requires m.History.
// Of the histories that recoveries have ended, such a snapshot has the fork of the first only. The first leader makes the lists of all voters equal.
func (m *ClusterMap) DecodeReleasedRestore(c *Codec) {
	var fork ReleasedFork
	m.Restore.codeProgress(c)
	fork.Code(c)
	if m.Restore.Histories = fork.replaceIn(nil); m.History.Version != 0 {
		first := dcb.History{ClusterID: fmt.Sprintf(clusterIDFormat, m.ClusterID), ForkPosition: m.History.SharedPosition}
		m.Restore.Histories = m.Restore.Histories.Truncate(first.ForkPosition).Merge(first)
	}
}
