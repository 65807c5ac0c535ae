package blockstore

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// A few storage nodes poll the leader, which gives the lowest latency. Many
// poll followers instead, at intervals proportional to their number, which bounds the voters' load.
const (
	maxLeaderPollerCount = 12
	// pollIntervalPerHost bounds all hosts to 10,000 polls a second, and
	// urgentPollIntervalPerHost to 25,000 more for requests that wait for the feed.
	pollIntervalPerHost       = 100 * time.Microsecond
	urgentPollIntervalPerHost = 40 * time.Microsecond
	minPollInterval           = 20 * time.Millisecond
	// A frame costs each partition a list. Few hosts therefore also pause after one with minBusyFramePositions, unless a request waits.
	busyPollInterval      = 10 * time.Millisecond
	minBusyFramePositions = 16
	// idlePollInterval applies after a frame that did not advance.
	idlePollInterval = 500 * time.Millisecond
	// feedTimeout exceeds the time for which a voter holds an idle poll. With many hosts it doubles up to maxFeedTimeoutShift times.
	feedTimeout         = 160 * time.Millisecond
	maxFeedTimeoutShift = 3
	// avoidDuration is how long a peer that timed out is not preferred. By then the leader has marked a lost one down.
	avoidDuration = 4 * time.Second
)

// feedSource decides which voter receives a poll, and when.
type feedSource struct {
	voter     protocol.NodeID
	hostCount int
	// nodeHash spreads the hosts over the followers.
	nodeHash uint64
	// urgentAt is the earliest time of the next urgent poll.
	urgentAt     time.Duration
	timeoutCount peerhealth.Backoff
	avoided      protocol.NodeID
	avoidedUntil time.Duration
}

// adoptView reports whether view has changed the voter.
func (s *feedSource) adoptView(view, previous *protocol.View, self protocol.NodeID, now time.Duration) bool {
	hosts := map[protocol.NodeID]bool{}
	for _, partition := range view.Map.Partitions {
		for _, id := range partition.Replicas {
			hosts[id] = true
		}
	}
	s.hostCount, s.nodeHash = len(hosts), xxhash.Sum64String(string(self))
	switch {
	case view.Leader != "" && (previous == nil || view.Leader != previous.Leader):
		s.voter, s.avoidedUntil, s.timeoutCount = s.choosePreferredVoter(view, view.Leader), 0, 0
		if previous != nil && s.voter == previous.Leader {
			// It has probably failed, and is not marked down yet.
			s.leaveVoter(view, s.voter, now)
		}
	case previous == nil:
		s.voter = s.getNextVoter(view, "")
	default:
		return false
	}
	return true
}

func (s *feedSource) isPaced() bool { return s.hostCount > maxLeaderPollerCount }

func (s *feedSource) getInterval() time.Duration {
	if !s.isPaced() {
		return 0
	}
	return max(minPollInterval, time.Duration(s.hostCount)*pollIntervalPerHost)
}

func (s *feedSource) getTimeout() time.Duration {
	if !s.isPaced() {
		return feedTimeout
	}
	timeout := feedTimeout + s.getInterval()
	return s.timeoutCount.GetDelay(timeout, timeout<<maxFeedTimeoutShift)
}

// admitUrgentPoll reports whether a poll for a waiting request may be sent now, and if so counts it.
func (s *feedSource) admitUrgentPoll(now time.Duration) bool {
	if s.isPaced() && now < s.urgentAt {
		return false
	}
	s.urgentAt = now + time.Duration(s.hostCount)*urgentPollIntervalPerHost
	return true
}

func (s *feedSource) leaveVoter(view *protocol.View, voter protocol.NodeID, now time.Duration) {
	if now >= s.avoidedUntil {
		s.avoided, s.avoidedUntil = voter, now+avoidDuration
	}
	s.timeoutCount++
	s.voter = s.getNextVoter(view, voter)
}

// recordFrame chooses the preferred voter. If that is avoided, it leaves a sender
// that has nothing new, because a follower that is cut off from the leader looks idle. It returns the pause before the next poll.
func (s *feedSource) recordFrame(view *protocol.View, sender protocol.NodeID, frame *protocol.FeedFrame, now time.Duration) (pause time.Duration) {
	if frame.Head < frame.From && sender != frame.Leader {
		// The sender is behind this node, as it is after an outage. That says nothing about the head.
		s.leaveVoter(view, sender, now)
		return s.getInterval()
	}
	isIdle, preferred := frame.To == frame.From, s.choosePreferredVoter(view, frame.Leader)
	if s.timeoutCount, pause = 0, s.getInterval(); isIdle && s.isPaced() {
		pause = idlePollInterval
	} else if frame.To-frame.From >= minBusyFramePositions {
		pause = max(s.getInterval(), busyPollInterval)
	}
	switch isAvoided := preferred == s.avoided && now < s.avoidedUntil; {
	case preferred == sender || preferred != "" && !isAvoided:
		s.voter = preferred
	case isIdle:
		s.voter = s.getNextVoter(view, sender)
	default:
		s.voter = sender
	}
	return pause
}

// choosePreferredVoter returns leader, or this node's share of its followers.
func (s *feedSource) choosePreferredVoter(view *protocol.View, leader protocol.NodeID) protocol.NodeID {
	if leader == "" || !s.isPaced() {
		return leader
	}
	followers := slices.DeleteFunc(listRunningVoters(view), func(voter protocol.Voter) bool { return voter.Node == leader || voter.Learner })
	if len(followers) == 0 {
		return leader
	}
	return followers[s.nodeHash%uint64(len(followers))].Node
}

func listRunningVoters(view *protocol.View) []protocol.Voter {
	return slices.DeleteFunc(slices.Clone(view.Map.Voters), func(voter protocol.Voter) bool {
		node := view.Map.FindNode(voter.Node)
		return node != nil && node.Down
	})
}

// getNextVoter returns the voter after current, in a cycle. Paced polls skip the leader until each
// running follower has timed out, and all polls skip the voters that are down until each other one has.
func (s *feedSource) getNextVoter(view *protocol.View, current protocol.NodeID) protocol.NodeID {
	voters := listRunningVoters(view)
	if int(s.timeoutCount) >= len(voters) {
		voters = view.Map.Voters
	} else if s.isPaced() && int(s.timeoutCount) < len(voters)-1 {
		voters = slices.DeleteFunc(voters, func(voter protocol.Voter) bool { return voter.Node == view.Leader })
	}
	return voters[(slices.IndexFunc(voters, func(voter protocol.Voter) bool { return voter.Node == current })+1)%len(voters)].Node
}
