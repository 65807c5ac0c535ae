package gateway

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// This file holds back the appends and conflict replies that wait for a lock.

const (
	// These counts bound the conflict replies that wait, in a lane and for one item. Further ones are sent at once.
	maxRetryClaimCount, maxItemRetryClaimCount = 1 << 14, 64
	// retryClaimInterval separates the claims for an item whose latest claim did not have to wait.
	retryClaimInterval = 25 * time.Millisecond
	// maxReplyDelay lets a waiting writer keep up with the item's events. If it read them all
	// after the grant, that would take most of its hold.
	maxReplyDelay = 20 * time.Millisecond
)

// handleWaitVerdict keeps the prepared record of a until the leader asks for it again.
func (g *Gateway) handleWaitVerdict(a *appendOperation, generation uint64) {
	a.commit.WaitCount++
	a.commit.IsOutOfTurn = false
	if item := a.admittedBy; item != nil {
		if item.candidate == a {
			// The lock may pass to a plain writer first, whose append must not wait for a.
			g.startDeferredAppends(item)
		}
		item.dropEndedWaits()
		item.waiting = append(item.waiting, a)
		a.mayResubmit = a.mayResubmit || item.hasUnusedGrant && a.commit.WaitCount == 1 || item.isKnownToRefuse(a)
	}
	// A notice or a grant does not wait for the log, so it can overtake the verdict.
	a.isWaiting, a.mayResubmit = !a.mayResubmit && generation == g.locks.generation, false
	g.resubmitAppend(a)
}

func (g *Gateway) handleResubmitNotice(sequence uint64) {
	if a := g.appends.getElement(sequence + g.session.serialOffset); a != nil {
		a.mayResubmit = !a.isWaiting
		g.endWait(a)
	}
}

func (g *Gateway) endWait(a *appendOperation) {
	if a.isWaiting {
		a.isWaiting = false
		g.scheduleAppend(a)
	}
}

// ignoreLocks ends the wait of a, and prevents another.
func (g *Gateway) ignoreLocks(a *appendOperation) {
	g.env.Probe("gateway.lock_wait_timeout")
	a.commit.WaitCount = protocol.MaxWaitCount
	g.endWait(a)
}

// retryClaim requests the lock of an item for a plain writer that has conflicted on it.
type retryClaim struct {
	id          uint64
	item        *contendedItem
	requestedAt time.Duration
	// conflict is the reply for done. It is nil unless the writer waits for it.
	conflict *dcb.Error
	done     func(dcb.AppendResult, error)
	// replyBy leaves the reply half of the time until its call's deadline.
	replyBy time.Duration
}

// isUrgent reports whether the next sweep would be too late for the reply.
func (c *retryClaim) isUrgent(now time.Duration) bool { return now+sweepInterval >= c.replyBy }

// delayedReply is outdated once claim has another conflict.
type delayedReply struct {
	claim    *retryClaim
	conflict *dcb.Error
	dueAt    time.Duration
}

// claimForRetry queues the writer of a, which conflicted on the guard at guardIndex, for the item's lock. While other
// writers use that, the reply waits for the grant. Nothing else identifies a writer across attempts, so this is what orders them.
func (g *Gateway) claimForRetry(a *appendOperation, guardIndex int, item *contendedItem, conflict *dcb.Error) {
	if item.hasUnusedGrant && a.commit.WaitCount > 0 {
		item.hasUnusedGrant, conflict.RetryAfter = false, 0
		return
	}
	l := &g.locks
	index := slices.IndexFunc(item.retryClaims, func(c *retryClaim) bool { return c.conflict == nil })
	if index < 0 {
		if index = len(item.retryClaims); g.now < item.nextClaimAt || g.session.lease == 0 || index >= maxItemRetryClaimCount || len(l.retryClaims) >= maxRetryClaimCount {
			return
		}
		c := &retryClaim{id: l.takeID(), item: item, requestedAt: g.now}
		item.retryClaims, l.retryClaims[c.id] = append(item.retryClaims, c), c
		item.hasSeveralWriters = item.hasSeveralWriters || index > 0
		g.queueLockOperation(protocol.LockOperation{
			Kind: protocol.LockAcquireForRetry, ID: c.id, Item: a.commit.Guards[guardIndex].Item, Writer: a.commit.Writer, AwaitsVerdict: item.hasSeveralWriters,
		})
	}
	if c := item.retryClaims[index]; item.isLocked {
		g.env.Probe("gateway.conflict_delayed")
		if c.replyBy = g.now + 2*lockWaitTimeout; a.lifetime.deadline != 0 {
			c.replyBy = (g.now + a.lifetime.deadline) / 2
		}
		if condition := a.call.Request.Condition; item.hasSeveralWriters && a.commit.WaitCount == 0 && !c.isUrgent(g.now) {
			g.queueLockOperation(protocol.LockOperation{
				Kind: protocol.LockReportConflict, ID: c.id, Item: a.commit.Guards[guardIndex].Item, Writer: a.commit.Writer,
				Position: translate.GetItemAfter(condition.After, condition.ItemAfter, guardIndex),
			})
		}
		c.conflict, c.done, l.delayedReplies = conflict, a.call.Done, append(l.delayedReplies, delayedReply{c, conflict, g.now + maxReplyDelay})
		a.call.Done, conflict.RetryAfter = func(dcb.AppendResult, error) {}, 0
	}
}

