package replica

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/divergence"
)

// If the sequencer loses commits, it reuses their positions. A node that has
// applied them would serve the lost events and skip the new ones. Each poll
// therefore names the point of the history that the node has reached, and the
// sequencer refuses a point that it contradicts. The point is stored with the
// applied positions, and a restarted node serves nothing until it is accepted.

// stopDivergentNode stops this and every later start of the node.
func (n *nodeState) stopDivergentNode(format string, arguments ...any) {
	if n.failed {
		return
	}
	n.env.Probe("replica.history_diverged")
	// On a full disk the marker needs this space.
	_ = n.config.FS.Remove(n.getReservePath()) // It may be missing.
	n.failNode(divergence.Record(n.config.FS, n.config.Directory, fmt.Errorf("history diverges: "+format, arguments...)))
}

// resumeHistory follows the replay. It reports whether the node may continue.
func (f *feedFollower) resumeHistory() bool {
	var applied uint64
	for _, p := range f.hosted {
		applied = max(applied, p.applied)
	}
	if head := f.getStartPosition(); applied > head {
		f.stopDivergentNode("this node has applied position %d, but the sequencer's head is %d", applied, head)
		return false
	}
	// Commits that were listed but not applied have left no trace.
	f.reached.Position = min(f.reached.Position, applied)
	for f.reachedSpan.Start >= f.reached.Position && len(f.earlierSpans) > 0 {
		last := len(f.earlierSpans) - 1
		f.reachedSpan, f.earlierSpans = f.earlierSpans[last], f.earlierSpans[:last]
	}
	if f.reached.Position == 0 {
		f.reachedSpan = protocol.LeaderSpan{}
	} else {
		// Unfinished copies may end below the stored spans. A history that contains a later point contains them too.
		f.reached.Position = max(f.reached.Position, f.reachedSpan.Start+1)
	}
	for _, p := range f.hosted {
		p.isUnconfirmed = f.reached.Position > 0
	}
	return true
}

// followHistory takes the answer to a poll, and reports whether it continues the node's history.
func (f *feedFollower) followHistory(request *protocol.FeedRequest, frame *protocol.FeedFrame) bool {
	if frame.IsDivergent {
		f.stopDivergentNode("this node followed commits up to position %d that the sequencer no longer has; its head is %d",
			request.Reached.Position, frame.Head)
		return false
	}
	// A voter that is further behind cannot know of a contradiction.
	if frame.Head >= request.Reached.Position {
		for _, p := range f.hosted {
			p.isUnconfirmed = false
		}
	}
	if f.reached.Position < frame.To && frame.To <= frame.Head {
		f.reached = protocol.HistoryPoint{Position: frame.To, Timestamp: frame.Timestamp}
		for _, span := range frame.EarlierSpans {
			f.appendSpan(span)
		}
		f.appendSpan(frame.Span)
	}
	f.dropAppliedSpans()
	return true
}

// appendSpan ignores a span that another frame has already listed. The zero value covers the positions without a nonce before span.
func (f *feedFollower) appendSpan(span protocol.LeaderSpan) {
	if span.Start > f.reachedSpan.Start {
		f.reachedSpan, f.earlierSpans = span, append(f.earlierSpans, f.reachedSpan)
	} else if f.reachedSpan == (protocol.LeaderSpan{}) {
		f.reachedSpan = span
	}
}

// dropAppliedSpans removes the earlier spans that end below the applied position of every partition.
func (f *feedFollower) dropAppliedSpans() {
	for ; len(f.earlierSpans) > 0; f.earlierSpans = f.earlierSpans[1:] {
		end := f.reachedSpan.Start
		if len(f.earlierSpans) > 1 {
			end = f.earlierSpans[1].Start
		}
		if slices.ContainsFunc(f.hosted, func(p *partition) bool { return p.applied <= end }) {
			return
		}
	}
}

// handleHeadReply detects lost commits while the head is below them, whatever the clocks did.
func (f *feedFollower) handleHeadReply(reply *protocol.HeadReply) {
	if polledAfter := reply.ID; reply.Head < min(polledAfter, f.cursor) {
		f.stopDivergentNode("this node has applied position %d, but the sequencer's head is %d", polledAfter, reply.Head)
	}
}
