package sequencer

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

const (
	// routeTimeout is the silence after which a gateway loses its direct slot or its route.
	routeTimeout = 2 * time.Second
	// maxRelayedRoutes bounds the routes. Further lanes are answered directly.
	maxRelayedRoutes = maxLeases
	// minRelayedRate is the commit batches per second from which followers relay them. A frame and its
	// reply cost a small virtual machine about 300 µs. See journal/sequencer-throughput.md.
	minRelayedRate = 400
	// Relays add two round trips, so they start only once the loop is minRelayedUtilization busy. They
	// end relayHoldTime after it was last maxDirectUtilization busy with them.
	minRelayedUtilization, maxDirectUtilization = 0.55, 0.35
	relayHoldTime                               = 5 * time.Second
)

// gatewayRoutes bounds the gateways with which a voter exchanges messages directly.
// The first active ones get a direct slot, and the others are told to use relays.
//
// A busy leader with at least two gateways per follower has the followers relay for them all. Each follower
// then sends one frame of requests per entry, and replies share the frames of the entries.
//
// It wraps the environment, so that a reply to a lane takes the path of that
// lane's latest request. Routes affect only the path, never a reply's content.
type gatewayRoutes struct {
	machine.Environment
	maxDirectCount int
	// directSlots holds the time of each node's latest request.
	directSlots map[protocol.NodeID]time.Duration
	relayed     map[protocol.Address]relayedRoute
	// unsent holds the replies of the current flush, by relay.
	unsent     map[protocol.NodeID][]protocol.RelayedMessage
	nextExpiry deadline

	// followers is not empty while they relay. assigned holds the follower of each gateway node.
	followers []protocol.NodeID
	assigned  map[protocol.NodeID]protocol.NodeID
	// assignedLanes have been told to use a follower, and their nodes have a direct slot.
	assignedLanes []protocol.Address
	// batchCount counts the decided batches since the last call of setFollowers.
	batchCount int
	// busyUntil outlasts the pause that a lost follower causes.
	busyUntil time.Duration
	// canRelay is set if followers relay, or would as soon as the loop is busy.
	canRelay bool
	meter    loopMeter
}

// loopMeter tells whether the sequencer's loop needs relays.
type loopMeter struct {
	getBusyTime          func() time.Duration
	busyTime, measuredAt time.Duration
	// utilization is smoothed over about three calls of measureIsBusy.
	utilization float64
	busyUntil   time.Duration
}

func (m *loopMeter) measureIsBusy(now time.Duration) bool {
	if m.getBusyTime == nil {
		return true
	}
	busyTime := m.getBusyTime()
	m.utilization += (min(float64(busyTime-m.busyTime)/float64(max(now-m.measuredAt, 1)), 1) - m.utilization) / 3
	m.busyTime, m.measuredAt = busyTime, now
	if m.utilization >= minRelayedUtilization || now < m.busyUntil && m.utilization >= maxDirectUtilization {
		m.busyUntil = now + relayHoldTime
	}
	return now < m.busyUntil
}

type relayedRoute struct {
	relay       protocol.NodeID
	requestTime time.Duration
}

func newGatewayRoutes(env machine.Environment, config *Config) *gatewayRoutes {
	return &gatewayRoutes{
		Environment: env, maxDirectCount: config.MaxDirectGateways, meter: loopMeter{getBusyTime: config.GetBusyTime},
		directSlots: map[protocol.NodeID]time.Duration{},
		relayed:     map[protocol.Address]relayedRoute{},
		assigned:    map[protocol.NodeID]protocol.NodeID{},
		unsent:      map[protocol.NodeID][]protocol.RelayedMessage{},
	}
}

// setFollowers takes the followers that can relay. The leader calls it every maintenanceInterval.
func (r *gatewayRoutes) setFollowers(followers []protocol.NodeID) {
	if r.batchCount >= int(minRelayedRate*maintenanceInterval/time.Second) {
		r.busyUntil = r.Now() + routeTimeout/2
	}
	r.canRelay = len(followers) > 0 && len(r.directSlots) >= 2*len(followers) && !r.isFull()
	if isLoopBusy := r.meter.measureIsBusy(r.Now()); r.Now() >= r.busyUntil || !isLoopBusy || !r.canRelay {
		followers = nil
	}
	if r.followers, r.batchCount = followers, 0; len(followers) > 0 {
		r.balanceAssignments()
	}
}

// balanceAssignments moves as few gateways as possible, since the requests on a new path can overtake earlier ones.
func (r *gatewayRoutes) balanceAssignments() {
	maps.DeleteFunc(r.assigned, func(node, follower protocol.NodeID) bool {
		_, hasSlot := r.directSlots[node]
		return !hasSlot || !slices.Contains(r.followers, follower)
	})
	idlest, counts := r.findIdlestFollower()
	for _, node := range slices.Sorted(maps.Keys(r.assigned)) {
		if counts[r.assigned[node]] > counts[idlest]+1 {
			r.assigned[node] = idlest
			return
		}
	}
}

