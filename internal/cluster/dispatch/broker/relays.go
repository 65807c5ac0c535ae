package broker

import (
	"cmp"
	"maps"
	"math"
	"slices"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// relayByteRate is the traffic per second for which a group gets one relay. That is more than a gateway can add to
	// its appends, so the unused ones share the traffic of a lost relay.
	relayByteRate = 65e6
	// While gateways take none of its appends, a group has a relay per ownersPerRelay. An on-sale starts at its full rate.
	ownersPerRelay = 4
	// A relay is given up when the others can take its traffic with this much of relayByteRate.
	relayShrinkRatio = 0.7
	// The cost of a gateway is its append rate plus baseAppendRate. It counts half for
	// an active relay, and in between for the standby, so that noise moves no role.
	baseAppendRate = 5000
	// An owner counts with at least minOwnerRate, so that the relays are on unused gateways before the load starts.
	minOwnerRate = baseAppendRate * 5 / 4
)

// relayChooser picks the gateways through which the group sends the fewest appends, unless those delay its frames.
type relayChooser struct {
	seed string
	// byteRate follows an increase within one tick, since an on-sale starts at its full rate.
	byteRate, tickByteCount float64
	// monitors has the listed relays and the slow former ones, by ID.
	monitors map[uint64]*latencyMonitor
	delays   relayDelays
}

func (r *relayChooser) recordBytes(byteCount uint64) { r.tickByteCount += float64(byteCount) }

// handleTick compares the median round trip of the members to each relay with that to the best relay.
func (r *relayChooser) handleTick(relays []*tagstorev1.GatewayAddress, members []*member) {
	r.byteRate, r.tickByteCount = max(r.byteRate+r.tickByteCount, r.tickByteCount/(1-rateDecay))*rateDecay, 0
	medians, roundTrips := make([]int64, len(relays)), make([]int64, len(members))
	expectedMedians, expectedRoundTrips := make([]int64, len(relays)), make([]int64, len(members))
	for i, relay := range relays {
		for j, m := range members {
			roundTrips[j], expectedRoundTrips[j] = m.getRoundTrip(relay.Id)
		}
		medians[i], expectedMedians[i] = getLowerMedian(roundTrips), getLowerMedian(expectedRoundTrips)
	}
	r.delays.recordRoundTrips(relays, expectedMedians)
	maps.DeleteFunc(r.monitors, func(id uint64, monitor *latencyMonitor) bool {
		if tagstorev1.FindGatewayIndex(relays, id) >= 0 {
			return false
		}
		monitor.recordRoundTrip(0, 0, slowRelayTicks)
		return !monitor.isSlow()
	})
	for i, relay := range relays {
		if r.monitors[relay.Id] == nil {
			r.monitors[relay.Id] = &latencyMonitor{}
		}
		r.monitors[relay.Id].recordRoundTrip(medians[i], slices.Min(medians), slowRelayTicks)
	}
}

// chooseRelays returns the active relays, followed by one standby if a gateway is left.
// Members that lose a relay move to another at once, without the coordinator.
func (r *relayChooser) chooseRelays(
	gateways []*tagstorev1.GatewayAddress, current *tagstorev1.RoutingTable, appendRates map[string]float64, ownerCount int,
) (relays []*tagstorev1.GatewayAddress, activeCount uint32) {
	type candidate struct {
		gateway *tagstorev1.GatewayAddress
		cost    float64
	}
	candidates, fitCount, unusedCount := make([]candidate, len(gateways)), 0, 0
	for i, gateway := range gateways {
		cost := appendRates[gateway.Address] + baseAppendRate
		switch index := tagstorev1.FindGatewayIndex(current.Relays, gateway.Id); {
		case r.monitors[gateway.Id].isSlow():
			cost, fitCount = math.Inf(1), fitCount-1
		case index >= int(current.ActiveRelayCount):
			cost /= math.Sqrt2
		case index >= 0:
			cost /= 2
		}
		if cost <= baseAppendRate {
			unusedCount++
		}
		candidates[i], fitCount = candidate{gateway, cost + r.delays.getCost(gateway.Id)}, fitCount+1
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		if a.cost != b.cost {
			return cmp.Compare(a.cost, b.cost)
		}
		return cmp.Compare(rankGateway(r.seed, a.gateway), rankGateway(r.seed, b.gateway))
	})
	needed := r.byteRate / relayByteRate
	count := int(min(max(math.Ceil(needed), min(float64(current.ActiveRelayCount), math.Ceil(needed/relayShrinkRatio))), tagstorev1.MaxRelayCount-1))
	count = max(count, min(ownerCount/ownersPerRelay, unusedCount))
	count = min(max(min(count, fitCount), 1), len(candidates))
	for _, chosen := range candidates[:min(count+1, len(candidates))] {
		relays = append(relays, chosen.gateway)
	}
	slices.SortFunc(relays[:count], func(a, b *tagstorev1.GatewayAddress) int { return cmp.Compare(a.Id, b.Id) })
	return relays, uint32(count)
}
