package sequencer

import (
	"maps"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// slotTimeout is the silence after which a gateway loses its direct slot.
	slotTimeout = 2 * time.Second
	// redirectInterval separates the notices that keep a lane on its router.
	redirectInterval = time.Second
	// The loop has no spare capacity for busyHoldTime after it was minBusyUtilization busy.
	// On 2 cores, the packets of frequent frames would then saturate the machine long before the loop.
	minBusyUtilization = 0.3
	busyHoldTime       = 5 * time.Second
)

// gatewaySlots bounds the gateways with which a voter exchanges frames directly. The first
// active ones get a slot, and the others are told to use routers. That affects only the path of a reply.
type gatewaySlots struct {
	env    machine.Environment
	config *Config
	// requestTimes has the latest direct request of each node with a slot, and redirectTimes the latest notice to each other lane.
	requestTimes  map[protocol.NodeID]time.Duration
	redirectTimes map[protocol.Address]time.Duration
	nextExpiry    deadline

	// isShared is set while a leader without replicas has two gateways for each follower.
	isShared bool
	// utilization is that of the loop up to measuredAt, smoothed over about three measurements.
	utilization                     float64
	busyTime, measuredAt, busyUntil time.Duration
}

func newGatewaySlots(env machine.Environment, config *Config) *gatewaySlots {
	return &gatewaySlots{env: env, config: config, requestTimes: map[protocol.NodeID]time.Duration{}, redirectTimes: map[protocol.Address]time.Duration{}}
}

// recordRequest redirects the later requests of lane if its node gets no slot. This one is still served.
func (s *gatewaySlots) recordRequest(lane protocol.Address) {
	now, isDirect := s.env.Now(), lane.Via == ""
	if _, hasSlot := s.requestTimes[lane.Node]; hasSlot || len(s.requestTimes) < s.config.MaxDirectGateways {
		if isDirect {
			s.requestTimes[lane.Node] = now
		}
	} else if redirectedAt, isKnown := s.redirectTimes[lane.WithRouter("")]; isDirect || !isKnown || now-redirectedAt >= redirectInterval {
		s.env.Probe("sequencer_gateway_redirected")
		s.redirectTimes[lane.WithRouter("")] = now
		s.env.Send(lane, &protocol.UseRouter{LaneCount: uint64(len(s.redirectTimes))})
	}
}

func (s *gatewaySlots) expireSlotsIfDue() {
	if now := s.env.Now(); s.nextExpiry.renewIfDue(now, slotTimeout/2) {
		maps.DeleteFunc(s.requestTimes, func(_ protocol.NodeID, at time.Duration) bool { return now-at > slotTimeout })
		maps.DeleteFunc(s.redirectTimes, func(_ protocol.Address, at time.Duration) bool { return now-at > slotTimeout })
	}
}

// measureLoad is called by the leader every maintenanceInterval.
func (s *gatewaySlots) measureLoad(clusterMap *protocol.ClusterMap) {
	now, followerCount := s.env.Now(), len(clusterMap.Voters)-1
	s.isShared = followerCount >= 2 && len(s.requestTimes) >= 2*followerCount && !clusterMap.HostsReplicas(s.env.Address().Node)
	if s.config.GetBusyTime != nil {
		busyTime := s.config.GetBusyTime()
		s.utilization += (min(float64(busyTime-s.busyTime)/float64(max(now-s.measuredAt, 1)), 1) - s.utilization) / 3
		if s.busyTime, s.measuredAt = busyTime, now; s.utilization >= minBusyUtilization {
			s.busyUntil = now + busyHoldTime
		}
	}
}

// acceptsFrequentFrames reports whether lock messages need not wait for the frames of commits.
func (s *gatewaySlots) acceptsFrequentFrames() bool { return s.isShared && s.env.Now() >= s.busyUntil }
