package replica

import (
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/divergence"
)

// If the sequencer loses commits, it reuses their positions. A node that has
// applied them would serve the lost events and skip the new ones. Each poll
// therefore names the point of the history that the node has reached, and the
// sequencer refuses a point that it contradicts. The point is stored with the
// applied positions, and a restarted node serves nothing until it is accepted.

// stopDivergentNode stops this and every later start of the node.
func (r *Replica) stopDivergentNode(format string, arguments ...any) {
	if r.failed {
		return
	}
	r.env.Probe("replica.history_diverged")
	// On a full disk the marker needs this space.
	r.releaseReserve()
	r.failNode(divergence.Record(r.config.FS, r.config.Directory, fmt.Errorf("history diverges: "+format, arguments...)))
}

// resumeHistory follows the replay. It reports whether the node may continue.
func (r *Replica) resumeHistory() bool {
	var applied uint64
	for _, p := range r.hosted {
		applied = max(applied, p.applied)
	}
	if head := r.getStartPosition(); applied > head {
		r.stopDivergentNode("this node has applied position %d, but the sequencer's head is %d", applied, head)
		return false
	}
	// Commits that were listed but not applied have left no trace.
	r.feed.reached.Position = min(r.feed.reached.Position, applied)
	for _, p := range r.hosted {
		p.isUnconfirmed = r.feed.reached.Position > 0
	}
	return true
}

// followHistory takes the answer to a poll, and reports whether it continues the node's history.
func (r *Replica) followHistory(request *protocol.FeedRequest, frame *protocol.FeedFrame) bool {
	if frame.IsDivergent {
		r.stopDivergentNode("this node followed commits up to position %d that the sequencer no longer has; its head is %d",
			request.Reached.Position, frame.Head)
		return false
	}
	// A voter that is further behind cannot know of a contradiction.
	if frame.Head >= request.Reached.Position {
		for _, p := range r.hosted {
			p.isUnconfirmed = false
		}
	}
	if r.feed.reached.Position < frame.To && frame.To <= frame.Head {
		r.feed.reached = protocol.HistoryPoint{Position: frame.To, Timestamp: frame.Timestamp}
	}
	return true
}

// handleHeadReply detects lost commits while the head is below them, whatever the clocks did.
func (r *Replica) handleHeadReply(reply *protocol.HeadReply) {
	if polledAfter := reply.ID; reply.Head < min(polledAfter, r.feed.cursor) {
		r.stopDivergentNode("this node has applied position %d, but the sequencer's head is %d", polledAfter, reply.Head)
	}
}
