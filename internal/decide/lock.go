package decide

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// A chain holds a lock for all its decisions. Three rules make that fair and free of deadlocks:
//
//   - A decision uses its locks in the order of their names, and only until its append is
//     sent. A lock that no decision uses is released as soon as another writer waits.
//   - Once another writer waits, no further decision starts to use the lock. So each grant
//     serves the decisions that were waiting for it, and later ones queue again.
//   - Neither a release nor a user of a lock waits for the reply to an append, which may itself
//     be waiting for a lock. The sequencer orders the release behind the last append.

// Two decisions with minWideLockCount locks nearly always share one, and each would take the
// other's unused locks again and again. So they first queue for a lock that matches no event.
const minWideLockCount = 64

// wideLockName precedes the names of items.
var wideLockName = dcb.LockName{Type: "\x00wide"}

// lockPolicy selects the items that an attempt locks.
type lockPolicy uint8

const (
	// lockWritten locks the items that the decision will probably write, and that others may write.
	lockWritten lockPolicy = iota
	// lockNone is for a decision that will probably be refused.
	lockNone
	// lockAll also protects what the decision only reads, and a refusal until it is confirmed.
	lockAll
)

type lockState uint8

const (
	lockIdle lockState = iota
	lockRequested
	lockHeld
	// lockYielding is held, but another writer waits, or the lock was lost.
	lockYielding
)

// lock is a chain's interest in one lock of the sequencer.
type lock struct {
	name  dcb.LockName
	chain *chain
	state lockState
	// interestCount counts the decisions that have the lock among theirs. userCount
	// of them use it, and waiters, which may include finished ones, will use it next.
	interestCount, userCount int
	waiters                  []*decision
	// entries are the items for which decisions have needed the lock.
	entries []*entry
	// acquisition is the last request. grantedAt is the stamp of its reply.
	acquisition *Acquisition
	grantedAt   uint64
	// lastMember is the last append that has used the grant.
	lastMember *Append
	// isKept is set for the lock of an owned route, which stays held without users. wasUsed delays its expiry.
	isKept, wasUsed bool
	// needsCommittedNote declines a handoff in the next request.
	needsCommittedNote bool
	isChanged          bool
}

// locker lists the locks that need attention.
type locker struct {
	// changed locks may need a release or a request at the end of the Flush.
	changed    []*lock
	kept       []*lock
	catchingUp []*lock
	// After a cut, other chains may be passing on states that depend on it. Taking
	// those would cut this chain again, and its own notes would continue the cascade.
	declinesHandoffsUntil time.Duration
}

// Acquisition asks for a lock. After an error, the decisions run without it.
type Acquisition struct {
	Request dcb.LockRequest
	// Grant and Err are the reply.
	Grant dcb.LockGrant
	Err   error

	lock  *lock
	stamp uint64
	// isLost is set by a yield notice that overtakes the reply.
	isLost bool
}

// Release gives up a lock. It has no reply.
type Release struct{ Request dcb.LockRelease }

func (*Release) applyReply(*Executor) {}

// needsLock reports whether d should lock in before it runs.
func (e *Executor) needsLock(d *decision, in *input) bool {
	switch {
	case d.lockPolicy == lockAll:
		return e.canLock(d, in)
	case d.lockPolicy == lockNone || in.entry.isReadOnly && (in.entry != d.route || in.entry.lockCount == 0):
		return false
	}
	return e.needsLockToWrite(d, in)
}

// canLock is false for a narrow item, since the lock of its route covers it.
func (e *Executor) canLock(d *decision, in *input) bool {
	return !in.isNarrow && !e.config.DisableLocks && !d.isDetached()
}

func (e *Executor) needsLockToWrite(d *decision, in *input) bool {
	switch item := in.entry; {
	case !e.canLock(d, in):
		return false
	case e.now < item.contendedUntil:
		return true
	case item == d.route:
		// A busy route keeps its lock, so that the next foreign append waits and does not cut its chain.
		return item.lockCount > 0
	default:
		// Other owners write the item too, and a conflict would cut the route's chain.
		return (d.command.IsOwned || d.command.IsForwarded) && e.hasPeers && !containsAll(item.Tags, d.route.Tags)
	}
}

