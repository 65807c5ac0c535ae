package lane

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file queues the plain writers that conflict repeatedly for the lock of their item. While other writers use
// that, a conflict reply waits for its grant. Nothing else identifies a writer across calls, so this is what orders them.

const (
	// These counts bound the conflict replies that wait, in a lane and for one item. Further ones are sent at once.
	maxRetryClaimCount, maxItemRetryClaimCount = 1 << 14, 64
	// retryClaimInterval separates the claims for an item whose latest claim did not have to wait.
	retryClaimInterval = 25 * time.Millisecond
	// maxReplyDelay lets a waiting writer keep up with the item's events. If it read them all
	// after the grant, that would take most of its hold.
	maxReplyDelay = 20 * time.Millisecond
	// maxWriterAbsence is the length of a hold. A writer that sends no row for longer has left, changed gateways, or is too slow to use one.
	maxWriterAbsence = 100 * time.Millisecond
	// maxGrantDelay leaves a holder whose grant is delayed most of its 100 ms.
	maxGrantDelay = 40 * time.Millisecond
)

// retryQueue is what a lane knows about the lock of one item.
type retryQueue struct {
	// claims are the unanswered requests, oldest first. isLocked is set if the previous one had to wait.
	claims      []*retryClaim
	isLocked    bool
	nextClaimAt time.Duration
	// hasSeveralWriters is set once the item has had two claims, in any lanes. A writer that retried early could then take the hold of another.
	hasSeveralWriters bool
	// hasUnusedGrant is set from a grant for which no reply was waiting until the next commit, or conflict of a row that has waited.
	hasUnusedGrant bool
	// hasGrant is set from a grant among several writers, at grantedAt, until the next commit. The latest such period took holdDuration, up to maxGrantDelay.
	hasGrant                bool
	grantedAt, holdDuration time.Duration
	// outOfTurnCount counts the writers that have been answered without a grant since the last one, and have sent no row yet: its winner,
	// and those of sendEarlyReply. Their rows are indistinguishable from that of the next holder, and are expected before outOfTurnDueAt.
	outOfTurnCount int
	outOfTurnDueAt time.Duration
}

// retryClaim requests the lock of item for one writer.
type retryClaim struct {
	id          uint64
	item        *contendedItem
	requestedAt time.Duration
	// names is the item as the leader knows it. The writer had its latest reply at answeredAt.
	names      protocol.Item
	answeredAt time.Duration
	// conflict is the reply for row. Both are nil unless the writer waits for it.
	conflict *dcb.Error
	row      *row
	// replyBy leaves the reply half of the time until its call's deadline.
	replyBy time.Duration
	// isGranted is set while the reply waits for rows that are out of turn.
	isGranted bool
}

// isUrgent reports whether the next sweep would be too late for the reply.
func (c *retryClaim) isUrgent(now time.Duration) bool { return now+sweepInterval >= c.replyBy }

// delayedReply is outdated once claim has another conflict.
type delayedReply struct {
	claim    *retryClaim
	conflict *dcb.Error
	dueAt    time.Duration
}

// claimForRetry queues the writer of r, which conflicted on the guard at guardIndex. It reports whether it has kept the reply.
func (t *contentionTable) claimForRetry(r *row, guardIndex int, item *contendedItem, conflict *dcb.Error) (isDelayed bool) {
	if item.hasUnusedGrant && (r.commit.WaitCount > 0 || item.hasGrant) {
		item.hasUnusedGrant, conflict.RetryAfter = false, 0
		return false
	}
	index := slices.IndexFunc(item.claims, func(c *retryClaim) bool { return c.conflict == nil })
	if index < 0 {
		if index = len(item.claims); t.now < item.nextClaimAt || t.locks.preparer.lease == 0 || index >= maxItemRetryClaimCount || len(t.retryClaims) >= maxRetryClaimCount {
			return false
		}
		c := &retryClaim{id: t.locks.takeClaimID(), item: item, requestedAt: t.now, names: cloneItem(r.commit.Guards[guardIndex].Item)}
		item.claims, t.retryClaims[c.id] = append(item.claims, c), c
		item.hasSeveralWriters = item.hasSeveralWriters || index > 0
		t.queueOperation(c, protocol.LockOperation{Kind: protocol.LockAcquireForRetry, Writer: r.commit.Writer, AwaitsVerdict: item.hasSeveralWriters})
	}
	c := item.claims[index]
	if c.answeredAt = t.now; !item.isLocked {
		return false
	}
	t.env.Probe("gateway.conflict_delayed")
	if c.replyBy = t.now + 2*protocol.LockWaitTimeout; r.call.Timeout != 0 {
		c.replyBy = (t.now + r.getDeadline()) / 2
	}
	if item.hasSeveralWriters && r.commit.WaitCount == 0 && !c.isUrgent(t.now) {
		t.queueOperation(c, protocol.LockOperation{Kind: protocol.LockReportConflict, Position: r.ranges[guardIndex].after})
	}
	c.conflict, c.row, conflict.RetryAfter = conflict, r, 0
	t.delayedReplies = append(t.delayedReplies, delayedReply{c, conflict, t.now + maxReplyDelay})
	return true
}

