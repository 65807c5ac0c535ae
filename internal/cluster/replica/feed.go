package replica

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

const (
	// feedTimeout exceeds the time for which a voter holds an idle poll.
	feedTimeout = 160 * time.Millisecond
	// avoidDuration is how long a source that timed out is not preferred.
	avoidDuration = 2 * time.Second
	// fenceInterval is the least time between two lease tables.
	fenceInterval = 100 * time.Millisecond
	// fenceMapTimeout is how long fences wait for the map that they name.
	fenceMapTimeout = time.Second
)

// feedState follows the commit feed with two polls. The main poll covers all
// hosted partitions and never waits for one, so fences keep arriving. The
// catch-up poll lists the feed again for partitions that fell behind it.
type feedState struct {
	main, catchUp feedPoll
	// cursor is the position up to which the main poll has come.
	cursor uint64
	// head is the highest position known to be committed.
	head uint64
	// reached is the latest point of the history that a frame has covered.
	reached protocol.HistoryPoint
	// source is the voter that receives the next poll.
	source protocol.NodeID
	pacing feedPacing
	// avoided left a poll unanswered, so hints to it are ignored until avoidedUntil.
	avoided      protocol.NodeID
	avoidedUntil time.Duration
	// fences are applied by the next Flush.
	fences      *protocol.Fences
	fencesDueAt time.Duration
	// mapCurrentAt is when fences last named a map that this node had.
	mapCurrentAt time.Duration
}

// feedPoll is one long poll. A resend keeps its ID, so a slow answer still counts.
type feedPoll struct {
	// request is nil when no poll is outstanding.
	request  *protocol.FeedRequest
	resendAt time.Duration
}

// feedUpdate is one partition's part of a frame.
type feedUpdate struct {
	from, to, trimmed uint64
	commits           []protocol.Commit
	isMain            bool
}

func (r *Replica) pollMainFeed() {
	feed := &r.feed
	switch {
	case feed.main.request == nil && (len(r.hosted) > 0 || r.prepared.pageCount > 0) && r.admitMainPoll():
		feed.main.request = &protocol.FeedRequest{ID: r.newRequestID(), After: feed.cursor, IncludeFences: r.now >= feed.fencesDueAt, Reached: feed.reached}
		for _, p := range r.hosted {
			feed.main.request.Partitions.Add(p.id)
		}
		r.sendPoll(&feed.main)
	case feed.main.request != nil && r.now >= feed.main.resendAt:
		r.env.Probe("replica.feed_source_switched")
		if r.now >= feed.avoidedUntil {
			feed.avoided, feed.avoidedUntil = feed.source, r.now+avoidDuration
		}
		feed.pacing.timeoutCount++
		feed.source = r.getNextVoter(feed.source)
		r.sendPoll(&feed.main)
	}
}

func (r *Replica) pollCatchUpFeed() {
	poll := &r.feed.catchUp
	if poll.request != nil {
		if r.now >= poll.resendAt {
			r.sendPoll(poll)
		}
		return
	}
	var behind protocol.PartitionSet
	after := r.feed.cursor
	for _, p := range r.hosted {
		if p.listed < r.feed.cursor && p.listed >= p.getCopyEnd() && len(p.pending) <= r.config.MaxPendingCommits/2 {
			behind.Add(p.id)
			after = min(after, p.listed)
		}
	}
	if behind != nil {
		r.env.Probe("replica.feed_catch_up")
		poll.request = &protocol.FeedRequest{ID: r.newRequestID(), After: after, Partitions: behind, Reached: r.feed.reached}
		r.sendPoll(poll)
	}
}

func (r *Replica) sendPoll(poll *feedPoll) {
	poll.resendAt = r.now + r.feed.pacing.getTimeout()
	r.env.Send(protocol.Address{Node: r.feed.source, Actor: protocol.ActorSequencer}, poll.request)
}

// handleNotLeader leaves a source that cannot serve the feed after a delay,
// which keeps the search from spinning while no voter can.
func (r *Replica) handleNotLeader(from protocol.NodeID) {
	if from == r.feed.source {
		delay := max(machine.TickInterval, time.Duration(r.feed.pacing.hostCount)*pollIntervalPerHost)
		r.feed.main.resendAt = min(r.feed.main.resendAt, r.now+delay)
	}
}

// followLeader moves the polls to the source for a newly announced leader.
func (r *Replica) followLeader(leader protocol.NodeID) {
	r.feed.source, r.feed.avoidedUntil = r.choosePreferredSource(leader), 0
	if r.feed.main.request != nil {
		r.sendPoll(&r.feed.main)
	}
}

func (r *Replica) handleFeedFrame(from protocol.NodeID, frame *protocol.FeedFrame) {
	feed := &r.feed
	for _, poll := range []*feedPoll{&feed.main, &feed.catchUp} {
		if poll.request == nil || poll.request.ID != frame.ID || !r.followHistory(poll.request, frame) {
			continue
		}
		r.distributeFrame(frame, poll.request.Partitions, poll == &feed.main)
		poll.request = nil
		feed.head = max(feed.head, frame.Head)
		if poll == &feed.main {
			feed.cursor = max(feed.cursor, frame.To)
			feed.pacing.recordFrame(frame, r.now)
			feed.source = r.chooseFeedSource(from, frame)
			if frame.Fences != nil {
				feed.fences, feed.fencesDueAt = frame.Fences, r.now+fenceInterval
			}
		}
	}
}

func (r *Replica) distributeFrame(frame *protocol.FeedFrame, requested protocol.PartitionSet, isMain bool) {
	updated := make(protocol.PartitionSet, 0, protocol.MaxPartitionCount/64)
	for _, part := range frame.Partitions {
		if p := r.findPartition(part.Partition); p != nil && requested.Contains(p.id) {
			r.consumeFeedUpdate(p, feedUpdate{from: frame.From, to: frame.To, trimmed: part.Trimmed, commits: part.Commits, isMain: isMain})
			updated.Add(p.id)
		}
	}
	for _, p := range r.hosted {
		if requested.Contains(p.id) && !updated.Contains(p.id) {
			r.consumeFeedUpdate(p, feedUpdate{from: frame.From, to: frame.To, isMain: isMain})
		}
	}
}
