package decide

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// A chain holds a lock for all its decisions. These rules make that fair and free of deadlocks:
//
//   - A decision starts to use all its locks at once, and uses them until its append is sent.
//   - Once another writer waits for a lock, only the attempts that began earlier may use it, and it
//     is released as soon as it has no user. So a waiting decision keeps nothing that others need.
//   - A decision could then wait forever for two contended locks to be held at the same time. The chain
//     merges all such decisions into one set of locks, which the sequencer enters in all their queues
//     at once. It keeps those locks until the last is granted. Any two sets have the same order in every
//     queue, so they form no cycle. One set is in flight at a time, so sets grow with the backlog.
//   - Neither a release nor a user of a lock waits for the reply to an append, which may itself
//     be waiting for a lock. The sequencer orders the release behind the last append.

const (
	// A set takes no further decision once it has maxSetLockCount locks, so that it fits into one message to the sequencer.
	maxSetLockCount = 4096
	// After maxServiceDuration, the remaining users of a yielding lock queue again. A backlog
	// would otherwise use it until it is revoked, and then conflict with the next holder.
	maxServiceDuration = dcb.LockYieldTimeout / 4
	// retainedTickCount calls of expireLocks end the memory of a lock's contention.
	retainedTickCount = 10
)

type lockState uint8

const (
	lockIdle lockState = iota
	lockRequested
	lockHeld
	// lockYielding is held, but another writer waits, the lock was lost, or a set needs to request it.
	lockYielding
)

// lock is a chain's interest in one lock of the sequencer.
type lock struct {
	name  dcb.LockName
	chain *chain
	state lockState
	// interestCount counts the decisions that have the lock among theirs, and userCount those that use it.
	interestCount, userCount int
	// waiters are examined at the next grant. They may include finished decisions.
	waiters []*decision
	// entries are the items for which decisions have needed the lock. retainedEntryCount of them were in use at the last removal of the others.
	entries            []*entry
	retainedEntryCount int
	// acquisition is the last request. grantedAt is the stamp of its reply.
	acquisition *Acquisition
	grantedAt   uint64
	// yieldedAt is the stamp of the last change to lockYielding.
	yieldedAt uint64
	// servesUntil is 0 until a decision runs while the lock is yielding.
	servesUntil time.Duration
	// isContended is set once another writer has waited for the lock, until a hold ends with none waiting.
	isContended bool
	// lastMember is the last append that has used the grant.
	lastMember *Append
	// isKept is set for the lock of an owned route, which stays held without users.
	isKept bool
	// remainingTickCount is not 0 while the lock is in locker.retained.
	remainingTickCount int
	// needsCommittedNote declines a handoff in the next request, and servesLongChain an undecided one.
	needsCommittedNote, servesLongChain bool
	// wasNoteMissing is set if the last grant had no note with the latest state of an entry.
	wasNoteMissing bool
	// isChanged and isInSet are set while the lock is in locker.changed and locker.set.
	isChanged, isInSet bool

	inlineWaiters [1]*decision
	inlineEntries [1]*entry
}

// lockHost is what a locker needs from its executor.
type lockHost interface {
	takeStamp() uint64
	sendAcquisition(l *lock, continuesSet bool)
	sendRelease(l *lock)
	// resumeLockUser ends the wait of d, which now uses all its locks.
	resumeLockUser(d *decision)
	// unpinEntries follows the deletion of l.
	unpinEntries(l *lock)
}

// locker decides when one chain requests, uses and releases its locks.
type locker struct {
	host  lockHost
	chain *chain
	locks map[dcb.LockName]*lock
	// changed locks may need a release or a request at the end of the Flush.
	changed []*lock
	// retained locks are kept or contended, and exist without interested decisions.
	retained []*lock

	// set is requested once all its locks are idle. ungrantedCount is 0 until then.
	set            []*lock
	ungrantedCount int
	// deferred are the decisions that wait for the next set. They may include finished ones.
	deferred []*decision
	// setWaitCount counts the decisions that have used several contended locks.
	setWaitCount uint64
	// isSuspended defers all requests, since each may take a pass of its queue.
	isSuspended bool
}

func newLocker(host lockHost, c *chain) *locker {
	return &locker{host: host, chain: c, locks: map[dcb.LockName]*lock{}}
}

