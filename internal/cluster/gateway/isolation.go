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
	for index := range probesPerRound {
		if p := peers[(d.roundCount*probesPerRound+index)%len(peers)]; !p.isLocal() {
			g.env.Send(p.address, &protocol.PrepareBatch{ID: probeBatchID})
		}
	}
}

// storageProbe counts the rounds of ProbeStorage since the lane last reached a partition.
type storageProbe struct {
	roundCount  int
	nextRoundAt time.Duration
}

func (p *storageProbe) isCutOff() bool { return p.roundCount > storageRoundCount }

// isPartitionReached reports whether at least half of the running replicas, and at least one, have answered.
// Half suffices, so that one unresponsive node beside one that is down does not cut off every gateway.
func isPartitionReached(replicas []*peer) bool {
	runningCount, answerCount := 0, 0
	for _, p := range replicas {
		if !p.down {
			if runningCount++; p.hasAnswered {
				answerCount++
			}
		}
	}
	return answerCount > 0 && 2*answerCount >= runningCount
}

// ProbeStorage reports whether the lane reaches no partition although the map has running storage nodes, which is
// possible while the leader answers. Only calls send probes, so repeat it. It must be called as a step of the machine.
func (g *Gateway) ProbeStorage() (isCutOff bool) {
	probe := &g.storageProbe
	peers := slices.DeleteFunc(slices.Clone(g.topology.sortedPeers), func(p *peer) bool { return p.down })
	if len(peers) == 0 || slices.ContainsFunc(peers, (*peer).isLocal) {
		probe.roundCount = 0
		return false
	}
	if slices.ContainsFunc(g.topology.replicas, isPartitionReached) {
		probe.roundCount = 0
		for _, p := range g.topology.sortedPeers {
			p.hasAnswered = false
		}
	}
	if now := g.env.Now(); now >= probe.nextRoundAt {
		// Round 0 follows a reply and needs no probe. Round 1 usually succeeds, and asks only the replicas of the first partition.
		if probe.roundCount <= 1 {
			peers = peers[:min(len(peers), probe.roundCount*probesPerRound)]
		}
		for _, p := range peers {
			g.env.Send(p.address, &protocol.PrepareBatch{ID: probeBatchID})
		}
		probe.roundCount, probe.nextRoundAt = probe.roundCount+1, now+storageRoundInterval
	}
	return probe.isCutOff()
}
