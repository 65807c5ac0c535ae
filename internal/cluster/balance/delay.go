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
	// delaySampleCount is the number of rounds that a judgment covers.
	delaySampleCount = 8
	// A gateway that stalls often answers most probes in time, so finding it takes jitterSampleCount rounds and minJitterExcess.
	jitterSampleCount = 24
	minJitterExcess   = 4 * time.Millisecond
	// At most one in unsteadyDivisor gateways is slow by its jitter alone.
	unsteadyDivisor = 4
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
	samples     [jitterSampleCount]time.Duration
	sampleCount int
	latestRound time.Duration
}

func (w *delayWindow) addSample(roundTrip, round time.Duration) {
	if w.sampleCount > 0 && round == w.latestRound {
		latest := &w.samples[(w.sampleCount-1)%jitterSampleCount]
		*latest = min(*latest, roundTrip)
		return
	}
	w.samples[w.sampleCount%jitterSampleCount], w.latestRound = roundTrip, round
	w.sampleCount++
}

// delayRange bounds most of the recent round trips to a peer. A node is evaluated
// by its low end against the high end of others. A change that reaches all nodes
// thus makes none slow, even though they observe it in different rounds.
type delayRange struct{ low, high time.Duration }

// estimateDelay takes the utilization of the node that is evaluated. The more of
// its delays that can explain, the more rounds must be late for a high low end.
func (w *delayWindow) estimateDelay(utilization protocol.Utilization) delayRange {
	var sorted [delaySampleCount]time.Duration
	for age := range min(delaySampleCount, w.sampleCount) {
		sorted[age] = w.samples[(w.sampleCount-1-age)%jitterSampleCount]
	}
	slices.Sort(sorted[:])
	lowIndex := 0
	if utilization < busyUtilization {
		lowIndex = delaySampleCount / 2
	} else if utilization < saturatedUtilization {
		lowIndex = delaySampleCount / 4
	}
	return delayRange{low: sorted[lowIndex], high: sorted[delaySampleCount-2]}
}

// estimateJitter returns the mean excess over the shortest round trip, so distance does not count.
// Each excess is at most minDelayExcess, so a few long pauses count little.
func (w *delayWindow) estimateJitter() time.Duration {
	shortest, sum := slices.Min(w.samples[:]), time.Duration(0)
	for _, sample := range w.samples {
		sum += min(sample-shortest, minDelayExcess)
	}
	return sum / jitterSampleCount
}

func isClearlySlower(delay, reference time.Duration) bool {
	return delay > reference+reference/2+minDelayExcess
}

// isDelayKnown is false for this node, and for a peer with too few recent reports.
func (b *Balancer) isDelayKnown(id protocol.NodeID) bool {
	return id != b.getNodeID() && b.isResponsive(b.peers[id]) && b.peers[id].roundTrips.sampleCount >= delaySampleCount
}

