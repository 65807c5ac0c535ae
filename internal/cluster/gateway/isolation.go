package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file detects that the lane's node is cut off from its peers but not from its clients. The node
// then tells them that it is not ready, long before their calls time out or the leader marks it down.

const (
	// isolationRoundCount unanswered rounds of probes, one per sweepInterval, mean isolation.
	// Counting rounds, not time, tolerates a pause of this process.
	isolationRoundCount = 5
	probesPerRound      = 3
	// probeBatchID is below the ID of every other prepare batch.
	probeBatchID = 1
)

// isolationDetector treats all other nodes as one peer.
type isolationDetector struct {
	peerHealth
	roundCount int
}

func (d *isolationDetector) isIsolated(now time.Duration) bool {
	return d.GetSilence(now) > 0 && d.roundCount >= isolationRoundCount
}

// probePeers sends empty prepare batches while no node answers, which tells a lost leader or replica from isolation.
func (g *Gateway) probePeers() {
	d, peers := &g.isolation, g.topology.sortedPeers
	if d.GetSilence(g.now) < leaderTimeout || len(peers) < probesPerRound {
		d.roundCount = 0
		return
	}
	d.roundCount++
	for index := range probesPerRound {
		if p := peers[(d.roundCount*probesPerRound+index)%len(peers)]; !p.isLocal() {
			g.env.Send(p.address, &protocol.PrepareBatch{ID: probeBatchID})
		}
	}
}
