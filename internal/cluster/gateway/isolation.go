package gateway

import (
	"slices"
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
	// storageRoundCount rounds of ProbeStorage, at least storageRoundInterval apart, outlast the time in which the leader marks a node down.
	storageRoundCount    = 6
	storageRoundInterval = 900 * time.Millisecond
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
	g.sendProbes(peers, d.roundCount)
}

func (g *Gateway) sendProbes(peers []*peer, roundIndex int) {
	for index := range probesPerRound {
		if p := peers[(roundIndex*probesPerRound+index)%len(peers)]; !p.isLocal() {
			g.env.Send(p.address, &protocol.PrepareBatch{ID: probeBatchID})
		}
	}
}

// storageProbe counts the rounds of ProbeStorage since the latest message from a replica.
type storageProbe struct {
	roundCount  int
	nextRoundAt time.Duration
}

// ProbeStorage reports whether the lane is cut off from all storage nodes that the map has as running, which is
// possible while the leader answers. Only calls send probes, so repeat it. It must be called as a step of the machine.
func (g *Gateway) ProbeStorage() (isCutOff bool) {
	probe := &g.storageProbe
	peers := slices.DeleteFunc(slices.Clone(g.topology.sortedPeers), func(p *peer) bool { return p.down })
	if len(peers) == 0 || slices.ContainsFunc(peers, (*peer).isLocal) {
		probe.roundCount = 0
	} else if now := g.env.Now(); now >= probe.nextRoundAt {
		// A lane that has had a reply since the previous round needs no probe.
		if probe.roundCount > 0 {
			g.sendProbes(peers, probe.roundCount)
		}
		probe.roundCount, probe.nextRoundAt = probe.roundCount+1, now+storageRoundInterval
	}
	return probe.roundCount > storageRoundCount
}
