// Package forwarding carries messages through a router, which is any node. A frame costs far more than a
// message in it, so many senders that share a router reach many destinations with few frames.
//
// A machine selects a router with protocol.Address.Via. The receiver finds that router in the sender's
// address, so its reply returns the same way, and no node keeps a table of routes. A router answers nothing
// itself: to both ends it is a network that may delay, reorder or lose messages. See journal/bounded-fan-out.md.
//
//	Outbox        the sender's environment packs the messages of one flush into one envelope per router
//	OpenEnvelope  each node delivers the parts that have arrived
//	Router        the machine that regroups the other parts by their destinations
package forwarding

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Outbox holds a machine's routed messages until the end of its flush. The zero value is empty.
type Outbox struct{ envelopes []*protocol.Envelope }

// AddMessage requires that to.Via is set.
func (o *Outbox) AddMessage(from, to protocol.Address, message protocol.Message) {
	index := slices.IndexFunc(o.envelopes, func(envelope *protocol.Envelope) bool { return envelope.Router == to.Via })
	if index < 0 {
		index, o.envelopes = len(o.envelopes), append(o.envelopes, &protocol.Envelope{Router: to.Via})
	}
	o.envelopes[index].Parts = append(o.envelopes[index].Parts, protocol.Part{From: from, To: to.WithRouter(""), Message: message})
}

// SendEnvelopes empties the outbox.
func (o *Outbox) SendEnvelopes(send func(protocol.Address, protocol.Message)) {
	for _, envelope := range o.envelopes {
		send(getRouterAddress(envelope.Router), envelope)
	}
	clear(o.envelopes)
	o.envelopes = o.envelopes[:0]
}

func getRouterAddress(node protocol.NodeID) protocol.Address {
	return protocol.Address{Node: node, Actor: protocol.ActorRouter}
}

// OpenEnvelope calls deliver for each message that envelope has for a machine of the node self. The
// Router comes first, so that it knows a request before the local replica can answer it.
func OpenEnvelope(self protocol.NodeID, envelope *protocol.Envelope, deliver func(from protocol.Address, to protocol.Actor, message protocol.Message)) {
	if envelope.Router == self {
		deliver(getRouterAddress(self), protocol.ActorRouter, envelope)
	}
	for _, part := range envelope.Parts {
		if part.To.Node == self {
			deliver(part.From.WithRouter(envelope.Router), part.To.Actor, part.Message)
		}
	}
}
