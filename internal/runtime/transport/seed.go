package transport

// A configured seed is a name, not a node's ID: it may be an alias, a load
// balancer or a DNS name with many addresses. Its link therefore has no
// connection. It passes its messages to one link per address, and those accept
// any node. Replies return to the sender's ID like other messages.

import (
	"context"
	"math/rand/v2"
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
			t.sendEnvelope(linkKey{peer: l.peer, class: classSeed, seedAddress: addresses[index]}, next, messageBytes)
		}
	}
}

// maxConcurrentSeedDials bounds the unfinished dials of one call of IdentifySeed.
const maxConcurrentSeedDials = 64

// IdentifySeed calls done, on another goroutine, with the nodes at more than half
// of the IPv4 or of the IPv6 addresses of seed, or with nil if too few answer.
// The families count separately because a node may have both and listen on one.
func (t *Transport) IdentifySeed(seed protocol.NodeID, done func([]protocol.NodeID)) {
	t.goroutines.Go(func() { done(t.dialSeedMajority(seed)) })
}

func (t *Transport) dialSeedMajority(seed protocol.NodeID) (majority []protocol.NodeID) {
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	addresses, err := t.config.Resolve(ctx, string(seed))
	if err != nil {
		return nil
	}
	isIPv6 := func(address string) bool { return strings.HasPrefix(address, "[") }
	addressCounts, nodes := map[bool]int{}, map[bool][]protocol.NodeID{}
	for _, address := range addresses {
		addressCounts[isIPv6(address)]++
	}
	var mutex sync.Mutex // guards nodes and majority
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentSeedDials)
	for _, address := range addresses {
		dials.Go(func() error {
			c, err := t.dialPeer(ctx, linkKey{peer: seed, class: classSeed, seedAddress: address})
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			family := isIPv6(address)
			if nodes[family] = append(nodes[family], c.peer); 2*len(nodes[family]) > addressCounts[family] {
				majority = nodes[family]
				cancel()
			}
			return c.Close()
		})
	}
	_ = dials.Wait() // A failed dial only leaves its address out of the majority.
	return majority
}