func (k *locker) openLock(name dcb.LockName) *lock {
	l := k.locks[name]
	if l == nil {
		l = &lock{name: name, chain: k.chain}
		l.waiters, l.entries, k.locks[name] = l.inlineWaiters[:0], l.inlineEntries[:0], l
	}
	if l.remainingTickCount > 0 {
		k.retainLock(l)
	}
	return l
}

func (k *locker) retainLock(l *lock) {
	if l.remainingTickCount == 0 {
		k.retained = append(k.retained, l)
	}
	l.remainingTickCount = retainedTickCount
}

func (k *locker) keepLock(l *lock) {
	l.isKept = true
	k.retainLock(l)
}

// expireLocks stops keeping the locks that no decision has needed since the last call, and later forgets them.
func (k *locker) expireLocks() {
	k.retained = slices.DeleteFunc(k.retained, func(l *lock) bool {
		l.isKept = l.isKept && l.remainingTickCount == retainedTickCount
		l.remainingTickCount--
		k.markChanged(l)
		return l.remainingTickCount == 0
	})
}

// enterLocks starts the interest of d in d.locks, from which it removes duplicates.
func (k *locker) enterLocks(d *decision) {
	if len(d.locks) > 1 {
		slices.SortFunc(d.locks, compareLocks)
		d.locks = slices.Compact(d.locks)
	}
	for _, l := range d.locks {
		l.interestCount++
	}
}

// leaveLocks ends the interest of d in its locks.
func (k *locker) leaveLocks(d *decision) {
	for i, l := range d.locks {
		if l.interestCount--; i < d.usedLockCount {
			l.userCount--
		}
		k.markChanged(l)
	}
	d.locks, d.usedLockCount = nil, 0
}

// awaitsSet reports whether l stays unreleased until the other locks of its set are granted.
func (k *locker) awaitsSet(l *lock) bool { return l.isInSet && k.ungrantedCount > 0 }

func (k *locker) isUsable(l *lock, d *decision) bool {
	return l.state == lockHeld || l.state == lockYielding && (d.startedAt < l.yieldedAt || k.awaitsSet(l))
}

// admitRun reports whether d, which uses its locks, may still run at now.
func (k *locker) admitRun(d *decision, now time.Duration) bool {
	for _, l := range d.locks {
		switch {
		case l.state != lockYielding || k.awaitsSet(l):
		case l.servesUntil == 0:
			l.servesUntil = now + maxServiceDuration
		case now > l.servesUntil:
			return false
		}
	}
	return true
}

// useLocks reports whether d now uses all its locks. Otherwise it uses none, and waits for lockHost.resumeLockUser.
func (k *locker) useLocks(d *decision) bool {
	var missing *lock
	contendedCount, isCoveredBySet := 0, true
	for _, l := range d.locks {
		// The last lock of a set is usually granted last.
		if !k.isUsable(l, d) {
			missing = l
		}
		if l.isContended && l.state != lockHeld || l.isInSet {
			contendedCount++
		}
		isCoveredBySet = isCoveredBySet && l.isInSet
	}
	switch {
	case missing == nil:
		for _, l := range d.locks {
			l.userCount++
		}
		if d.usedLockCount = len(d.locks); contendedCount > 1 {
			k.setWaitCount++
		}
	case contendedCount > 1 && !isCoveredBySet:
		k.deferred = append(k.deferred, d)
	default:
		missing.waiters = append(missing.waiters, d)
		for _, l := range d.locks {
			if l.state == lockIdle && !l.isInSet {
				k.requestLock(l, false)
			}
		}
	}
	return missing == nil
}

