package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// lock is the queue of one tag or type.
type lock struct {
	name protocol.Fingerprint
	// next continues the chain of lockIndex.
	next *lock
	// types restricts the events that match the lock, as the latest chain requested.
	types []protocol.Fingerprint
	// No matching event follows changedAt, and no event with name follows
	// touchedAt. Both positions are assigned, but may not have committed.
	changedAt, touchedAt uint64

	// holder is nil while the lock is free, or while queue[0] waits for it to drain.
	holder *claim
	// queue is sorted by round.
	queue []*claim
	// round is that of the latest holder.
	round uint64
	// draining holds the undecided last attempts of earlier holders, oldest first.
	draining []*handoff
	note     note
	// wasUsed is set by any use since enqueuedAt. isWatched is set while Table.watched has the lock.
	wasUsed, isWatched bool
	// hasServedChain is set if a chain has held the lock since the last retry claim.
	hasServedChain bool
	// retryDuration sums the exclusive retry holds that have ended in a commit.
	retryDuration  time.Duration
	inlineQueue    [1]*claim
	inlineDraining [1]*handoff

	// An uncontended use needs none of the remaining fields.
	enqueuedAt time.Duration
	// A condition that starts in [raceStart, raceEnd) was current in the last exclusive retry hold, and has lost to its commit.
	raceStart, raceEnd uint64
	// retriesBlockedUntil follows a retry claim that timed out.
	retriesBlockedUntil time.Duration
	// A chain of demotedToken failed to release the lock, demotionDuration before demotedUntil.
	demotedToken uint64
	demotedUntil time.Duration
	// lateChain lost the lock before its appends were decided. They do not wait for it until lateUntil.
	lateChain  chainID
	lateUntil  time.Duration
	preemption preemption
}

// ClaimKind is the kind of writer that waits for a lock or holds it.
type ClaimKind uint8

// The kinds of claims.
const (
	ClaimChain ClaimKind = iota
	ClaimAppends
	ClaimRetry
	claimKindCount
)

func (k ClaimKind) String() string { return [...]string{"chain", "append", "retry"}[k] }

// chainID identifies a chain on one gateway lane.
type chainID struct {
	lease  protocol.LeaseID
	writer protocol.Writer
}

// member is a recipient of a grant: a claim ID, or the sequence of an attempt.
type member struct {
	lease    protocol.LeaseID
	id       uint64
	queuedAt time.Duration
	// isPromoted is set by promoteRaceLoser.
	isPromoted bool
}

// claim is one entry of a queue.
type claim struct {
	kind ClaimKind
	// owner is the chain, or the writer that created a shared claim.
	owner chainID
	// round is the number of the pass over all tokens in which the claim is served.
	round uint64
	// types restricts the events that the claim blocks while it holds the lock.
	types []protocol.Fingerprint
	// members has one element for a chain.
	members []member
	// deadline, when not 0, ends the hold.
	deadline time.Duration
	// initialRetryDuration is the retryDuration of the lock when the claim was queued.
	initialRetryDuration time.Duration

	// chain is the request of a ClaimChain.
	chain chainRequest
	// pendingCount counts the members of a ClaimAppends that are undecided.
	pendingCount int
	// contenders has the members of a ClaimAppends that the next matching event will fail, oldest first.
	contenders []contender
	// hasPriority is set for a ClaimAppends from prioritizedAt on; see totals.go.
	hasPriority   bool
	prioritizedAt time.Duration
	// admitted is the latest attempt that a ClaimRetry was found to be for.
	admitted protocol.AttemptID
	// firstCommit is the position of the first append that used a ClaimRetry, or 0.
	firstCommit uint64
	// awaitsCommit is set if a member of a ClaimRetry has one attempt per grant, whose read must return all earlier events.
	awaitsCommit bool
	// grantPosition must have committed before a ClaimRetry is granted. deadline is 0 until then.
	grantPosition uint64
	// isExclusive is set for a ClaimRetry that holds the lock for one member. isShared prevents that.
	isExclusive, isShared bool
	// isInSet is that of protocol.LockOperation.
	isInSet bool
	// hasWaited is set if another writer delayed the claim.
	hasWaited    bool
	inlineMember [1]member
}

func matchesType(types []protocol.Fingerprint, eventType protocol.Fingerprint) bool {
	return len(types) == 0 || slices.Contains(types, eventType)
}

// findQueuedClaim returns the claim of kind that later waiters share, or nil.
func (l *lock) findQueuedClaim(kind ClaimKind) *claim {
	for _, c := range l.queue {
		if c.kind == kind {
			return c
		}
	}
	return nil
}

// enqueueClaim adds a claim to the first round in which its token has none. The
// claims of one token are thus served in FIFO order, and tokens in rotation. A claim of a set goes last.
func (t *Table) enqueueClaim(l *lock, kind ClaimKind, owner chainID, isInSet bool) *claim {
	var added *claim
	if last := len(t.spareClaims) - 1; last >= 0 {
		added, t.spareClaims = t.spareClaims[last], t.spareClaims[:last]
	} else {
		added = new(claim)
	}
	// Copying a literal would wait for all earlier stores, which often miss the cache.
	*added = claim{}
	added.kind, added.owner, added.isInSet, added.round = kind, owner, isInSet, l.round+1
	added.initialRetryDuration, added.hasWaited = l.retryDuration, l.holder != nil || len(l.draining) > 0
	if added.members = added.inlineMember[:0]; isInSet {
		t.queuedSetCounts[owner]++
	}
	for _, c := range slices.Backward(l.queue) {
		if isInSet || c.owner.writer.Token == owner.writer.Token {
			added.round = c.round + 1
			break
		}
	}
	index := len(l.queue)
	for index > 0 && l.queue[index-1].round > added.round {
		index--
	}
	l.queue = slices.Insert(l.queue, index, added)
	return added
}

