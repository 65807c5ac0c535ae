package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file is a lane's link to the leader's lock table (package contention). The
// lane holds the claims of its chains (claims.go), the tentative states that they
// received (handoffs.go), and the appends and conflict replies that wait (waits.go).

// lockWaitTimeout bounds how long a lock delays an append, and the life of a retry claim.
// It exceeds dcb.LockYieldTimeout, so it expires only in a long queue or after a lost message.
const lockWaitTimeout = protocol.LockWaitTimeout

// shortLockInterval is about the time between two frames from a follower to the leader.
const shortLockInterval = 4 * time.Millisecond

// lockLink holds state that is valid for one lease and one leader.
type lockLink struct {
	generation  uint64
	unsent      []protocol.LockOperation
	unsentBytes int
	sentAt      time.Duration
	// maySendOften is the latest VerdictBatch.AcceptsFrequentFrames.
	maySendOften bool
	// lastID is that of the latest claim of any kind.
	lastID uint64

	claims       map[uint64]*lockClaim
	claimsByName map[claimName]*lockClaim
	// claimCounts counts the claims by token.
	claimCounts map[uint64]int
	// ungranted holds the claims that may be waiting for a grant, oldest first.
	ungranted []*lockClaim
	// openSets holds the claims that wait for the last request of their set. None of them has been released.
	openSets map[protocol.Writer][]*lockClaim

	handoffs map[uint64]*handoff
	// handoffQueue holds the same handoffs, oldest first.
	handoffQueue []*handoff

	retryClaims map[uint64]*retryClaim
	// delayedReplies has the claims whose replies may still be waiting, oldest first.
	delayedReplies []delayedReply
}

func newLockLink(firstID uint64) lockLink {
	return lockLink{
		lastID: firstID, claims: map[uint64]*lockClaim{}, claimsByName: map[claimName]*lockClaim{}, claimCounts: map[uint64]int{},
		openSets: map[protocol.Writer][]*lockClaim{}, handoffs: map[uint64]*handoff{}, retryClaims: map[uint64]*retryClaim{},
	}
}

// needsLease reports whether the leader holds or must receive a claim of this lane.
func (l *lockLink) needsLease() bool { return len(l.claims)+len(l.retryClaims) > 0 }

func (l *lockLink) takeID() uint64 {
	l.lastID++
	return l.lastID
}

func (g *Gateway) queueLockOperation(operation protocol.LockOperation) {
	if l := &g.locks; g.session.lease != 0 {
		if l.unsent, l.unsentBytes = append(l.unsent, operation), l.unsentBytes+operation.EstimateBytes(); l.unsentBytes >= protocol.MaxLockMessageBytes {
			g.sendLockOperations()
		}
	}
}

// flushLockOperations sends the operations that no commit batch has taken along. They
// get a frame of their own at most once per epoch, and at once in an idle lane. A leader
// with spare capacity or with relays allows more.
func (g *Gateway) flushLockOperations() {
	interval := g.epoch.duration
	if g.locks.maySendOften {
		interval = min(interval, shortLockInterval)
	}
	if dueAt := g.locks.sentAt + interval; g.now >= dueAt || !g.isAwaitingPeers() {
		g.sendLockOperations()
	} else if len(g.locks.unsent) > 0 {
		g.env.ScheduleFlush(dueAt)
	}
}

// sendLockOperations must precede every commit batch, because a release has to
// reach the leader before the attempt that it names.
func (g *Gateway) sendLockOperations() {
	l := &g.locks
	if len(l.unsent) > 0 && g.leader.node != "" {
		l.sentAt = g.now
		g.sendToSequencer(g.leader.node, &protocol.LockBatch{Lease: g.session.lease, Operations: l.unsent})
	}
	l.unsent, l.unsentBytes = nil, 0
}

// observeGeneration reports whether generation is that of the latest known leader.
func (g *Gateway) observeGeneration(generation uint64) bool {
	if previous := g.locks.generation; generation > previous {
		if g.locks.generation = generation; previous != 0 {
			g.resetLocks()
			g.session.sentAt = g.now - heartbeatInterval // The next commit batch ends the leader's wait for reclaims.
		}
	}
	return generation == g.locks.generation
}

// resetLocks follows a change of the lease or of the leader, after which the leader knows no claim of this lane.
func (g *Gateway) resetLocks() {
	g.locks.unsent, g.locks.unsentBytes = nil, 0
	for _, c := range listByID(g.locks.claims) {
		g.resetClaim(c)
	}
	for _, h := range g.locks.handoffQueue {
		g.decideHandoff(h, 0)
	}
	for _, c := range listByID(g.locks.retryClaims) {
		g.finishRetryClaim(c, false)
	}
	g.visitAppends(func(a *appendOperation) {
		g.reclaimReleases(a)
		g.endWait(a)
	})
}

// listByID returns the values of byID in an order that a simulation can repeat.
func listByID[Value any](byID map[uint64]Value) []Value {
	values := make([]Value, 0, len(byID))
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		values = append(values, byID[id])
	}
	return values
}

func (g *Gateway) handleLockNotices(message *protocol.LockNotices) {
	if g.session.lease == 0 || message.Lease != g.session.lease || !g.observeGeneration(message.Generation) {
		return
	}
	for index := range message.Notices {
		switch notice := &message.Notices[index]; notice.Kind {
		case protocol.NoticeGranted, protocol.NoticeHandedOff, protocol.NoticeYield:
			g.handleClaimNotice(notice)
		case protocol.NoticeHandoffDecided:
			g.handleHandoffNotice(notice)
		case protocol.NoticeRetryGranted:
			if c := g.locks.retryClaims[notice.ID]; c != nil {
				g.handleRetryGrant(c, notice.IsContended)
			}
		case protocol.NoticeRetryQueued:
			if c := g.locks.retryClaims[notice.ID]; c != nil {
				c.item.isLocked, c.item.hasSeveralWriters = true, true
			}
		case protocol.NoticeResubmit:
			g.handleResubmitNotice(notice.ID)
		}
	}
}

// sweepLocks applies the timeouts that stand in for lost messages.
func (g *Gateway) sweepLocks() {
	g.sweepClaims()
	g.sweepHandoffs()
	for _, c := range listByID(g.locks.retryClaims) {
		if g.now-c.requestedAt >= lockWaitTimeout {
			g.finishRetryClaim(c, len(c.item.retryClaims) > 1)
		} else if c.isUrgent(g.now) {
			c.sendEarlyReply()
		}
	}
}
