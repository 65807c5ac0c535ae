package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// appendsHoldTimeout bounds how long a lock waits for the resubmission of a group.
const appendsHoldTimeout = 100 * time.Millisecond

// match states that the event at eventIndex of a request has the name of lock.
type match struct {
	lock       *lock
	eventIndex int
}

// appendWait lists the groups of one attempt. An attempt that needs several
// locks keeps the earlier ones while it waits for the next, so that it cannot
// starve. Groups do not block appends, so they cannot deadlock each other.
type appendWait struct {
	chain  chainID
	groups []appendGroup
	// lock is that of the latest wait.
	lock *lock
}

// chainWait exists while members of a chain wait.
type chainWait struct {
	startedAt time.Duration
	// memberCounts counts them by the lock of their latest wait.
	memberCounts map[*lock]int
}

// removeMember accepts a nil lock.
func (w *chainWait) removeMember(l *lock) {
	if w.memberCounts[l]--; w.memberCounts[l] <= 0 {
		delete(w.memberCounts, l)
	}
}

// contender is a plain append that waits for a lock, whose changedAt it has seen.
type contender struct {
	attempt   protocol.AttemptID
	changedAt uint64
}

type appendGroup struct {
	lock  *lock
	claim *claim
}

// MustWait reports whether request, which has passed all checks, has to wait for
// a lock. It is then queued, and its gateway will get a protocol.NoticeResubmit.
func (t *Table) MustWait(lease protocol.LeaseID, request *protocol.CommitRequest) bool {
	if t.matches = t.matches[:0]; t.locks.count == 0 {
		return false
	}
	for index := range request.Events {
		event := &request.Events[index]
		t.addMatch(event.Type, index)
		for _, tag := range event.Tags {
			t.addMatch(tag, index)
		}
	}
	chain := chainID{lease, request.Writer}
	for _, m := range t.matches {
		if !m.lock.blocksEvent(chain, request, request.Events[m.eventIndex].Type) || m.lock.admitsLateChain(chain, t.host.Now()) {
			continue
		}
		if request.WaitCount >= protocol.MaxWaitCount || t.isFull() {
			t.host.Probe("lock_ignored")
			return false
		}
		t.joinGroup(m.lock, chain, request)
		return true
	}
	return false
}

func (t *Table) addMatch(name protocol.Fingerprint, eventIndex int) {
	if l := t.locks.findLock(name); l != nil {
		t.matches = append(t.matches, match{l, eventIndex})
	}
}

// AdmitsChainRow reports whether MustWait is certain to pass the row of c, which is an append. It queues nothing.
func (t *Table) AdmitsChainRow(lease protocol.LeaseID, c *protocol.ChainRows, row *protocol.ChainRow) bool {
	t.matches = t.matches[:0]
	t.addMatch(c.GetShape(row).EventType, 0)
	tags := c.GetEventTags(row)
	for index := range tags {
		t.addMatch(tags[index].Decode(), 0)
	}
	return !slices.ContainsFunc(t.matches, func(m match) bool { return !m.lock.admitsChain(chainID{lease, row.Writer}) })
}

// RecordChainRow is RecordVerdict for a row that has passed the latest call of AdmitsChainRow, and has committed at position. It must be a chain member that has never waited.
func (t *Table) RecordChainRow(lease protocol.LeaseID, c *protocol.ChainRows, row *protocol.ChainRow, position uint64) {
	shape := c.GetShape(row)
	for _, m := range t.matches {
		m.lock.recordEvent(shape.EventType, position)
	}
	if shape.EndsHold {
		t.finishHandoff(*t.handoffs.findLink(lease, row.Sequence), position)
	}
}

// admitsChain reports whether l blocks no event of chain.
func (l *lock) admitsChain(chain chainID) bool {
	c := l.holder
	return c == nil && len(l.draining) == 0 || c != nil && (c.kind == ClaimAppends || c.kind == ClaimChain && c.owner.writer == chain.writer) ||
		slices.ContainsFunc(l.draining, func(h *handoff) bool { return h.chain == chain })
}

func (l *lock) recordEvent(eventType protocol.Fingerprint, position uint64) {
	if l.touchedAt, l.wasUsed = position, true; matchesType(l.types, eventType) {
		l.changedAt = l.touchedAt
	}
}

// blocksEvent reports whether an event of request, which has eventType and the name of l, must wait.
func (l *lock) blocksEvent(chain chainID, request *protocol.CommitRequest, eventType protocol.Fingerprint) bool {
	c := l.holder
	switch {
	case l.admitsChain(chain):
		return false
	case c == nil:
		return matchesType(l.types, eventType)
	default:
		return matchesType(c.types, eventType) && (c.kind != ClaimRetry || !l.admitsRetry(chain.lease, request))
	}
}

