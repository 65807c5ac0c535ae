package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// retryHoldTimeout covers one read and one append of a plain writer.
	retryHoldTimeout = 100 * time.Millisecond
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
	if c := l.holder; c != nil && c.kind == ClaimRetry {
		notice.IsContended = c.hasWaited
		t.host.Notify(lease, notice)
		return
	}
	c := l.findQueuedClaim(ClaimRetry)
	if c == nil {
		c = t.enqueueClaim(l, ClaimRetry, chainID{lease, operation.Writer}, false)
		c.types = slices.Clone(operation.Item.Types)
	} else if !slices.Equal(c.types, operation.Item.Types) {
		c.types = nil
	}
	t.addMember(c, lease, operation.ID)
	t.advanceLock(l)
}

func (t *Table) startRetryHold(c *claim) {
	t.retryHoldCount++
	c.deadline = t.host.Now() + retryHoldTimeout
	for _, m := range c.members {
		t.host.Notify(m.lease, protocol.LockNotice{Kind: protocol.NoticeRetryGranted, ID: m.id, IsContended: c.hasWaited})
	}
}

// admitsRetry reports whether request is a plain append with a condition that l protects. It
// requires that a retry claim holds l, and searches the guards once for all events of a request.
func (l *lock) admitsRetry(lease protocol.LeaseID, request *protocol.CommitRequest) bool {
	attempt := protocol.AttemptID{Lease: lease, Sequence: request.Sequence}
	for index := 0; index < len(request.Guards) && request.Writer.Chain == 0 && l.holder.admitted != attempt; index++ {
		if guard := &request.Guards[index]; !guard.IsLimit && slices.Contains(getLockNames(&guard.Item), l.name) {
			l.holder.admitted = attempt
		}
	}
	return l.holder.admitted == attempt
}

// endRetryHolds updates the retry claims that request, which committed at position, has used.
func (t *Table) endRetryHolds(request *protocol.CommitRequest, position uint64) {
	if request.Writer.Chain != 0 {
		return
	}
	for index := range request.Guards {
		guard := &request.Guards[index]
		for _, name := range getLockNames(&guard.Item) {
			if l := t.locks.findLock(name); l != nil && !guard.IsLimit && l.holder != nil && l.holder.kind == ClaimRetry {
				t.recordRetryCommit(l, position)
			}
		}
	}
}

// recordRetryCommit ends the hold, except that writers which had to queue get the same time again
// for a second commit. They have caught up by then, so it costs far less than the first.
func (t *Table) recordRetryCommit(l *lock, position uint64) {
	t.host.Probe("lock_retry_committed")
	switch c, now := l.holder, t.host.Now(); {
	case c.firstCommit == position:
	case c.hasWaited && c.firstCommit == 0:
		startedAt := c.deadline - retryHoldTimeout
		c.firstCommit, c.deadline = position, min(c.deadline, now+(now-startedAt))
	default:
		t.endHold(l)
	}
}
