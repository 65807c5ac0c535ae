package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

// This file sends a request that any replica of a set can answer, and repeats it on another
// once it is late for its class. One request carries all checks of an epoch for its set. See journal/hedging.md.

// lookupClass groups lookups with similar latencies.
type lookupClass uint8

const (
	// checkClass needs only what a replica has applied.
	checkClass lookupClass = iota
	// readClass may wait for the feed, or for the disk.
	readClass
	// longClass has large replies or many names, whose cost a hedge doubles.
	longClass
	lookupClassCount
)

var (
	minHedgeDelays = [lookupClassCount]time.Duration{15 * time.Millisecond, 30 * time.Millisecond, 250 * time.Millisecond}
	maxHedgeDelays = [lookupClassCount]time.Duration{400 * time.Millisecond, 400 * time.Millisecond, replicaTimeout / 3}
)

const (
	// A peer that loses to a hedge is avoided for minAvoidDuration, and for up to maxAvoidDuration if that recurs.
	minAvoidDuration = 50 * time.Millisecond
	maxAvoidDuration = 800 * time.Millisecond
	// avoidDuration is how long a peer that is catching up, or is silent and gets no requests, is not preferred.
	avoidDuration = 250 * time.Millisecond
	// idleRequestCount is credited to the hedge budget at each pass, so that a lane without new lookups still hedges.
	idleRequestCount = 256
	// Beyond maxLateLookups, a lookup of a lost set does not wait, because its call holds credit that others need.
	maxLateLookups = 8
	// The lookups of a query with more than maxShortNames tags and types are in longClass. Their own work can make them late on every replica.
	maxShortNames = 128
	// quorumHedgeDelay is how long the replica with the checks of an epoch may be behind a quorum of the others.
	quorumHedgeDelay = 3 * time.Millisecond
)

// errMapChanged fails a lookup whose partitions may have moved. Its owner starts again.
var errMapChanged = dcb.Errorf(dcb.CodeUnavailable, "the replicas of a partition changed during the call")

// lookupOwner has the calls that wait for a lookup.
type lookupOwner interface{ countCalls() int }

// lookup is one request with its copies. The first answer is used.
type lookup struct {
	// request is a *protocol.EpochRequest without a block, or a *protocol.EventRequest. Its ID is id.
	request protocol.Message
	id      uint64
	// carrierID, unless 0, is the request with a block that has carried the first copy.
	carrierID uint64
	set       *replicaSet
	class     lookupClass
	// done gets a reply of the type that answers request, or an error. It is nil once it has run.
	done func(reply protocol.Message, err *dcb.Error)

	// owner is optional.
	owner lookupOwner
	// affinity, unless 0, makes all lanes prefer the same replica.
	affinity uint64

	layoutVersion uint64
	// peer has received the latest copy.
	firstPeer, peer  *peer
	sendCount        int
	hedges           peerhealth.Backoff
	sentAt, resendAt time.Duration
	// isRefused is set if peer has refused the latest copy, so that only another copy can get an answer.
	isRefused bool
}

// plannedHedge is a copy of lookup that peer gets at dueAt, unless the first has been answered.
type plannedHedge struct {
	lookup *lookup
	peer   *peer
	dueAt  time.Duration
}

// lookupTable tracks the outstanding lookups.
type lookupTable struct {
	*laneContext
	// lastID is that of the latest request to a storage node.
	lastID uint64
	byID   map[uint64]*lookup
	// open has the lookups in the order of their start, and may include answered ones. unsent waits for the next epoch.
	open, unsent []*lookup
	openCount    int
	planned      []plannedHedge
	// lateCount counts the open lookups that were late at hedgedAt.
	lateCount   int
	hedgedAt    time.Duration
	hedgeBudget peerhealth.RetryBudget
	latencies   [lookupClassCount]peerhealth.Latency
}

func (t *lookupTable) takeID() uint64 {
	t.lastID++
	return t.lastID
}

func (t *lookupTable) getHedgeDelay(class lookupClass) time.Duration {
	return t.latencies[class].GetTimeout(minHedgeDelays[class], maxHedgeDelays[class])
}

// getLateEpochDelay returns the time after which an epoch probably waits for a stalled replica.
func (t *lookupTable) getLateEpochDelay() time.Duration {
	return max(minHedgeDelays[checkClass], 2*t.latencies[checkClass].GetLatency())
}

