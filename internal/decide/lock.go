package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// This file chooses the locks of a decision, and builds their requests. The chain's locker decides when those are sent.

// A member that relies on an undecided handoff waits for another gateway, and so do all members behind it.
// From minLongChainLength decisions on a route, they would lose more time than the lock's other waiters gain.
// The appends in flight are no measure: they are few just after a cut, when a further one is most likely.
const minLongChainLength = 64

// A lock with fewer than minRemovalEntryCount entries keeps them all, and so their states.
const minRemovalEntryCount = 16

// After maxLockRepetitionCount repetitions of a request, its error reaches the decisions.
const maxLockRepetitionCount = 3

func (d *decision) hasLongChain() bool { return d.route.admittedCount >= minLongChainLength }

// lockPolicy selects the items that an attempt locks.
type lockPolicy uint8

const (
	// lockWritten locks the items that the decision will probably write, and that others may write.
	lockWritten lockPolicy = iota
	// lockOutsideRoute also locks all items but the route, whose chain a lock would pause.
	lockOutsideRoute
	// lockAll locks every item.
	lockAll
)

// Acquisition asks for a lock. After repeated errors, the decisions run without it, unless their chain is long.
type Acquisition struct {
	Request dcb.LockRequest
	// Grant and Err are the reply.
	Grant dcb.LockGrant
	Err   error

	lock  *lock
	stamp uint64
	// The request was last sent at sentAt, and repeated repetitionCount times.
	sentAt          time.Duration
	repetitionCount int
	// isLost is set by a yield notice that overtakes the reply.
	isLost, isCanceled bool
}

// Release gives up a lock. It has no reply.
type Release struct{ Request dcb.LockRelease }

func (*Release) applyReply(*Executor) {}

// needsLock reports whether d should lock in before it runs.
func (e *Executor) needsLock(d *decision, in *input) bool {
	switch {
	case d.lockPolicy == lockAll || d.lockPolicy == lockOutsideRoute && in.entry != d.route:
		return e.canLock(d, in)
	case in.entry.isReadOnly && (in.entry != d.route || in.entry.lockCount == 0):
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
		return item.lockCount > 0 || e.foreignWriters.mayWriteRoute(d, e.now)
	case containsAll(item.Tags, d.route.Tags):
		return false
	case e.hasPeers && (d.command.IsOwned || d.command.IsForwarded):
		// Other owners write the item too, and a conflict would cut the route's chain.
		return true
	default:
		// So may another release or decider, which is in no group with this one.
		return e.now < e.foreignWriters.seenUntil && (d.route.lockCount > 0 || len(d.route.tentative) > 0 || d.executionCount > 0)
	}
}

// selectLock returns the lock of an item with tags: that of the first tag which the token may lock.
func (c *Config) selectLock(tags []string) dcb.LockName {
	if len(tags) == 1 || c.MayLockTag == nil {
		return dcb.LockName{Tag: tags[0]}
	}
	return dcb.LockName{Tag: tags[max(slices.IndexFunc(tags, c.MayLockTag), 0)]}
}

// chooseLocks sets d.locks.
func (e *Executor) chooseLocks(d *decision) {
	d.locks = d.inlineLocks[:0]
	for i := range d.inputs {
		in := &d.inputs[i]
		switch e.foreignWriters.observeEntry(in.entry); {
		case !e.needsLock(d, in):
			e.foreignWriters.invalidateInput(d, in)
		case len(in.entry.Tags) > 0:
			e.addLock(d, in, e.config.selectLock(in.entry.Tags))
		default:
			for _, eventType := range in.entry.Fold.Types {
				e.addLock(d, in, dcb.LockName{Type: eventType})
			}
		}
	}
	d.chain.locker.enterLocks(d)
}

func (e *Executor) addLock(d *decision, in *input, name dcb.LockName) {
	l := d.chain.locker.openLock(name)
	if in.entry.lockCount == 0 || !slices.Contains(l.entries, in.entry) {
		if len(l.entries) >= max(minRemovalEntryCount, 2*l.retainedEntryCount) {
			e.removeUnusedEntries(l)
		}
		l.entries = append(l.entries, in.entry)
		in.entry.pinCount++
		in.entry.lockCount++
	}
	if in.entry == d.route && d.chain == &e.chains[0] && (d.command.IsOwned || !e.hasPeers) {
		d.chain.locker.keepLock(l)
	}
	l.needsCommittedNote = l.needsCommittedNote || d.lockPolicy != lockWritten
	l.servesLongChain = l.servesLongChain || d.hasLongChain()
	in.lock, d.locks = l, append(d.locks, l)
}

