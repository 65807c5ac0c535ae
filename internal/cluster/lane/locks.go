package lane

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file is a lane's link to the leader's lock table (package contention). The lane holds the claims of its
// chains (claims.go), the tentative states that they received (handoffs.go), and the attempts that wait for a lock.

// shortLockInterval is about the time between two frames from a follower to the leader.
const shortLockInterval = 4 * time.Millisecond

// lockTable holds state that is valid for one lease and one leader.
type lockTable struct {
	*laneContext
	leader   *leaderLink
	chains   *chainTable
	preparer *preparer

	// generation is that of the latest known leader.
	generation  uint64
	unsent      []protocol.LockOperation
	unsentBytes int
	sentAt      time.Duration
	// maySendOften is the latest VerdictBatch.AcceptsFrequentFrames.
	maySendOften bool
	// lastID is that of the latest claim of any kind.
	lastID uint64
	// resetCount counts the calls of resetLocks.
	resetCount uint32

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
	// waiting has the members that got VerdictWait. It may include some whose wait has ended.
	waiting []*member
}

func (l *lockTable) initializeTables(firstID uint64) {
	l.lastID, l.claims, l.claimsByName, l.claimCounts = firstID, map[uint64]*lockClaim{}, map[claimName]*lockClaim{}, map[uint64]int{}
	l.openSets, l.handoffs = map[protocol.Writer][]*lockClaim{}, map[uint64]*handoff{}
}

// needsLease reports whether the leader holds or must receive a claim of this lane.
func (l *lockTable) needsLease() bool { return len(l.claims)+len(l.contended.retryClaims) > 0 }

func (l *lockTable) takeClaimID() uint64 {
	l.lastID++
	return l.lastID
}

func (l *lockTable) queueOperation(operation protocol.LockOperation) {
	if l.preparer.lease != 0 {
		if l.unsent, l.unsentBytes = append(l.unsent, operation), l.unsentBytes+operation.EstimateBytes(); l.unsentBytes >= protocol.MaxLockMessageBytes {
			l.sendOperations()
		}
	}
}

// flushOperations sends the operations that no commit batch has taken along. They get a frame of their own
// at most once per epoch, and at once in an idle lane. A leader with spare capacity allows more.
func (l *lockTable) flushOperations(isIdle bool) {
	interval := l.preparer.interval
	if l.maySendOften {
		interval = min(interval, shortLockInterval)
	}
	if dueAt := l.sentAt + interval; l.now >= dueAt || isIdle {
		l.sendOperations()
	} else if len(l.unsent) > 0 {
		l.env.ScheduleFlush(dueAt)
	}
}

// sendOperations must precede every commit batch, because a release has to reach the leader before the attempt that it names.
func (l *lockTable) sendOperations() {
	if len(l.unsent) > 0 && l.leader.node != "" {
		l.sentAt = l.now
		l.leader.sendToVoter(l.leader.node, &protocol.LockBatch{Lease: l.preparer.lease, Operations: l.unsent})
	}
	l.unsent, l.unsentBytes = nil, 0
}

// observeGeneration reports whether generation is that of the latest known leader.
func (l *lockTable) observeGeneration(generation uint64) bool {
	if previous := l.generation; generation > previous {
		if l.generation = generation; previous != 0 {
			l.resetLocks()
		}
	}
	return generation == l.generation
}

// resetLocks follows a change of the lease or of the leader, after which the leader knows no claim of this lane.
func (l *lockTable) resetLocks() {
	l.unsent, l.unsentBytes = nil, 0
	l.resetCount++
	l.contended.resetRetryClaims()
	for _, c := range listByID(l.claims) {
		l.resetClaim(c)
	}
	for _, h := range l.handoffQueue {
		l.decideHandoff(h, 0)
	}
	l.preparer.visitMembers(func(m *member) {
		l.reclaimReleases(m)
		l.endWait(m)
	})
}

// listByID returns the values of byID in an order that a simulation can repeat.
func listByID[Value any](byID map[uint64]Value) (values []Value) {
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		values = append(values, byID[id])
	}
	return values
}

