package router

import (
	"slices"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Heartbeats are all that an unused decider costs. A member without commands marks its frames as idle, and a
// gateway on which the whole group is idle marks its own as dormant. Both sides then tick less often. The first
// command sends a frame on every session, which restores the usual rate, and with it the usual failure detection.

const minIdleTicks = 20

func (r *Router) isIdle() bool { return r.idleTicks >= minIdleTicks }

func (r *Router) isDormant() bool {
	return r.isIdle() && len(r.sessions) > 0 && !slices.ContainsFunc(r.sessions, func(s *session) bool { return !s.isLive() || !s.isDormant })
}

// GetTickInterval returns the current interval of Tick, heartbeats and reports.
func (r *Router) GetTickInterval() time.Duration {
	if r.isDormant() {
		return tagstorev1.DormantTickCount * tagstorev1.RoutingHeartbeatInterval
	}
	return tagstorev1.RoutingHeartbeatInterval
}

func (r *Router) countIdleTick() {
	if r.idleTicks++; r.unansweredCount+r.inbound.unansweredCount > 0 || r.isLeaving {
		r.idleTicks = 0
	}
}

func (r *Router) endIdleness() {
	if r.isIdle() {
		r.resumeHeartbeats()
	}
	r.idleTicks = 0
}

func (r *Router) resumeHeartbeats() {
	r.requestReport()
	for _, s := range r.sessions {
		s.heartbeatAt = 0
	}
}