// resumeDecisions starts with the oldest, since a cut spares the members before it.
func (k *locker) resumeDecisions(decisions []*decision) {
	slices.SortFunc(decisions, func(a, b *decision) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	for _, d := range decisions {
		if d.state != stateFinished && k.useLocks(d) {
			k.host.resumeLockUser(d)
		}
	}
}

func (k *locker) resumeWaiters(l *lock) {
	waiters := l.waiters
	l.waiters = nil
	k.resumeDecisions(waiters)
	clear(waiters)
}

func (k *locker) requestLock(l *lock, continuesSet bool) {
	if !k.isSuspended {
		l.state = lockRequested
		k.host.sendAcquisition(l, continuesSet)
	}
}

// grantLock takes the reply to the request for l.
func (k *locker) grantLock(l *lock, mustYield bool) {
	if l.state, l.grantedAt = lockHeld, k.host.takeStamp(); mustYield {
		k.yieldLock(l)
	} else if l.isInSet && k.ungrantedCount == 0 {
		k.endHold(l)
	}
	k.markChanged(l)
	if k.awaitsSet(l) {
		if k.ungrantedCount--; k.ungrantedCount == 0 {
			k.endSet()
			return
		}
	}
	k.resumeWaiters(l)
}

func (k *locker) yieldLock(l *lock) {
	switch l.state {
	case lockRequested:
		l.acquisition.isLost = true
	case lockHeld:
		l.isContended = true
		k.retainLock(l)
		k.endHold(l)
	}
}

// endHold releases l after its users.
func (k *locker) endHold(l *lock) {
	l.state, l.yieldedAt = lockYielding, k.host.takeStamp()
	k.markChanged(l)
}

// yieldLocks takes the zero name for all locks.
func (k *locker) yieldLocks(name dcb.LockName) {
	if l := k.locks[name]; l != nil {
		k.yieldLock(l)
	} else if name == (dcb.LockName{}) {
		for _, l := range k.listLocks() {
			k.yieldLock(l)
		}
		k.endSet()
	}
}

func compareLocks(a, b *lock) int { return a.name.Compare(b.name) }

// listLocks returns the locks in an order that a simulation can repeat.
func (k *locker) listLocks() []*lock { return slices.SortedFunc(maps.Values(k.locks), compareLocks) }

func (k *locker) markChanged(l *lock) {
	if !l.isChanged {
		l.isChanged, k.changed = true, append(k.changed, l)
	}
}

func (k *locker) resumeDeferred() {
	deferred := k.deferred
	k.deferred = nil
	k.resumeDecisions(deferred)
}

// startSet merges the locks of the deferred decisions that still need a set. Otherwise a
// busy lock would pass from each set to the next, long after its contention has ended.
func (k *locker) startSet() {
	k.resumeDeferred()
	for _, d := range k.deferred {
		if len(k.set) >= maxSetLockCount {
			break
		}
		for _, l := range d.locks {
			if !l.isInSet {
				l.isInSet, k.set = true, append(k.set, l)
			}
			if l.state == lockHeld {
				k.endHold(l)
			}
		}
	}
	k.resumeDeferred()
}

// endSet serves all decisions that the set covers, also those that began after some of its grants.
func (k *locker) endSet() {
	set, stamp := k.set, k.host.takeStamp()
	waiters := k.deferred
	k.set, k.ungrantedCount, k.deferred = nil, 0, nil
	for _, l := range set {
		if l.isInSet = false; l.state == lockYielding {
			l.yieldedAt, l.servesUntil = stamp, 0
		} else if l.state == lockHeld {
			l.isContended = false
		}
		k.markChanged(l)
		waiters, l.waiters = append(waiters, l.waiters...), nil
	}
	k.resumeDecisions(waiters)
}

// updateLocks runs at the end of a Flush, so that a release follows the appends that used the lock.
func (k *locker) updateLocks() {
	if len(k.set) == 0 {
		k.startSet()
	}
	for _, l := range k.changed {
		k.updateLock(l)
	}
	k.changed = truncate(k.changed)
	if k.ungrantedCount == 0 && !k.isSuspended && !slices.ContainsFunc(k.set, func(l *lock) bool { return l.state != lockIdle }) {
		k.ungrantedCount = len(k.set)
		for i, l := range k.set {
			k.requestLock(l, i < len(k.set)-1)
		}
	}
}

func (k *locker) updateLock(l *lock) {
	assert(0 <= l.userCount && l.userCount <= l.interestCount, "a lock has more users than interested decisions")
	if l.isChanged = false; l.userCount > 0 || k.awaitsSet(l) {
		return
	}
	isUnneeded := l.interestCount == 0 && !l.isKept
	if l.state == lockYielding || l.state == lockHeld && isUnneeded {
		k.host.sendRelease(l)
		l.isContended = l.isContended && l.state == lockYielding
		l.state, l.acquisition, l.lastMember, l.servesUntil = lockIdle, nil, nil, 0
	}
	switch {
	case l.state != lockIdle || l.isInSet:
	case isUnneeded && l.remainingTickCount > 0:
		l.waiters = nil
	case isUnneeded:
		delete(k.locks, l.name)
		k.host.unpinEntries(l)
	case len(l.waiters) > 0:
		k.requestLock(l, false)
	}
}