func (t *contentionTable) queueOperation(c *retryClaim, operation protocol.LockOperation) {
	operation.ID, operation.Item = c.id, c.names
	t.locks.queueOperation(operation)
}

func (t *contentionTable) handleRetryNotice(notice *protocol.LockNotice) {
	c := t.retryClaims[notice.ID]
	if c == nil || c.isGranted {
		return
	}
	item, hasWaited := c.item, notice.IsContended
	if notice.Kind == protocol.NoticeRetryQueued {
		item.isLocked, item.hasSeveralWriters = true, true
		return
	}
	// A row that has arrived before the grant cannot be that of its writer.
	t.intake.acceptArrivals()
	if c.conflict == nil && item.window.Used == 0 && !item.expectsOutOfTurnRow(t.now) {
		c.takeOldestReply()
	}
	for _, other := range item.claims {
		// A writer that was answered during the hold would race with the holder.
		if hasWaited && other != c && other.isUrgent(t.now+item.holdDuration) {
			t.sendEarlyReply(other)
		}
	}
	if c.isGranted = hasWaited && c.conflict != nil && item.expectsOutOfTurnRow(t.now); c.isGranted {
		t.env.Probe("gateway.grant_delayed")
		t.delayedGrants = append(t.delayedGrants, c)
		return
	}
	t.applyGrant(c, hasWaited)
}

// takeOldestReply passes the turn of c, whose writer has not returned, to the next one.
func (c *retryClaim) takeOldestReply() {
	if index := slices.IndexFunc(c.item.claims, func(other *retryClaim) bool { return other.conflict != nil && !other.isGranted }); index >= 0 {
		next := c.item.claims[index]
		c.conflict, c.row, c.replyBy, next.conflict, next.row = next.conflict, next.row, next.replyBy, nil, nil
	}
}

func (q *retryQueue) expectsOutOfTurnRow(now time.Duration) bool {
	return q.outOfTurnCount > 0 && now < q.outOfTurnDueAt
}

// addOutOfTurnWriter relies on a read and the submission of an append taking less time than a whole hold.
func (q *retryQueue) addOutOfTurnWriter(now time.Duration) {
	q.outOfTurnCount, q.outOfTurnDueAt = q.outOfTurnCount+1, now+q.holdDuration
}

// takeOutOfTurnWriter reports whether a new row is known to be out of turn.
func (q *retryQueue) takeOutOfTurnWriter() bool {
	isOutOfTurn := q.outOfTurnCount > 0
	q.outOfTurnCount = max(q.outOfTurnCount-1, 0)
	return isOutOfTurn
}

// recordWinner follows the commit of a row that matches the item.
func (q *retryQueue) recordWinner(now time.Duration) {
	if q.outOfTurnCount = 0; q.hasGrant {
		q.holdDuration = min(now-q.grantedAt, maxGrantDelay)
		q.addOutOfTurnWriter(now)
	}
	q.hasGrant, q.hasUnusedGrant = false, false
}

