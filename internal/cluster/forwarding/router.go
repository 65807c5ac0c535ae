package forwarding

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// A busy router sends requests every minRequestInterval, or after frameInterval for each of its previous frames.
	minRequestInterval = 3 * time.Millisecond
	frameInterval      = time.Millisecond
	// maxHopBytes end the wait of a hop's parts, since they fill a frame.
	maxHopBytes = 1 << 20
	never       = time.Duration(math.MaxInt64)
)

// Router is the machine that forwards envelopes. The requests of lanes leave for all destinations together, at a
// bounded rate of frames. Any other message leaves at once, unless it is part of the answer to an epoch (quorums.go).
type Router struct {
	env           machine.Environment
	requestsDueAt time.Duration
	// hops has the nodes with waiting parts or open rounds, in the order of their first use.
	hops       []*hop
	hopsByNode map[protocol.NodeID]*hop
}

// hop is the path to one destination.
type hop struct {
	node        protocol.NodeID
	parts       []protocol.Part
	byteCount   int
	dueAt       time.Duration
	hasRequests bool
	// rounds are the epochs of the node's lanes that lack a reply, oldest first.
	rounds []*round
}

// NewRouter returns a router that sends through env.
func NewRouter(env machine.Environment) *Router {
	return &Router{env: env, hopsByNode: map[protocol.NodeID]*hop{}}
}

// Step implements machine.Machine. OpenEnvelope has delivered the parts for this node.
func (r *Router) Step(_ protocol.Address, message protocol.Message) {
	envelope, isEnvelope := message.(*protocol.Envelope)
	if !isEnvelope {
		return
	}
	self, now := r.env.Address().Node, r.env.Now()
	if started := newRound(envelope, now); started != nil && started.lane.Node != self {
		origin := r.getHop(started.lane.Node)
		origin.rounds = append(origin.rounds, started)
	}
	for _, part := range envelope.Parts {
		if part.To.Node == self {
			continue
		}
		next, dueAt := r.getHop(part.To.Node), r.requestsDueAt
		if part.From.Actor >= protocol.ActorGateway {
			next.hasRequests = true
		} else {
			dueAt = now + recordReply(next.rounds, part)
		}
		next.parts, next.dueAt = append(next.parts, part), min(next.dueAt, dueAt)
		if next.byteCount += protocol.EstimateBytes(part.Message); next.byteCount >= maxHopBytes {
			r.sendParts(next)
		}
	}
}

func (r *Router) getHop(node protocol.NodeID) *hop {
	found := r.hopsByNode[node]
	if found == nil {
		found = &hop{node: node, dueAt: never}
		r.hops, r.hopsByNode[node] = append(r.hops, found), found
	}
	return found
}

func (r *Router) sendParts(next *hop) {
	r.env.Send(getRouterAddress(next.node), &protocol.Envelope{Router: r.env.Address().Node, Parts: next.parts})
	*next = hop{node: next.node, dueAt: never, rounds: next.rounds}
}

// Flush implements machine.Machine.
func (r *Router) Flush() {
	now, flushAt, requestFrameCount := r.env.Now(), never, 0
	r.hops = slices.DeleteFunc(r.hops, func(next *hop) (isUnused bool) {
		if now >= next.dueAt {
			if next.hasRequests {
				requestFrameCount++
			}
			r.sendParts(next)
		}
		flushAt = min(flushAt, next.dueAt)
		next.rounds = slices.DeleteFunc(next.rounds, func(open *round) bool { return open.hasEnded(now) })
		if isUnused = len(next.parts)+len(next.rounds) == 0; isUnused {
			delete(r.hopsByNode, next.node)
		}
		return isUnused
	})
	if requestFrameCount > 0 {
		r.requestsDueAt = now + max(minRequestInterval, time.Duration(requestFrameCount)*frameInterval)
	}
	if flushAt != never {
		r.env.ScheduleFlush(flushAt)
	}
}

// GetIdleDuration implements machine.Idler.
func (r *Router) GetIdleDuration() time.Duration {
	if len(r.hops) > 0 {
		return 0
	}
	return machine.MaxIdleDuration
}
