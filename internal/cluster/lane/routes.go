package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file bounds the frames of an epoch. If it needs too many storage nodes, the lane sends one envelope to each route
// group. Its router is on an idle machine if there are enough, which spares the storage nodes most of their frames.
// Otherwise it is the replica that gets the checks of one of the group's sets, so the epoch depends on no further
// node. The envelope has each block once, so the router's copies replace the lane's. See journal/bounded-fan-out.md.

const (
	// DefaultMaxEpochFrames is the default of Config.MaxEpochFrames.
	DefaultMaxEpochFrames = 24
	minRouteTimeout       = 25 * time.Millisecond
)

// getMinRouteTimeout bounds the time for which a node may be silent, or a routed request unanswered. Smaller machines batch longer.
func (c *Config) getMinRouteTimeout() time.Duration {
	return max(minRouteTimeout, c.FrameInterval*time.Duration(c.MaxEpochFrames)*2)
}

// routeGroup is the host groups that share a router in each epoch.
type routeGroup struct {
	// idleRouters store nothing, and are sorted by rank. While all are down or silent, a replica of routerSet routes.
	idleRouters []*peer
	routerSet   *replicaSet
}

// listRouters returns the nodes that route unless they fail.
func (g *routeGroup) listRouters() []*peer {
	if len(g.idleRouters) > 0 {
		return g.idleRouters
	}
	return g.routerSet.peers
}

// formRouteGroups divides the host groups into at most maxCount route groups of about equal size. All lanes form the
// same ones, so a router has few peers among the storage nodes. nodeHash spreads the lanes over the sets of each.
func (t *topology) formRouteGroups(maxCount int, nodeHash uint64) {
	minHostCount := (len(t.peers) + maxCount - 1) / maxCount
	for rest := t.groups; len(rest) > 0; {
		count := 0
		for hostCount := 0; count < len(rest) && hostCount < minHostCount; count++ {
			hostCount += len(rest[count].hosts)
		}
		candidate := rest[nodeHash%uint64(count)].hosts[0].peer
		routerSet := t.sets[slices.IndexFunc(t.sets, func(set *replicaSet) bool { return slices.Contains(set.peers, candidate) })]
		route := &routeGroup{routerSet: routerSet}
		for index := range count {
			rest[index].route = route
		}
		t.routes, rest = append(t.routes, route), rest[count:]
	}
}

// addIdleRouters takes the peers of previous, which may be nil.
func (t *topology) addIdleRouters(previous *topology, localNode protocol.NodeID) {
	t.idleRouters = map[protocol.NodeID]*peer{}
	for index, nodes := range placement.ChooseEpochRouters(t.clusterMap, len(t.routes)) {
		for _, node := range nodes {
			router := previous.findOrCreatePeer(node.ID, localNode)
			router.isDown, t.idleRouters[node.ID] = node.Down, router
			t.routes[index].idleRouters = append(t.routes[index].idleRouters, router)
		}
	}
}

// usesRouters is false as long as direct epochs are at most twice as long as routed ones. Forwarding
// costs storage nodes more than it then gains, and those of a hot partition limit the cluster.
func (c *laneContext) usesRouters() bool { return len(c.topology.peers) > 2*c.config.MaxEpochFrames }

// shouldRoute exempts an epoch with large rows, for which frames are not the cost.
func (p *preparer) shouldRoute(e *epoch) bool {
	return p.usesRouters() && len(e.deliveries) > p.config.MaxEpochFrames && !e.rows[0].isLarge()
}

// chooseRouter returns the first of candidates that has answered recently, or else the least silent one.
func (t *lookupTable) chooseRouter(candidates []*peer) *peer {
	maxSilence := t.config.getMinRouteTimeout()
	getPenalty := func(p *peer) time.Duration {
		switch silence := p.GetSilence(t.now); {
		case p.isDown:
			return math.MaxInt64
		case p.IsAvoided(t.now):
			// The replicas behind a failed router are as silent as it is, but only the router is avoided.
			return max(silence, maxSilence) + 1
		case silence < maxSilence || t.now-p.requestedAt >= avoidDuration:
			return 0
		default:
			return silence
		}
	}
	return slices.MinFunc(candidates, func(a, b *peer) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
}

// routeDeliveries chooses the routers of e.
func (p *preparer) routeDeliveries(e *epoch) {
	e.isRouted = true
	for rest := e.deliveries; len(rest) > 0; {
		first := &rest[0]
		route, members := first.group.route, rest[:len(first.group.hosts)]
		router := p.lookups.chooseRouter(route.listRouters())
		if router.isDown || router.IsAvoided(p.now) && p.isSilentIdleRouter(router) {
			router = p.lookups.chooseRouter(route.routerSet.peers)
		}
		for index := range members {
			d := &members[index]
			// The timeout follows the node's own latency, so a saturated one gets no second copies.
			d.router, d.bypassAt = router, p.now+d.host.GetTimeout(p.config.getMinRouteTimeout(), prepareResendDelay)
			// Only a whole replica set can spare an answer.
			if len(members) == len(route.routerSet.peers) {
				d.request.QuorumID = first.request.ID
			}
		}
		rest = rest[len(members):]
	}
}

// isSilentIdleRouter uses the latency of router, since each bypass of another raises those of the replicas.
func (p *preparer) isSilentIdleRouter(router *peer) bool {
	return router.GetSilence(p.now) >= router.GetTimeout(p.config.getMinRouteTimeout(), prepareResendDelay) && p.topology.idleRouters[router.address.Node] != nil
}

// recordRouterLatency takes one sample per epoch of an idle router, so that its rank reflects many epochs.
func (d *delivery) recordRouterLatency(now time.Duration) {
	if e, router := d.epoch, d.router; router != nil && router.sampledAt < e.startedAt && e.topology.idleRouters[router.address.Node] != nil {
		router.sampledAt = e.startedAt
		router.RecordLatency(now - e.startedAt)
	}
}

// bypassLateRouters avoids the router of each late request that a quorum still needs, and repeats
// directly all such requests that it has carried.
func (p *preparer) bypassLateRouters() {
	for _, e := range p.incomplete {
		for index := 0; e.isRouted && index < len(e.deliveries); index++ {
			d := &e.deliveries[index]
			if d.router == nil || p.now < d.bypassAt && d.router.failedAt <= e.startedAt && !p.isSilentIdleRouter(d.router) {
				continue
			}
			if d.isQuorumMissing() {
				p.env.Probe("gateway.router_bypassed")
				if d.recordRouterLatency(p.now); d.router.failedAt <= e.startedAt {
					d.router.failedAt = p.now
					d.router.RecordFailure(p.now, minAvoidDuration, maxAvoidDuration)
					p.env.ScheduleFlush(p.now)
				}
				// The router's delay must not enter the latency of checks, which would postpone the hedges that a failure needs.
				if l := p.lookups.byID[d.request.ID]; l != nil && d.host.peer != d.router {
					l.sentAt = p.now
				}
				p.env.Send(d.host.address, d.request)
			}
			d.router = nil
		}
	}
}