// selectDelay returns the known delay of ids that has rank, counted from 1, or else false.
func (b *Balancer) selectDelay(ids []protocol.NodeID, getRank func(knownCount int) int) (selected delayRange, isKnown bool) {
	var lows, highs []time.Duration
	for _, id := range ids {
		if b.isDelayKnown(id) {
			delay := b.peers[id].roundTrips.estimateDelay(b.meter.process)
			lows, highs = append(lows, delay.low), append(highs, delay.high)
		}
	}
	rank := getRank(len(lows))
	if rank < 1 || rank > len(lows) {
		return delayRange{}, false
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return delayRange{low: lows[rank-1], high: highs[rank-1]}, true
}

// estimateGatewayDelay returns the lower median over the gateways, or zero.
func (b *Balancer) estimateGatewayDelay() delayRange {
	delay, _ := b.selectDelay(b.gateways, func(knownCount int) int { return (knownCount + 1) / 2 })
	return delay
}

// estimateQuorumDelay returns the round trip that a commit would take with this node as the leader.
func (b *Balancer) estimateQuorumDelay() (delay delayRange, isKnown bool) {
	return b.selectDelay(b.voters, func(int) int { return (len(b.voters) + 1) / 2 })
}

// listUnsteadyGateways returns those whose jitter is clearly above the median, and is not explained by their own load.
func (b *Balancer) listUnsteadyGateways() []protocol.NodeID {
	known := slices.DeleteFunc(slices.Clone(b.gateways), func(id protocol.NodeID) bool {
		return !b.isDelayKnown(id) || b.peers[id].roundTrips.sampleCount < jitterSampleCount
	})
	if len(known) < unsteadyDivisor {
		return nil
	}
	getJitter := func(id protocol.NodeID) time.Duration { return b.peers[id].roundTrips.estimateJitter() }
	slices.SortStableFunc(known, func(x, y protocol.NodeID) int { return cmp.Compare(getJitter(y), getJitter(x)) })
	maxJitter := getJitter(known[len(known)/2])*3/2 + minJitterExcess
	return slices.DeleteFunc(known[:len(known)/unsteadyDivisor], func(id protocol.NodeID) bool {
		return getJitter(id) <= maxJitter || b.peers[id].report.Utilization >= busyUtilization
	})
}

// markSlowGateways leaves at least half of the gateways unmarked.
func (b *Balancer) markSlowGateways() {
	now := b.env.Now()
	typicalDelay, unsteady := b.estimateGatewayDelay().high, b.listUnsteadyGateways()
	var marked []*peer
	for _, id := range b.gateways {
		p := b.peers[id]
		// A gateway that has returned early is needed, so jitter does not mark it again.
		isUnsteady := slices.Contains(unsteady, id) && now >= p.mayReturnEarlyAt
		if delay := p.roundTrips.estimateDelay(p.report.Utilization); isUnsteady || b.isDelayKnown(id) && isClearlySlower(delay.low, typicalDelay) {
			if now >= p.slowUntil {
				b.env.Probe("balance.slow_gateway")
				b.env.Logger().Warn("directing clients away from a slow gateway", "gateway", id, "round_trip", delay.low, "typical_round_trip", typicalDelay,
					"jitter", p.roundTrips.estimateJitter())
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

// readmitGateway ends the penalty of one gateway that answers quickly again, since a
// brief delay must not cost capacity that is needed. If the gateway is slow
// again under load, it serves the whole penalty.
func (b *Balancer) readmitGateway() {
	now, typicalDelay := b.env.Now(), b.estimateGatewayDelay().high
	for _, id := range b.gateways {
		p := b.peers[id]
		if now < p.slowUntil && now >= p.mayReturnEarlyAt && b.isDelayKnown(id) && !isClearlySlower(p.roundTrips.estimateDelay(0).high, typicalDelay) {
			p.slowUntil, p.mayReturnEarlyAt = now, now+2*slownessPenalty
			return
		}
	}
}

// handOverIfSlow requires a late leader to be far from the gateways too. Otherwise a successor would only exchange
// a long commit for a long path to the leader. A starved leader requires a successor on another machine that is not busy.
func (b *Balancer) handOverIfSlow() {
	quorumDelay, _ := b.estimateQuorumDelay()
	delay, isStarved := min(quorumDelay.low, b.estimateGatewayDelay().low), b.meter.starvedRoundCount >= delaySampleCount
	successors := slices.DeleteFunc(slices.Clone(b.voters), func(id protocol.NodeID) bool {
		report := &b.peers[id].report
		hasSpareProcessor := report.GetLoad() < busyUtilization && !b.sharesMachine(id) && !isClearlySlower(report.QuorumDelay, delay)
		isFaster := isClearlySlower(delay, report.QuorumDelay) || isStarved && hasSpareProcessor
		return !b.isResponsive(b.peers[id]) || !report.CanLead || !isFaster
	})
	if len(successors) == 0 {
		return
	}
	slices.SortStableFunc(successors, func(x, y protocol.NodeID) int {
		return cmp.Compare(b.peers[x].report.QuorumDelay, b.peers[y].report.QuorumDelay)
	})
	if b.env.Now() >= b.mayLeadAt {
		b.env.Probe("balance.slow_leader")
		b.env.Logger().Warn("this leader is slower than other voters", "round_trip", delay, "their_round_trip", b.peers[successors[0]].report.QuorumDelay, "is_starved", isStarved)
	}
	b.mayLeadAt = b.env.Now() + slownessPenalty
	b.config.HandOver(successors)
}

func (b *Balancer) sharesMachine(id protocol.NodeID) bool {
	own, other := b.view.Map.FindNode(b.getNodeID()), b.view.Map.FindNode(id)
	return own == nil || other == nil || own.Machine == other.Machine
}
