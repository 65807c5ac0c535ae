package sequencer

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file chooses the followers that relay. A quorum hides a slow follower from
// the commit, but every append of the gateways that it relays for would wait for it twice.

const (
	// minRelayingFollowers keeps one follower from getting all the frames that were too many for the leader.
	minRelayingFollowers = 2
	// A follower is slow if it acknowledges after twice the delay of the second fastest, plus minRelayDelayExcess.
	minRelayDelayExcess = 2 * time.Millisecond
	// relayPenalty follows slowness, which often ends as soon as the follower stops relaying.
	relayPenalty = 10 * time.Second
	// smoothedEntryCount is about a quarter of a second at a rate that needs relays.
	smoothedEntryCount = 64
)

// followerDelays measures the time from a proposal to each follower's acknowledgment.
type followerDelays struct {
	// proposalTimes is indexed by the latest log indexes.
	proposalTimes [256]time.Duration
	byMember      map[uint64]followerDelay
}

type followerDelay struct {
	acknowledgedIndex uint64
	mean, slowUntil   time.Duration
}

func (d *followerDelays) findProposalTime(index uint64) *time.Duration {
	return &d.proposalTimes[index%uint64(len(d.proposalTimes))]
}

// recordAcknowledgment limits a sample, so that one stall does not make a follower slow.
func (l *leader) recordAcknowledgment(memberID, index uint64) {
	delay, proposedAt := l.delays.byMember[memberID], *l.delays.findProposalTime(index)
	if index > delay.acknowledgedIndex && l.nextIndex-index <= uint64(len(l.delays.proposalTimes)) && proposedAt != 0 {
		sample := min(l.env.Now()-proposedAt, 3*delay.mean+minRelayDelayExcess)
		delay.acknowledgedIndex, delay.mean = index, delay.mean+(sample-delay.mean)/smoothedEntryCount
		l.delays.byMember[memberID] = delay
	}
}

// listRelayingFollowers returns the followers that keep up and host no replicas, without slow ones if enough remain.
func (l *leader) listRelayingFollowers() []protocol.NodeID {
	candidates := slices.DeleteFunc(l.listVoters(), func(voter protocol.Voter) bool {
		return voter.MemberID == l.member.id || l.clusterMap.HostsReplicas(voter.Node) || !l.member.isResponsive(voter.MemberID)
	})
	if len(candidates) < minRelayingFollowers {
		return nil
	}
	var means []time.Duration
	for _, voter := range candidates {
		means = append(means, l.delays.byMember[voter.MemberID].mean)
	}
	slices.Sort(means)
	var caughtUp, fast []protocol.NodeID
	for _, voter := range candidates {
		delay := l.delays.byMember[voter.MemberID]
		if delay.mean > 2*means[minRelayingFollowers-1]+minRelayDelayExcess {
			if l.env.Now() >= delay.slowUntil {
				l.env.Probe("sequencer_slow_follower")
			}
			delay.slowUntil = l.env.Now() + relayPenalty
			l.delays.byMember[voter.MemberID] = delay
		}
		if l.isCaughtUp(voter.MemberID) {
			if caughtUp = append(caughtUp, voter.Node); l.env.Now() >= delay.slowUntil {
				fast = append(fast, voter.Node)
			}
		}
	}
	for _, followers := range [][]protocol.NodeID{fast, caughtUp} {
		if len(followers) >= minRelayingFollowers {
			return followers
		}
	}
	return nil
}