func (l *lockTable) handleNotices(message *protocol.LockNotices) {
	if l.preparer.lease == 0 || message.Lease != l.preparer.lease || !l.observeGeneration(message.Generation) {
		return
	}
	for index := range message.Notices {
		switch notice := &message.Notices[index]; notice.Kind {
		case protocol.NoticeGranted, protocol.NoticeHandedOff, protocol.NoticeYield:
			l.handleClaimNotice(notice)
		case protocol.NoticeHandoffDecided:
			l.handleHandoffNotice(notice)
		case protocol.NoticeResubmit:
			if a, isLive := l.preparer.findAttempt(notice.ID); isLive {
				m := a.ensureMember()
				m.mayResubmit = !m.isWaiting
				l.endWait(m)
			}
		case protocol.NoticeRetryGranted, protocol.NoticeRetryQueued:
			l.contended.handleRetryNotice(notice)
		}
	}
}

// startWait takes a VerdictWait of the leader with generation. Its notice does not wait for the log, and so can come first.
func (l *lockTable) startWait(m *member, generation uint64) {
	r := m.row
	if r.commit.WaitCount, r.commit.IsOutOfTurn = r.commit.WaitCount+1, false; r.contender != nil && l.contended.recordWait(r.contender) {
		m.mayResubmit = true
	}
	if m.isWaiting, m.mayResubmit = !m.mayResubmit && generation == l.generation, false; m.isWaiting {
		l.waiting = append(l.waiting, m)
	}
}

func (l *lockTable) endWait(m *member) {
	if m.isWaiting {
		m.isWaiting = false
		l.chains.wakeMember(m)
	}
}

// startAttempt makes the row of m the attempt a, which has sequence. The locks that drain for an earlier attempt now do so for a.
func (l *lockTable) startAttempt(m *member, a attempt, sequence uint64) {
	commit := &m.row.commit
	previous := commit.Sequence
	if m.attempt, commit.Sequence = a, sequence; commit.EndsHold && m.resetCount == l.resetCount {
		l.env.Probe("gateway.handoff_moved")
		l.queueOperation(protocol.LockOperation{Kind: protocol.LockMoveAttempt, Sequence: previous, Position: sequence})
	} else {
		l.reclaimReleases(m)
	}
	l.sendReleases(m)
}

// suspendMember follows the end of the attempt of m, if it has one. Its row gets another.
func (l *lockTable) suspendMember(m *member) {
	if commit := &m.row.commit; m.attempt.epoch != nil && !commit.EndsHold && commit.WaitCount > 0 {
		l.queueOperation(protocol.LockOperation{Kind: protocol.LockAbandon, Sequence: commit.Sequence})
	}
	m.attempt, m.isParked, m.isWaiting, m.mayResubmit = attempt{}, false, false, false
}

// finishMember takes the position of the last event that the row of m has committed, or 0.
func (l *lockTable) finishMember(m *member, lastPosition uint64) {
	commit := &m.row.commit
	isKnownToLeader := commit.EndsHold && m.resetCount == l.resetCount || commit.WaitCount > 0 && m.attempt.epoch != nil
	if m.lastPosition = lastPosition; lastPosition == 0 && isKnownToLeader {
		l.queueOperation(protocol.LockOperation{Kind: protocol.LockAbandon, Sequence: commit.Sequence})
	}
	l.chains.leaveChain(m)
	l.sendReleases(m)
	m.releases, m.isWaiting = nil, false
}

// sweepLocks applies the timeouts that stand in for lost messages.
func (l *lockTable) sweepLocks() {
	l.sweepClaims()
	l.sweepHandoffs()
	l.waiting = slices.DeleteFunc(l.waiting, func(m *member) bool {
		if m.isWaiting && m.row.getAge(l.now) >= protocol.LockWaitTimeout {
			l.env.Probe("gateway.lock_wait_timeout")
			l.endWait(m)
		}
		return !m.isWaiting
	})
}
