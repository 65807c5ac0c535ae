package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/machine"
	"github.com/wildgate/tagstore/internal/protocol"
)

const (
	// A lookup goes to a second replica after hedgeLatencyFactor times the
	// smoothed latency. Following the latency keeps hedges from adding load to
	// a cluster that is slow because it is saturated.
	hedgeLatencyFactor = 4
	minHedgeDelay      = 30 * time.Millisecond
	maxHedgeDelay      = 400 * time.Millisecond
	// avoidDuration is how long a peer that caused a hedge is not preferred.
	avoidDuration = 250 * time.Millisecond
	// Each lookup earns one credit and each hedge costs hedgeCost, which caps the
	// load that hedges add. The balance covers the lookups lost with one replica.
	hedgeCost           = 16
	hedgeCreditsPerPass = 16 * hedgeCost
	maxHedgeCredits     = 8192 * hedgeCost
	// maxLookupBatchNames ends a batch after the lookup with which it has as many
	// types and tags. One count can otherwise exceed the transport's frame size.
	maxLookupBatchNames = 1 << 16
)

// lookupTable tracks outstanding lookups. Every copy of a hedged lookup has
// the same ID, and the first answer is used.
type lookupTable struct {
	// scans holds the scan of each outstanding lookup by ID.
	scans ring[*scan]
	// hedgeCursor is the first ID that has not been outstanding for the hedge
	// delay. late holds the earlier IDs that may still be outstanding.
	hedgeCursor uint64
	late        []uint64
	hedgedAt    time.Duration
	// spentCredits is the amount by which the hedge balance is below its maximum.
	spentCredits int
	latency      time.Duration
	frequencies  tagFrequencies
}

// startLookup sends s.request to the preferred replica of its partition.
func (g *Gateway) startLookup(s *scan) {
	s.owner.getOperation().pendingScans++
	g.lookups.spentCredits--
	s.request.ID = g.lookups.scans.push(s)
	s.peer, s.sendCount, s.sentAt, s.resendAt = nil, 0, g.now, g.now+s.getMinHedgeDelay()
	g.sendLookup(s)
}

// sendLookup sends the outstanding lookup of s to one more replica.
func (g *Gateway) sendLookup(s *scan) {
	replicas := g.topology.replicas[s.request.Partition]
	next := slices.Index(replicas, s.peer) + 1
	if s.peer == nil {
		next = max(0, slices.IndexFunc(replicas, func(p *peer) bool { return !p.down && g.now >= p.avoidUntil }))
	}
	s.peer = replicas[next%len(replicas)]
	s.sendCount++
	g.topology.markPending(s.peer)
	s.peer.lookups = append(s.peer.lookups, s.request)
}

func (g *Gateway) sendLookupBatches(p *peer) {
	start, nameCount := 0, 0
	for index := range p.lookups {
		if nameCount += countNames(p.lookups[index].Item); nameCount >= maxLookupBatchNames || index == len(p.lookups)-1 {
			g.env.Send(p.address, &protocol.LookupBatch{Lookups: slices.Clone(p.lookups[start : index+1])})
			start, nameCount = index+1, 0
		}
	}
	clear(p.lookups)
	p.lookups = p.lookups[:0]
}

// closeLookup forgets the lookup of s, and reports whether its owner still runs.
func (g *Gateway) closeLookup(s *scan) bool {
	removeElement(&g.lookups.scans, s.request.ID)
	owner := s.owner.getOperation()
	owner.pendingScans--
	return !owner.finished
}

func (g *Gateway) handleLookupReply(from protocol.NodeID, reply *protocol.LookupReply) {
	for index := range reply.Results {
		result := &reply.Results[index]
		s := g.lookups.scans.get(result.ID)
		if s == nil {
			continue
		}
		if result.Status == protocol.LookupUnavailable {
			if from == s.peer.address.Node && s.sendCount < len(g.topology.replicas[s.request.Partition]) {
				g.sendLookup(s)
			}
			continue
		}
		if index == 0 {
			g.lookups.latency += (g.now - s.sentAt - g.lookups.latency) / 16
		}
		if !g.closeLookup(s) {
			continue
		}
		if result.Status == protocol.LookupTooCommon {
			g.tryNextTag(s, result.PostingCount)
		} else {
			g.recordReadMatch(&s.request, result.Events)
			s.owner.handleScanResult(g, s, result)
		}
	}
}

// hedgeLookups resends late lookups, and fails those that timed out.
func (g *Gateway) hedgeLookups() {
	t := &g.lookups
	if g.now-t.hedgedAt < machine.TickInterval/2 {
		return
	}
	t.hedgedAt = g.now
	t.spentCredits = max(0, t.spentCredits-hedgeCreditsPerPass)
	delay := min(max(hedgeLatencyFactor*t.latency, minHedgeDelay), maxHedgeDelay)
	for t.hedgeCursor = max(t.hedgeCursor, t.scans.start); t.hedgeCursor < t.scans.getEnd(); t.hedgeCursor++ {
		if s := t.scans.get(t.hedgeCursor); s != nil {
			if g.now-s.sentAt < delay {
				break
			}
			if g.now >= s.resendAt {
				s.peer.avoidUntil = g.now + avoidDuration
			}
			t.late = append(t.late, t.hedgeCursor)
		}
	}
	t.late = slices.DeleteFunc(t.late, func(id uint64) bool {
		s := t.scans.get(id)
		return s == nil || !g.hedgeLookup(s, delay)
	})
}

// hedgeLookup reports whether the late lookup of s stays outstanding.
func (g *Gateway) hedgeLookup(s *scan, delay time.Duration) bool {
	if owner := s.owner.getOperation(); owner.finished || g.now-s.sentAt >= replicaTimeout {
		if g.closeLookup(s) {
			s.owner.failOperation(g, dcb.Errorf(dcb.CodeUnavailable,
				"no current replica of partition %d answered within %v", s.request.Partition, replicaTimeout))
		}
		return false
	}
	if g.now >= s.resendAt && g.lookups.spentCredits < maxHedgeCredits {
		g.lookups.spentCredits += hedgeCost
		g.env.Probe("gateway.lookup_hedged")
		if s.sendCount == 1 && s.getMinHedgeDelay() > 0 {
			s.peer.avoidUntil = g.now + avoidDuration
		}
		s.resendAt = g.now + min(delay*time.Duration(s.sendCount), maxHedgeDelay)
		g.sendLookup(s)
	}
	return true
}
