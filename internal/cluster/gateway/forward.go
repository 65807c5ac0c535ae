package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file reduces the bytes that a busy lane sends. If an epoch has the same
// large batch for several nodes, one of them forwards it to the others. Each replica
// still has its own batch ID and replies directly, so quorums are counted as usual.

const (
	// defaultMinForwardedBytes is the size from which the copies of a batch cost the
	// gateway more than the additional frames cost the storage nodes.
	defaultMinForwardedBytes = 64 << 10
	// forwardTimeout bounds the pause that a lost forwarder causes.
	forwardTimeout = 50 * time.Millisecond
)

// forwardedBatch holds what a direct resend needs.
type forwardedBatch struct {
	sentAt    time.Duration
	forwarder *peer
	// copies are the batches that forwarder was asked to deliver. There is at least one.
	copies  []*prepareBatch
	records []protocol.PreparedRecord
}

// forwardBatches sends the open batches that can be forwarded. A node that
// stores forwards nothing, because that would only move the work between equals.
func (g *Gateway) forwardBatches() {
	if g.topology.peers[g.env.Address().Node] != nil {
		return
	}
	for _, p := range g.topology.pending {
		if p.prepare == nil || p.prepare.byteCount < g.config.MinForwardedBytes {
			continue
		}
		var group []*peer
		for _, other := range g.topology.pending {
			if other == p || hasEqualBatch(p, other) {
				group = append(group, other)
			}
		}
		slices.SortFunc(group, comparePeers)
		if index := slices.IndexFunc(group, g.canForward); index >= 0 && len(group) > 1 {
			g.sendToForwarder(group[index], slices.Delete(slices.Clone(group), index, index+1))
		}
	}
}

func hasEqualBatch(p, other *peer) bool {
	return other.prepare != nil && other.prepare.byteCount == p.prepare.byteCount && other.prepare.lease == p.prepare.lease &&
		slices.EqualFunc(p.records, other.records, func(a, b protocol.PreparedRecord) bool {
			return a.Sequence == b.Sequence && a.Record.GetKind() == b.Record.GetKind()
		})
}

// canForward reports whether p is responsive and recently stored a batch.
func (g *Gateway) canForward(p *peer) bool {
	return g.isPreferred(p) && g.now >= p.noForwardingUntil && g.now-p.answeredAt < avoidDuration
}

// sendToForwarder sends the open batch of forwarder, and asks it to deliver those of targets.
func (g *Gateway) sendToForwarder(forwarder *peer, targets []*peer) {
	g.env.Probe("gateway.prepare_forwarded")
	sent := forwardedBatch{sentAt: g.now, forwarder: forwarder}
	var forwardTo []protocol.ForwardTarget
	for _, target := range targets {
		batch := g.closePrepareBatch(target)
		clearElements(&target.records)
		// An unresponsive target stays so, but a lost forwarder must not make its targets appear so.
		target.requestedAt = g.now
		sent.copies, forwardTo = append(sent.copies, batch), append(forwardTo, protocol.ForwardTarget{Node: target.address.Node, ID: batch.id})
	}
	sent.records = takeElements(&forwarder.records)
	g.sendRecords(g.closePrepareBatch(forwarder), sent.records, forwardTo)
	g.forwarded = append(g.forwarded, sent)
}

// resendForwarded sends the late copies that a quorum still needs, directly.
func (g *Gateway) resendForwarded() {
	g.forwarded = slices.DeleteFunc(g.forwarded, func(sent forwardedBatch) bool {
		// One timeout also ends the wait for the later batches of the same forwarder.
		if g.now-sent.sentAt < forwardTimeout && g.now >= sent.forwarder.noForwardingUntil {
			return false
		}
		for _, batch := range sent.copies {
			if slices.ContainsFunc(batch.appends, func(a *appendOperation) bool { return g.needsAcknowledgment(a, batch.peer) }) {
				g.env.Probe("gateway.forward_timeout")
				sent.forwarder.noForwardingUntil = g.now + avoidDuration
				g.sendRecords(batch, sent.records, nil)
			}
		}
		return true
	})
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
