package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// leaderTimeout is how long the leader may leave all requests unanswered
// before the gateway also asks the other voters.
const leaderTimeout = 150 * time.Millisecond

// leaderLink tracks which sequencer voter leads. Only a leader answers a head
// request, so the gateway finds a new one by sending that request to all voters.
type leaderLink struct {
	*laneContext
	node protocol.NodeID
	// announced is the leader of the latest view.
	announced protocol.NodeID
	health    peerhealth.Health
	route     relayRoute
	// fallbackRelay is protocol.View.Relay. It takes precedence over route.
	fallbackRelay protocol.NodeID
	// requests and dependencyBuffer are reused for each commit batch.
	requests         protocol.RequestWriter
	dependencyBuffer [4]uint64
}

func (g *Gateway) sendToLeader(message protocol.Message) {
	g.leader.health.RecordRequest(g.now)
	if g.leader.node != "" {
		g.sendToSequencer(g.leader.node, message)
	}
}

func (l *leaderLink) isLeaderSuspect() bool {
	return l.health.GetSilence(l.now) >= leaderTimeout
}

func (l *leaderLink) handleNotLeader(from protocol.NodeID) {
	if from == l.node {
		l.node, l.health = "", peerhealth.Health{}
		l.health.RecordRequest(l.now - leaderTimeout) // The search starts at once.
	}
}

// setLeader records a sign of life from node, which leads. After a change of
// leader, the next Flush resends everything that is outstanding.
func (g *Gateway) setLeader(node protocol.NodeID) {
	g.leader.health.RecordReply()
	if node != g.leader.node {
		g.leader.node = node
		g.session.resendAt, g.heads.resendAt = g.now, g.now
	}
}
