package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// This file repeats late lookups on other replicas. See journal/hedging.md.

const (
	// A lookup goes to a second replica after hedgeLatencyFactor times the
	// smoothed latency. Following the latency keeps hedges from adding load to
	// a cluster that is slow because it is saturated.
	hedgeLatencyFactor = 4
	minHedgeDelay      = 30 * time.Millisecond
	maxHedgeDelay      = 400 * time.Millisecond
	// A saturated peer answers late but continuously. One that answers nothing for
	// silenceMargin longer than usual has stopped, so its lookups wait no longer.
	silenceMargin = 15 * time.Millisecond
	// The usual silence is the longest recent one, up to maxUsualSilence. Each pass
	// reduces it by one part in silenceDecayDivisor, so it halves in about 2 s.
	maxUsualSilence     = 40 * time.Millisecond
	silenceDecayDivisor = 512
	// avoidDuration is how long a peer that lost to a hedge, is catching up, or is silent
	// and gets no requests, is not preferred.
	avoidDuration = 250 * time.Millisecond
	// Each lookup earns one credit and each hedge costs hedgeCost, which caps the
	// load that hedges add. The balance covers the lookups lost with one replica.
	hedgeCost           = 16
	hedgeCreditsPerPass = 16 * hedgeCost
	maxHedgeCredits     = 8192 * hedgeCost
)

// peerActivity tracks whether a peer answers at all. Prepares go to every
// replica, so they test a silent one without delaying any lookup.
type peerActivity struct {
	// isAwaited is set from the first request after a reply, at awaitedSince, until the next reply.
	isAwaited    bool
	awaitedSince time.Duration
	requestedAt  time.Duration
}

func (p *peerActivity) recordRequest(now time.Duration) {
	if !p.isAwaited {
		p.isAwaited, p.awaitedSince = true, now
	}
	p.requestedAt = now
}

// recordReply ends the silence of node.
func (g *Gateway) recordReply(node protocol.NodeID) {
	if p := g.topology.peers[node]; p != nil && p.isAwaited {
		p.isAwaited = false
		g.lookups.usualSilence = max(g.lookups.usualSilence, min(g.now-p.awaitedSince, maxUsualSilence))
	}
}

// avoidLaggingPeer keeps lookups from a node that is current in no partition. It
// would refuse them, but late, because catching up takes all its time.
func (g *Gateway) avoidLaggingPeer(node protocol.NodeID, reply *protocol.PrepareReply) {
	isLagging := reply.Status == protocol.PrepareNotReady || reply.Status == protocol.PrepareStored && len(reply.Ready) == 0
	if p := g.topology.peers[node]; p != nil && isLagging {
		p.avoidUntil = g.now + avoidDuration
	}
}

func (t *lookupTable) getHedgeDelay() time.Duration {
	return min(max(hedgeLatencyFactor*t.latency, minHedgeDelay), maxHedgeDelay)
}

func (t *lookupTable) getSilenceTimeout() time.Duration {
	return min(max(t.latency, t.usualSilence)+silenceMargin, maxHedgeDelay)
}

func (g *Gateway) isSilent(p *peer) bool {
	return p.isAwaited && g.now-p.awaitedSince >= g.lookups.getSilenceTimeout() && g.now-p.requestedAt < avoidDuration
}

// isPreferred reports whether p may get the first copy of a lookup.
func (g *Gateway) isPreferred(p *peer) bool {
	return !p.down && g.now >= p.avoidUntil && !g.isSilent(p)
}

// hedgeLookups resends late lookups, and fails those that timed out.
func (g *Gateway) hedgeLookups() {
	t := &g.lookups
	if g.now-t.hedgedAt < machine.TickInterval/2 {
		return
	}
	t.hedgedAt = g.now
	t.usualSilence -= t.usualSilence / silenceDecayDivisor
	t.spentCredits = max(0, t.spentCredits-hedgeCreditsPerPass)
	for t.hedgeCursor = max(t.hedgeCursor, t.scans.start); t.hedgeCursor < t.scans.getEnd(); t.hedgeCursor++ {
		if s := t.scans.getElement(t.hedgeCursor); s != nil {
			if g.now-s.sentAt < t.getSilenceTimeout() {
				break
			}
			s.resendAt = s.sentAt + t.getHedgeDelay()
			t.late = append(t.late, t.hedgeCursor)
		}
	}
	t.late = slices.DeleteFunc(t.late, func(id uint64) bool {
		s := t.scans.getElement(id)
		return s == nil || !g.hedgeLookup(s)
	})
}

// hedgeLookup reports whether the late lookup of s stays outstanding. It
// does not time out while it waits behind other lookups of the same call.
func (g *Gateway) hedgeLookup(s *scan) bool {
	t := &g.lookups
	if owner := s.owner.getOperation(); owner.finished || g.now-max(s.sentAt, owner.answeredAt) >= replicaTimeout {
		if g.closeLookup(s) {
			s.owner.failOperation(g, dcb.Errorf(dcb.CodeUnavailable,
				"no current replica of partition %d answered within %v", s.request.Partition, replicaTimeout))
		}
		return false
	}
	isDue := g.now >= s.resendAt || s.sendCount == 1 && g.isSilent(s.peer)
	if isDue && g.now-s.sentAt >= s.getMinHedgeDelay() && t.spentCredits < maxHedgeCredits {
		t.spentCredits += hedgeCost
		g.env.Probe("gateway.lookup_hedged")
		s.resendAt = g.now + min(t.getHedgeDelay()*time.Duration(s.sendCount), maxHedgeDelay)
		if s.sendCount == 1 {
			s.latePeer = s.peer
		}
		g.sendLookup(s)
	}
	return true
}