// findIdlestFollower returns the follower with the fewest gateways, and the counts of all.
func (r *gatewayRoutes) findIdlestFollower() (protocol.NodeID, map[protocol.NodeID]int) {
	counts := map[protocol.NodeID]int{}
	for _, follower := range r.assigned {
		counts[follower]++
	}
	return slices.MinFunc(r.followers, func(a, b protocol.NodeID) int { return counts[a] - counts[b] }), counts
}

// assignFollower tells lane to use its follower, unless that is relay.
func (r *gatewayRoutes) assignFollower(lane protocol.Address, relay protocol.NodeID) {
	r.directSlots[lane.Node] = r.Now()
	if r.isFull() {
		if relay != "" && relay == r.assigned[lane.Node] {
			r.recordAssignedLane(lane)
		}
		r.revokeAssignments()
	}
	if len(r.followers) == 0 {
		return
	}
	if r.assigned[lane.Node] == "" {
		r.assigned[lane.Node], _ = r.findIdlestFollower()
	}
	if follower := r.assigned[lane.Node]; follower != relay {
		r.Probe("sequencer_follower_assigned")
		r.Environment.Send(lane, &protocol.UseRelay{Follower: follower})
		r.recordAssignedLane(lane)
	}
}

func (r *gatewayRoutes) recordAssignedLane(lane protocol.Address) {
	if !slices.Contains(r.assignedLanes, lane) {
		r.assignedLanes = append(r.assignedLanes, lane)
	}
}

// revokeAssignments returns assignedLanes to the direct path. While no slot is
// free, RelayReplies.IsFull would renew their routes through the followers indefinitely.
func (r *gatewayRoutes) revokeAssignments() {
	for _, lane := range r.assignedLanes {
		r.Environment.Send(lane, &protocol.UseRelay{Follower: r.Address().Node})
	}
	r.followers, r.assignedLanes = nil, nil
}

func (r *gatewayRoutes) isFull() bool { return len(r.directSlots) >= r.maxDirectCount }

// recordDirectRequest redirects later requests of lane if its node gets no slot. This one is still served.
func (r *gatewayRoutes) recordDirectRequest(lane protocol.Address) {
	delete(r.relayed, lane)
	if _, hasSlot := r.directSlots[lane.Node]; hasSlot || !r.isFull() {
		r.assignFollower(lane, "")
		return
	}
	r.Probe("sequencer_gateway_redirected")
	r.Environment.Send(lane, &protocol.UseRelay{})
}

func (r *gatewayRoutes) recordRelayedRequest(lane protocol.Address, relay protocol.NodeID) {
	if delete(r.relayed, lane); len(r.relayed) < maxRelayedRoutes {
		r.relayed[lane] = relayedRoute{relay, r.Now()}
	}
	if _, hasSlot := r.directSlots[lane.Node]; hasSlot {
		r.assignFollower(lane, relay)
	}
}

// Send implements machine.Environment. A relayed message leaves in flushReplies.
func (r *gatewayRoutes) Send(to protocol.Address, message protocol.Message) {
	if route, isRelayed := r.relayed[to]; isRelayed {
		r.unsent[route.relay] = append(r.unsent[route.relay], protocol.RelayedMessage{Gateway: to, Message: message})
	} else {
		r.Environment.Send(to, message)
	}
}

func (r *gatewayRoutes) flushReplies() {
	if len(r.unsent) == 0 {
		return
	}
	for _, relay := range slices.Sorted(maps.Keys(r.unsent)) {
		replies := &protocol.RelayReplies{Sequencer: r.Address().Node, IsFull: r.isFull() || len(r.followers) > 0, Messages: r.unsent[relay]}
		r.Environment.Send(protocol.Address{Node: relay, Actor: protocol.ActorMembership}, replies)
	}
	clear(r.unsent)
}

func (r *gatewayRoutes) expireRoutesIfDue() {
	if now := r.Now(); r.nextExpiry.renewIfDue(now, routeTimeout/2) {
		maps.DeleteFunc(r.directSlots, func(_ protocol.NodeID, requestTime time.Duration) bool { return now-requestTime > routeTimeout })
		r.assignedLanes = slices.DeleteFunc(r.assignedLanes, func(lane protocol.Address) bool {
			_, hasSlot := r.directSlots[lane.Node]
			return !hasSlot
		})
		maps.DeleteFunc(r.relayed, func(_ protocol.Address, route relayedRoute) bool { return now-route.requestTime > routeTimeout })
	}
}
