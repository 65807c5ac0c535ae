package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// retryHoldTimeout covers one read and one append of a plain writer.
	retryHoldTimeout = 100 * time.Millisecond
	// maxChainDelay is the total duration of exclusive holds from which no further one overtakes a queued chain.
	maxChainDelay = 40 * time.Millisecond
	// retryBlockDuration limits writers that conflict but never retry to a tenth of a lock's time.
	retryBlockDuration = 9 * retryHoldTimeout
)

// getLockNames returns the names of the locks that can protect item.
func getLockNames(item *protocol.Item) []protocol.Fingerprint {
	if len(item.Tags) > 0 {
		return item.Tags
	}
	return item.Types
}

// chooseRetryLock returns the lock of item that is in use, or else its only lock, or nil.
func (t *Table) chooseRetryLock(item *protocol.Item) *lock {
	names := getLockNames(item)
	for _, name := range names {
		if l := t.locks.findLock(name); l != nil && (l.holder != nil || len(l.draining) > 0) {
			return l
		}
	}
	if len(names) == 1 {
		return t.openLock(names[0])
	}
	return nil
}

func (t *Table) acquireForRetry(lease protocol.LeaseID, operation *protocol.LockOperation) {
	notice := protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: operation.ID}
	l := t.chooseRetryLock(&operation.Item)
	if l == nil || t.host.Now() < l.retriesBlockedUntil || t.isFull() {
		t.host.Notify(lease, notice)
		return
	}
	if c := l.holder; c != nil && c.kind == ClaimRetry && (!c.isExclusive || c.members[0].lease == lease && c.deadline != 0 && !operation.AwaitsVerdict) {
		notice.IsContended = c.hasWaited
		t.host.Notify(lease, notice)
		return
	}
	c := l.findQueuedClaim(ClaimRetry)
	hasPredecessor := c != nil || l.holder != nil && l.holder.kind == ClaimRetry
	if hasPredecessor && !operation.AwaitsVerdict {
		t.host.Notify(lease, protocol.LockNotice{Kind: protocol.NoticeRetryQueued, ID: operation.ID})
	}
	if c == nil {
		c = t.enqueueClaim(l, ClaimRetry, chainID{lease, operation.Writer}, false)
		c.types = slices.Clone(operation.Item.Types)
		if !hasPredecessor {
			l.promoteRetryClaim(0)
		}
	} else if !slices.Equal(c.types, operation.Item.Types) {
		c.types = nil
	}
	c.awaitsCommit = c.awaitsCommit || operation.AwaitsVerdict || hasPredecessor
	t.addMember(c, lease, operation.ID)
	t.advanceLock(l)
}

// splitRetryClaim leaves the holder c of l to its oldest member, and queues the others again. Beside chains, a shared
// hold is too short and too rare for all of its members, and the fastest one would win each race.
func (t *Table) splitRetryClaim(l *lock, c *claim) {
	for len(c.members) > 1 && t.host.Now()-c.members[0].queuedAt >= protocol.LockWaitTimeout {
		c.members = c.members[1:]
	}
	if c.awaitsCommit {
		c.grantPosition = l.touchedAt
	}
	if c.isExclusive = true; len(c.members) > 1 {
		rest := t.enqueueClaim(l, ClaimRetry, c.owner, false)
		rest.types, rest.awaitsCommit, rest.members, c.members = c.types, c.awaitsCommit, c.members[1:], c.members[:1]
		t.statistics.Queues[ClaimRetry].WaiterCount += len(rest.members)
	}
}

// promoteRaceLoser applies a protocol.LockReportConflict. An exclusive hold admits any plain writer,
// since its member has no identity and may have changed gateways. So the loser in that hold may be its member.
func (t *Table) promoteRaceLoser(lease protocol.LeaseID, operation *protocol.LockOperation) {
	l := t.chooseRetryLock(&operation.Item)
	if l == nil || operation.Position < l.raceStart || operation.Position >= l.raceEnd {
		return
	}
	c := l.findQueuedClaim(ClaimRetry)
	if c == nil {
		return
	}
	if index := c.findMember(lease, operation.ID); index >= 0 {
		loser := c.members[index]
		loser.isPromoted = true
		copy(c.members[1:], c.members[:index])
		c.members[0], l.raceEnd = loser, 0
	}
}

// withdrawRetryClaim applies a protocol.LockWithdrawRetry. A hold that has started ends by its timeout.
func (t *Table) withdrawRetryClaim(lease protocol.LeaseID, operation *protocol.LockOperation) {
	l := t.chooseRetryLock(&operation.Item)
	if l == nil {
		return
	}
	c := l.findQueuedClaim(ClaimRetry)
	if c == nil {
		return
	}
	switch index := c.findMember(lease, operation.ID); {
	case index < 0:
	case len(c.members) == 1:
		t.dequeueClaim(l, slices.Index(l.queue, c))
		t.advanceLock(l)
	default:
		c.members = slices.Delete(c.members, index, index+1)
		t.statistics.Queues[ClaimRetry].WaiterCount--
	}
}

