package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file finds slow machines. A node is slow only in comparison with its
// peers, so a cluster that is slow or overloaded everywhere has no slow node.
//
// Probes are answered beside the membership agent, not by a lane or the
// sequencer. They measure the network and the scheduler, but not the queue of
// the node's work, which would follow the work to any other node.

const (
	// A delay is the one that all but toleratedSampleCount of the latest delaySampleCount rounds reached.
	delaySampleCount     = 8
	toleratedSampleCount = 2
	// minDelayExcess keeps noise from making a node slow among peers with short round trips.
	minDelayExcess = 25 * time.Millisecond
	// slownessPenalty is how long a node that was slow gets neither clients nor
	// the leadership. A starved process answers promptly once it has no work.
	slownessPenalty = 30 * time.Second
	// From saturatedUtilization on, a process delays most probes by itself.
	saturatedUtilization = protocol.FullUtilization * 85 / 100
)

// delayWindow holds the shortest round trip that ended in each of the latest
// rounds. The reports that one pause held back thus count once.
type delayWindow struct {
	samples     [delaySampleCount]time.Duration
	sampleCount int
	latestRound time.Duration
}

func (w *delayWindow) addSample(roundTrip, round time.Duration) {
	if w.sampleCount > 0 && round == w.latestRound {
		latest := &w.samples[(w.sampleCount-1)%delaySampleCount]
		*latest = min(*latest, roundTrip)
		return
	}
	w.samples[w.sampleCount%delaySampleCount], w.latestRound = roundTrip, round
	w.sampleCount++
}

// estimateDelay tolerates no prompt sample if an end of the link has saturatedUtilization.
func (w *delayWindow) estimateDelay(utilization protocol.Utilization) time.Duration {
	sorted := w.samples
	slices.Sort(sorted[:])
	if utilization >= saturatedUtilization {
		return sorted[0]
	}
	return sorted[toleratedSampleCount]
}

func isClearlySlower(delay, reference time.Duration) bool {
	return delay > reference+reference/2+minDelayExcess
}

// estimatePeerDelay returns false for this node, and for a peer with too few recent reports.
func (b *Balancer) estimatePeerDelay(id protocol.NodeID) (delay time.Duration, isKnown bool) {
	p := b.peers[id]
	if id == b.getNodeID() || !b.isResponsive(p) || p.roundTrips.sampleCount < delaySampleCount {
		return 0, false
	}
	return p.roundTrips.estimateDelay(max(p.report.Utilization, b.meter.utilization)), true
}

// listDelays returns the known delays of ids, sorted.
func (b *Balancer) listDelays(ids []protocol.NodeID) (delays []time.Duration) {
	for _, id := range ids {
		if delay, isKnown := b.estimatePeerDelay(id); isKnown {
			delays = append(delays, delay)
		}
	}
	slices.Sort(delays)
	return delays
}

// estimateGatewayDelay returns the lower median over the gateways.
func (b *Balancer) estimateGatewayDelay() (delay time.Duration, isKnown bool) {
	delays := b.listDelays(b.gateways)
	if len(delays) == 0 {
		return 0, false
	}
	return delays[(len(delays)-1)/2], true
}

// estimateQuorumDelay returns the round trip that a commit would take with this node as the leader.
func (b *Balancer) estimateQuorumDelay() (delay time.Duration, isKnown bool) {
	delays, requiredCount := b.listDelays(b.voters), (len(b.voters)+1)/2
	if requiredCount == 0 || len(delays) < requiredCount {
		return 0, false
	}
	return delays[requiredCount-1], true
}

// markSlowGateways leaves at least half of the gateways unmarked.
func (b *Balancer) markSlowGateways() {
	now := b.env.Now()
	typicalDelay, _ := b.estimateGatewayDelay()
	var marked []*peer
	for _, id := range b.gateways {
		p := b.peers[id]
		if delay, isKnown := b.estimatePeerDelay(id); isKnown && isClearlySlower(delay, typicalDelay) {
			if now >= p.slowUntil {
				b.env.Probe("balance.slow_gateway")
				b.env.Logger().Warn("directing clients away from a slow gateway", "gateway", id, "round_trip", delay, "typical_round_trip", typicalDelay)
			}
			p.slowUntil = now + slownessPenalty
		}
		if now < p.slowUntil {
			marked = append(marked, p)
		}
	}
	slices.SortStableFunc(marked, func(x, y *peer) int { return cmp.Compare(y.slowUntil, x.slowUntil) })
	for _, p := range marked[min(len(marked), len(b.gateways)/2):] {
		p.slowUntil = now
	}
}

// handOverIfSlow requires the leader to be far from the gateways too. Otherwise
// a successor would only exchange a long commit for a long path to the leader.
func (b *Balancer) handOverIfSlow() {
	quorumDelay, _ := b.estimateQuorumDelay()
	gatewayDelay, _ := b.estimateGatewayDelay()
	successors := slices.DeleteFunc(slices.Clone(b.voters), func(id protocol.NodeID) bool {
		p := b.peers[id]
		return !b.isResponsive(p) || !p.report.CanLead || !isClearlySlower(min(quorumDelay, gatewayDelay), p.report.QuorumDelay)
	})
	if len(successors) == 0 {
		return
	}
	slices.SortStableFunc(successors, func(x, y protocol.NodeID) int {
		return cmp.Compare(b.peers[x].report.QuorumDelay, b.peers[y].report.QuorumDelay)
	})
	if b.env.Now() >= b.mayLeadAt {
		b.env.Probe("balance.slow_leader")
		b.env.Logger().Warn("this leader is slower than other voters", "round_trip", quorumDelay, "their_round_trip", b.peers[successors[0]].report.QuorumDelay)
	}
	b.mayLeadAt = b.env.Now() + slownessPenalty
	b.config.HandOver(successors)
}
