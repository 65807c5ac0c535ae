package client

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// failurePenalty is how long a failed address ranks behind all others.
const failurePenalty = 10 * time.Second

// gatewayRanking orders the addresses that a client knows. Client.mutex guards it.
type gatewayRanking struct {
	pool          *connectionPool
	usesDiscovery bool
	rankingSeed   maphash.Seed
	gateways      []string
	failureTimes  map[string]time.Time
	// assignedGateway and then fallbackGateway rank before the other gateways. The first
	// is where the cluster has sent the client, or where it went after a failure.
	assignedGateway, fallbackGateway string
	// moveSignal wakes superviseSessions when assignedGateway has changed. It needs no lock.
	moveSignal chan struct{}
}

// newGatewayRanking starts with the endpoints of pool as the gateways.
func newGatewayRanking(pool *connectionPool, usesDiscovery bool) gatewayRanking {
	return gatewayRanking{
		pool: pool, usesDiscovery: usesDiscovery, rankingSeed: maphash.MakeSeed(), gateways: slices.Compact(slices.Sorted(slices.Values(pool.endpoints))),
		failureTimes: map[string]time.Time{}, moveSignal: make(chan struct{}, 1),
	}
}

// applyAdvice records what the current gateway has said about other gateways.
func (r *gatewayRanking) applyAdvice(response *tagstorev1.PipelineResponse) {
	r.fallbackGateway = cmp.Or(response.FallbackGateway, r.fallbackGateway)
	// A failed gateway ranks last, so advice for it would move the client to its fallback, after which the advice repeats.
	if response.MoveTo != "" && r.failureTimes[response.MoveTo].IsZero() {
		r.assignedGateway = response.MoveTo
		select {
		case r.moveSignal <- struct{}{}:
		default:
		}
	}
}

// rankAddresses returns all known addresses, best first. Without advice, gateways
// are ordered by a per-client hash (rendezvous hashing), so that clients spread.
func (r *gatewayRanking) rankAddresses() []string {
	var ranked []string
	if r.usesDiscovery {
		preferredAddresses := []string{r.assignedGateway, r.fallbackGateway}
		if r.assignedGateway == "" {
			preferredAddresses = nil
		}
		if len(r.pool.endpoints) > 1 {
			preferredAddresses = append(preferredAddresses, r.pool.endpoints[0])
		}
		// The conversion ranks an address that is not preferred last.
		getRank := func(address string) uint { return uint(slices.Index(preferredAddresses, address)) }
		ranked = slices.SortedFunc(slices.Values(r.gateways), func(a, b string) int {
			return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(maphash.String(r.rankingSeed, a), maphash.String(r.rankingSeed, b)))
		})
	}
	ranked = r.pool.appendEndpoints(ranked)
	maps.DeleteFunc(r.failureTimes, func(_ string, failureTime time.Time) bool { return time.Since(failureTime) > failurePenalty })
	slices.SortStableFunc(ranked, func(a, b string) int { return r.failureTimes[a].Compare(r.failureTimes[b]) })
	return ranked
}
