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
	// stallWeight converts a node's mean stall delay into a round trip that costs its clients as much. An append
	// waits for its gateway in each of its stages, and its tail latency follows the longest pauses.
	stallWeight = 16
	// minDelayExcess keeps noise from making a node slow among peers with short round trips.
	minDelayExcess = 25 * time.Millisecond
	// slownessPenalty is how long a node that was slow gets neither clients nor
	// the leadership. A starved process answers promptly once it has no work.
	slownessPenalty = 30 * time.Second
	// From saturatedUtilization on, a process delays most probes by itself.
	saturatedUtilization = protocol.FullUtilization * 85 / 100
)

// delayWindow holds the shortest round trip that ended in each of the latest
// rounds, and the stall delay reported in it. The reports that one pause held back thus count once.
type delayWindow struct {
	samples     [delaySampleCount]delaySample
	sampleCount int
	latestRound time.Duration
}

type delaySample struct{ roundTrip, stallDelay time.Duration }

func (w *delayWindow) addSample(roundTrip, stallDelay, round time.Duration) {
	if w.sampleCount > 0 && round == w.latestRound {
		latest := &w.samples[(w.sampleCount-1)%delaySampleCount]
		*latest = delaySample{min(latest.roundTrip, roundTrip), latest.stallDelay + stallDelay}
		return
	}
	w.samples[w.sampleCount%delaySampleCount], w.latestRound = delaySample{roundTrip, stallDelay}, round
	w.sampleCount++
}

// delayRange bounds most of the recent round trips to a peer. A node is evaluated
// by its low end against the high end of others. A change that reaches all nodes
// thus makes none slow, even though they observe it in different rounds.
type delayRange struct{ low, high time.Duration }

