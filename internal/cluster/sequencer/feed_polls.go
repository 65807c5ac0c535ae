package sequencer

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// feedPollTimeout is how long a FeedRequest waits for the head to advance.
	feedPollTimeout = 100 * time.Millisecond
	// maxFeedPolls bounds the waiting requests. Further ones are dropped.
	maxFeedPolls = 1 << 15
)

// feedPolls holds the unanswered feed requests.
type feedPolls struct {
	// waiting is in order of arrival, and so of expiry.
	waiting []feedPoll
	// lowestAfter is at most the After of every waiting request.
	lowestAfter uint64
}

type feedPoll struct {
	from       protocol.Address
	request    *protocol.FeedRequest
	expiryTime time.Duration
}

func (s *Sequencer) handleFeedRequest(from protocol.Address, request *protocol.FeedRequest) {
	if s.leader == nil && request.After > s.furthestPoll.position {
		s.furthestPoll = polledPosition{from.Node, request.After}
	}
	switch {
	case !s.isInRoster() || s.isRecoveringLog() || request.After >= s.state.head && s.isStalledFollower():
		s.env.Send(from, &protocol.NotLeader{Leader: s.getLeaderHint()})
	case request.After > s.state.head && s.leader != nil && s.hasOnlyVote():
		s.stopBehindReplica(polledPosition{from.Node, request.After})
	case s.state.contradicts(request) && s.state.clusterMap.FindNode(from.Node) == nil && s.hasOnlyVote():
		// The sender joined after the copy of this disk was taken, and may belong to a cluster with other voters.
		s.stopOnlyVoter(fmt.Sprintf("%s, which is not in its map, has applied other commits", from.Node))
	case len(s.polls.waiting) < maxFeedPolls:
		s.polls.waiting = append(s.polls.waiting, feedPoll{from, request, s.env.Now() + feedPollTimeout})
		s.polls.lowestAfter = min(s.polls.lowestAfter, request.After)
		if request.After > s.state.head && s.leader != nil {
			// Either this leader is deposed, and cannot confirm its head, or commits are lost.
			s.leader.heads.addRequest(from, request.After)
		}
	}
}

// isStalledFollower reports whether the leader may have paused replication to this member, whose disk stores
// no entries. It still receives heartbeats, so its idle frames would keep a replica from polling another voter.
func (s *Sequencer) isStalledFollower() bool {
	return s.member != nil && !s.member.isRaftLeader() && s.log.GetWriteDelay() > s.config.ElectionTimeout && s.getLeaderHint() != ""
}

func (s *Sequencer) answerFeedPolls() {
	polls, now := &s.polls, s.env.Now()
	if len(polls.waiting) == 0 || s.state.head <= polls.lowestAfter && now < polls.waiting[0].expiryTime {
		s.state.feed.indexBacklog(now-maxBacklogAge, maxIndexedPositions)
		return
	}
	if !s.state.feed.indexBacklog(now, maxIndexedPositions) {
		s.env.ScheduleFlush(now)
		return
	}
	polls.lowestAfter = s.state.head
	polls.waiting = slices.DeleteFunc(polls.waiting, func(poll feedPoll) bool {
		if s.state.head <= poll.request.After && now < poll.expiryTime {
			return false
		}
		frame := s.state.buildFrame(poll.request, s.config.MaxFrameCommits)
		frame.Leader = s.getLeaderHint()
		s.env.Send(poll.from, frame)
		return true
	})
}

// buildFrame requires that the feed has no backlog.
func (s *state) buildFrame(request *protocol.FeedRequest, maxCommits int) *protocol.FeedFrame {
	frame := &protocol.FeedFrame{ID: request.ID, From: request.After, To: s.chooseFrameEnd(request, maxCommits), Head: s.head, Timestamp: s.timestamp}
	if frame.Span = s.findSpan(frame.To); s.contradicts(request) {
		return &protocol.FeedFrame{ID: request.ID, Head: s.head, IsDivergent: true}
	}
	frame.EarlierSpans = s.listEarlierSpans(request.Reached.Position, frame.To)
	for index := range s.feed.partitions {
		partition, feed := protocol.PartitionID(index), &s.feed.partitions[index]
		if !request.Partitions.Contains(partition) {
			continue
		}
		if commits := feed.listCommits(frame.From, frame.To); commits.Count > 0 || feed.trimmed > frame.From {
			if frame.Partitions == nil {
				frame.Partitions = make([]protocol.PartitionFeed, 0, countPartitions(request.Partitions))
			}
			frame.Partitions = append(frame.Partitions, protocol.PartitionFeed{Partition: partition, Trimmed: feed.trimmed, Commits: commits})
		}
	}
	if request.IncludeFences && frame.To == s.head {
		frame.Fences = s.buildFences()
	}
	return frame
}

func countPartitions(partitions protocol.PartitionSet) (count int) {
	for _, word := range partitions {
		count += bits.OnesCount64(word)
	}
	return min(count, protocol.MaxPartitionCount)
}

// chooseFrameEnd returns the end of an append up to which the requested
// partitions have at most maxCommits together, or one each. Equal shares would
// let one hot partition hold a replica below the commit rate.
func (s *state) chooseFrameEnd(request *protocol.FeedRequest, maxCommits int) uint64 {
	end := max(s.head, request.After)
	for (end-request.After)*uint64(countPartitions(request.Partitions)) > uint64(maxCommits) {
		// middle is the position that halves the commits of the busiest partition.
		totalCount, maxCount, middle := uint64(0), uint64(1), end
		for index := range s.feed.partitions {
			if feed := &s.feed.partitions[index]; request.Partitions.Contains(protocol.PartitionID(index)) {
				start := feed.countThrough(request.After)
				count := feed.countThrough(end) - start
				if totalCount += count; count > maxCount {
					maxCount, middle = count, feed.findLastPosition(start+(count+1)/2)
				}
			}
		}
		if totalCount <= uint64(maxCommits) || middle == end {
			break
		}
		end = middle
	}
	return end
}

func (s *state) buildFences() *protocol.LeaseFences {
	fences := &protocol.LeaseFences{Index: uint64(s.getLeaseID(s.applied.Index)), MapVersion: s.clusterMap.Version, Leases: make([]protocol.LeaseFence, len(s.leases))}
	for index := range s.leases {
		fences.Leases[index] = protocol.LeaseFence{Lease: s.leases[index].id, Watermark: s.leases[index].watermarks.sequence}
	}
	return fences
}
