package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// maxLookupBatchNames ends a batch after the lookup with which it has as many
// types and tags. One count can otherwise exceed the transport's frame size.
const maxLookupBatchNames = 1 << 16

// lookupTable tracks outstanding lookups. Every copy of a hedged lookup has
// the same ID, and the first answer is used.
type lookupTable struct {
	*laneContext
	// scans holds the scan of each outstanding lookup by ID.
	scans ring[*scan]
	// hedgeCursor is the first ID that has not been outstanding for the silence
	// timeout. deadlines holds the earlier IDs that may still be outstanding.
	hedgeCursor uint64
	deadlines   deadlineQueue
	hedgedAt    time.Duration
	// spentCredits is the amount by which the hedge balance is below its maximum.
	spentCredits int
	latency      time.Duration
	peakSilence  time.Duration
	frequencies  tagFrequencies
	// sharedTotals has the items of the limits that wait for the next epoch, so a shared scan has no result yet.
	sharedTotals map[protocol.Fingerprint]*sharedTotal
}

// startLookup sends s.request to the preferred replica of its partition.
func (t *lookupTable) startLookup(s *scan) {
	s.owner.getOperation().pendingScans++
	t.spentCredits--
	s.request.ID = t.scans.pushBack(s)
	s.peer, s.latePeer, s.sendCount, s.sentAt = nil, nil, 0, t.now
	t.sendLookup(s)
}

// sendLookup sends the outstanding lookup of s to one more replica.
func (t *lookupTable) sendLookup(s *scan) {
	replicas := t.topology.replicas[s.request.Partition]
	next := slices.Index(replicas, s.peer) + 1
	if s.peer == nil {
		if next = slices.IndexFunc(replicas, t.isPreferred); next < 0 {
			next = max(0, slices.IndexFunc(replicas, func(p *peer) bool { return !p.down }))
		}
	}
	s.peer = replicas[next%len(replicas)]
	s.sendCount++
	t.topology.markPending(s.peer)
	s.peer.lookups = append(s.peer.lookups, s.request)
}

// sendLookups retains lookups.
func sendLookups(env machine.Environment, replica protocol.Address, lookups []protocol.Lookup) {
	start, nameCount := 0, 0
	for index := range lookups {
		if nameCount += countNames(lookups[index].Item); nameCount >= maxLookupBatchNames || index == len(lookups)-1 {
			env.Send(replica, &protocol.LookupBatch{Lookups: lookups[start : index+1 : index+1]})
			start, nameCount = index+1, 0
		}
	}
}

// closeLookup forgets the lookup of s, and reports whether its owner still runs.
func (t *lookupTable) closeLookup(s *scan) bool {
	removeElement(&t.scans, s.request.ID)
	owner := s.owner.getOperation()
	owner.pendingScans--
	return !owner.finished
}

func (g *Gateway) handleLookupResults(from protocol.NodeID, results []protocol.LookupResult) {
	g.lookups.recordReply(from)
	mayHoldLostCommits := g.topology.clusterMap != nil && g.topology.clusterMap.IsInEarlierHistory(from)
	for index := range results {
		result := &results[index]
		s := g.lookups.scans.getElement(result.ID)
		if s == nil {
			continue
		}
		if result.Status == protocol.LookupUnavailable || mayHoldLostCommits {
			if from == s.peer.address.Node && s.sendCount < len(g.topology.replicas[s.request.Partition]) {
				g.lookups.sendLookup(s)
			}
			continue
		}
		if index == 0 {
			g.lookups.latency += (g.now - s.sentAt - g.lookups.latency) / 16
		}
		if s.latePeer != nil && s.latePeer.address.Node != from {
			s.latePeer.avoidUntil = g.now + avoidDuration
		}
		if !g.lookups.closeLookup(s) {
			continue
		}
		s.owner.getOperation().answeredAt = g.now
		if result.Status == protocol.LookupTooCommon {
			g.lookups.tryNextTag(s, result.PostingCount)
		} else {
			g.recordReadMatch(&s.request, result.Events)
			s.owner.handleScanResult(g, s, result)
		}
	}
}
