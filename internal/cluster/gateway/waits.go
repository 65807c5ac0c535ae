package gateway

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file holds back the appends and conflict replies that wait for a lock.

const (
	// maxDelayedReplyCount bounds the conflict replies that wait. Further ones are sent at once.
	maxDelayedReplyCount = 1 << 14
	// retryClaimInterval separates the claims for an item whose latest claim did not have to wait.
	retryClaimInterval = 25 * time.Millisecond
	// maxReplyDelay lets a waiting writer keep up with the item's events. If it read them all
	// after the grant, that would take most of its hold.
	maxReplyDelay = 20 * time.Millisecond
)

// handleWaitVerdict keeps the prepared record of a until the leader asks for it again.
func (g *Gateway) handleWaitVerdict(a *appendOperation, generation uint64) {
	a.commit.WaitCount++
	// The notice does not wait for the log, so it can overtake the verdict.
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

// retryClaim requests the lock of an item for all plain writers of this lane that conflicted on it.
type retryClaim struct {
	id          uint64
	item        *contendedItem
	requestedAt time.Duration
	replies     []delayedReply
}

type delayedReply struct {
	done     func(dcb.AppendResult, error)
	conflict *dcb.Error
}

// claimForRetry queues the writer of a, which conflicted on the guard at guardIndex, for the item's lock.
// If that takes a while, the reply is delayed, since a retry before the grant is in vain.
func (g *Gateway) claimForRetry(a *appendOperation, guardIndex int, item *contendedItem, conflict *dcb.Error) {
	l := &g.locks
	if item.retryClaim == nil {
		if g.now < item.nextClaimAt || g.session.lease == 0 {
			return
		}
		c := &retryClaim{id: l.takeID(), item: item, requestedAt: g.now}
		item.retryClaim, l.retryClaims[c.id] = c, c
		g.queueLockOperation(protocol.LockOperation{Kind: protocol.LockAcquireForRetry, ID: c.id, Item: a.commit.Guards[guardIndex].Item, Writer: a.commit.Writer})
	}
	if item.isLocked && l.delayedReplyCount < maxDelayedReplyCount {
		g.env.Probe("gateway.conflict_delayed")
		if l.delayedReplyCount++; l.delayedReplyCount == 1 {
			l.repliesDueAt = g.now + maxReplyDelay
		}
		item.retryClaim.replies = append(item.retryClaim.replies, delayedReply{a.call.Done, conflict})
		a.call.Done, conflict.RetryAfter = func(dcb.AppendResult, error) {}, 0
	}
}

// finishRetryClaim sends the replies of c. hasWaited is set if another writer had the lock.
func (g *Gateway) finishRetryClaim(c *retryClaim, hasWaited bool) {
	delete(g.locks.retryClaims, c.id)
	if c.item.retryClaim, c.item.isLocked = nil, hasWaited; !hasWaited {
		c.item.nextClaimAt = g.now + retryClaimInterval
	}
	g.sendDelayedReplies(c)
}

func (g *Gateway) sendOverdueReplies() {
	if g.locks.delayedReplyCount > 0 && g.now >= g.locks.repliesDueAt {
		for _, c := range listByID(g.locks.retryClaims) {
			g.sendDelayedReplies(c)
		}
	}
}

func (g *Gateway) sendDelayedReplies(c *retryClaim) {
	g.locks.delayedReplyCount -= len(c.replies)
	for _, reply := range c.replies {
		reply.done(dcb.AppendResult{}, reply.conflict)
	}
	c.replies = nil
}
