package router

import (
	"slices"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// findCoordinatorSession returns the live session with the coordinator that this member follows, or nil.
func (n *network) findCoordinatorSession() *session {
	for _, gateway := range n.coordinators {
		if s := n.findSession(gateway); s.isLive() {
			return s
		} else if !n.isCoordinatorLost {
			break
		}
	}
	return nil
}

// acceptsTables trusts the standby before the coordinator's session has timed
// out here, since the standby acts as soon as that has happened to most members.
func (n *network) acceptsTables(s *session) bool {
	index := tagstorev1.FindGatewayIndex(n.coordinators, s.gateway.GetId())
	if index <= 0 {
		return index == 0
	}
	first := n.findSession(n.coordinators[0])
	return n.isCoordinatorLost || first != nil && first.missedHeartbeats > 1
}

func (n *network) followCoordinators(gateways []*tagstorev1.GatewayAddress) {
	previous := n.coordinators
	n.coordinators = gateways
	if slices.EqualFunc(previous, gateways, func(a, b *tagstorev1.GatewayAddress) bool { return a.Id == b.Id }) {
		return
	}
	n.isCoordinatorLost, n.needsReport = n.isCoordinatorLost && previous[0].Id == gateways[0].Id, true
	for _, s := range n.sessions {
		s.table = nil
	}
	n.endIdleness()
	n.openMissingSessions()
}
