package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file spreads the work of a busy lane over other gateways.
//
// Most of that work is the exchange of frames with every storage node, and the copies of each record
// in them. It needs no order. So a large epoch goes in one frame to another gateway, the forwarder,
// which exchanges the frames and returns the replies together (forwarder.go). Each epoch chooses anew.
// The lane still counts quorums and orders commits, so no safety property depends on a forwarder.
// See journal/chain-gateways.md.

const (
	// defaultMinForwardedBytes is the size of the largest prepare batch at which an epoch is forwarded. A larger epoch would
	// take longer at each hop, and a smaller one would cost the storage nodes more frames.
	defaultMinForwardedBytes = 64 << 10
	// minForwardTimeout is the usual pause that a lost forwarder causes.
	minForwardTimeout = 50 * time.Millisecond
	// forwarderPenalty is how long a forwarder that timed out is not chosen.
	forwarderPenalty = 3 * time.Second
	// maxForwarderCount bounds a gateway's connections to others.
	maxForwarderCount = 20
)

// byteRate averages over about rateWindow, so that a burst does not make a lane busy.
type byteRate struct{ byteCount int }

const rateWindow = 4 * sweepInterval

// decayCount runs every sweepInterval.
func (r *byteRate) decayCount() { r.byteCount -= r.byteCount / int(rateWindow/sweepInterval) }

func (r *byteRate) reachesRate(bytesPerMillisecond int) bool {
	return r.byteCount > (bytesPerMillisecond-1)*int(rateWindow.Milliseconds())
}

// forwarder is another gateway.
type forwarder struct {
	peerHealth
	node   protocol.NodeID
	isBusy bool
}

// forwardedEpoch is a request without any reply so far.
type forwardedEpoch struct {
	request   *protocol.ForwardRequest
	forwarder *forwarder
	sentAt    time.Duration
}

// forwardTable holds the forwarders of a lane, and its requests to them.
type forwardTable struct {
	*laneContext
	forwarders []*forwarder
	// all has the latency of all forwarders together.
	all peerHealth
	// unanswered is indexed by request ID.
	unanswered ring[*forwardedEpoch]
	// ownRate measures the prepare batches of this lane.
	ownRate byteRate
	// peakRate measures only the largest batch of each epoch.
	peakRate byteRate
	// isShedding is set while this machine has far less spare processor time than the other gateways.
	isShedding bool
}

// setForwarders selects the preferred gateways that follow self. Nodes that
// store take no part, because that would only move the work between equals.
func (t *forwardTable) setForwarders(leader protocol.NodeID) {
	self, topology, previous := t.env.Address().Node, &t.topology, t.forwarders
	t.forwarders = nil
	gateways := placement.ChoosePreferredGateways(topology.clusterMap, leader)
	start, _ := slices.BinarySearch(gateways, self)
	for _, node := range slices.Concat(gateways[start:], gateways[:start]) {
		if node == self || topology.peers[node] != nil || topology.peers[self] != nil || len(t.forwarders) == maxForwarderCount {
			continue
		}
		added := &forwarder{node: node}
		if index := slices.IndexFunc(previous, func(f *forwarder) bool { return f.node == node }); index >= 0 {
			added = previous[index]
		}
		t.forwarders = append(t.forwarders, added)
	}
}

func (f *forwarder) isAvailable(now time.Duration) bool {
	return !f.isBusy && f.isPreferred(now, minForwardTimeout/2)
}

// isBusy reports whether the lane should forward. The chain of a hot tag shows as one batch that is far larger than the
// others. It counts earlier, because a slow machine would saturate before its whole rate reached the threshold.
func (t *forwardTable) isBusy() bool {
	const maxPeakFactor = 10
	peak := byteRate{t.peakRate.byteCount * min(len(t.topology.sortedPeers)/2, maxPeakFactor)}
	return t.isShedding || t.ownRate.reachesRate(t.config.MinForwardedBytes) || peak.reachesRate(t.config.MinForwardedBytes)
}

// SetLoads must be called as a step of the machine. With isShedding, the lane forwards its epochs at any rate. It sends none to busyNodes.
func (g *Gateway) SetLoads(isShedding bool, busyNodes []protocol.NodeID) {
	g.forwards.isShedding = isShedding
	for _, f := range g.forwards.forwarders {
		f.isBusy = slices.Contains(busyNodes, f.node)
	}
}

func (t *forwardTable) decayRates() {
	t.ownRate.decayCount()
	t.peakRate.decayCount()
}

func (t *forwardTable) hasForwarder() bool {
	return slices.ContainsFunc(t.forwarders, func(f *forwarder) bool { return f.isAvailable(t.now) })
}

