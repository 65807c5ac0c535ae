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
	// minRouteDuration is the least time for which a lane uses routers after the leader said that it was full. It outlasts
	// an election. The actual time is up to twice as long, so that lanes return to a leader with free slots one by one.
	minRouteDuration = 3 * time.Second
	// Every routeProbeInterval, an active lane sends a head request with routeProbeID through its router and
	// through another. It changes to that one if its own reply is maxRouterLag later.
	routeProbeInterval = 200 * time.Millisecond
	routeProbeID       = 0
	maxRouterLag       = 15 * time.Millisecond
)

// leaderLink tracks which voter leads, and the path to it. Only a leader answers
// a head request, so the lane finds a new one by sending that request to all voters.
type leaderLink struct {
	*laneContext
	node protocol.NodeID
	// announced is the leader of the latest view.
	announced protocol.NodeID
	health    peerhealth.Health
	// pathNumber grows with each change of the leader or the router. Whatever is unanswered must then be resent.
	pathNumber uint64
	// fallbackRelay is protocol.View.Relay. It takes precedence over route.
	fallbackRelay protocol.NodeID
	route         leaderRoute
}

// leaderRoute is the path to the voters while the leader has too many direct peers.
type leaderRoute struct {
	expiresAt time.Duration
	laneCount uint64
	// routers are this node's choices in clusterMap, which is nil if they are outdated. routerIndex selects one.
	routers     []protocol.NodeID
	routerIndex int
	clusterMap  *protocol.ClusterMap
	// nextSwitchAt is the earliest time at which another router is tried because of silence.
	nextSwitchAt time.Duration
	// While isProbing, the router has not answered the latest probe. It lags from laggingAt on, unless that is 0.
	isProbing              bool
	nextProbeAt, laggingAt time.Duration
}

func (l *leaderLink) handleView(view *protocol.View) {
	l.fallbackRelay = view.Relay
	if view.Leader != "" && view.Leader != l.announced {
		l.announced, l.route.clusterMap = view.Leader, nil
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

func (l *leaderLink) handleUseRouter(notice *protocol.UseRouter) {
	l.route.expiresAt = l.now + minRouteDuration + time.Duration(l.env.Random().Int64N(int64(minRouteDuration)))
	l.route.laneCount, l.route.clusterMap = notice.LaneCount, nil
}

func (l *leaderLink) handleProbeReply(router protocol.NodeID) {
	switch r := &l.route; {
	case !r.isProbing:
	case router == r.routers[r.routerIndex]:
		if r.isProbing = false; l.now < r.laggingAt {
			r.laggingAt = 0
		}
	case r.laggingAt == 0:
		r.laggingAt = l.now + maxRouterLag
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
	l.env.Send(protocol.Address{Node: node, Actor: protocol.ActorSequencer, Via: l.chooseRouter()}, message)
}

// chooseRouter returns the router for the next request, or "" for the direct path. A silent router looks like a silent leader.
func (l *leaderLink) chooseRouter() protocol.NodeID {
	r := &l.route
	if l.fallbackRelay != "" || l.now >= r.expiresAt {
		return l.fallbackRelay
	}
	if r.clusterMap != l.topology.clusterMap {
		r.clusterMap = l.topology.clusterMap
		if routers := placement.ChooseRequestRouters(r.clusterMap, l.announced, l.env.Address().Node, int(r.laneCount)); !slices.Equal(routers, r.routers) {
			r.routers, r.routerIndex, r.isProbing, r.laggingAt = routers, 0, false, 0
		}
	}
	if len(r.routers) == 0 {
		return ""
	}
	nextIndex := (r.routerIndex + 1) % len(r.routers)
	if l.isSuspect() && l.now >= r.nextSwitchAt || r.laggingAt != 0 && l.now >= r.laggingAt {
		l.env.Probe("gateway.router_switched")
		r.routerIndex, r.nextSwitchAt, r.isProbing, r.laggingAt = nextIndex, l.now+leaderTimeout, false, 0
		l.pathNumber++
	} else if l.now >= r.nextProbeAt && l.node != "" {
		r.isProbing, r.nextProbeAt = true, l.now+routeProbeInterval
		for _, index := range []int{r.routerIndex, nextIndex} {
			l.env.Send(protocol.Address{Node: l.node, Actor: protocol.ActorSequencer, Via: r.routers[index]}, &protocol.HeadRequest{ID: routeProbeID})
		}
	}
	return r.routers[r.routerIndex]
}
