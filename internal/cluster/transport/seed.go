package transport

// A configured seed is a name, not a node's ID: it may be an alias, a load
// balancer or a DNS name with many addresses. Its link therefore has no
// connection. It passes its messages to one link per address, and those accept
// any node. Replies return to the sender's ID like other messages.

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxSeedFanOut bounds the addresses that receive one message, because a name
// may list every node of a large cluster. Discovery repeats its messages.
const maxSeedFanOut = 8

func (l *link) forwardToSeedAddresses(pending []envelope) {
	t := l.transport
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	addresses, err := t.config.Resolve(ctx, string(l.peer))
	if err != nil {
		t.config.Logger.Debug("cannot resolve seed", "seed", l.peer, "error", err)
		t.Statistics.DroppedMessages.Add(uint64(len(pending)))
		return
	}
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxSeedFanOut)] {
		for _, next := range pending {
			t.sendEnvelope(linkKey{peer: l.peer, class: classSeed, seedAddress: addresses[index]}, next, protocol.EstimateBytes(next.message))
		}
	}
}

// maxConcurrentSeedDials bounds the unfinished dials of one call of IdentifySeed.
const maxConcurrentSeedDials = 64

// IdentifySeed calls done, on another goroutine, with the nodes of seed in scope.
func (t *Transport) IdentifySeed(seed protocol.NodeID, scope protocol.SeedScope, done func([]protocol.NodeID)) {
	t.goroutines.Go(func() { done(t.dialSeed(seed, scope)) })
}

func isIPv6(address string) bool { return strings.HasPrefix(address, "[") }

// selectAddressFamily returns the addresses of the family that protocol.SeedAll describes.
func (t *Transport) selectAddressFamily(addresses []string) []string {
	own, err := netip.ParseAddrPort(t.config.Listener.Addr().String())
	prefersIPv6 := err == nil && own.Addr().Is6() && !own.Addr().IsUnspecified()
	if preferred := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return isIPv6(address) != prefersIPv6 }); len(preferred) > 0 {
		return preferred
	}
	return addresses
}

func (t *Transport) resolvesTo(ctx context.Context, node protocol.NodeID, address string) bool {
	addresses, err := t.config.Resolve(ctx, string(node))
	return err == nil && slices.Contains(addresses, address)
}

func (t *Transport) dialSeed(seed protocol.NodeID, scope protocol.SeedScope) (identified []protocol.NodeID) {
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	addresses, err := t.config.Resolve(ctx, string(seed))
	if err != nil {
		return nil
	}
	if scope != protocol.SeedMajority {
		addresses = t.selectAddressFamily(addresses)
	}
	addressCounts, answerCounts, nodes := map[bool]int{}, map[bool]int{}, map[bool][]protocol.NodeID{}
	for _, address := range addresses {
		addressCounts[isIPv6(address)]++
	}
	var mutex sync.Mutex // guards answerCounts, nodes and identified
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentSeedDials)
	for _, address := range addresses {
		dials.Go(func() error {
			c, err := t.dialPeer(ctx, linkKey{peer: seed, class: classSeed, seedAddress: address})
			if err != nil {
				return err
			}
			family, isInScope := isIPv6(address), scope != protocol.SeedDirect || t.resolvesTo(ctx, c.peer, address)
			mutex.Lock()
			defer mutex.Unlock()
			if isInScope {
				nodes[family] = append(nodes[family], c.peer)
			}
			answerCounts[family]++
			if answerCounts[family] >= scope.CountRequiredAnswers(addressCounts[family]) {
				identified = append([]protocol.NodeID{}, nodes[family]...)
				if scope == protocol.SeedMajority {
					cancel()
				}
			}
			return c.Close()
		})
	}
	_ = dials.Wait() // A failed dial only leaves its address out of answerCounts.
	return identified
}
