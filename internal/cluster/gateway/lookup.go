package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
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
	// sentCursor is the first ID that has not left the lane, and hedgeCursor the first that
	// is not late for any class. deadlines holds the earlier IDs that may still be outstanding.
	sentCursor, hedgeCursor uint64
	deadlines               deadlineQueue
	hedgedAt                time.Duration
	hedgeBudget             peerhealth.RetryBudget
	latencies               [lookupClassCount]peerhealth.Latency
	largeOperations         largeOperations
	frequencies             tagFrequencies
	// forwardLatency is that of the forwarders while the lane uses them, or 0. Their replies
	// come together, so latencies would see no deviation, and hedge every slower epoch whole.
	forwardLatency time.Duration
	// sharedTotals has the totals that wait for the next epoch, so a shared scan has no result yet.
	sharedTotals map[totalRange]*sharedTotal
}

// openLookup sends s.request to the preferred replica of its partition.
func (t *lookupTable) openLookup(s *scan) {
	t.hedgeBudget.RecordRequests(1)
	s.request.ID = t.scans.pushBack(s)
	s.peer, s.sendCount, s.hedges, s.sentAt = nil, 0, 0, t.now
	t.sendLookup(s)
	s.firstPeer = s.peer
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
	t.sendLookupTo(s, replicas[next%len(replicas)])
}

func (t *lookupTable) sendLookupTo(s *scan, replica *peer) {
	s.peer = replica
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
	if s.window != nil {
		s.window.openCount--
		t.advanceWindow(owner, s.window)
	}
	return !owner.finished
}

func (g *Gateway) handleLookupResults(from protocol.NodeID, results []protocol.LookupResult) {
	g.lookups.recordReply(from)
	mayHoldLostCommits := g.topology.clusterMap != nil && g.topology.clusterMap.IsInEarlierHistory(from)
	var isSampled [lookupClassCount]bool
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
		// The lookups of one frame are one sample.
		if !isSampled[s.class] && (s.class == longClass || len(result.Events) < protocol.ShortLookupWork) {
			isSampled[s.class] = true
			g.lookups.recordAnswer(s, from)
		}
		if !g.lookups.closeLookup(s) || g.stopIfEnded(s.owner) {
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