// queueLookup starts l with the next epoch. Its set belongs to the topology with l.layoutVersion.
func (t *lookupTable) queueLookup(l *lookup) { t.unsent = append(t.unsent, l) }

// isPreferred reports whether p may get the first copy of a lookup.
func (t *lookupTable) isPreferred(p *peer) bool {
	return !p.isDown && !p.IsAvoided(t.now) && (p.GetSilence(t.now) < t.getHedgeDelay(checkClass) || t.now-p.requestedAt >= avoidDuration)
}

// choosePeer returns the replica of set that is likely to answer first.
func (t *lookupTable) choosePeer(set *replicaSet) *peer {
	if t.usesRouters() {
		return t.chooseRouter(set.peers)
	}
	index := slices.IndexFunc(set.peers, t.isPreferred)
	if index < 0 {
		index = max(0, slices.IndexFunc(set.peers, func(p *peer) bool { return !p.isDown }))
	}
	return set.peers[index]
}

// openLookup chooses l.peer, to which the caller sends the first copy.
func (t *lookupTable) openLookup(l *lookup) {
	t.hedgeBudget.RecordRequests(1)
	l.firstPeer = t.choosePeer(l.set)
	for _, p := range l.set.peers {
		if l.affinity != 0 && t.isPreferred(p) && l.comparePeers(p, l.firstPeer, t.now) < 0 {
			l.firstPeer = p
		}
	}
	l.peer, l.sendCount = l.firstPeer, 1
	l.sentAt, l.resendAt = t.now, t.now+t.getHedgeDelay(l.class)
	t.byID[l.id], t.open = l, append(t.open, l)
	t.openCount++
}

// comparePeers orders the replicas for a lookup with affinity, best first. It uses no measurement of this lane, so all lanes agree.
func (l *lookup) comparePeers(a, b *peer, now time.Duration) int {
	return cmp.Or(cmp.Compare(a.getStallLevel(now), b.getStallLevel(now)), cmp.Compare(l.weighPeer(b), l.weighPeer(a)))
}

// weighPeer is the weight of rendezvous hashing. The set counts, so that a node of several is not chosen for all.
func (l *lookup) weighPeer(p *peer) uint64 {
	return (xxhash.Sum64String(string(p.address.Node)) ^ l.affinity + uint64(l.set.index)) * 0x9e3779b97f4a7c15
}

// attachLookup records that the request with carrierID is the first copy of l.
func (t *lookupTable) attachLookup(l *lookup, carrierID uint64) {
	l.carrierID, t.byID[carrierID] = carrierID, l
}

func (t *lookupTable) sendCopy(l *lookup, p *peer) {
	l.peer, l.isRefused = p, false
	l.sendCount++
	p.recordRequest(t.now)
	t.env.Send(p.address, l.request)
}

func (t *lookupTable) closeLookup(l *lookup, reply protocol.Message, err *dcb.Error) {
	delete(t.byID, l.id)
	delete(t.byID, l.carrierID)
	t.openCount--
	done := l.done
	l.done, l.request = nil, nil
	done(reply, err)
}

func (t *lookupTable) handleReply(from protocol.NodeID, id uint64, reply protocol.Message, isUnavailable bool) {
	l := t.byID[id]
	if l == nil {
		return
	}
	if isUnavailable || t.topology.clusterMap.IsInEarlierHistory(from) {
		if l.layoutVersion != t.topology.layoutVersion {
			t.closeLookup(l, nil, errMapChanged)
		} else if from == l.peer.address.Node && l.sendCount < len(l.set.peers) {
			l.peer.RecordFailure(t.now, minAvoidDuration, maxAvoidDuration)
			t.sendCopy(l, t.chooseNextPeer(l))
		} else if from == l.peer.address.Node {
			l.isRefused = true
		}
		return
	}
	// A large reply can be late by its own cost, so it counts against neither its replica nor a class of small ones.
	events, isRead := reply.(*protocol.EventReply)
	isLarge := l.class == longClass || isRead && len(events.Events) >= minBulkPageEvents
	if l.class == checkClass {
		l.firstPeer.RecordLatency(t.now - l.sentAt)
	}
	if from != l.firstPeer.address.Node && !isLarge && l.hedges > 0 {
		l.firstPeer.RecordFailure(t.now, minAvoidDuration, maxAvoidDuration)
	} else if from == l.firstPeer.address.Node && isLarge == (l.class == longClass) {
		t.latencies[l.class].RecordLatency(t.now - l.sentAt)
	}
	t.closeLookup(l, reply, nil)
}

