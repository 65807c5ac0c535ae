package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// minRelayDuration is the least time for which a lane uses relays after the
// leader said that it was full. It outlasts an election. The actual time is up
// to twice as long, so that lanes return to a leader with free slots one by one.
const minRelayDuration = 3 * time.Second

// relayRoute is a lane's path to the voters while the leader has too many direct peers.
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

func (g *Gateway) sendToSequencer(node protocol.NodeID, message protocol.Message) {
	if node != g.env.Address().Node {
		g.isolation.recordRequest(g.now)
	}
	if relay := g.chooseRelay(); relay != "" {
		requests := &protocol.RelayRequests{Sequencer: node, Messages: []protocol.RelayedMessage{{Gateway: g.env.Address(), Message: message}}}
		actor := protocol.ActorMembership
		if relay == g.leader.route.follower {
			actor = protocol.ActorSequencer
		}
		g.env.Send(protocol.Address{Node: relay, Actor: actor}, requests)
	} else {
		g.env.Send(protocol.Address{Node: node, Actor: protocol.ActorSequencer}, message)
	}
}

// chooseRelay returns the relay for the next request, or "" for the direct path.
func (g *Gateway) chooseRelay() protocol.NodeID {
	r, clusterMap := &g.leader.route, g.topology.clusterMap
	if g.leader.fallbackRelay != "" || g.now >= r.renewedAt+r.duration {
		return g.leader.fallbackRelay
	}
	if r.follower != "" {
		// A silent follower looks like a silent leader, and a new leader assigns its own.
		if g.leader.isLeaderSuspect() || r.follower == g.leader.node {
			*r, g.session.resendAt = relayRoute{}, g.now
		}
		return r.follower
	}
	if r.mapVersion != clusterMap.Version {
		r.mapVersion = clusterMap.Version
		if relays := placement.ChooseRequestRelays(clusterMap, g.env.Address().Node); !slices.Equal(relays, r.relays) {
			r.relays, r.relayIndex = relays, 0
		}
	}
	if len(r.relays) == 0 {
		return ""
	}
	// A silent relay looks like a silent leader.
	if g.leader.isLeaderSuspect() && g.now >= r.nextSwitchAt {
		g.env.Probe("gateway.relay_switched")
		r.relayIndex, r.nextSwitchAt, g.session.resendAt = (r.relayIndex+1)%len(r.relays), g.now+leaderTimeout, g.now
	}
	return r.relays[r.relayIndex]
}

func (l *leaderLink) handleUseRelay(follower protocol.NodeID) {
	l.route.renewedAt, l.route.follower = l.now, follower
	l.route.duration = minRelayDuration + time.Duration(l.env.Random().Int64N(int64(minRelayDuration)))
}

func (g *Gateway) handleRelayReplies(replies *protocol.RelayReplies) {
	if replies.IsFull {
		g.leader.route.renewedAt = g.now
	}
	for _, relayed := range replies.Messages {
		g.Step(protocol.Address{Node: replies.Sequencer, Actor: protocol.ActorSequencer}, relayed.Message)
	}
}