// chooseLocks sets d.locks.
func (e *Executor) chooseLocks(d *decision) {
	d.locks = d.inlineLocks[:0]
	for i := range d.inputs {
		switch in := &d.inputs[i]; {
		case !e.needsLock(d, in):
		case len(in.entry.Tags) > 0:
			e.addLock(d, in, dcb.LockName{Tag: in.entry.Tags[0]})
		default:
			for _, eventType := range in.entry.Fold.Types {
				e.addLock(d, in, dcb.LockName{Type: eventType})
			}
		}
	}
	contendedCount := 0
	for _, in := range d.inputs {
		if in.lock != nil && !in.lock.isKept && e.now < in.entry.sharedUntil {
			contendedCount++
		}
	}
	if len(d.locks) >= minWideLockCount {
		if d.lockPolicy != lockAll {
			// A second attempt would cost all other writers as much again.
			d.lockPolicy = lockAll
			e.chooseLocks(d)
			return
		}
		d.locks = append(d.locks, d.chain.openLock(wideLockName))
	}
	if len(d.locks) > 1 {
		slices.SortFunc(d.locks, func(a, b *lock) int { return a.name.Compare(b.name) })
		d.locks = slices.Compact(d.locks)
	}
	for _, l := range d.locks {
		l.interestCount++
		// The sequencer does not see that a member waits for a handoff, so it cannot resolve a cycle through two contended locks.
		l.needsCommittedNote = l.needsCommittedNote || contendedCount > 1 || d.lockPolicy == lockAll || d.declinesHandoffs
	}
}

func (c *chain) openLock(name dcb.LockName) *lock {
	l := c.locks[name]
	if l == nil {
		l = &lock{name: name, chain: c}
		c.locks[name] = l
	}
	return l
}

func (e *Executor) addLock(d *decision, in *input, name dcb.LockName) {
	l := d.chain.openLock(name)
	if !slices.Contains(l.entries, in.entry) {
		l.entries = append(l.entries, in.entry)
		in.entry.pinCount++
		in.entry.lockCount++
	}
	if !l.isKept && in.entry == d.route && d.chain == &e.chains[0] && (d.command.IsOwned || !e.hasPeers) {
		l.isKept, e.locker.kept = true, append(e.locker.kept, l)
	}
	l.wasUsed = true
	in.lock, d.locks = l, append(d.locks, l)
}

// acquireLocks loads the inputs of d once it uses all its locks.
func (e *Executor) acquireLocks(d *decision) {
	d.state = stateLocking
	for ; d.usedLockCount < len(d.locks) && d.locks[d.usedLockCount].state == lockHeld; d.usedLockCount++ {
		d.locks[d.usedLockCount].userCount++
	}
	if d.usedLockCount == len(d.locks) {
		e.loadInputs(d)
		return
	}
	next := d.locks[d.usedLockCount]
	next.waiters = append(next.waiters, d)
	// Requesting the later locks now saves a wide decision a round trip for each. Those that
	// other decisions need too are probably contended, and would be lost before their use.
	for _, l := range d.locks[d.usedLockCount:] {
		if l.state == lockIdle && (l == next || next.name != wideLockName && (l.interestCount == 1 || d.locks[0].name == wideLockName)) {
			e.requestLock(l)
		}
	}
}

// leaveLocks ends the interest of d in its locks.
func (e *Executor) leaveLocks(d *decision) {
	if len(d.locks) == 0 {
		return
	}
	for i, l := range d.locks {
		if l.interestCount--; i < d.usedLockCount {
			l.userCount--
		}
		e.locker.markChanged(l)
	}
	for i := range d.inputs {
		d.inputs[i].lock = nil
	}
	d.locks, d.usedLockCount = nil, 0
}

// restartAfterConflict protects the next attempt of d more than the last.
func (e *Executor) restartAfterConflict(d *decision) {
	for _, in := range d.inputs {
		// The entry whose read then finds an event counts as contended.
		in.entry.sharedUntil = e.now + contentionDuration
		if d.lockPolicy == lockAll && len(in.entry.Tags) > 0 {
			// The notice of the lock's loss may have been lost.
			e.Yield(d.chain.id, dcb.LockName{Tag: in.entry.Tags[0]})
		}
	}
	if d.lockPolicy == lockAll && !e.config.DisableLocks {
		// The conflicting appends may be those of the first chain, which its locks do not stop.
		e.recordProbe("decide.second_chain")
		d.chain = &e.chains[1]
		for _, in := range d.inputs {
			in.entry.contendedUntil = in.entry.sharedUntil
		}
	}
	d.lockPolicy = lockAll
	e.restartDecision(d)
}