// chooseNextPeer rotates through the replicas, and skips those that are down unless all others are.
func (t *lookupTable) chooseNextPeer(l *lookup) *peer {
	peers := l.set.peers
	current := slices.Index(peers, l.peer)
	for offset := 1; offset < len(peers); offset++ {
		if p := peers[(current+offset)%len(peers)]; !p.isDown {
			return p
		}
	}
	return peers[(current+1)%len(peers)]
}

// planHedge repeats the checks l on p, which has completed their set's quorum and so is known to run.
// Checks that are slow on all replicas raise the usual latency, and are not repeated.
func (t *lookupTable) planHedge(l *lookup, p *peer) {
	t.planned = append(t.planned, plannedHedge{l, p, max(t.now+quorumHedgeDelay, l.sentAt+t.latencies[checkClass].GetLatency()*3/2)})
}

func (t *lookupTable) sendPlannedHedges() {
	t.planned = slices.DeleteFunc(t.planned, func(hedge plannedHedge) (hasEnded bool) {
		switch l := hedge.lookup; {
		case l.done == nil || l.sendCount > 1:
		case t.now < hedge.dueAt:
			t.env.ScheduleFlush(hedge.dueAt)
			return false
		default:
			t.env.Probe("gateway.lookup_hedged")
			t.sendCopy(l, hedge.peer)
			l.resendAt = t.now + t.getHedgeDelay(checkClass)
		}
		return true
	})
}

// hedgeLookups repeats the late lookups, and fails those that timed out.
func (t *lookupTable) hedgeLookups() {
	if t.sendPlannedHedges(); t.now-t.hedgedAt < machine.TickInterval/2 {
		return
	}
	t.hedgedAt, t.lateCount = t.now, 0
	t.hedgeBudget.RecordRequests(idleRequestCount)
	for _, l := range t.open {
		if l.done != nil && t.now >= l.resendAt {
			t.checkLateLookup(l)
		}
		if l.done != nil && l.hedges > 0 {
			t.lateCount++
		}
	}
	t.open = slices.DeleteFunc(t.open, func(l *lookup) bool { return l.done == nil })
}

// isLost reports whether every replica of set is marked down, and has left the lane's requests unanswered for replicaTimeout.
// The mark alone would also refuse reads during a short restart, or of replicas that are cut off only from the voters.
func (t *lookupTable) isLost(set *replicaSet) bool {
	return !slices.ContainsFunc(set.peers, func(p *peer) bool { return !p.isDown || p.GetSilence(t.now) < replicaTimeout })
}

func (t *lookupTable) checkLateLookup(l *lookup) {
	age, delay := t.now-l.sentAt, t.getHedgeDelay(l.class)
	callCount := 1
	if l.owner != nil {
		callCount = l.owner.countCalls()
	}
	switch {
	case age >= replicaTimeout || callCount == 0 || (t.lateCount >= maxLateLookups || callCount > 1) && t.isLost(l.set):
		t.closeLookup(l, nil, newLookupTimeoutError(l.set))
	case l.layoutVersion != t.topology.layoutVersion && age >= maxHedgeDelays[l.class]:
		t.closeLookup(l, nil, errMapChanged)
	default:
		l.resendAt = min(t.now+l.hedges.IncreaseDelay(delay, maxHedgeDelays[l.class]), l.sentAt+replicaTimeout)
		// While the replica answers other requests and the next is no faster, a copy would only add to the load of a saturated set.
		next := t.chooseNextPeer(l)
		isUseful := l.peer.GetSilence(t.now) >= t.getHedgeDelay(checkClass) || next.GetLatency() < delay
		if l.class == longClass {
			// A peer's latency is that of checks, which do not wait in its queue of long reads.
			isUseful = l.peer.GetSilence(t.now) >= minHedgeDelays[longClass]
		}
		// The copy after a refusal duplicates no work, so it needs no budget.
		if l.isRefused || (isUseful || age >= maxHedgeDelays[l.class]) && t.hedgeBudget.AdmitRetry() {
			t.env.Probe("gateway.lookup_hedged")
			t.sendCopy(l, next)
		}
	}
}
