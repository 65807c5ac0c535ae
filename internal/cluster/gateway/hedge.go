package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// This file repeats a lookup on another replica once it is late for its class. The timeout follows
// the answers, so hedges add no load to a cluster that is slow because it is saturated. See journal/hedging.md.

// lookupClass groups lookups with similar latencies.
type lookupClass uint8

const (
	// checkClass needs only what a replica has applied.
	checkClass lookupClass = iota
	// readClass may wait for the feed, or for the disk.
	readClass
	// longClass waits behind the others. Its replies are also late when links are full, and a hedge doubles them.
	longClass
	lookupClassCount
)

var minHedgeDelays = [lookupClassCount]time.Duration{15 * time.Millisecond, 30 * time.Millisecond, 250 * time.Millisecond}

const (
	maxHedgeDelay = 400 * time.Millisecond
	// idleRequestCount is credited at each pass, so that a lane without new lookups still hedges.
	idleRequestCount = 256
	// Beyond maxLateLookupCount, a lookup of a lost partition does not wait, because its call holds credit that others need.
	maxLateLookupCount = 8
)

func (t *lookupTable) getHedgeDelay(class lookupClass) time.Duration {
	if class == longClass {
		return t.latencies[class].GetTimeout(minHedgeDelays[class], replicaTimeout/3)
	}
	return t.latencies[class].GetTimeout(max(minHedgeDelays[class], 2*t.forwardLatency), maxHedgeDelay)
}

// isPreferred reports whether p may get the first copy of a lookup.
func (t *lookupTable) isPreferred(p *peer) bool {
	return p.isPreferred(t.now, t.getHedgeDelay(checkClass))
}

// recordReply ends the silence of node. It returns nil if node stores nothing.
func (t *lookupTable) recordReply(node protocol.NodeID) *peer {
	p := t.topology.peers[node]
	if p != nil {
		p.RecordReply()
	}
	return p
}

// recordAnswer learns from the result of s. A long lookup can be late by its own cost, so it does not count against its replica.
func (t *lookupTable) recordAnswer(s *scan, from protocol.NodeID) {
	latency, isFromFirstPeer := t.now-s.sentAt, from == s.firstPeer.address.Node
	if isFromFirstPeer {
		t.latencies[s.class].RecordLatency(latency)
	}
	if s.class == checkClass {
		s.firstPeer.RecordLatency(latency)
	}
	if !isFromFirstPeer && s.class != longClass && s.hedges > 0 {
		s.firstPeer.RecordFailure(t.now, minAvoidDuration, maxAvoidDuration)
	}
}

// stampSentLookups starts the timeouts of the lookups that have just left.
func (t *lookupTable) stampSentLookups() {
	for t.sentCursor = max(t.sentCursor, t.scans.start); t.sentCursor < t.scans.getEnd(); t.sentCursor++ {
		if s := t.scans.getElement(t.sentCursor); s != nil {
			s.sentAt = t.now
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
	t.hedgeBudget.RecordRequests(idleRequestCount)
	for _, id := range t.deadlines.takeDue(g.now) {
		if s := t.scans.getElement(id); s != nil {
			g.checkLateLookup(s)
		}
	}
	for t.hedgeCursor = max(t.hedgeCursor, t.scans.start); t.hedgeCursor < t.sentCursor; t.hedgeCursor++ {
		if s := t.scans.getElement(t.hedgeCursor); s != nil {
			if g.now-s.sentAt < t.getHedgeDelay(checkClass) {
				break
			}
			s.resendAt = s.sentAt + t.getHedgeDelay(s.class)
			g.checkLateLookup(s)
		}
	}
}

// checkLateLookup fails or hedges the lookup of s if that is due, and schedules the next check.
// A lookup does not time out while it waits behind other lookups of the same call.
func (g *Gateway) checkLateLookup(s *scan) {
	t, owner := &g.lookups, s.owner.getOperation()
	timeoutAt := max(s.sentAt, owner.answeredAt) + replicaTimeout
	if owner.finished || g.stopIfEnded(s.owner) || g.now >= timeoutAt || t.mustShedLookup(s) {
		if !owner.finished {
			s.owner.failOperation(g, translate.NewLookupTimeoutError(s.request.Partition))
		}
		t.closeLookup(s)
		return
	}
	if g.now >= s.resendAt {
		delay := t.getHedgeDelay(s.class)
		s.resendAt = g.now + s.hedges.IncreaseDelay(delay, max(delay, maxHedgeDelay))
		if target := t.chooseHedgeTarget(s); target != nil && t.hedgeBudget.AdmitRetry() {
			t.env.Probe("gateway.lookup_hedged")
			t.sendLookupTo(s, target)
		}
	}
	t.deadlines.addID(s.request.ID, min(s.resendAt, timeoutAt))
}

// mustShedLookup reports whether the late lookup of s fails before its timeout. That of a shared read stands for many calls.
func (t *lookupTable) mustShedLookup(s *scan) bool {
	read, isRead := s.owner.(*readOperation)
	return (t.deadlines.idCount >= maxLateLookupCount || isRead && len(read.joinedReads) > 0) && t.isPartitionLost(s.request.Partition)
}

// isPartitionLost reports whether every replica of partition is marked down, and has left the lane's requests unanswered
// for replicaTimeout. The mark alone would also refuse reads during a short restart, or of replicas that are cut off only from the voters.
func (t *lookupTable) isPartitionLost(partition protocol.PartitionID) bool {
	return !slices.ContainsFunc(t.topology.replicas[partition], func(p *peer) bool { return !p.down || p.GetSilence(t.now) < replicaTimeout })
}

// chooseHedgeTarget returns nil while the replica of s answers, and no other is likely to be faster. The budget
// covers all partitions, so it alone would let hedges add half to the lookups of one saturated replica set.
func (t *lookupTable) chooseHedgeTarget(s *scan) *peer {
	replicas, age := t.topology.replicas[s.request.Partition], t.now-s.sentAt
	next := slices.Index(replicas, s.peer) + 1
	if age < maxHedgeDelay {
		isSilent := s.peer.GetSilence(t.now) >= t.getHedgeDelay(checkClass)
		for offset := range replicas {
			p := replicas[(next+offset)%len(replicas)]
			if p != s.peer && !p.down && t.now >= p.discardsUntil && (isSilent || p.GetLatency() < t.getHedgeDelay(s.class)) {
				return p
			}
		}
		if !isSilent {
			return nil
		}
	}
	// The lookup may be lost, and what the lane knows of the replicas may be outdated.
	return replicas[next%len(replicas)]
}