func (e *Executor) requestLock(l *lock) {
	request := dcb.LockRequest{ChainID: l.chain.id, Name: l.name, NoteFormat: e.config.CodeHash, ReturnMissedEvents: !e.startCatchUp(l)}
	request.AcceptsHandoff = !l.needsCommittedNote && e.now >= e.locker.declinesHandoffsUntil && !e.config.DisableHandoffs && !e.config.DisableChains
	// The items of a wide decision share their reads.
	request.ReturnMissedEvents = request.ReturnMissedEvents && l.chain.locks[wideLockName] == nil
	hasAllTypes := l.name.Tag == ""
	for i, item := range l.entries {
		if request.Types = append(request.Types, item.Fold.Types...); i == 0 || item.position < request.After {
			request.After = item.position
		}
		hasAllTypes = hasAllTypes || len(item.Fold.Types) == 0
		// They would include the chain's own events in flight, or far more than those of an item with further tags.
		request.ReturnMissedEvents = request.ReturnMissedEvents && len(item.tentative) == 0 && len(item.Tags) <= 1
		// The tag filter needs the events that a note would skip.
		if !item.Fold.IsPortable || item.tracking != nil && item.isLoaded() {
			request.NoteFormat = 0
		}
		request.AcceptsHandoff = request.AcceptsHandoff && request.NoteFormat != 0 && item.tracking == nil
	}
	slices.Sort(request.Types)
	if request.Types = slices.Compact(request.Types); hasAllTypes || len(request.Types) > dcb.MaxItemTypes {
		request.Types = nil
	}
	l.state, l.needsCommittedNote = lockRequested, false
	e.scheduler.acquisitionCount++
	l.acquisition = &Acquisition{Request: request, lock: l, stamp: e.takeStamp()}
	e.sendRequest(l.acquisition)
}

func (a *Acquisition) applyReply(e *Executor) {
	l := a.lock
	assert(l.state == lockRequested && l.acquisition == a, "an acquisition was completed twice")
	e.scheduler.acquisitionCount--
	if l.state, l.grantedAt = lockHeld, e.takeStamp(); a.Err != nil || a.Grant.MustYield || a.isLost {
		l.state = lockYielding
	}
	e.ObservePosition(a.Grant.Position)
	count := len(l.waiters)
	if l.state == lockYielding {
		// A backlog must not keep the lock until it is revoked.
		count = min(count, maxRequestLimit)
	}
	for _, d := range l.waiters[:count] {
		if d.state != stateFinished {
			d.usedLockCount++
			l.userCount++
			e.scheduler.resumeDecision(d)
		}
	}
	l.waiters = slices.Delete(l.waiters, 0, count)
	e.locker.markChanged(l)
}

// Yield takes a notice that another writer waits for a lock of a chain, or
// that the lock is lost. The zero name stands for all locks of the chain.
func (e *Executor) Yield(chainID uint64, name dcb.LockName) {
	for i := range e.chains {
		c, names := &e.chains[i], []dcb.LockName{name}
		if c.id != chainID {
			continue
		}
		if name == (dcb.LockName{}) {
			names = slices.SortedFunc(maps.Keys(c.locks), dcb.LockName.Compare)
		}
		for _, name := range names {
			if l := c.locks[name]; l != nil {
				e.yieldLock(l)
			}
		}
	}
}

func (e *Executor) yieldLock(l *lock) {
	switch l.state {
	case lockRequested:
		l.acquisition.isLost = true
	case lockHeld:
		l.state = lockYielding
		e.locker.markChanged(l)
	}
}

func (k *locker) markChanged(l *lock) {
	if !l.isChanged {
		l.isChanged, k.changed = true, append(k.changed, l)
	}
}

// expireKeptLocks stops keeping the locks that no decision has needed since the last call.
func (e *Executor) expireKeptLocks() {
	e.locker.kept = slices.DeleteFunc(e.locker.kept, func(l *lock) bool {
		if l.isKept, l.wasUsed = l.wasUsed, false; !l.isKept {
			e.locker.markChanged(l)
		}
		return !l.isKept
	})
}

// updateLocks runs at the end of a Flush, so that a release follows the appends that used the lock.
func (e *Executor) updateLocks() {
	for _, l := range e.locker.changed {
		assert(0 <= l.userCount && l.userCount <= l.interestCount, "a lock has more users than interested decisions")
		l.isChanged = false
		isUnneeded := l.interestCount == 0 && !l.isKept
		if l.userCount == 0 && (l.state == lockYielding || l.state == lockHeld && isUnneeded) {
			e.releaseLock(l)
		}
		switch {
		case l.state != lockIdle:
		case isUnneeded:
			e.deleteLock(l)
		case len(l.waiters) > 0:
			e.requestLock(l)
		}
	}
	e.locker.changed = truncate(e.locker.changed)
}

func (e *Executor) releaseLock(l *lock) {
	release := dcb.LockRelease{ChainID: l.chain.id, Name: l.name}
	if m := l.lastMember; m != nil && !m.isAnswered {
		release.LastIndex, release.Note = m.index, e.encodeNote(l, m)
	} else if m != nil && m.hasCommitted() {
		release.NotePosition, release.Note = m.Result.LastPosition, e.encodeNote(l, m)
	}
	e.sendRequest(&Release{release})
	l.state, l.acquisition, l.lastMember = lockIdle, nil, nil
	for _, item := range l.entries {
		e.dropUnusedHandoff(item)
	}
}

func (e *Executor) deleteLock(l *lock) {
	delete(l.chain.locks, l.name)
	for _, item := range l.entries {
		item.lockCount--
		e.cache.unpinEntry(item)
	}
}