// removeUnusedEntries bounds a lock that stays busy with ever new items, such as one per customer of a promo code.
func (e *Executor) removeUnusedEntries(l *lock) {
	l.entries = slices.DeleteFunc(l.entries, func(item *entry) bool {
		isUnused := item.pinCount == item.lockCount
		if isUnused {
			e.items.dropUnusedHandoff(item)
			e.unpinLockEntry(item)
		}
		return isUnused
	})
	l.retainedEntryCount = len(l.entries)
}

// acquireLocks loads the inputs of d once it uses all its locks.
func (e *Executor) acquireLocks(d *decision) {
	d.state = stateLocking
	if d.usedLockCount < len(d.locks) && !d.chain.locker.useLocks(d) {
		e.preloadInputs(d)
		return
	}
	for _, l := range d.locks {
		switch err := l.acquisition.Err; {
		case l.acquisition.isCanceled:
			e.restartDecision(d)
			return
		case err != nil && !l.isKept && (d.hasLongChain() || d.failureCount == 0) && dcb.GetCode(err).IsTransient():
			// Without the lock, d would probably cut its chain, or that of the holder.
			e.leaveLocks(d)
			e.retryAfterError(d, err)
			return
		}
	}
	e.loadInputs(d)
}

func (e *Executor) resumeLockUser(d *decision) { e.scheduler.resumeDecision(d) }

// leaveLocks ends the interest of d in its locks.
func (e *Executor) leaveLocks(d *decision) {
	if len(d.locks) == 0 {
		return
	}
	d.chain.locker.leaveLocks(d)
	for i := range d.inputs {
		d.inputs[i].lock = nil
	}
}

// After maxSparingConflictCount conflicts outside its route, a decision locks the route too, which pauses that chain.
const maxSparingConflictCount = 3

