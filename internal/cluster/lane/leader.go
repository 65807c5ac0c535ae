package lane

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// leaderTimeout is how long the leader may leave all requests unanswered before the lane also asks the other voters.
	leaderTimeout = 150 * time.Millisecond
	// minRelayDuration is the least time for which a lane uses relays after the leader said that it was full. It outlasts
	// an election. The actual time is up to twice as long, so that lanes return to a leader with free slots one by one.
	minRelayDuration = 3 * time.Second
)

// leaderLink tracks which voter leads, and the path to it. Only a leader answers
// a head request, so the lane finds a new one by sending that request to all voters.
type leaderLink struct {
	*laneContext
	node protocol.NodeID
	// announced is the leader of the latest view.
	announced protocol.NodeID
	health    peerhealth.Health
	// pathNumber grows with each change of the leader or the relay. Whatever is unanswered must then be resent.
	pathNumber uint64
	// fallbackRelay is protocol.View.Relay. It takes precedence over route.
	fallbackRelay protocol.NodeID
	route         relayRoute
}

// relayRoute is the path to the voters while the leader has too many direct peers.
type relayRoute struct {
	// The route applies for duration after renewedAt.
	renewedAt, duration time.Duration
	// follower, if set, is the only relay.
	follower protocol.NodeID
	// relays are this node's choices in the map with mapVersion. relayIndex selects one.
	relays     []protocol.NodeID
	relayIndex int
	mapVersion uint64
	// nextSwitchAt is the earliest time at which another relay is tried.
	nextSwitchAt time.Duration
}

func (l *leaderLink) handleView(view *protocol.View) {
	l.fallbackRelay = view.Relay
	if view.Leader != "" && view.Leader != l.announced {
		l.announced = view.Leader
		l.recordReply(view.Leader)
	}
}

// recordReply takes a sign of life from node, which leads.
func (l *leaderLink) recordReply(node protocol.NodeID) {
	l.health.RecordReply()
	if node != l.node {
		l.node = node
		l.pathNumber++
	}
}

func (l *leaderLink) handleNotLeader(from protocol.NodeID) {
	if from == l.node {
		l.node, l.health = "", peerhealth.Health{}
		l.health.RecordRequest(l.now - leaderTimeout) // The search starts at once.
	}
}

func (l *leaderLink) handleUseRelay(follower protocol.NodeID) {
	l.route.renewedAt, l.route.follower = l.now, follower
	l.route.duration = minRelayDuration + time.Duration(l.env.Random().Int64N(int64(minRelayDuration)))
}

func (l *leaderLink) handleRelayReplies(replies *protocol.RelayReplies) {
	if replies.IsFull {
		l.route.renewedAt = l.now
	}
}

func (l *leaderLink) isSuspect() bool { return l.health.GetSilence(l.now) >= leaderTimeout }

func (l *leaderLink) sendToLeader(message protocol.Message) {
	l.health.RecordRequest(l.now)
	if l.node != "" {
		l.sendToVoter(l.node, message)
	}
}

func (l *leaderLink) sendToOtherVoters(message protocol.Message) {
	for _, voter := range l.topology.clusterMap.Voters {
		if voter.Node != l.node {
			l.sendToVoter(voter.Node, message)
		}
	}
}

func (l *leaderLink) sendToVoter(node protocol.NodeID, message protocol.Message) {
	if node != l.env.Address().Node {
		l.otherNodes.RecordRequest(l.now)
	}
	to := protocol.Address{Node: node, Actor: protocol.ActorSequencer}
	if relay := l.chooseRelay(); relay != "" {
		message = &protocol.RelayRequests{Sequencer: node, Messages: []protocol.RelayedMessage{{Gateway: l.env.Address(), Message: message}}}
		if to.Node = relay; relay != l.route.follower {
			to.Actor = protocol.ActorMembership
		}
	}
	l.env.Send(to, message)
}

// chooseRelay returns the relay for the next request, or "" for the direct path. A silent relay looks like a silent leader.
func (l *leaderLink) chooseRelay() protocol.NodeID {
	r, clusterMap := &l.route, l.topology.clusterMap
	if l.fallbackRelay != "" || l.now >= r.renewedAt+r.duration {
		return l.fallbackRelay
	}
	if r.follower != "" {
		if l.isSuspect() || r.follower == l.node {
			*r = relayRoute{}
			l.pathNumber++
		}
		return r.follower
	}
	if r.mapVersion != clusterMap.Version {
		r.mapVersion = clusterMap.Version
		if relays := placement.ChooseRequestRelays(clusterMap, l.env.Address().Node); !slices.Equal(relays, r.relays) {
			r.relays, r.relayIndex = relays, 0
		}
	}
	if len(r.relays) == 0 {
		return ""
	}
	if l.isSuspect() && l.now >= r.nextSwitchAt {
		l.env.Probe("gateway.relay_switched")
		r.relayIndex, r.nextSwitchAt = (r.relayIndex+1)%len(r.relays), l.now+leaderTimeout
		l.pathNumber++
	}
	return r.relays[r.relayIndex]
}