// getTimeout follows the latency, because a lane that is itself late must not lose all its forwarders.
func (t *forwardTable) getTimeout() time.Duration {
	return min(max(3*t.all.GetLatency(), minForwardTimeout), prepareResendDelay)
}

// chooseForwarder returns the fastest available one, or nil. One with an unanswered epoch counts as
// half as fast. The random factor spreads the load among about equal ones, and renews their latencies.
func (t *forwardTable) chooseForwarder() (fastest *forwarder) {
	leastCost := math.Inf(1)
	for _, f := range t.forwarders {
		cost := float64(f.GetLatency()+time.Millisecond) * (1 + t.env.Random().Float64()/3)
		if f.GetSilence(t.now) > 0 && t.now-f.requestedAt < avoidDuration {
			cost += float64(t.all.GetLatency() + time.Millisecond)
		}
		if cost < leastCost && f.isAvailable(t.now) {
			fastest, leastCost = f, cost
		}
	}
	return fastest
}

// forwardEpoch passes the pending work to a forwarder if the lane is busy. Resent and bulk lookups stay pending.
func (g *Gateway) forwardEpoch() (isForwarded bool) {
	t := &g.forwards
	if !t.isBusy() || g.prepares.hasSentEarly || !t.hasForwarder() {
		return false
	}
	chosen := t.chooseForwarder()
	request := &protocol.ForwardRequest{Lease: g.session.lease, Records: slices.Clone(g.prepares.records)}
	for _, p := range g.topology.pending {
		frame := protocol.ForwardedFrame{Node: p.address.Node, Lookups: g.lookups.takeForwardedLookups(p, g.epoch.firstWaitingLookup)}
		if p.prepare != nil && p.prepare.lease == request.Lease {
			frame.PrepareID, frame.RecordIndexes = g.prepares.closePrepareBatch(p).id, takeElements(&p.recordIndexes)
		}
		if frame.PrepareID != 0 || len(frame.Lookups) > 0 {
			request.Targets = append(request.Targets, frame)
		}
	}
	request.ID = t.unanswered.pushBack(&forwardedEpoch{request, chosen, g.now})
	chosen.recordRequest(g.now)
	g.env.Probe("gateway.prepare_forwarded")
	g.env.Send(protocol.Address{Node: chosen.node, Actor: protocol.ActorGateway}, request)
	return true
}

// takeForwardedLookups removes the short lookups of p from firstID on.
func (t *lookupTable) takeForwardedLookups(p *peer, firstID uint64) []protocol.Lookup {
	taken, kept := make([]protocol.Lookup, 0, len(p.lookups)), p.lookups[:0]
	for index := range p.lookups {
		lookup := &p.lookups[index]
		if s := t.scans.getElement(lookup.ID); lookup.ID >= firstID && s != nil && s.class != longClass && (lookup.Kind == protocol.LookupKey || len(lookup.Item.Tags) > 0) {
			taken = append(taken, *lookup)
		} else {
			kept = append(kept, *lookup)
		}
	}
	clear(p.lookups[len(kept):])
	p.lookups = kept
	return taken
}

func (g *Gateway) handleForwardReply(reply *protocol.ForwardReply) {
	if sent := g.forwards.unanswered.getElement(reply.ID); sent != nil {
		removeElement(&g.forwards.unanswered, reply.ID)
		sent.forwarder.RecordReply()
		sent.forwarder.RecordLatency(g.now - sent.sentAt)
		g.forwards.all.RecordLatency(g.now - sent.sentAt)
		// A lost forwarder must not make its targets appear silent, so their requests count only now.
		for index := range sent.request.Targets {
			if p := g.topology.peers[sent.request.Targets[index].Node]; p != nil {
				p.recordRequest(g.now)
			}
		}
	}
	for _, forwarded := range reply.Replies {
		if forwarded.Prepare != nil {
			g.handlePrepareReply(forwarded.Node, forwarded.Prepare)
		} else {
			g.handleLookupResults(forwarded.Node, forwarded.Results)
		}
	}
}

// resendForwarded sends the frames of a forwarder that has not answered, directly.
func (t *forwardTable) resendForwarded() {
	for unanswered := &t.unanswered; unanswered.length > 0; removeElement(unanswered, unanswered.start) {
		sent := unanswered.getElement(unanswered.start)
		if t.now-sent.sentAt < t.getTimeout() {
			return
		}
		t.env.Probe("gateway.forward_timeout")
		sent.forwarder.RecordLatency(t.now - sent.sentAt)
		t.all.RecordLatency(t.now - sent.sentAt)
		sent.forwarder.RecordFailure(t.now, forwarderPenalty, forwarderPenalty)
		sendFrames(t.env, sent.request)
	}
}
