package blockstore

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// fenceInterval is the least time between two lease tables.
	fenceInterval = 100 * time.Millisecond
	// headPollInterval separates the polls of a group that can queue no further commits. Its copy advances in steps of that length.
	headPollInterval = 20 * time.Millisecond
)

// feedFollower polls the sequencer for each group, and queues the commits.
type feedFollower struct {
	*node
	source feedSource
	// head is the highest position known to be committed.
	head   uint64
	merger commitMerger
}

func (f *feedFollower) adoptView(previous *protocol.View) {
	if f.source.adoptView(f.view, previous, f.env.Address().Node, f.env.Now()) {
		for _, g := range f.groups {
			g.feed.resendAt, g.feed.polledVoter = 0, ""
		}
	}
}

// pollFeed polls early if a request waits for awaitedPosition.
func (f *feedFollower) pollFeed(awaitedPosition uint64) {
	now := f.env.Now()
	for _, g := range f.groups {
		switch c := &g.feed; {
		case c.poll != nil && now >= c.resendAt:
			// The timeout of another group may have changed the voter already.
			if c.polledVoter == f.source.voter {
				f.env.Probe("blockstore.feed_source_switched")
				f.source.leaveVoter(f.view, c.polledVoter, now)
			}
		case c.poll == nil && len(c.pending) < f.config.MaxPendingCommits && (now >= c.dueAt || c.listed < awaitedPosition && f.source.admitUrgentPoll(now)):
			c.poll = &protocol.FeedRequest{
				ID: f.newRequestID(), After: c.listed, Partitions: g.partitions, IncludeFences: now >= c.fencesDueAt,
				Reached: f.history.listed.reached, ReachedSpan: f.history.listed.leader,
			}
		case c.poll == nil && now >= c.dueAt:
			// The queue is full, but the pace of a copy depends on the head.
			c.poll = &protocol.FeedRequest{ID: f.newRequestID(), After: f.head, Reached: f.history.listed.reached, ReachedSpan: f.history.listed.leader}
		default:
			continue
		}
		g.feed.resendAt, g.feed.polledVoter = now+f.source.getTimeout(), f.source.voter
		f.env.Send(protocol.Address{Node: f.source.voter, Actor: protocol.ActorSequencer}, g.feed.poll)
	}
}

// handleNotLeader leaves a source that cannot serve the feed after a delay, which keeps the search from spinning.
func (f *feedFollower) handleNotLeader(from protocol.NodeID) {
	for _, g := range f.groups {
		if from == g.feed.polledVoter {
			g.feed.resendAt = min(g.feed.resendAt, f.env.Now()+max(machine.TickInterval, f.source.getInterval()))
		}
	}
}

// handleHeadReply detects lost commits while the head is below them, whatever the clocks did.
func (f *feedFollower) handleHeadReply(reply *protocol.HeadReply) {
	if polledAfter := reply.ID; reply.Head < min(polledAfter, f.history.listed.reached.Position) {
		f.stopDivergentNode(polledAfter, reply.Head)
	}
}

func (f *feedFollower) handleFrame(from protocol.NodeID, frame *protocol.FeedFrame) {
	for _, g := range f.groups {
		if c := &g.feed; c.poll != nil && c.poll.ID == frame.ID {
			f.acceptFrame(c, from, frame)
		}
	}
}

func (f *feedFollower) acceptFrame(c *feedCursor, from protocol.NodeID, frame *protocol.FeedFrame) {
	if frame.IsDivergent {
		f.stopDivergentNode(c.poll.Reached.Position, frame.Head)
		return
	}
	now, reached := f.env.Now(), c.poll.Reached.Position
	if c.poll.Partitions == nil {
		c.poll, c.dueAt, f.head = nil, now+headPollInterval, max(f.head, frame.Head)
		return
	}
	c.poll, c.dueAt = nil, now+f.source.recordFrame(f.view, from, frame, now)
	// A voter that is behind the node's point cannot know of a contradiction.
	if f.isHistoryConfirmed = f.isHistoryConfirmed || frame.Head >= reached; frame.To > frame.Head || !f.isHistoryConfirmed {
		return
	}
	if f.head = max(f.head, frame.Head); frame.To < frame.Head {
		c.dueAt = now
	}
	if frame.Fences != nil {
		c.fencesDueAt = now + fenceInterval
	}
	f.history.recordFrame(frame)
	for index := range frame.Partitions {
		// The leaders of the positions beyond the frame are not known yet.
		if trimmed := min(frame.Partitions[index].Trimmed, frame.To); trimmed > c.listed {
			f.env.Probe("blockstore.feed_trimmed")
			c.pending, c.frames, c.pendingAfter, c.listed, c.gapFeeds = nil, nil, trimmed, trimmed, frame.Partitions
		}
	}
	c.addFrame(listedFrame{frame.To, frame.Fences, frame.Partitions}, &f.merger)
}

// getIdleDuration returns the time until the next poll or resend.
func (f *feedFollower) getIdleDuration() time.Duration {
	duration := machine.MaxIdleDuration
	for _, g := range f.groups {
		if g.feed.poll != nil {
			duration = min(duration, g.feed.resendAt-f.env.Now())
		} else {
			duration = min(duration, g.feed.dueAt-f.env.Now())
		}
	}
	return duration
}
