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

// delayRange bounds most of the recent round trips to a peer. A node is evaluated
// by its low end against the high end of others. A change that reaches all nodes
// thus makes none slow, even though they observe it in different rounds.
type delayRange struct{ low, high time.Duration }

// estimateDelay takes the utilization of the node that is evaluated. The more of
// its delays that can explain, the more rounds must be late for a high low end.
func (w *delayWindow) estimateDelay(utilization protocol.Utilization) delayRange {
	sorted := w.samples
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

// listKnownGateways returns those whose delay is known, shortest delay first.
func (b *Balancer) listKnownGateways() []protocol.NodeID {
	var known []protocol.NodeID
	delays := map[protocol.NodeID]time.Duration{}
	for _, id := range b.gateways {
		if b.isDelayKnown(id) {
			known, delays[id] = append(known, id), b.peers[id].roundTrips.estimateDelay(0).low+b.peers[id].stalls.getCost()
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

// listStallingGateways returns those of known that stall clearly more than the best quarter, which would get their clients.
func (b *Balancer) listStallingGateways(known []protocol.NodeID) []protocol.NodeID {
	if len(known) == 0 {
		return nil
	}
	reference := slices.SortedStableFunc(slices.Values(known), func(x, y protocol.NodeID) int {
		return cmp.Compare(b.peers[x].stalls.delay, b.peers[y].stalls.delay)
	})[(len(known)-1)/4]
	return slices.DeleteFunc(slices.Clone(known), func(id protocol.NodeID) bool {
		// A gateway that has returned early is needed.
		p := b.peers[id]
		return !p.stalls.exceeds(b.peers[reference].stalls) || b.env.Now() < p.mayReturnEarlyAt || b.shareMachine(id, reference)
	})
}

// markSlowGateways leaves at least half of the gateways unmarked.
func (b *Balancer) markSlowGateways() {
	now, spareCapacity, known := b.env.Now(), b.sumSpareCapacity(), b.listKnownGateways()
	typicalRoundTrip, stalling := b.estimateGatewayDelay().high, b.listStallingGateways(known)
	// Stalls displace only the marks of gateways that have recovered. Two that stall would otherwise take turns.
	freeMarkCount := len(b.gateways) / 2
	for _, id := range stalling {
		if now < b.peers[id].slowUntil {
			freeMarkCount--
		}
	}
	for _, id := range slices.Backward(known) {
		p := b.peers[id]
		roundTrip := p.roundTrips.estimateDelay(p.report.Utilization).low
		mayExclude := now < p.slowUntil || spareCapacity > overloadUtilization && freeMarkCount > 0
		if isClearlySlower(roundTrip, typicalRoundTrip) || mayExclude && slices.Contains(stalling, id) {
			if now >= p.slowUntil {
				spareCapacity, freeMarkCount = spareCapacity-overloadUtilization, freeMarkCount-1
				b.env.Probe("balance.slow_gateway")
				b.env.Logger().Warn("directing clients away from a slow gateway", "gateway", id, "round_trip", roundTrip, "typical_round_trip", typicalRoundTrip, "stall_delay", p.stalls.delay)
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
	now, typicalDelay := b.env.Now(), b.estimateGatewayDelay().high
	for _, id := range b.listKnownGateways() {
		p := b.peers[id]
		if now < p.slowUntil && now >= p.mayReturnEarlyAt && !isClearlySlower(p.roundTrips.estimateDelay(0).high, typicalDelay) {
			p.slowUntil, p.mayReturnEarlyAt = now, now+2*slownessPenalty
			return
		}
	}
}

// estimateSuccessorDelay returns the round trip of a commit with the voter id as the leader, with the cost of its stalls.
func (b *Balancer) estimateSuccessorDelay(id protocol.NodeID) time.Duration {
	return b.peers[id].report.QuorumDelay + b.peers[id].stalls.getCost()
}

// handOverIfSlow requires a late leader to be far from the gateways too. Otherwise a successor would only exchange a long commit
// for a long path to the leader. A leader that stalls or is starved requires a successor on another machine, the latter one that is not busy.
func (b *Balancer) handOverIfSlow() {
	quorumDelay, _ := b.estimateQuorumDelay()
	isStarved, stalls := b.meter.starvedRoundCount >= delaySampleCount, b.leaderStalls
	delay := min(quorumDelay.low, b.estimateGatewayDelay().low) + stalls.getCost()
	successors := slices.DeleteFunc(slices.Clone(b.voters), func(id protocol.NodeID) bool {
		p, successorDelay := b.peers[id], b.estimateSuccessorDelay(id)
		hasSpareProcessor := p.report.GetLoad() < busyUtilization && !isClearlySlower(successorDelay, delay)
		stallsLess := stalls.exceeds(p.stalls) && successorDelay < quorumDelay.high+stalls.getCost()
		isFaster := isClearlySlower(delay, successorDelay) || (stallsLess || isStarved && hasSpareProcessor) && !b.shareMachine(b.getNodeID(), id)
		return !b.isResponsive(p) || !p.report.CanLead || !isFaster
	})
	if len(successors) == 0 {
		return
	}
	slices.SortStableFunc(successors, func(x, y protocol.NodeID) int {
		return cmp.Compare(b.estimateSuccessorDelay(x), b.estimateSuccessorDelay(y))
	})
	if b.env.Now() >= b.mayLeadAt {
		b.env.Probe("balance.slow_leader")
		b.env.Logger().Warn("this leader is slower than other voters", "delay_with_stalls", delay, "their_delay_with_stalls", b.estimateSuccessorDelay(successors[0]), "stall_delay", stalls.delay, "is_starved", isStarved)
	}
	b.mayLeadAt = b.env.Now() + slownessPenalty
	b.config.HandOver(successors)
}

func (b *Balancer) shareMachine(firstID, secondID protocol.NodeID) bool {
	first, second := b.view.Map.FindNode(firstID), b.view.Map.FindNode(secondID)
	return first == nil || second == nil || first.Machine == second.Machine
}
