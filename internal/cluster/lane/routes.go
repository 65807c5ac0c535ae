package lane

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// This file bounds the frames of an epoch. If it needs too many storage nodes, the lane sends one envelope to each route
// group. Its router is the replica that gets the checks of one of the group's sets, so the epoch depends on no further
// node. The envelope has each block once, so the router's copies replace the lane's. See journal/bounded-fan-out.md.

const (
	// DefaultMaxEpochFrames is the default of Config.MaxEpochFrames.
	DefaultMaxEpochFrames = 24
	minRouteTimeout       = 25 * time.Millisecond
)

// getMinRouteTimeout bounds the time for which a node may be silent, or a routed request unanswered. Smaller machines batch longer.
func (c *Config) getMinRouteTimeout() time.Duration {
	return max(minRouteTimeout, c.FrameInterval*time.Duration(c.MaxEpochFrames)*3/2)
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
		for index := range count {
			rest[index].routerSet = routerSet
		}
		rest = rest[count:]
	}
}

// usesRouters is false as long as direct epochs are at most twice as long as routed ones. Forwarding
// costs storage nodes more than it then gains, and those of a hot partition limit the cluster.
func (c *laneContext) usesRouters() bool { return len(c.topology.peers) > 2*c.config.MaxEpochFrames }

// shouldRoute exempts an epoch with large rows, for which frames are not the cost.
func (p *preparer) shouldRoute(e *epoch) bool {
	return p.usesRouters() && len(e.deliveries) > p.config.MaxEpochFrames && !e.rows[0].isLarge()
}

// chooseRouter returns the first replica by rank that has answered recently, or else the least silent one.
func (t *lookupTable) chooseRouter(set *replicaSet) *peer {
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
	return slices.MinFunc(set.peers, func(a, b *peer) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
}

// routeDeliveries chooses the routers of e.
func (p *preparer) routeDeliveries(e *epoch) {
	e.isRouted = true
	for rest := e.deliveries; len(rest) > 0; {
		first := &rest[0]
		router, members := p.lookups.chooseRouter(first.group.routerSet), rest[:len(first.group.hosts)]
		for index := range members {
			d := &members[index]
			// The timeout follows the node's own latency, so a saturated one gets no second copies.
			d.router, d.bypassAt = router, p.now+d.host.GetTimeout(p.config.getMinRouteTimeout(), prepareResendDelay)
			// Only a whole replica set can spare an answer.
			if len(members) == len(first.group.routerSet.peers) {
				d.request.QuorumID = first.request.ID
			}
		}
		rest = rest[len(members):]
	}
}

// bypassLateRouters avoids the router of each late request that a quorum still needs, and repeats
// directly all such requests that it has carried.
func (p *preparer) bypassLateRouters() {
	for _, e := range p.incomplete {
		for index := 0; e.isRouted && index < len(e.deliveries); index++ {
			d := &e.deliveries[index]
			if d.router == nil || p.now < d.bypassAt && d.router.failedAt <= e.startedAt {
				continue
			}
			if d.isQuorumMissing() {
				p.env.Probe("gateway.router_bypassed")
				if d.router.failedAt <= e.startedAt {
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
