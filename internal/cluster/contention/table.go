package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// Beyond maxLockCount locks or maxNoteBytes of notes, locks that nobody waits for are evicted.
	maxLockCount = 1 << 17
	maxNoteBytes = 64 << 20
	// idleTimeout is the least time for which an unused lock is kept below those limits.
	idleTimeout = 30 * time.Second
	// maxEvictionSteps bounds the locks that one call of Advance or one new lock examines.
	maxEvictionSteps = 64
	// maxWaiterCount bounds the queued claims and their members, and separately the
	// handoffs. Further appends ignore locks, and further requests are dropped.
	maxWaiterCount = 1 << 17
	maxSpareClaims = 256
	// timerInterval separates the checks of timeouts.
	timerInterval = 5 * time.Millisecond
)

// Host is the leader that runs a Table.
type Host interface {
	Now() time.Duration
	Probe(name string)
	// GetHeads returns the last committed position, and the last one that was assigned.
	GetHeads() (committed, decided uint64)
	// BoundLatestPosition returns an assigned position that no event with the tag or type name follows.
	BoundLatestPosition(name protocol.Fingerprint) uint64
	HasLease(lease protocol.LeaseID) bool
	// IsResponsive reports whether lease exists, and its gateway has missed no heartbeats.
	IsResponsive(lease protocol.LeaseID) bool
	// IsSettled reports whether attempt is known to have committed, or to be finished at its gateway.
	IsSettled(attempt protocol.AttemptID) bool
	// Notify queues a notice for the gateway that holds lease.
	Notify(lease protocol.LeaseID, notice protocol.LockNotice)
}

// Table holds all locks. It is not safe for concurrent use.
type Table struct {
	host  Host
	locks lockIndex
	// evictionQueue holds every lock once, in the order of enqueuedAt.
	evictionQueue []*lock
	noteBytes     int
	// watched holds the locks that may need a timeout, and ungranted
	// those whose holder's grant waits for a commit.
	watched, ungranted []*lock
	checkedAt          time.Duration
	isInGracePeriod    bool

	// matches is the result of the latest call of MustWait.
	matches []match
	// waits holds the appends that are members of a group, and waitingChains counts them by chain.
	waits         map[protocol.AttemptID]*appendWait
	waitingChains map[chainID]*chainWait
	// queuedSetCounts counts the queued claims of sets by chain.
	queuedSetCounts map[chainID]int
	// setProgressTimes has, for such a chain, the latest grant to a claim ahead of one that it has long had queued.
	setProgressTimes map[chainID]time.Duration
	// retryHoldCount counts the locks that a retry claim holds.
	retryHoldCount int
	// prefetched is scratch space for Prefetch.
	prefetched []protocol.Fingerprint
	// tombstonePosition is that of the latest tombstone that this leader has accepted.
	tombstonePosition uint64

	handoffs handoffIndex
	// handoffQueue holds the handoffs by age, also finished ones behind an unfinished one.
	handoffQueue []*handoff
	// lateHandoffs have left that queue unfinished, after dcb.LockYieldTimeout.
	lateHandoffs []*handoff
	handoffCount uint64
	// spareHandoffs is the rest of one allocation.
	spareHandoffs []handoff

	// recentTypes is shared by the locks that have equal types, and spareClaims
	// are reused. Both save cache misses.
	recentTypes []protocol.Fingerprint
	spareClaims []*claim

	statistics Statistics
}

// Statistics describes a Table.
type Statistics struct {
	LockCount int
	// Queues is indexed by ClaimKind.
	Queues [claimKindCount]QueueStatistics
}

// QueueStatistics describes the waiters of one kind, for all locks together.
type QueueStatistics struct {
	// WaiterCount is the current number. The other fields sum the waits that have ended in a grant.
	WaiterCount  int
	GrantCount   uint64
	WaitDuration time.Duration
}

// NewTable returns a table without locks.
func NewTable(host Host) *Table {
	return &Table{
		host: host, spareClaims: make([]*claim, 0, maxSpareClaims), queuedSetCounts: map[chainID]int{}, setProgressTimes: map[chainID]time.Duration{},
		waits: map[protocol.AttemptID]*appendWait{}, waitingChains: map[chainID]*chainWait{},
	}
}

