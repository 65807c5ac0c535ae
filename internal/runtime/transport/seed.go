package transport

// A configured seed is a name, not a node's ID: it may be an alias, a load
// balancer or a DNS name with many addresses. Its link therefore has no
// connection. It passes its messages to one link per address, and those accept
// any node. Replies return to the sender's ID like other messages.

import (
	"context"
	"math/rand/v2"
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