// applyDelayedGrants answers the holders for which no row out of turn is expected any longer.
func (t *contentionTable) applyDelayedGrants() {
	if len(t.delayedGrants) == 0 {
		return
	}
	t.intake.acceptArrivals()
	t.delayedGrants = slices.DeleteFunc(t.delayedGrants, func(c *retryClaim) (isFinished bool) {
		if t.retryClaims[c.id] == nil {
			return true
		}
		if c.item.expectsOutOfTurnRow(t.now) {
			t.env.ScheduleFlush(c.item.outOfTurnDueAt)
			return false
		}
		t.applyGrant(c, true)
		return true
	})
}

// applyGrant gives the lock to the writer of c. hasWaited is set if another writer had it.
func (t *contentionTable) applyGrant(c *retryClaim, hasWaited bool) {
	item := c.item
	item.dropEndedWaits()
	item.hasGrant, item.outOfTurnCount, item.grantedAt = hasWaited && item.hasSeveralWriters, 0, t.now
	// If the writer already has its reply, its next row may be waiting for the same lock, behind
	// the hold of c. The oldest such row is resubmitted, and its conflict is answered at once.
	if item.hasUnusedGrant = hasWaited && c.conflict == nil; item.hasUnusedGrant && len(item.waiting) > 0 {
		t.locks.endWait(item.waiting[0].row.member)
	}
	t.finishRetryClaim(c, hasWaited)
}

// finishRetryClaim sends the reply of c. hasWaited is set if another writer had the lock.
func (t *contentionTable) finishRetryClaim(c *retryClaim, hasWaited bool) {
	delete(t.retryClaims, c.id)
	c.item.claims = slices.DeleteFunc(c.item.claims, func(other *retryClaim) bool { return other == c })
	if c.item.isLocked = hasWaited; !hasWaited {
		c.item.nextClaimAt = t.now + retryClaimInterval
	}
	t.sendReply(c)
}

// sendOverdueReplies answers urgent calls, and a writer that is alone on its item and so finds its claim again at its next conflict.
func (t *contentionTable) sendOverdueReplies() {
	t.applyDelayedGrants()
	for ; len(t.delayedReplies) > 0 && t.now >= t.delayedReplies[0].dueAt; t.delayedReplies = t.delayedReplies[1:] {
		if reply := t.delayedReplies[0]; reply.claim.conflict == reply.conflict && (reply.claim.isUrgent(t.now) || !reply.claim.item.hasSeveralWriters) {
			t.sendEarlyReply(reply.claim)
		}
	}
}

// sendEarlyReply answers a writer before its turn. Unless another writer of this lane
// has a grant, the next row is known to be out of turn, and must not use a hold.
func (t *contentionTable) sendEarlyReply(c *retryClaim) {
	if item := c.item; c.conflict != nil && item.hasSeveralWriters && !item.hasGrant {
		item.addOutOfTurnWriter(t.now)
	}
	t.sendReply(c)
}

func (t *contentionTable) sendReply(c *retryClaim) {
	if c.conflict != nil {
		t.intake.addResult(c.row, dcb.AppendResult{}, c.conflict)
		c.conflict, c.row, c.answeredAt = nil, nil, t.now
	}
}

// resetRetryClaims follows a change of the lease or of the leader.
func (t *contentionTable) resetRetryClaims() {
	for _, c := range listByID(t.retryClaims) {
		t.finishRetryClaim(c, false)
	}
}

func (t *contentionTable) sweepRetryClaims() {
	for _, c := range listByID(t.retryClaims) {
		switch {
		case t.now-c.requestedAt >= protocol.LockWaitTimeout:
			t.finishRetryClaim(c, len(c.item.claims) > 1)
		case c.conflict == nil && c.item.hasSeveralWriters && c.item.window.Used == 0 && t.now-c.answeredAt >= maxWriterAbsence:
			// Its hold would expire unused, and the other writers would then lose their order.
			t.env.Probe("gateway.retry_claim_withdrawn")
			t.queueOperation(c, protocol.LockOperation{Kind: protocol.LockWithdrawRetry})
			t.finishRetryClaim(c, true)
		case c.isUrgent(t.now):
			t.sendEarlyReply(c)
		}
	}
}