// handleRetryGrant finishes c. If its writer already has its reply, that writer's next append may be waiting for the
// same lock, behind the hold of c. The oldest such append is resubmitted, and its conflict is answered at once.
func (g *Gateway) handleRetryGrant(c *retryClaim, hasWaited bool) {
	item := c.item
	item.dropEndedWaits()
	item.hasGrant, item.awaitsWinner = hasWaited && item.hasSeveralWriters, false
	if item.hasUnusedGrant = hasWaited && c.conflict == nil; item.hasUnusedGrant && len(item.waiting) > 0 {
		g.endWait(item.waiting[0])
	}
	g.finishRetryClaim(c, hasWaited)
}

// isKnownToRefuse reports whether a, which item has admitted, will conflict and then queue among other plain writers.
func (item *contendedItem) isKnownToRefuse(a *appendOperation) bool {
	guard := &a.commit.Guards[a.admittedGuard]
	return item.hasSeveralWriters && !guard.IsLimit && item.lastMatch > guard.Checked
}

// recordMatch takes the position of a committed event that matches item. An append that this
// refuses stops waiting, or its writer would wait for one pass to learn that, and for a second to commit.
func (g *Gateway) recordMatch(item *contendedItem, position uint64) {
	if position <= item.lastMatch {
		return
	}
	item.lastMatch = position
	for _, a := range item.waiting {
		if a.admittedBy == item && a.isWaiting && !a.finished && item.isKnownToRefuse(a) {
			g.endWait(a)
		}
	}
}

// dropEndedWaits advances item.waiting to the first append that still waits.
func (item *contendedItem) dropEndedWaits() {
	for len(item.waiting) > 0 {
		if a := item.waiting[0]; a.admittedBy == item && a.isWaiting && !a.finished {
			return
		}
		item.waiting[0], item.waiting = nil, item.waiting[1:]
	}
}

// finishRetryClaim sends the reply of c. hasWaited is set if another writer had the lock.
func (g *Gateway) finishRetryClaim(c *retryClaim, hasWaited bool) {
	delete(g.locks.retryClaims, c.id)
	c.item.retryClaims = slices.DeleteFunc(c.item.retryClaims, func(other *retryClaim) bool { return other == c })
	if c.item.isLocked = hasWaited; !hasWaited {
		c.item.nextClaimAt = g.now + retryClaimInterval
	}
	c.sendReply()
}

// sendOverdueReplies answers urgent calls, and a writer that is alone on its item and so finds its claim again at its next conflict.
func (g *Gateway) sendOverdueReplies() {
	for l := &g.locks; len(l.delayedReplies) > 0 && g.now >= l.delayedReplies[0].dueAt; l.delayedReplies = l.delayedReplies[1:] {
		if reply := l.delayedReplies[0]; reply.claim.conflict == reply.conflict && (reply.claim.isUrgent(g.now) || !reply.claim.item.hasSeveralWriters) {
			reply.claim.sendEarlyReply()
		}
	}
}

// sendEarlyReply answers a writer before its turn. Unless another writer of this lane
// has a grant, the next append is known to be out of turn, and must not use a hold.
func (c *retryClaim) sendEarlyReply() {
	if item := c.item; c.conflict != nil && item.hasSeveralWriters && !item.hasGrant {
		item.awaitsWinner = true
	}
	c.sendReply()
}

func (c *retryClaim) sendReply() {
	if conflict, done := c.conflict, c.done; conflict != nil {
		c.conflict, c.done = nil, nil
		done(dcb.AppendResult{}, conflict)
	}
}