func (t *Table) addMember(c *claim, lease protocol.LeaseID, id uint64) {
	c.members = append(c.members, member{lease: lease, id: id, queuedAt: t.host.Now()})
	t.statistics.Queues[c.kind].WaiterCount++
}

func (t *Table) isFull() bool {
	queues := &t.statistics.Queues
	return queues[ClaimChain].WaiterCount+queues[ClaimAppends].WaiterCount+queues[ClaimRetry].WaiterCount >= maxWaiterCount
}

// dequeueClaim removes the claim at index from the queue of l.
func (t *Table) dequeueClaim(l *lock, index int) *claim {
	c := l.queue[index]
	l.queue = slices.Delete(l.queue, index, index+1)
	t.statistics.Queues[c.kind].WaiterCount -= len(c.members)
	if c.isInSet {
		if t.queuedSetCounts[c.owner]--; t.queuedSetCounts[c.owner] == 0 {
			delete(t.queuedSetCounts, c.owner)
			delete(t.setProgressTimes, c.owner)
		}
	}
	return c
}

// advanceLock grants a free lock, and asks a chain that others wait for to yield. It is idempotent.
func (t *Table) advanceLock(l *lock) {
	for l.holder == nil && len(l.queue) > 0 && !t.isInGracePeriod && (t.isDrained(l) || l.canHandOff(l.queue[0])) {
		if c := t.dequeueClaim(l, 0); c.kind != ClaimChain || t.host.HasLease(c.owner.lease) {
			t.startHold(l, c)
		}
	}
	if c := l.holder; c != nil && c.kind == ClaimChain && c.chain.isGranted && c.deadline == 0 && len(l.queue) > 0 {
		t.startYieldTimeout(c)
		t.notifyHolder(l, protocol.LockNotice{Kind: protocol.NoticeYield})
	}
	if !l.isWatched && l.needsTimeout() {
		l.isWatched, t.watched = true, append(t.watched, l)
	}
}

func (l *lock) needsTimeout() bool {
	return len(l.queue) > 0 || l.holder != nil && l.holder.kind != ClaimChain
}

func (t *Table) startHold(l *lock, c *claim) {
	l.holder, l.round = c, c.round
	if c.kind == ClaimRetry && c.hasWaited && l.hasServedChain && !c.isShared {
		t.splitRetryClaim(l, c)
	}
	l.hasServedChain = c.kind == ClaimChain || c.kind == ClaimAppends && l.hasServedChain
	now, statistics := t.host.Now(), &t.statistics.Queues[c.kind]
	for _, m := range c.members {
		statistics.GrantCount++
		statistics.WaitDuration += now - m.queuedAt
	}
	for _, waiter := range l.queue {
		if waiter.isInSet && now-waiter.members[0].queuedAt >= setTimeout/4 {
			t.setProgressTimes[waiter.owner] = now
		}
	}
	t.resubmitLosers(l)
	switch c.kind {
	case ClaimChain:
		t.startChainHold(l, c)
	case ClaimAppends:
		t.startAppendsHold(l, c)
	default:
		t.startRetryHold(l, c)
	}
}

// endHold passes l to the next claim.
func (t *Table) endHold(l *lock) {
	switch c := l.holder; c.kind {
	case ClaimAppends:
		t.dissolveGroup(c)
	case ClaimRetry:
		t.retryHoldCount--
	case ClaimChain:
		if len(t.spareClaims) < cap(t.spareClaims) {
			t.spareClaims = append(t.spareClaims, c)
		}
	}
	l.holder = nil
	t.advanceLock(l)
}

func (t *Table) expireHolders(now time.Duration) {
	for _, l := range t.watched {
		t.preemptChain(l, now)
		switch c := l.holder; {
		case c == nil:
			t.advanceLock(l)
		case c.deadline != 0 && c.isInSet && t.queuedSetCounts[c.owner] > 0 && now-max(c.members[0].queuedAt, t.setProgressTimes[c.owner]) < setTimeout && !l.hasWaiterOfOtherToken(c):
			// The holder cannot use the lock before it has the rest of its set.
			t.startYieldTimeout(c)
		case c.deadline != 0 && now >= l.getHoldDeadline(now), c.kind == ClaimChain && !t.host.HasLease(c.owner.lease):
			if c.firstCommit == 0 {
				t.host.Probe(timeoutProbes[c.kind])
			}
			if c.kind == ClaimRetry && c.firstCommit == 0 {
				l.recordRetryTimeout(c, now)
			}
			if c.kind == ClaimChain {
				l.demoteToken(c.owner.writer.Token, now)
				l.recordLateChain(c.owner, now)
			}
			t.endHold(l)
		}
	}
	t.watched = slices.DeleteFunc(t.watched, func(l *lock) bool {
		l.isWatched = l.needsTimeout()
		return !l.isWatched
	})
}

var timeoutProbes = [claimKindCount]string{"lock_revoked", "lock_appends_timeout", "lock_retry_timeout"}
