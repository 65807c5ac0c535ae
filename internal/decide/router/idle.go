package router

import "slices"

// Heartbeats are all that an unused decider costs. A member without commands marks its frames as idle, and a
// gateway on which the whole group is idle marks its own as dormant. Both sides then tick less often. The first
// command sends a frame on every session, which restores the usual rate, and with it the usual failure detection.

const minIdleTicks = 20

func (n *network) isIdle() bool { return n.idleTicks >= minIdleTicks }

func (n *network) isDormant() bool {
	return n.isIdle() && len(n.sessions) > 0 && !slices.ContainsFunc(n.sessions, func(s *session) bool { return !s.isLive() || !s.isDormant })
}

func (n *network) endIdleness() {
	if n.isIdle() {
		n.resumeHeartbeats()
	}
	n.idleTicks = 0
}

func (n *network) resumeHeartbeats() {
	n.needsReport = true
	for _, s := range n.sessions {
		s.heartbeatAt = 0
	}
}