func (t *Table) joinGroup(l *lock, chain chainID, request *protocol.CommitRequest) {
	t.host.Probe("lock_append_waited")
	c := l.findQueuedClaim(ClaimAppends)
	if c == nil {
		c = t.enqueueClaim(l, ClaimAppends, chain, false)
	}
	if hasPriority(request) {
		l.prioritizeGroup(c, t.host.Now())
	}
	attempt := protocol.AttemptID{Lease: chain.lease, Sequence: request.Sequence}
	wait := t.waits[attempt]
	if wait == nil {
		wait = &appendWait{chain: chain}
		t.waits[attempt] = wait
		if chain.writer.Chain != 0 && t.waitingChains[chain] == nil {
			t.waitingChains[chain] = &chainWait{startedAt: t.host.Now(), memberCounts: map[*lock]int{}}
		}
	}
	if waiting := t.waitingChains[chain]; waiting != nil {
		waiting.removeMember(wait.lock)
		waiting.memberCounts[l]++
	}
	wait.lock = l
	if group := (appendGroup{l, c}); !slices.Contains(wait.groups, group) {
		wait.groups = append(wait.groups, group)
		c.pendingCount++
		t.addMember(c, chain.lease, request.Sequence)
		if request.WaitCount == 0 && chain.writer.Chain == 0 && l.hasConditionOf(request) {
			c.contenders = append(c.contenders, contender{attempt, l.changedAt})
		}
	}
	t.advanceLock(l)
}

// hasConditionOf reports whether every event that matches l fails a condition of request.
func (l *lock) hasConditionOf(request *protocol.CommitRequest) bool {
	for index := range request.Guards {
		guard := &request.Guards[index]
		if item := &guard.Item; !guard.IsLimit && len(item.Tags) == 1 && item.Tags[0] == l.name && (len(item.Types) == 0 || slices.Equal(item.Types, l.types)) {
			return true
		}
	}
	return false
}

// resubmitLosers ends the waits of the appends that are sure to conflict. Their writers
// would otherwise wait for one pass of the queue to learn that, and only then queue for a hold.
func (t *Table) resubmitLosers(l *lock) {
	c := l.findQueuedClaim(ClaimAppends)
	for ; c != nil && len(c.contenders) > 0 && c.contenders[0].changedAt < l.changedAt; c.contenders = c.contenders[1:] {
		if attempt := c.contenders[0].attempt; t.waits[attempt] != nil {
			t.host.Notify(attempt.Lease, protocol.LockNotice{Kind: protocol.NoticeResubmit, ID: attempt.Sequence})
		}
	}
}

func (t *Table) startAppendsHold(l *lock, c *claim) {
	if c.pendingCount == 0 {
		l.holder = nil
		return
	}
	c.deadline = t.host.Now() + appendsHoldTimeout
	for _, m := range c.members {
		t.host.Notify(m.lease, protocol.LockNotice{Kind: protocol.NoticeResubmit, ID: m.id})
	}
}

// dissolveGroup forgets the members of c that were not resubmitted in time.
func (t *Table) dissolveGroup(c *claim) {
	if c.pendingCount == 0 {
		return
	}
	for _, m := range c.members {
		attempt := protocol.AttemptID{Lease: m.lease, Sequence: m.id}
		if wait := t.waits[attempt]; wait != nil {
			if wait.groups = slices.DeleteFunc(wait.groups, func(group appendGroup) bool { return group.claim == c }); len(wait.groups) == 0 {
				t.removeWait(attempt, wait)
			}
		}
	}
}

func (t *Table) removeWait(attempt protocol.AttemptID, wait *appendWait) {
	delete(t.waits, attempt)
	if waiting := t.waitingChains[wait.chain]; waiting != nil {
		if waiting.removeMember(wait.lock); len(waiting.memberCounts) == 0 {
			delete(t.waitingChains, wait.chain)
		}
	}
}

// RecordVerdict must follow every verdict. A commit must be the subject of the latest
// call of MustWait, and the host's decided head must include it.
func (t *Table) RecordVerdict(lease protocol.LeaseID, request *protocol.CommitRequest, verdict *protocol.Verdict) {
	if verdict.Code == protocol.VerdictCommitted && slices.ContainsFunc(request.Events, func(event protocol.EventSummary) bool { return event.Type.IsErasureType() }) {
		t.tombstonePosition = verdict.Position + uint64(len(request.Events)) - 1
	}
	if t.locks.count == 0 {
		return
	}
	attempt, lastPosition := protocol.AttemptID{Lease: lease, Sequence: request.Sequence}, uint64(0)
	if verdict.Code == protocol.VerdictCommitted {
		lastPosition = verdict.Position + uint64(len(request.Events)) - 1
		for _, m := range t.matches {
			m.lock.recordEvent(request.Events[m.eventIndex].Type, verdict.Position+uint64(m.eventIndex))
		}
		if t.retryHoldCount > 0 {
			t.endRetryHolds(request, verdict.Position)
		}
	}
	if request.EndsHold {
		t.recordHandoffVerdict(*t.handoffs.findLink(lease, request.Sequence), verdict.Code, lastPosition)
	}
	// A wait can outdate the checks of an attempt. It keeps its turn while its gateway renews them, or else it could wait for ever new holders.
	if request.WaitCount > 0 && verdict.Code != protocol.VerdictWait && verdict.Code != protocol.VerdictRetry {
		t.leaveGroups(attempt)
	}
}

func (t *Table) leaveGroups(attempt protocol.AttemptID) {
	wait := t.waits[attempt]
	if wait == nil {
		return
	}
	t.removeWait(attempt, wait)
	for _, group := range wait.groups {
		if group.claim.pendingCount--; group.claim.pendingCount == 0 && group.lock.holder == group.claim {
			t.endHold(group.lock)
		}
	}
}