func (c *claim) findMember(lease protocol.LeaseID, id uint64) int {
	return slices.IndexFunc(c.members, func(m member) bool { return m.lease == lease && m.id == id })
}

// recordRetryTimeout follows a hold of c without a commit. If only its one member has failed, all others share the next hold.
func (l *lock) recordRetryTimeout(c *claim, now time.Duration) {
	if rest := l.findQueuedClaim(ClaimRetry); rest != nil && c.isExclusive {
		rest.isShared = true
	} else {
		l.retriesBlockedUntil = now + retryBlockDuration
	}
}

func (t *Table) startRetryHold(l *lock, c *claim) {
	t.retryHoldCount++
	if committedHead, _ := t.host.GetHeads(); !t.sendRetryGrant(l, committedHead) {
		t.ungranted = append(t.ungranted, l)
	}
}

// sendRetryGrant reports whether it sent the grant.
func (t *Table) sendRetryGrant(l *lock, committedHead uint64) bool {
	c := l.holder
	if committedHead < c.grantPosition {
		return false
	}
	c.deadline = t.host.Now() + retryHoldTimeout
	for _, m := range c.members {
		t.host.Notify(m.lease, protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: m.id, IsContended: c.hasWaited})
	}
	return true
}

// protectsGuard reports whether the retry claim c blocks some events that fail guard, which has the name of its lock.
func (c *claim) protectsGuard(guard *protocol.Guard) bool {
	types := guard.Item.Types
	return !guard.IsLimit && (len(types) == 0 || slices.ContainsFunc(types, func(eventType protocol.Fingerprint) bool { return matchesType(c.types, eventType) }))
}

// admitsRetry reports whether request is a plain append with a condition that l protects. It
// requires that a retry claim holds l, and searches the guards once for all events of a request.
func (l *lock) admitsRetry(lease protocol.LeaseID, request *protocol.CommitRequest) bool {
	attempt := protocol.AttemptID{Lease: lease, Sequence: request.Sequence}
	for index := 0; index < len(request.Guards) && request.Writer.Chain == 0 && l.holder.admitted != attempt; index++ {
		if guard := &request.Guards[index]; slices.Contains(getLockNames(&guard.Item), l.name) && l.holder.protectsGuard(guard) {
			l.holder.admitted = attempt
		}
	}
	return l.holder.admitted == attempt && l.holder.deadline != 0 && (!l.holder.isExclusive || !request.IsOutOfTurn)
}

// endRetryHolds updates the retry claims that request, which committed at position, has used.
func (t *Table) endRetryHolds(request *protocol.CommitRequest, position uint64) {
	if request.Writer.Chain != 0 {
		return
	}
	for index := range request.Guards {
		guard := &request.Guards[index]
		for _, name := range getLockNames(&guard.Item) {
			if l := t.locks.findLock(name); l != nil && l.holder != nil && l.holder.kind == ClaimRetry && l.holder.protectsGuard(guard) {
				t.recordRetryCommit(l, position)
			}
		}
	}
}

// recordRetryCommit ends the hold, except that writers which had to queue get the same time again
// for a second commit, unless others wait for theirs. They have caught up by then, so it costs far less than the first.
func (t *Table) recordRetryCommit(l *lock, position uint64) {
	t.host.Probe("lock_retry_committed")
	switch c, now := l.holder, t.host.Now(); {
	case c.deadline == 0:
		// The append has ignored the lock, whose member has no grant yet.
	case c.firstCommit == position:
	case c.hasWaited && c.firstCommit == 0 && l.findQueuedClaim(ClaimRetry) == nil:
		startedAt := c.deadline - retryHoldTimeout
		c.firstCommit, c.deadline = position, min(c.deadline, now+(now-startedAt))
	default:
		if c.isExclusive && c.firstCommit == 0 {
			if l.raceStart, l.raceEnd = c.grantPosition, position; c.members[0].isPromoted {
				// Writers that keep racing would otherwise get every hold.
				l.raceEnd = 0
			}
			l.promoteRetryClaim(now - (c.deadline - retryHoldTimeout))
		}
		t.endHold(l)
	}
}

// promoteRetryClaim follows an exclusive hold of holdDuration. The next follows after one chain, and after each that has waited for such holds
// for maxChainDelay. It never follows at once: the last writer's next attempt would race with it, and may have the same lease.
func (l *lock) promoteRetryClaim(holdDuration time.Duration) {
	l.retryDuration += holdDuration
	index, lastChainIndex := slices.IndexFunc(l.queue, func(c *claim) bool { return c.kind == ClaimRetry }), -1
	for chainIndex, c := range l.queue[:max(index, 0)] {
		if c.kind == ClaimChain && (lastChainIndex < 0 || l.retryDuration-c.initialRetryDuration >= maxChainDelay) {
			lastChainIndex = chainIndex
		}
	}
	if lastChainIndex >= 0 {
		rest := l.queue[index]
		rest.round, l.queue = l.queue[lastChainIndex].round, slices.Insert(slices.Delete(l.queue, index, index+1), lastChainIndex+1, rest)
	}
}