// estimateDelay takes the utilization of the node that is evaluated. The more of
// its delays that can explain, the more rounds must be late for a high low end.
func (w *delayWindow) estimateDelay(utilization protocol.Utilization, includesStalls bool) delayRange {
	var sorted [delaySampleCount]time.Duration
	for index, sample := range w.samples {
		if sorted[index] = sample.roundTrip; includesStalls {
			sorted[index] += stallWeight * sample.stallDelay
		}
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

func isClearlySlower(delay, reference time.Duration) bool {
	return delay > reference+reference/2+minDelayExcess
}

// isDelayKnown is false for this node, and for a peer with too few recent reports.
func (b *Balancer) isDelayKnown(id protocol.NodeID) bool {
	return id != b.getNodeID() && b.isResponsive(b.peers[id]) && b.peers[id].roundTrips.sampleCount >= delaySampleCount
}

// selectDelay returns the known delay of ids that has rank, counted from 1, or else false.
func (b *Balancer) selectDelay(ids []protocol.NodeID, includesStalls bool, getRank func(knownCount int) int) (selected delayRange, isKnown bool) {
	var lows, highs []time.Duration
	for _, id := range ids {
		if b.isDelayKnown(id) {
			delay := b.peers[id].roundTrips.estimateDelay(b.meter.process, includesStalls)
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
func (b *Balancer) estimateGatewayDelay(includesStalls bool) delayRange {
	delay, _ := b.selectDelay(b.gateways, includesStalls, func(knownCount int) int { return (knownCount + 1) / 2 })
	return delay
}

// estimateQuorumDelay returns the round trip that a commit would take with this node as the leader.
func (b *Balancer) estimateQuorumDelay() (delay delayRange, isKnown bool) {
	return b.selectDelay(b.voters, false, func(int) int { return (len(b.voters) + 1) / 2 })
}

// listKnownGateways returns those whose delay is known, shortest delay first.
func (b *Balancer) listKnownGateways() []protocol.NodeID {
	var known []protocol.NodeID
	delays := map[protocol.NodeID]time.Duration{}
	for _, id := range b.gateways {
		if b.isDelayKnown(id) {
			known, delays[id] = append(known, id), b.peers[id].roundTrips.estimateDelay(0, true).low
		}
	}
	slices.SortStableFunc(known, func(x, y protocol.NodeID) int { return cmp.Compare(delays[x], delays[y]) })
	return known
}

// sumSpareCapacity returns the load that the gateways that are not slow can add before they reach overloadUtilization on average.
func (b *Balancer) sumSpareCapacity() (spare protocol.Utilization) {
	for _, id := range b.gateways {
		if p := b.peers[id]; b.env.Now() >= p.slowUntil && b.isResponsive(p) {
			spare += overloadUtilization - p.report.GetLoad()
		} else if b.isResponsive(p) && p.report.ClientCount > 0 {
			// No other report includes the clients that have yet to leave.
			spare -= p.report.GetLoad()
		}
	}
	return spare
}

// markSlowGateways leaves at least half of the gateways unmarked.
func (b *Balancer) markSlowGateways() {
	now, spareCapacity := b.env.Now(), b.sumSpareCapacity()
	typicalRoundTrip, typicalDelay := b.estimateGatewayDelay(false).high, b.estimateGatewayDelay(true).high
	for _, id := range slices.Backward(b.listKnownGateways()) {
		p := b.peers[id]
		roundTrip, delay := p.roundTrips.estimateDelay(p.report.Utilization, false).low, p.roundTrips.estimateDelay(p.report.Utilization, true).low
		// A gateway that has returned early is needed, and the stalls of a busy one would follow its clients.
		isStalling := isClearlySlower(delay, typicalDelay) && now >= p.mayReturnEarlyAt && p.report.Utilization < busyUtilization
		mayExclude := now < p.slowUntil || spareCapacity > overloadUtilization
		if isClearlySlower(roundTrip, typicalRoundTrip) || isStalling && mayExclude {
			if now >= p.slowUntil {
				spareCapacity -= overloadUtilization
				b.env.Probe("balance.slow_gateway")
				b.env.Logger().Warn("directing clients away from a slow gateway", "gateway", id, "round_trip", roundTrip, "typical_round_trip", typicalRoundTrip,
					"delay_with_stalls", delay, "typical_delay_with_stalls", typicalDelay)
			}
			p.slowUntil = now + slownessPenalty
		}
	}
	var marked []*peer
	for _, id := range b.gateways {
		if p := b.peers[id]; now < p.slowUntil {
			marked = append(marked, p)
		}
	}
	slices.SortStableFunc(marked, func(x, y *peer) int { return cmp.Compare(y.slowUntil, x.slowUntil) })
	for _, p := range marked[min(len(marked), len(b.gateways)/2):] {
		p.slowUntil = now
	}
}

// readmitGateway ends the penalty of the best gateway that answers quickly again, since a
// brief delay must not cost capacity that is needed. If the gateway is slow
// again under load, it serves the whole penalty.
func (b *Balancer) readmitGateway() {
	now, typicalDelay := b.env.Now(), b.estimateGatewayDelay(false).high
	for _, id := range b.listKnownGateways() {
		p := b.peers[id]
		if now < p.slowUntil && now >= p.mayReturnEarlyAt && !isClearlySlower(p.roundTrips.estimateDelay(0, false).high, typicalDelay) {
			p.slowUntil, p.mayReturnEarlyAt = now, now+2*slownessPenalty
			return
		}
	}
}

// estimateSuccessorDelay returns the round trip of a commit with the voter id as the leader, with the cost of its stalls.
func (b *Balancer) estimateSuccessorDelay(id protocol.NodeID) time.Duration {
	p := b.peers[id]
	return p.report.QuorumDelay + p.roundTrips.estimateDelay(0, true).high - p.roundTrips.estimateDelay(0, false).high
}

// handOverIfSlow requires a late leader to be far from the gateways too. Otherwise a successor would only exchange
// a long commit for a long path to the leader. A starved leader requires a successor on another machine that is not busy.
func (b *Balancer) handOverIfSlow() {
	quorumDelay, _ := b.estimateQuorumDelay()
	delay, isStarved := min(quorumDelay.low, b.estimateGatewayDelay(false).low), b.meter.starvedRoundCount >= delaySampleCount
	// The stalls of a busy leader would follow the leadership. A handover delays all commits, so it takes more late rounds than a move of clients.
	if b.meter.process < busyUtilization {
		delay += b.leaderStalls.estimateDelay(busyUtilization, true).low
	}
	successors := slices.DeleteFunc(slices.Clone(b.voters), func(id protocol.NodeID) bool {
		report, successorDelay := &b.peers[id].report, b.estimateSuccessorDelay(id)
		hasSpareProcessor := report.GetLoad() < busyUtilization && !b.sharesMachine(id) && !isClearlySlower(successorDelay, delay)
		isFaster := isClearlySlower(delay, successorDelay) || isStarved && hasSpareProcessor
		return !b.isResponsive(b.peers[id]) || !report.CanLead || !isFaster
	})
	if len(successors) == 0 {
		return
	}
	slices.SortStableFunc(successors, func(x, y protocol.NodeID) int {
		return cmp.Compare(b.estimateSuccessorDelay(x), b.estimateSuccessorDelay(y))
	})
	if b.env.Now() >= b.mayLeadAt {
		b.env.Probe("balance.slow_leader")
		b.env.Logger().Warn("this leader is slower than other voters", "delay_with_stalls", delay, "their_delay_with_stalls", b.estimateSuccessorDelay(successors[0]), "is_starved", isStarved)
	}
	b.mayLeadAt = b.env.Now() + slownessPenalty
	b.config.HandOver(successors)
}

func (b *Balancer) sharesMachine(id protocol.NodeID) bool {
	own, other := b.view.Map.FindNode(b.getNodeID()), b.view.Map.FindNode(id)
	return own == nil || other == nil || own.Machine == other.Machine
}
