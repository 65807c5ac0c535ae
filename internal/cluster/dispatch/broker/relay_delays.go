package broker

import (
	"slices"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Every forwarded command passes two relays, and the gateways without appends are often those that clients have
// left for their delays. So a relay's mean round trip counts towards its cost (journal/relay-delays.md).

const (
	// The time constants of a listed relay's mean differ, so that a short calm does not make a standby active.
	risingDelayTicks, fallingDelayTicks = 20, 60
	// A former relay's mean returns to the baseline. It then becomes the standby, which is measured again.
	formerDelayTicks = 1200
	// Each millisecond beyond the baseline and toleratedDelay costs like appendRatePerMillisecond appends per second.
	toleratedDelay           = time.Millisecond
	appendRatePerMillisecond = 4000
	// maxDelayCost keeps the relays off the gateway of a hot owner.
	maxDelayCost = 40_000
)

// relayDelays has the mean round trips of the listed relays, and of the former ones that still have a cost.
type relayDelays struct {
	means map[uint64]time.Duration
	// baseline is the lowest mean of a listed, reachable relay.
	baseline time.Duration
}

// recordRoundTrips runs once per tick, with one round trip for each of relays.
func (d *relayDelays) recordRoundTrips(relays []*tagstorev1.GatewayAddress, roundTrips []int64) {
	var reachableMeans []time.Duration
	for i, relay := range relays {
		if roundTrips[i] == unreachable {
			continue
		}
		mean, isKnown := d.means[relay.Id]
		if !isKnown {
			mean = d.baseline
		}
		// One long pause must not outweigh the other samples.
		difference := min(time.Duration(roundTrips[i]), d.baseline+slowMargin) - mean
		mean += max(difference/risingDelayTicks, difference/fallingDelayTicks)
		d.means[relay.Id], reachableMeans = mean, append(reachableMeans, mean)
	}
	if len(reachableMeans) > 0 {
		d.baseline = slices.Min(reachableMeans)
	}
	for id, mean := range d.means {
		if tagstorev1.FindGatewayIndex(relays, id) >= 0 {
			continue
		}
		if d.means[id] = mean + (d.baseline-mean)/formerDelayTicks; d.getCost(id) == 0 {
			delete(d.means, id)
		}
	}
}

// getCost returns a rate of appends, which is 0 for a gateway without a mean.
func (d *relayDelays) getCost(gatewayID uint64) float64 {
	excess := max(d.means[gatewayID]-d.baseline-toleratedDelay, 0)
	return min(float64(excess)/float64(time.Millisecond)*appendRatePerMillisecond, maxDelayCost)
}
