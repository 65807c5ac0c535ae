package replica

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// This file decides which voter receives a poll, and when.
//
// A few replica hosts poll the leader continuously, which gives the lowest
// latency. Many would send it a poll per host and commit. They poll followers
// instead, at intervals proportional to their number, so the voters' load does
// not grow with the cluster.

const (
	// maxLeaderPollerCount is the largest number of hosts that poll the leader.
	maxLeaderPollerCount = 12
	// pollIntervalPerHost bounds all hosts to 10,000 polls a second, and
	// urgentPollIntervalPerHost to 25,000 more for lookups that wait for the feed.
	pollIntervalPerHost       = 100 * time.Microsecond
	urgentPollIntervalPerHost = 40 * time.Microsecond
	minPollInterval           = 20 * time.Millisecond
	// idlePollInterval applies after a frame that did not advance.
	idlePollInterval = 500 * time.Millisecond
	// maxFeedTimeoutShift bounds the doubling of the timeout of a paced poll,
	// which keeps many hosts from moving their connections between slow voters.
	maxFeedTimeoutShift = 3
)

// feedPacing is the schedule of the main poll. It is inactive for few hosts.
type feedPacing struct {
	hostCount int
	// dueAt is the earliest time of the next poll, and urgentAt that of an urgent one.
	dueAt, urgentAt time.Duration
	// timeoutCount counts the timeouts since the latest frame.
	timeoutCount peerhealth.Backoff
}

func countHosts(clusterMap *protocol.ClusterMap) int {
	hosts := map[protocol.NodeID]bool{}
	for index := range clusterMap.Partitions {
		for _, id := range clusterMap.Partitions[index].Replicas {
			hosts[id] = true
		}
	}
	return len(hosts)
}

func (p *feedPacing) isActive() bool { return p.hostCount > maxLeaderPollerCount }

func (p *feedPacing) getInterval() time.Duration {
	return max(minPollInterval, time.Duration(p.hostCount)*pollIntervalPerHost)
}

func (p *feedPacing) getTimeout() time.Duration {
	if !p.isActive() {
		return feedTimeout
	}
	timeout := feedTimeout + p.getInterval()
	return p.timeoutCount.GetDelay(timeout, timeout<<maxFeedTimeoutShift)
}

func (p *feedPacing) recordFrame(frame *protocol.FeedFrame, now time.Duration) {
	p.timeoutCount, p.dueAt = 0, now+p.getInterval()
	if frame.To == frame.From {
		p.dueAt = now + idlePollInterval
	}
}

// admitMainPoll reports whether the next main poll may be sent now, and if so counts it.
func (f *feedFollower) admitMainPoll() bool {
	pacing := &f.pacing
	if !pacing.isActive() || f.now >= pacing.dueAt || f.cursor < f.head {
		return true
	}
	return f.now >= pacing.urgentAt && f.isLookupAheadOfFeed() && f.isDue(&pacing.urgentAt, time.Duration(pacing.hostCount)*urgentPollIntervalPerHost)
}

func (f *feedFollower) isLookupAheadOfFeed() bool {
	return slices.ContainsFunc(f.hosted, func(p *partition) bool { return p.lookups.maxPosition > f.cursor })
}

// choosePreferredSource returns leader, or this node's share of its followers.
func (f *feedFollower) choosePreferredSource(leader protocol.NodeID) protocol.NodeID {
	if leader == "" || !f.pacing.isActive() {
		return leader
	}
	followers := slices.DeleteFunc(slices.Clone(f.view.Map.Voters), func(voter protocol.Voter) bool {
		node := f.view.Map.FindNode(voter.Node)
		return voter.Node == leader || voter.Learner || node != nil && node.Down
	})
	if len(followers) == 0 {
		return leader
	}
	return followers[xxhash.Sum64String(string(f.env.Address().Node))%uint64(len(followers))].Node
}

// chooseFeedSource returns the preferred source. If that is avoided, it leaves a
// follower that has nothing new, because one that is cut off from the leader looks idle.
func (f *feedFollower) chooseFeedSource(sender protocol.NodeID, frame *protocol.FeedFrame) protocol.NodeID {
	preferred := f.choosePreferredSource(frame.Leader)
	isAvoided := preferred == f.avoided && f.now < f.avoidedUntil
	switch {
	case preferred == sender || preferred != "" && !isAvoided:
		return preferred
	case frame.To == frame.From:
		return f.getNextVoter(sender)
	default:
		return sender
	}
}

// getNextVoter returns the voter after current, in a cycle. Paced polls skip
// the leader until each follower has timed out.
func (f *feedFollower) getNextVoter(current protocol.NodeID) protocol.NodeID {
	voters, pacing := f.view.Map.Voters, &f.pacing
	index := slices.IndexFunc(voters, func(voter protocol.Voter) bool { return voter.Node == current }) + 1
	if pacing.isActive() && int(pacing.timeoutCount) < len(voters)-1 && voters[index%len(voters)].Node == f.view.Leader {
		index++
	}
	return voters[index%len(voters)].Node
}
