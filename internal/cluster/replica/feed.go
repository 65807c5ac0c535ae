package replica

import (
	"slices"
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

// feedFollower follows the commit feed with two polls. The main poll covers all
// hosted partitions and never waits for one, so fences keep arriving. The
// catch-up poll lists the feed again for partitions that fell behind it.
type feedFollower struct {
	*nodeState
	records *recordStore
	fetches *fetcher
	writes  *logWriter

	main, catchUp feedPoll
	// cursor is the position up to which the main poll has come.
	cursor uint64
	// head is the highest position known to be committed.
	head uint64
	// reached is the latest point of the history that a frame has covered.
	reached     protocol.HistoryPoint
	reachedSpan protocol.LeaderSpan
	// earlierSpans precede reachedSpan, back to the lowest applied position. A restart may return to any of them.
	earlierSpans protocol.LeaderSpans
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

func (f *feedFollower) pollMainFeed() {
	switch {
	case f.main.request == nil && (len(f.hosted) > 0 || f.records.prepared.recordCount > 0) && f.admitMainPoll():
		f.main.request = &protocol.FeedRequest{ID: f.newRequestID(), After: f.cursor, IncludeFences: f.now >= f.fencesDueAt, Reached: f.reached, ReachedSpan: f.reachedSpan}
		for _, p := range f.hosted {
			f.main.request.Partitions.Add(p.id)
		}
		f.sendPoll(&f.main)
	case f.main.request != nil && f.now >= f.main.resendAt:
		f.env.Probe("replica.feed_source_switched")
		if f.now >= f.avoidedUntil {
			f.avoided, f.avoidedUntil = f.source, f.now+avoidDuration
		}
		f.pacing.timeoutCount++
		f.source = f.getNextVoter(f.source)
		f.sendPoll(&f.main)
	}
}

func (f *feedFollower) pollCatchUpFeed() {
	poll := &f.catchUp
	if poll.request != nil {
		if f.now >= poll.resendAt {
			f.sendPoll(poll)
		}
		return
	}
	var behind protocol.PartitionSet
	after := f.cursor
	for _, p := range f.hosted {
		if p.listed < f.cursor && p.listed >= p.getCopyEnd() && len(p.pending) <= f.config.MaxPendingCommits/2 {
			behind.Add(p.id)
			after = min(after, p.listed)
		}
	}
	if behind != nil {
		f.env.Probe("replica.feed_catch_up")
		poll.request = &protocol.FeedRequest{ID: f.newRequestID(), After: after, Partitions: behind, Reached: f.reached, ReachedSpan: f.reachedSpan}
		f.sendPoll(poll)
	}
}

func (f *feedFollower) sendPoll(poll *feedPoll) {
	poll.resendAt = f.now + f.pacing.getTimeout()
	f.env.Send(protocol.Address{Node: f.source, Actor: protocol.ActorSequencer}, poll.request)
}

// handleNotLeader leaves a source that cannot serve the feed after a delay,
// which keeps the search from spinning while no voter can.
func (f *feedFollower) handleNotLeader(from protocol.NodeID) {
	if from == f.source {
		delay := max(machine.TickInterval, time.Duration(f.pacing.hostCount)*pollIntervalPerHost)
		f.main.resendAt = min(f.main.resendAt, f.now+delay)
	}
}

// followLeader moves the polls to the source for a newly announced leader.
func (f *feedFollower) followLeader(leader protocol.NodeID) {
	f.source, f.avoidedUntil = f.choosePreferredSource(leader), 0
	if f.main.request != nil {
		f.sendPoll(&f.main)
	}
}

func (f *feedFollower) handleFeedFrame(from protocol.NodeID, frame *protocol.FeedFrame) {
	for _, poll := range []*feedPoll{&f.main, &f.catchUp} {
		if poll.request == nil || poll.request.ID != frame.ID || !f.followHistory(poll.request, frame) {
			continue
		}
		f.head = max(f.head, frame.Head)
		f.distributeFrame(frame, poll.request.Partitions, poll == &f.main)
		poll.request = nil
		if poll == &f.main {
			f.cursor = max(f.cursor, frame.To)
			f.pacing.recordFrame(frame, f.now)
			f.source = f.chooseFeedSource(from, frame)
			if frame.Fences != nil {
				f.fences, f.fencesDueAt = frame.Fences, f.now+fenceInterval
			}
		}
	}
}

func (f *feedFollower) distributeFrame(frame *protocol.FeedFrame, requested protocol.PartitionSet, isMain bool) {
	updated := make(protocol.PartitionSet, 0, protocol.MaxPartitionCount/64)
	for _, part := range frame.Partitions {
		if p := f.findPartition(part.Partition); p != nil && requested.Contains(p.id) {
			f.consumeFeedUpdate(p, feedUpdate{from: frame.From, to: frame.To, trimmed: part.Trimmed, commits: part.Commits.Decode(), isMain: isMain})
			updated.Add(p.id)
		}
	}
	for _, p := range f.hosted {
		if requested.Contains(p.id) && !updated.Contains(p.id) {
			f.consumeFeedUpdate(p, feedUpdate{from: frame.From, to: frame.To, isMain: isMain})
		}
	}
}

func (f *feedFollower) consumeFeedUpdate(p *partition, update feedUpdate) {
	hadGap := p.needsCopy()
	if !p.isCopying() {
		p.copy.startListed, p.copy.startHead = p.listed, f.head
	}
	if p.trimmed = max(p.trimmed, update.trimmed); p.needsCopy() {
		if p.copy.end = max(p.copy.end, update.to); !hadGap {
			f.unlistMissingCommits(p)
		}
	}
	if max(update.from, update.trimmed) <= p.listed && len(p.pending) < f.config.MaxPendingCommits {
		for index, commit := range update.commits {
			if index%prefetchCount == 0 {
				f.records.prepared.prefetchRecords(update.commits[index:])
			}
			if commit.Position > p.listed {
				p.pending = append(p.pending, locatedCommit{commit, f.records.locateCommit(p, commit)})
			}
		}
		p.listed = max(p.listed, update.to)
	} else if update.isMain {
		f.records.retainCommits(p, update.commits)
	}
	if count, _ := searchCommits(p.retained, p.listed+1); count > 0 {
		p.retained = slices.Delete(p.retained, 0, count)
	}
}

// unlistMissingCommits moves the start of a new gap back to the first record that
// p lacks, so that the copy brings all of them.
func (f *feedFollower) unlistMissingCommits(p *partition) {
	for index := range p.pending {
		if f.records.lacksRecord(p, &p.pending[index]) {
			f.fetches.endFetch(p)
			p.listed = p.pending[index].Position - 1
			p.pending, p.retained = p.pending[:index], append(f.records.listLocated(p, p.pending[index:]), p.retained...)
			return
		}
	}
}

// applyFences settles the fenced attempts. It runs after the partitions have
// consumed the frame that carried the fences, so each fenced record that a
// partition needs is marked.
func (f *feedFollower) applyFences() {
	fences := f.fences
	f.fences = nil
	if fences == nil || fences.Index < f.records.prepared.fences.Index {
		return
	}
	// A newer map may assign this node a partition that needs these records. The node has
	// acknowledged nothing for that partition, so waiting only saves a fetch. The wait is
	// bounded because followers serve fences, but only the leader publishes maps.
	if fences.MapVersion <= f.view.Map.Version {
		f.mapCurrentAt = f.now
	} else if f.now-f.mapCurrentAt < fenceMapTimeout {
		return
	}
	hasDropped := false
	f.writes.group.laneCount = f.records.prepared.removeFenced(fences, func(record *preparedRecord) {
		// An index may refer to a replayed record without having marked it.
		if !record.isCommitted && record.address >= f.writes.startAddress {
			f.log.Discard(record.getEntry())
			hasDropped = true
		}
	})
	if hasDropped {
		f.env.Probe("replica.fence_dropped_records")
	}
}
