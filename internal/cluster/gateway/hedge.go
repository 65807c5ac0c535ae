package gateway

import (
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
	// silenceMargin longer than the peak has stopped, so its lookups wait no longer.
	silenceMargin = 15 * time.Millisecond
	// The peak silence is the longest recent one, up to maxPeakSilence. Each pass
	// reduces it by one part in silenceDecayDivisor, so it halves in about 2 s.
	maxPeakSilence      = 40 * time.Millisecond
	silenceDecayDivisor = 512
	// Each lookup earns one credit and each hedge costs hedgeCost, which caps the
	// load that hedges add. The balance covers the lookups lost with one replica.
	hedgeCost           = 16
	hedgeCreditsPerPass = 16 * hedgeCost
	maxHedgeCredits     = 8192 * hedgeCost
)

// recordReply ends the silence of node. It returns nil if node stores nothing.
func (t *lookupTable) recordReply(node protocol.NodeID) *peer {
	p := t.topology.peers[node]
	if p != nil {
		t.peakSilence = max(t.peakSilence, min(p.recordReply(t.now), maxPeakSilence))
	}
	return p
}

func (t *lookupTable) getHedgeDelay() time.Duration {
	return min(max(hedgeLatencyFactor*t.latency, minHedgeDelay), maxHedgeDelay)
}

func (t *lookupTable) getSilenceTimeout() time.Duration {
	return min(max(t.latency, t.peakSilence)+silenceMargin, maxHedgeDelay)
}

// isPreferred reports whether p may get the first copy of a lookup.
func (t *lookupTable) isPreferred(p *peer) bool {
	return p.isPreferred(t.now, t.getSilenceTimeout())
}

// hedgeLookups resends late lookups, and fails those that timed out.
func (g *Gateway) hedgeLookups() {
	t := &g.lookups
	if g.now-t.hedgedAt < machine.TickInterval/2 {
		return
	}
	t.hedgedAt = g.now
	t.peakSilence -= t.peakSilence / silenceDecayDivisor
	t.spentCredits = max(0, t.spentCredits-hedgeCreditsPerPass)
	for _, id := range t.deadlines.takeDue(g.now) {
		if s := t.scans.getElement(id); s != nil {
			g.checkLateLookup(s)
		}
	}
	for t.hedgeCursor = max(t.hedgeCursor, t.scans.start); t.hedgeCursor < t.scans.getEnd(); t.hedgeCursor++ {
		if s := t.scans.getElement(t.hedgeCursor); s != nil {
			if g.now-s.sentAt < t.getSilenceTimeout() {
				break
			}
			s.resendAt = s.sentAt + max(t.getHedgeDelay(), s.getMinHedgeDelay())
			if s.getMinHedgeDelay() == 0 {
				s.peer.lateLookups.pushBack(t.hedgeCursor)
			}
			g.checkLateLookup(s)
		}
	}
	for _, p := range g.topology.sortedPeers {
		g.lookups.hedgeIfSilent(p)
	}
}

// hedgeIfSilent also drops the leading IDs of p.lateLookups that need no first hedge any more.
func (t *lookupTable) hedgeIfSilent(p *peer) {
	for late := &p.lateLookups; late.length > 0; late.popFront() {
		s := t.scans.getElement(late.getElement(late.start))
		if s != nil && s.sendCount == 1 && (!p.isSilent(t.now, t.getSilenceTimeout()) || !t.hedgeLookup(s)) {
			return
		}
	}
}

// checkLateLookup fails or hedges the lookup of s if that is due, and schedules the next check.
// A lookup does not time out while it waits behind other lookups of the same call.
func (g *Gateway) checkLateLookup(s *scan) {
	owner := s.owner.getOperation()
	timeoutAt := max(s.sentAt, owner.answeredAt) + replicaTimeout
	if owner.finished || g.now >= timeoutAt {
		if g.lookups.closeLookup(s) {
			s.owner.failOperation(g, dcb.Errorf(dcb.CodeUnavailable,
				"no current replica of partition %d answered within %v", s.request.Partition, replicaTimeout))
		}
		return
	}
	// Other kinds can be late by their own cost.
	if s.request.Kind == protocol.LookupKey {
		g.markIfLate(s.request.Partition, g.now-s.sentAt)
	}
	if g.now >= s.resendAt && !g.lookups.hedgeLookup(s) {
		s.resendAt = g.now + max(g.lookups.getHedgeDelay(), (g.now-s.sentAt)/2)
	}
	g.lookups.deadlines.addID(s.request.ID, min(s.resendAt, timeoutAt))
}

// hedgeLookup returns false if no credits are left.
func (t *lookupTable) hedgeLookup(s *scan) bool {
	if t.spentCredits >= maxHedgeCredits {
		return false
	}
	t.spentCredits += hedgeCost
	t.env.Probe("gateway.lookup_hedged")
	s.resendAt = t.now + min(t.getHedgeDelay()*time.Duration(s.sendCount), maxHedgeDelay)
	if s.sendCount == 1 {
		s.latePeer = s.peer
	}
	t.sendLookup(s)
	return true
}
