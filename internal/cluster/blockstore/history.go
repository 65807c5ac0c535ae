package blockstore

import (
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/divergence"
)

// If the sequencer loses commits, it reuses their positions. A node that has applied them would serve the lost events and skip
// the new ones. Each poll therefore names the point of the history that the node has reached, and the sequencer refuses a point that
// it contradicts. Each span stores the point of the highest applied position, and a restarted node serves nothing until that is accepted.

// historyPoint is a position, with the leader that committed it.
type historyPoint struct {
	reached protocol.HistoryPoint
	leader  protocol.LeaderSpan
}

// Code implements protocol.Codable.
func (p *historyPoint) Code(c *protocol.Codec) {
	p.reached.Code(c)
	p.leader.Code(c)
}

// historyTracker follows the leaders of the feed.
type historyTracker struct {
	// point is that of the highest position that any group has applied.
	point historyPoint
	// listed is the latest point that a frame has covered. leaders follow point.leader, up to listed.leader.
	listed  historyPoint
	leaders protocol.LeaderSpans
}

// recordFrame requires that frame.To is at most frame.Head.
func (h *historyTracker) recordFrame(frame *protocol.FeedFrame) {
	if frame.To <= h.listed.reached.Position {
		return
	}
	h.listed.reached = protocol.HistoryPoint{Position: frame.To, Timestamp: frame.Timestamp}
	for _, leader := range frame.EarlierSpans {
		h.addLeader(leader)
	}
	h.addLeader(frame.Span)
}

// addLeader ignores one that another frame has listed. The zero value covers the positions without a nonce.
func (h *historyTracker) addLeader(leader protocol.LeaderSpan) {
	if latest := h.listed.leader; leader.Start > latest.Start || latest == (protocol.LeaderSpan{}) && leader != latest {
		h.listed.leader, h.leaders = leader, append(h.leaders, leader)
	}
}

// recordApplied takes a position that a frame has covered.
func (h *historyTracker) recordApplied(position uint64) {
	if position <= h.point.reached.Position {
		return
	}
	h.point.reached = protocol.HistoryPoint{Position: position, Timestamp: h.listed.reached.Timestamp}
	for ; len(h.leaders) > 0 && h.leaders[0].Start < position; h.leaders = h.leaders[1:] {
		h.point.leader = h.leaders[0]
	}
}

// resumeHistory follows the replay. It stops the node if that has applied more than the sequencer has.
func (n *node) resumeHistory() {
	n.history.listed = n.history.point
	applied := n.history.point.reached.Position
	if n.isHistoryConfirmed = applied == 0; applied > n.getStartPosition() {
		n.stopDivergentNode(applied, n.getStartPosition())
	}
}

// stopDivergentNode stops this and every later start of the node.
func (n *node) stopDivergentNode(position, head uint64) {
	if n.hasFailed {
		return
	}
	n.env.Probe("blockstore.history_diverged")
	n.releaseReserve()
	cause := fmt.Errorf("history diverges: this node followed commits up to position %d that the sequencer no longer has; its head is %d", position, head)
	n.failNode(divergence.Record(n.config.FS, n.config.Directory, cause))
}
