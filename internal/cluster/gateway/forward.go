package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file reduces the bytes that a busy lane sends. It sends records to one
// node of each replica set, which forwards them to the others. Each replica
// still has its own batch ID and replies directly, so quorums are counted as usual.

const (
	defaultForwardingBytesPerSecond = 30_000_000
	// defaultForwardingNodeCount is more than two replica sets.
	defaultForwardingNodeCount = 7
	// The prepare rate is measured over rateInterval. Forwarding ends when it
	// has been below half of the threshold for forwardingHoldDuration.
	rateInterval           = 100 * time.Millisecond
	forwardingHoldDuration = time.Second
	// A forwarded batch is resent directly after forwardLatencyFactor times the
	// smoothed latency. maxForwardTimeout bounds the pause that a lost forwarder causes.
	forwardLatencyFactor = 3
	minForwardTimeout    = 25 * time.Millisecond
	maxForwardTimeout    = 50 * time.Millisecond
	// forwardLatencySmoothing is the inverse weight of a sample in forwardingState.latency.
	forwardLatencySmoothing = 16
)

// forwardingState decides whether a lane forwards, and tracks what it forwarded.
type forwardingState struct {
	// byteCount is the record bytes addressed to other nodes since measuredAt.
	byteCount   int
	measuredAt  time.Duration
	activeUntil time.Duration
	// latency is the smoothed time from a send to the reply to a forwarded copy.
	latency time.Duration
	// pending holds the sets that the next Flush sends a batch to.
	pending []*replicaSet
	// outstanding holds the forwarded batches of at most the last maxForwardTimeout.
	outstanding []forwardedBatch
}

// replicaSet is the peers of the partitions that have the same replicas.
type replicaSet struct {
	peers []*peer
	// partition is one of those partitions.
	partition protocol.PartitionID
	// batches holds one open batch per peer, or is nil. All hold appends and records.
	batches []*prepareBatch
	appends []*appendOperation
	records []protocol.PreparedRecord
}

// forwardedBatch holds what a direct resend needs.
type forwardedBatch struct {
	forwarder *peer
	// copies are the batches that forwarder was asked to deliver. There is at least one.
	copies  []*prepareBatch
	records []protocol.PreparedRecord
}

// groupReplicaSets returns the set of each partition, given its peers sorted by rank.
func groupReplicaSets(replicas [][]*peer) []*replicaSet {
	sets := make([]*replicaSet, len(replicas))
	for index, peers := range replicas {
		first := slices.IndexFunc(replicas, func(other []*peer) bool { return slices.Equal(other, peers) })
		if first == index {
			sets[first] = &replicaSet{peers: peers, partition: protocol.PartitionID(index)}
		}
		sets[index] = sets[first]
	}
	return sets
}

func (g *Gateway) isForwarding() bool {
	return g.now < g.forwarding.activeUntil && len(g.topology.peers) >= g.config.ForwardingNodeCount
}

// measurePrepareRate starts or extends forwarding if the rate is high.
func (g *Gateway) measurePrepareRate() {
	f := &g.forwarding
	elapsed := g.now - f.measuredAt
	if elapsed < rateInterval {
		return
	}
	threshold := float64(g.config.ForwardingBytesPerSecond) * elapsed.Seconds()
	if g.isForwarding() {
		threshold /= 2
	}
	if float64(f.byteCount) >= threshold {
		f.activeUntil = g.now + forwardingHoldDuration
	}
	f.byteCount, f.measuredAt = 0, g.now
}

// addToReplicaSet adds the record of a to the open batches of the set of partition.
func (g *Gateway) addToReplicaSet(partition protocol.PartitionID, a *appendOperation) {
	if g.topology.sets == nil {
		g.topology.sets = groupReplicaSets(g.topology.replicas)
	}
	set := g.topology.sets[partition]
	switch {
	case set.batches == nil:
		g.forwarding.pending = append(g.forwarding.pending, set)
	case set.appends[len(set.appends)-1] == a:
		return
	case set.batches[0].byteCount >= maxPrepareBatchBytes:
		g.sendToReplicaSet(set)
	}
	if set.batches == nil {
		set.batches = make([]*prepareBatch, len(set.peers))
		for index, p := range set.peers {
			set.batches[index] = g.newPrepareBatch(p)
		}
	}
	set.appends, set.records = append(set.appends, a), append(set.records, g.getPreparedRecord(a))
	for _, batch := range set.batches {
		g.addDelivery(a, batch, true)
	}
}

