package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// sessionResendDelay separates resends of a lease request or commit batches.
	sessionResendDelay = 200 * time.Millisecond
	// leaseIdleTimeout is how long a lane renews an unused lease. An idle lane
	// sends nothing, so the leader's load follows the request rate.
	leaseIdleTimeout = 30 * time.Second
)

// session is a lane's lease and its outstanding commit batches.
type session struct {
	// lease is 0 while the lane has none; nonce is not 0 while it asks for one.
	lease protocol.LeaseID
	nonce uint64
	// serialOffset maps serial numbers to this lease's sequences.
	serialOffset uint64
	// batches holds the unanswered batches by number. Those from unsentNumber
	// on have not been sent.
	batches      ring[*commitBatch]
	unsentNumber uint64
	// retryBarrier is the first batch opened after a chain member was last retried
	// for a reason of its own. Members in earlier batches may be retried because of it.
	retryBarrier uint64

	usedAt, sentAt, resendAt time.Duration
}

func (s *session) getSequence(serial uint64) uint64 { return serial - s.serialOffset }

// flushSession maintains the lease, and sends commit batches if mayCommit is set.
func (g *Gateway) flushSession(mayCommit bool) {
	s := &g.session
	switch {
	case s.lease == 0:
		g.requestLease()
	case g.appends.length == 0 && !g.locks.needsLease() && g.now-s.usedAt >= leaseIdleTimeout:
		*s = session{}
	case mayCommit:
		g.sendCommitBatches()
		if g.now-s.sentAt >= heartbeatInterval {
			g.sendCommitBatch(&commitBatch{mapVersion: g.topology.clusterMap.Version})
		}
		fallthrough
	default:
		g.flushLockOperations()
	}
}

func (g *Gateway) requestLease() {
	s := &g.session
	if g.appends.length == 0 && !g.locks.needsLease() || s.nonce != 0 && g.now < s.resendAt {
		return
	}
	if s.nonce == 0 {
		s.nonce = g.env.Random().Uint64() | 1
	}
	s.resendAt = g.now + sessionResendDelay
	g.sendToLeader(&protocol.LeaseRequest{Nonce: s.nonce})
}

func (g *Gateway) handleLeaseGrant(from protocol.NodeID, grant *protocol.LeaseGrant) {
	if g.session.nonce == 0 || grant.Nonce != g.session.nonce {
		return
	}
	g.setLeader(from)
	g.head = max(g.head, grant.Head)
	g.RecordLease(grant.Lease, g.topology.clusterMap)
	g.session = session{
		lease: grant.Lease, serialOffset: g.appends.start - 1,
		batches: ring[*commitBatch]{start: 1}, unsentNumber: 1, usedAt: g.now, sentAt: g.now,
	}
	g.visitAppends(g.scheduleAppend)
	g.resetLocks()
}

// handleLeaseExpired restarts every unfinished append under the next lease. No
// attempt of the expired lease can commit any more, so the idempotency key
// tells whether an unanswered one did.
func (g *Gateway) handleLeaseExpired(expired *protocol.LeaseExpired) {
	if g.session.lease == 0 || expired.Lease != g.session.lease {
		return
	}
	g.env.Probe("gateway.lease_expired")
	g.visitAppends(func(a *appendOperation) {
		g.prepares.leavePrepareBatches(a)
		if a.commitBatch != nil {
			a.isUncertain = true
			g.recheckAppend(a)
		}
	})
	g.session = session{}
}

// recheckAppend takes back the commit request of a and repeats outdated checks.
func (g *Gateway) recheckAppend(a *appendOperation) {
	g.leaveCommitBatch(a)
	g.sendReleases(a)
	g.startChecks(a)
}

// visitAppends calls visit with each unfinished append, oldest first.
func (g *Gateway) visitAppends(visit func(*appendOperation)) {
	for serial := g.appends.start; serial < g.appends.getEnd(); serial++ {
		if a := g.appends.getElement(serial); a != nil {
			visit(a)
		}
	}
}