// GetStatistics returns the current statistics.
func (t *Table) GetStatistics() Statistics {
	t.statistics.LockCount = t.locks.count
	return t.statistics
}

// Apply executes the operations of batch. It does not retain them.
func (t *Table) Apply(batch *protocol.LockBatch) {
	for group := range slices.Chunk(batch.Operations, prefetchGroupLength) {
		t.prefetchOperations(group)
		for index := range group {
			t.applyOperation(batch.Lease, &group[index])
		}
	}
}

func (t *Table) applyOperation(lease protocol.LeaseID, operation *protocol.LockOperation) {
	switch operation.Kind {
	case protocol.LockAcquire:
		t.acquireForChain(lease, operation)
	case protocol.LockAcquireForRetry:
		t.acquireForRetry(lease, operation)
	case protocol.LockReportConflict:
		t.promoteRaceLoser(lease, operation)
	case protocol.LockWithdrawRetry:
		t.withdrawRetryClaim(lease, operation)
	case protocol.LockRelease:
		t.releaseForChain(lease, operation)
	case protocol.LockReclaim:
		t.reclaimLock(lease, operation)
	case protocol.LockAbandon:
		attempt := protocol.AttemptID{Lease: lease, Sequence: operation.Sequence}
		t.leaveGroups(attempt)
		t.EndDrain(attempt)
	case protocol.LockMoveAttempt:
		t.leaveGroups(protocol.AttemptID{Lease: lease, Sequence: operation.Sequence})
		t.moveHandoff(lease, operation.Sequence, operation.Position)
	}
}

// EndDrain passes on the locks that drain for attempt, which will get no further verdict.
func (t *Table) EndDrain(attempt protocol.AttemptID) {
	t.finishHandoff(*t.handoffs.findLink(attempt.Lease, attempt.Sequence), 0)
}

// Advance sends the grants whose positions have committed, and applies the timeouts.
func (t *Table) Advance() {
	if t.locks.count+len(t.handoffQueue) == 0 {
		return
	}
	t.sendCommittedGrants()
	// The checks visit the whole backlog, so they become rarer as it grows. Otherwise they would prolong it.
	const entriesPerInterval, maxIntervalCount = 256, 5
	intervalCount := min(1+(len(t.watched)+len(t.handoffQueue))/entriesPerInterval, maxIntervalCount)
	if now := t.host.Now(); now-t.checkedAt >= timerInterval*time.Duration(intervalCount) {
		t.checkedAt = now
		t.failBlockedHandoffs()
		t.expireHandoffs(now)
		t.expireHolders(now)
		t.evictLocks(now)
	}
}

// openLock returns the lock with name, which it creates if necessary.
func (t *Table) openLock(name protocol.Fingerprint) *lock {
	l := t.locks.findLock(name)
	if l == nil {
		now, latest := t.host.Now(), t.host.BoundLatestPosition(name)
		t.evictLocks(now)
		l = &lock{name: name, changedAt: latest, touchedAt: latest, enqueuedAt: now}
		l.queue, l.draining, t.evictionQueue = l.inlineQueue[:0], l.inlineDraining[:0], append(t.evictionQueue, l)
		t.locks.addLock(l)
	} else {
		l.wasUsed = true
	}
	return l
}

// evictLocks removes unused locks, in second-chance order.
func (t *Table) evictLocks(now time.Duration) {
	for range min(maxEvictionSteps, len(t.evictionQueue)) {
		l := t.evictionQueue[0]
		if t.locks.count < maxLockCount && t.noteBytes <= maxNoteBytes && now-l.enqueuedAt < idleTimeout {
			break
		}
		t.evictionQueue[0], t.evictionQueue = nil, t.evictionQueue[1:]
		if l.wasUsed || l.isWatched || len(l.draining) > 0 {
			l.wasUsed, l.enqueuedAt, t.evictionQueue = false, now, append(t.evictionQueue, l)
			continue
		}
		if l.holder != nil {
			t.notifyHolder(l, protocol.LockNotice{Kind: protocol.NoticeYield})
		}
		t.dropNote(l)
		l.holder = nil
		t.locks.removeLock(l)
	}
}
