package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// headResendInterval separates head requests while none is answered.
const headResendInterval = 40 * time.Millisecond

// headConsumer is an operation that needs a linearizable head.
type headConsumer interface {
	coordinator
	handleHead(g *Gateway, head uint64)
}

type headWaiter struct {
	consumer headConsumer
	// minimumID is the first request sent after the consumer arrived. An
	// earlier request could miss an append acknowledged before that arrival.
	minimumID uint64
}

// headQueue shares head requests between reads.
type headQueue struct {
	waiters            ring[headWaiter]
	sentID, answeredID uint64
	resendAt           time.Duration
	// restore is the state at the latest head.
	restore protocol.Restore
}

func (g *Gateway) requestHead(consumer headConsumer) {
	g.heads.waiters.pushBack(headWaiter{consumer: consumer, minimumID: g.heads.sentID + 1})
}

// flushHeads fails the waiters that timed out, and requests a head if mayRequest is set.
func (g *Gateway) flushHeads(mayRequest bool) {
	g.advanceRereads()
	h := &g.heads
	for h.waiters.length > 0 {
		consumer := h.waiters.getElement(h.waiters.start).consumer
		if g.now-consumer.getOperation().startedAt < replicaTimeout {
			break
		}
		h.waiters.popFront()
		if !consumer.getOperation().finished {
			consumer.failOperation(g, translate.NewSequencerUnavailableError())
		}
	}
	searching := g.leader.isLeaderSuspect() && (h.waiters.length > 0 || g.appends.length > 0 || g.session.lease != 0)
	isDue := g.now >= h.resendAt
	if h.waiters.length > 0 && mayRequest && (isDue || h.answeredID == h.sentID) || searching && isDue {
		g.sendHeadRequest(searching)
	}
}

func (g *Gateway) sendHeadRequest(toAllVoters bool) {
	g.heads.sentID++
	g.heads.resendAt = g.now + headResendInterval
	request := &protocol.HeadRequest{ID: g.heads.sentID}
	g.sendToLeader(request)
	if !toAllVoters {
		return
	}
	for _, voter := range g.topology.clusterMap.Voters {
		if voter.Node != g.leader.node {
			g.sendToSequencer(voter.Node, request)
		}
	}
}

func (g *Gateway) handleHeadReply(from protocol.NodeID, reply *protocol.HeadReply) {
	h := &g.heads
	if reply.ID <= h.answeredID || reply.ID > h.sentID {
		return
	}
	h.answeredID, h.restore = reply.ID, reply.Restore
	g.setLeader(from)
	g.head = max(g.head, reply.Head)
	for h.waiters.length > 0 {
		waiter := h.waiters.getElement(h.waiters.start)
		if waiter.minimumID > reply.ID {
			break
		}
		h.waiters.popFront()
		switch waiting := waiter.consumer.getOperation(); {
		case waiting.finished:
		case reply.Restore.IsInProgress() && !waiting.runsDuringRestore:
			waiter.consumer.failOperation(g, backend.NewRestoreInProgressError())
		default:
			waiter.consumer.handleHead(g, reply.Head)
		}
	}
}

// getLatestRestore returns the later of the states in the map and at the latest head.
func (g *Gateway) getLatestRestore() *protocol.Restore {
	if mapped := &g.topology.clusterMap.Restore; mapped.Version >= g.heads.restore.Version {
		return mapped
	}
	return &g.heads.restore
}