// canForward reports whether p is another node that is responsive, and that
// recently acknowledged a batch as a current replica of partition.
func (g *Gateway) canForward(p *peer, partition protocol.PartitionID) bool {
	return !p.isLocal() && g.isPreferred(p) && g.now >= p.noForwardingUntil && g.now-p.answeredAt < avoidDuration &&
		p.lastReply != nil && p.lastReply.Incarnation == p.incarnation && p.lastReply.Ready.Contains(partition)
}

// sendToReplicaSet sends the open batches of set, directly if no peer can forward.
// Choosing by rank spreads the lanes over the peers, and shares frames with lookups.
func (g *Gateway) sendToReplicaSet(set *replicaSet) {
	batches, appends, records := set.batches, takeElements(&set.appends), takeElements(&set.records)
	if set.batches = nil; batches[0].waiterCount == 0 {
		return
	}
	forwarderIndex := slices.IndexFunc(set.peers, func(p *peer) bool { return g.canForward(p, set.partition) })
	var copies []*prepareBatch
	for index, batch := range batches {
		batch.appends, g.prepares.batches[batch.id] = appends, batch
		if forwarderIndex < 0 || batch.peer.isLocal() {
			g.sendRecords(batch, records, nil)
		} else if index != forwarderIndex {
			copies = append(copies, batch)
		}
	}
	if forwarderIndex >= 0 {
		g.sendToForwarder(batches[forwarderIndex], copies, records)
	}
}

// sendToForwarder sends batch, and asks its peer to deliver copies.
func (g *Gateway) sendToForwarder(batch *prepareBatch, copies []*prepareBatch, records []protocol.PreparedRecord) {
	targets := make([]protocol.ForwardTarget, len(copies))
	for index, target := range copies {
		targets[index] = protocol.ForwardTarget{Node: target.peer.address.Node, ID: target.id}
		target.isForwarded, target.forwardedAt = true, g.now
		// A silent target stays silent, but a lost forwarder must not make its targets appear so.
		target.peer.requestedAt = g.now
	}
	g.sendRecords(batch, records, targets)
	if len(copies) > 0 {
		g.env.Probe("gateway.prepare_forwarded")
		g.forwarding.outstanding = append(g.forwarding.outstanding, forwardedBatch{batch.peer, copies, records})
	}
}

func (g *Gateway) flushForwarding() {
	f := &g.forwarding
	g.measurePrepareRate()
	timeout := min(max(forwardLatencyFactor*f.latency, minForwardTimeout), maxForwardTimeout)
	f.outstanding = slices.DeleteFunc(f.outstanding, func(sent forwardedBatch) bool {
		// One timeout also ends the wait for the later batches of the same forwarder.
		isDue := g.now-sent.copies[0].forwardedAt >= timeout || g.now < sent.forwarder.noForwardingUntil
		if isDue {
			g.resendDirectly(sent)
		}
		return isDue
	})
	for _, set := range f.pending {
		g.sendToReplicaSet(set)
	}
	f.pending = f.pending[:0]
}

// resendDirectly sends the unanswered copies of sent that a quorum still needs.
func (g *Gateway) resendDirectly(sent forwardedBatch) {
	for _, batch := range sent.copies {
		if slices.ContainsFunc(batch.appends, func(a *appendOperation) bool { return g.needsAcknowledgment(a, batch.peer) }) {
			g.env.Probe("gateway.forward_timeout")
			sent.forwarder.noForwardingUntil = g.now + avoidDuration
			g.sendRecords(batch, sent.records, nil)
		}
	}
}

// needsAcknowledgment reports whether a lacks the quorum of a participant that p hosts.
func (g *Gateway) needsAcknowledgment(a *appendOperation, p *peer) bool {
	if a.finished || a.commitBatch != nil {
		return false
	}
	for index, partition := range a.participants {
		if slices.Contains(g.topology.replicas[partition], p) && !g.hasQuorum(a, index) {
			return true
		}
	}
	return false
}
