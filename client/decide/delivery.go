package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// delivery is a decoded envelope.
type delivery struct {
	senderID uint64
	batch    tagstorev1.PeerBatch
	// decisions has one element per command. One that could not be decoded has no items.
	decisions []*decision
}

// decodeEnvelopes runs on a session's goroutine, to shorten the serial work of a hot tag's owner.
func (e *engine) decodeEnvelopes(envelopes []*tagstorev1.Envelope) ([]delivery, error) {
	deliveries := make([]delivery, len(envelopes))
	for i, envelope := range envelopes {
		received := &deliveries[i]
		if err := received.batch.UnmarshalVT(envelope.Payload); err != nil {
			return nil, err
		}
		received.senderID, received.decisions = envelope.SessionId, make([]*decision, len(received.batch.Commands))
		for j, forwarded := range received.batch.Commands {
			d := &decision{
				key: string(forwarded.IdempotencyKey), keyMayBeUsed: forwarded.KeyMayBeUsed, keyCreatedAfter: forwarded.KeyCreatedAfter,
				needsProbe: forwarded.NeedsProbe, routeIndex: int(forwarded.RouteIndex), originID: forwarded.Id, isOwned: true, staysLocal: true,
				commandHash: forwarded.CommandHash, fenceToken: dcb.FenceToken{Position: forwarded.FencePosition, LogIndex: forwarded.FenceLogIndex},
			}
			d.command, d.items = e.decodeCommand(forwarded)
			received.decisions[j] = d
		}
	}
	return deliveries, nil
}

// decodeCommand returns a peer's command and its items, or no items if they differ from the peer's.
func (e *engine) decodeCommand(forwarded *tagstorev1.ForwardedCommand) (command any, items []Item) {
	command, err := e.rules.commandCodec.Decode(forwarded.Command)
	if err == nil {
		items, err = e.rules.query(command)
	}
	if err != nil || uint64(forwarded.RouteIndex) >= uint64(len(items)) || hashFolds(items) != forwarded.FoldsHash {
		return nil, nil
	}
	return command, items
}

func (e *engine) handleDeliveries(s *session, deliveries []delivery) {
	arrived, answered := make([]*decision, 0, maxPrefetchCount), make([]*decision, 0, maxPrefetchCount)
	replies := make([]*tagstorev1.ForwardedReply, 0, maxPrefetchCount)
	for i := range deliveries {
		received, sender := &deliveries[i], s.peers[deliveries[i].senderID]
		if sender == nil {
			continue
		}
		for _, d := range received.decisions {
			d.origin = sender
		}
		arrived = append(arrived, received.decisions...)
		for _, reply := range received.batch.Replies {
			if d := e.forwarding.takeDecision(reply.Id, sender); d != nil {
				answered, replies = append(answered, d), append(replies, reply)
			}
		}
	}
	for decisions := range slices.Chunk(arrived, maxPrefetchCount) {
		e.startForwardedDecisions(decisions)
	}
	prefetchDecisions(answered)
	for i, d := range answered {
		e.handleReply(d, replies[i])
	}
}

// startForwardedDecisions overwrites decisions.
func (e *engine) startForwardedDecisions(decisions []*decision) {
	prefetchDecisions(decisions)
	accepted := decisions[:0]
	for _, d := range decisions {
		e.trackDecision(d)
		switch {
		case e.decisionCount.Add(1) > maxDecisionCount:
			e.failDecision(d, errOverloaded)
		case d.items == nil:
			e.failDecision(d, errUndecodable)
		default:
			accepted = append(accepted, d)
		}
	}
	e.routeDecisions(accepted)
}
