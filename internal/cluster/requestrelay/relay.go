// Package requestrelay carries the requests of gateways to the sequencer, and the replies back.
package requestrelay

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

const (
	// minForwardInterval separates the batches of a busy relay, so that all
	// relays together send the leader at most 8,000 small messages a second.
	minForwardInterval = 4 * time.Millisecond
	// maxPendingWeight bounds the sum of measureWeight over the waiting requests.
	// They leave early rather than exceed it, so a large request travels alone.
	maxPendingWeight = 1 << 14
)

// Relay combines gateways' requests to the sequencer, and distributes
// the replies. It answers nothing itself and remembers nothing that it has
// forwarded, so to both ends it is only a network that may delay or lose messages.
type Relay struct {
	env machine.Environment
	// pending has one batch per voter.
	pending       []*protocol.RelayRequests
	pendingWeight int
	dueAt         time.Duration
}

// New returns a relay that sends through env.
func New(env machine.Environment) *Relay { return &Relay{env: env} }

// AddRequests queues requests.
func (r *Relay) AddRequests(requests *protocol.RelayRequests) {
	for _, relayed := range requests.Messages {
		weight := measureWeight(relayed.Message)
		if r.pendingWeight+weight > maxPendingWeight {
			r.Forward()
		}
		index := slices.IndexFunc(r.pending, func(batch *protocol.RelayRequests) bool { return batch.Sequencer == requests.Sequencer })
		if index < 0 {
			index, r.pending = len(r.pending), append(r.pending, &protocol.RelayRequests{Sequencer: requests.Sequencer})
		}
		r.pending[index].Messages = append(r.pending[index].Messages, relayed)
		r.pendingWeight += weight
	}
}

const fingerprintBytes = 16

// measureWeight approximates the size of message, in fingerprints.
func measureWeight(message protocol.Message) int {
	weight := 1
	if batch, isBatch := message.(*protocol.LockBatch); isBatch {
		for index := range batch.Operations {
			weight += batch.Operations[index].EstimateBytes() / fingerprintBytes
		}
	}
	if batch, isBatch := message.(*protocol.CommitBatch); isBatch {
		weight += len(batch.Requests.Encoded) / fingerprintBytes
	}
	return weight
}

// ForwardIfDue must be called by each Flush.
func (r *Relay) ForwardIfDue() {
	switch {
	case len(r.pending) == 0:
	case r.env.Now() >= r.dueAt:
		r.Forward()
	default:
		r.env.ScheduleFlush(r.dueAt)
	}
}

// Forward sends the queued requests now.
func (r *Relay) Forward() {
	for _, batch := range r.pending {
		r.env.Send(protocol.Address{Node: batch.Sequencer, Actor: protocol.ActorSequencer}, batch)
	}
	r.pending, r.pendingWeight, r.dueAt = nil, 0, r.env.Now()+minForwardInterval
}

// DistributeReplies sends each reply to its lane.
func (r *Relay) DistributeReplies(replies *protocol.RelayReplies) {
	for index, relayed := range replies.Messages {
		r.env.Send(relayed.Gateway, &protocol.RelayReplies{Sequencer: replies.Sequencer, IsFull: replies.IsFull, Messages: replies.Messages[index : index+1]})
	}
}