// restartAfterConflict protects the next attempt of d more than the last.
func (e *Executor) restartAfterConflict(d *decision, conflicting *input) {
	e.foreignWriters.recordConflict(d, conflicting.entry, e.clock, e.now)
	d.conflictCount++
	sparesRoute := d.lockPolicy != lockAll && d.conflictCount <= maxSparingConflictCount && conflicting.entry != d.route && !conflicting.isNarrow
	for _, in := range d.inputs {
		if sparesRoute && (in.entry == d.route || in.isNarrow) {
			continue
		}
		// The entry whose read then finds an event counts as contended.
		in.entry.staleAt, in.entry.sharedUntil = e.clock, e.now+contentionDuration
		if d.lockPolicy == lockAll && len(in.entry.Tags) > 0 {
			// The notice of the lock's loss may have been lost.
			e.Yield(d.chain.id, e.config.selectLock(in.entry.Tags))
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
	if d.lockPolicy = lockAll; sparesRoute {
		d.lockPolicy = lockOutsideRoute
	}
	e.restartDecision(d)
}

func (e *Executor) sendAcquisition(l *lock, continuesSet bool) {
	request := dcb.LockRequest{ChainID: l.chain.id, Name: l.name, NoteFormat: e.config.CodeHash, ReturnMissedEvents: true, ContinuesSet: continuesSet}
	request.IncludesErasures = true
	request.AcceptsHandoff = !l.needsCommittedNote && !e.config.DisableHandoffs && !e.config.DisableChains
	hasAllTypes := l.name.Tag == ""
	for i, item := range l.entries {
		if request.Types = append(request.Types, item.Fold.Types...); i == 0 || item.position < request.After {
			request.After = item.position
		}
		hasAllTypes = hasAllTypes || len(item.Fold.Types) == 0
		// They would include the chain's own events in flight, or far more than those of an item with further tags.
		request.ReturnMissedEvents = request.ReturnMissedEvents && len(item.tentative) == 0 && len(item.Tags) <= 1
		// The tag filter needs the events that a note would skip.
		if !e.exchangesStates(item.Fold) || item.tracking != nil && item.isLoaded() {
			request.NoteFormat = 0
		}
		request.AcceptsHandoff = request.AcceptsHandoff && request.NoteFormat != 0 && item.tracking == nil
	}
	if e.startCatchUp(l, request.NoteFormat != 0 && !l.wasNoteMissing) {
		request.ReturnMissedEvents = false
	}
	slices.Sort(request.Types)
	if request.Types = slices.Compact(request.Types); hasAllTypes || len(request.Types) > dcb.MaxItemTypes {
		request.Types = nil
	}
	awaitsVerdictUntil := e.awaitsVerdictsUntil
	if (l.isInSet || l.isKept) && awaitsVerdictUntil != 0 {
		// Chains that share several items depend on each other's handoffs, so that each further cut of one would cut them all.
		awaitsVerdictUntil += contentionDuration
	}
	request.AwaitsVerdict = l.servesLongChain && !l.isInSet || e.now < awaitsVerdictUntil
	l.needsCommittedNote, l.servesLongChain, l.wasNoteMissing = false, false, false
	e.acquisitionCount++
	l.acquisition = &Acquisition{Request: request, lock: l, stamp: e.takeStamp(), sentAt: e.now}
	e.sendRequest(l.acquisition)
}

// shouldRepeat reports whether a has probably expired in a long queue, where a repetition keeps its position.
// Without that, no writer would reach the front of a queue that takes longer than dcb.LockRequestTimeout.
func (a *Acquisition) shouldRepeat(now time.Duration) bool {
	return dcb.GetCode(a.Err) == dcb.CodeUnavailable && now-a.sentAt > dcb.LockRequestTimeout-dcb.LockYieldTimeout &&
		a.repetitionCount < maxLockRepetitionCount && a.lock.interestCount > 0 && !a.isCanceled
}

func (a *Acquisition) applyReply(e *Executor) {
	l := a.lock
	assert(l.state == lockRequested && l.acquisition == a, "an acquisition was completed twice")
	e.recordLockWait(a)
	if a.shouldRepeat(e.now) {
		e.recordProbe("decide.lock_request_repeated")
		a.Request.ContinuesSet, a.Err, a.sentAt, a.repetitionCount = false, nil, e.now, a.repetitionCount+1
		a.Request.ReturnMissedEvents = a.Request.ReturnMissedEvents && !slices.Contains(e.catchingUp, a.lock)
		e.sendRequest(a)
		return
	}
	e.acquisitionCount--
	if a.isCanceled {
		a.Grant, a.Err = dcb.LockGrant{}, errAcquisitionCanceled
	}
	e.ObservePosition(a.Grant.Position)
	l.chain.locker.grantLock(l, a.Err != nil || a.Grant.MustYield || a.isLost)
}

// GetSetWaitCount returns how often a decision has waited for several contended locks. Such decisions are faster with fewer owners.
func (e *Executor) GetSetWaitCount() uint64 { return e.chains[0].locker.setWaitCount }

// Yield takes a notice that another writer waits for a lock of a chain, or
// that the lock is lost. The zero name stands for all locks of the chain.
func (e *Executor) Yield(chainID uint64, name dcb.LockName) {
	for i := range e.chains {
		if c := &e.chains[i]; c.id == chainID {
			c.locker.yieldLocks(name)
		}
	}
}

func (e *Executor) sendRelease(l *lock) {
	release := dcb.LockRelease{ChainID: l.chain.id, Name: l.name}
	if m := l.lastMember; m != nil && !m.isAnswered {
		release.LastIndex, release.Note = m.index, e.items.notes.encodeNote(l, m)
	} else if m != nil && m.hasCommitted() {
		release.NotePosition, release.Note = m.Result.LastPosition, e.items.notes.encodeNote(l, m)
	}
	e.sendRequest(&Release{release})
	for _, item := range l.entries {
		e.items.dropUnusedHandoff(item)
	}
}

func (e *Executor) unpinEntries(l *lock) {
	for _, item := range l.entries {
		e.unpinLockEntry(item)
	}
}

func (e *Executor) unpinLockEntry(item *entry) {
	item.lockCount--
	e.items.cache.unpinEntry(item)
}
