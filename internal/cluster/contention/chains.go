package contention

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// setTimeout bounds the wait for the rest of a set, while none of its queues advances. After lost messages, the remains of two sets can wait for each other.
	setTimeout          = 2 * time.Second
	demotionDuration    = 5 * time.Second
	demotedYieldTimeout = dcb.LockYieldTimeout / 5
	// A revocation cuts the holder's chain, which for a long one costs more than the waiters gain.
	longChainExtension = 2 * dcb.LockYieldTimeout
	// A repeated request that arrives within grantDeliveryTime of its grant has probably crossed it.
	grantDeliveryTime = 50 * time.Millisecond
)

// chainRequest is the part of a claim that only chains have.
type chainRequest struct {
	after, noteFormat             uint64
	acceptsHandoff, awaitsVerdict bool
	// When the hold began, no matching event lay in (changedAt, decidedHead].
	changedAt, decidedHead uint64
	// isGranted is set once the grant has been sent, at grantedAt.
	isGranted bool
	grantedAt time.Duration
}

// note is the state that a holder left.
type note struct {
	data          []byte
	token, format uint64
	// data is the state at position, or after the attempt of handoff while that is undecided.
	position uint64
	handoff  *handoff
}

func (t *Table) dropNote(l *lock) {
	t.noteBytes -= len(l.note.data)
	l.note = note{}
}

// isReadableBy reports whether the chain c may receive n.
func (n *note) isReadableBy(c *claim) bool {
	return len(n.data) > 0 && n.token == c.owner.writer.Token && n.format == c.chain.noteFormat
}

func (c *claim) isChainClaim(lease protocol.LeaseID, id uint64) bool {
	return c != nil && c.kind == ClaimChain && c.owner.lease == lease && c.members[0].id == id
}

// isClaimOfMovedChain reports whether the writer of chain has made c under another lease.
func (c *claim) isClaimOfMovedChain(chain chainID) bool {
	return c != nil && c.kind == ClaimChain && c.owner.writer == chain.writer && c.owner.lease != chain.lease
}

// notifyMovedHolder precedes an operation of the holder's chain under another lease. That may be
// a late one of the previous gateway, while the chain still relies on the hold.
func (t *Table) notifyMovedHolder(l *lock) {
	if c := l.holder; c.chain.isGranted && c.deadline == 0 {
		t.notifyHolder(l, protocol.LockNotice{Kind: protocol.NoticeYield})
	}
}

func (l *lock) findChainClaim(lease protocol.LeaseID, id uint64) int {
	return slices.IndexFunc(l.queue, func(c *claim) bool { return c.isChainClaim(lease, id) })
}

func (t *Table) acquireForChain(lease protocol.LeaseID, operation *protocol.LockOperation) {
	if t.isFull() {
		return
	}
	l := t.openLock(operation.Name)
	if l.holder.isChainClaim(lease, operation.ID) {
		if granted := &l.holder.chain; granted.isGranted && t.host.Now()-granted.grantedAt >= grantDeliveryTime {
			t.host.Probe("lock_grant_resent")
			t.startChainHold(l, l.holder)
		}
		return
	}
	if l.findChainClaim(lease, operation.ID) >= 0 {
		return
	}
	chain := chainID{lease, operation.Writer}
	request := chainRequest{after: operation.Position, noteFormat: operation.NoteFormat, acceptsHandoff: operation.AcceptsHandoff, awaitsVerdict: operation.AwaitsVerdict}
	if !slices.Equal(t.recentTypes, operation.Item.Types) {
		t.recentTypes = slices.Clone(operation.Item.Types)
	}
	if held := l.holder; held.isClaimOfMovedChain(chain) {
		// The request has overtaken the chain's release, or that was lost.
		t.notifyMovedHolder(l)
		if !operation.IsInSet {
			// The request continues the hold, with its deadline, so the next release also drains the appends in flight.
			held.owner, held.chain, held.types, held.isInSet = chain, request, t.recentTypes, false
			held.members[0] = member{lease: lease, id: operation.ID, queuedAt: t.host.Now()}
			t.startChainHold(l, held)
			return
		}
		t.endHold(l) // A set overtakes nobody.
	}
	c := t.enqueueClaim(l, ClaimChain, chain, operation.IsInSet)
	c.chain, c.types = request, t.recentTypes
	t.addMember(c, lease, operation.ID)
	t.advanceLock(l)
}

func (t *Table) startChainHold(l *lock, c *claim) {
	if !slices.Equal(l.types, c.types) {
		l.types, l.changedAt = c.types, l.touchedAt
	}
	// A lock cannot tell whether a tombstone concerns it. Its note may have the erased data.
	if l.changedAt = max(l.changedAt, t.tombstonePosition); l.note.handoff == nil && l.note.position < t.tombstonePosition {
		t.dropNote(l)
	}
	committedHead, decidedHead := t.host.GetHeads()
	c.chain.changedAt, c.chain.decidedHead, c.chain.isGranted = l.changedAt, decidedHead, false
	switch {
	case l.canHandOff(c) && (l.note.handoff != nil || l.note.position > committedHead):
		t.handOff(l, c)
	case !t.sendGrantIfCommitted(l, committedHead):
		t.ungranted = append(t.ungranted, l)
	}
}

func (t *Table) sendCommittedGrants() {
	committedHead, _ := t.host.GetHeads()
	t.ungranted = slices.DeleteFunc(t.ungranted, func(l *lock) bool {
		c := l.holder
		if c != nil && c.kind == ClaimRetry {
			return c.deadline != 0 || t.sendRetryGrant(l, committedHead)
		}
		return c == nil || c.kind != ClaimChain || c.chain.isGranted || t.sendGrantIfCommitted(l, committedHead)
	})
}

// sendGrantIfCommitted reports whether it sent the grant. A grant states only
// committed facts, which hold under every later leader.
func (t *Table) sendGrantIfCommitted(l *lock, committedHead uint64) bool {
	c := l.holder
	hasNote := l.note.isReadableBy(c) && l.note.position > c.chain.after
	if committedHead < c.chain.changedAt || hasNote && committedHead < l.note.position {
		return false
	}
	grant := protocol.LockNotice{Kind: protocol.NoticeGranted, ChangedAt: c.chain.changedAt, Position: min(committedHead, c.chain.decidedHead)}
	if hasNote {
		t.host.Probe("lock_note_delivered")
		grant.Note, grant.NotePosition = l.note.data, l.note.position
	}
	t.sendGrant(l, grant)
	return true
}

func (t *Table) sendGrant(l *lock, grant protocol.LockNotice) {
	c := l.holder
	if len(l.queue) > 0 && c.deadline == 0 {
		t.startYieldTimeout(c)
	}
	c.chain.isGranted, c.chain.grantedAt, grant.IsContended = true, t.host.Now(), c.deadline != 0
	t.notifyHolder(l, grant)
}

func (t *Table) startYieldTimeout(c *claim) { c.deadline = t.host.Now() + dcb.LockYieldTimeout }

// getHoldDeadline requires a holder with a deadline.
func (l *lock) getHoldDeadline(now time.Duration) time.Duration {
	c := l.holder
	if c.kind == ClaimChain && now < l.demotedUntil && c.owner.writer.Token == l.demotedToken && l.hasWaiterOfOtherToken(c) {
		return c.deadline - dcb.LockYieldTimeout + demotedYieldTimeout
	}
	if c.chain.awaitsVerdict && !l.hasWaiterOfOtherToken(c) {
		return c.deadline + longChainExtension
	}
	return c.deadline
}

func (l *lock) recordLateChain(chain chainID, now time.Duration) {
	l.lateChain, l.lateUntil = chain, now+2*dcb.LockYieldTimeout
}

// admitsLateChain reports whether a member of chain may pass a holder with its token. One of the two will conflict.
// If the member waited, it would first stall its chain for a whole pass through the queue.
func (l *lock) admitsLateChain(chain chainID, now time.Duration) bool {
	c := l.holder
	return chain == l.lateChain && now < l.lateUntil && (c == nil || c.owner.writer.Token == chain.writer.Token && !c.chain.awaitsVerdict)
}

func (l *lock) hasWaiterOfOtherToken(c *claim) bool {
	return slices.ContainsFunc(l.queue, func(waiter *claim) bool { return waiter.owner.writer.Token != c.owner.writer.Token })
}

// demoteToken follows a revocation. It moves the claims of token behind all others, and shortens their holds while those wait.
func (l *lock) demoteToken(token uint64, now time.Duration) {
	// The shorter timeout must not prolong the demotion of a slow token.
	if now >= l.demotedUntil {
		l.demotedToken, l.demotedUntil = token, now+demotionDuration
	}
	if len(l.queue) == 0 {
		return
	}
	nextRound := l.queue[len(l.queue)-1].round + 1
	for _, c := range l.queue {
		if c.owner.writer.Token == token {
			c.round, nextRound = nextRound, nextRound+1
		}
	}
	slices.SortStableFunc(l.queue, func(a, b *claim) int { return cmp.Compare(a.round, b.round) })
}

// notifyHolder requires that a chain holds l.
func (t *Table) notifyHolder(l *lock, notice protocol.LockNotice) {
	notice.ID, notice.Name = l.holder.members[0].id, l.name
	t.host.Notify(l.holder.owner.lease, notice)
}

func (t *Table) releaseForChain(lease protocol.LeaseID, operation *protocol.LockOperation) {
	l := t.locks.findLock(operation.Name)
	if l == nil {
		return
	}
	c := l.holder
	if chain := (chainID{lease, operation.Writer}); c.isClaimOfMovedChain(chain) && c.chain.isGranted {
		t.notifyMovedHolder(l)
		c.owner = chain
	} else if !c.isChainClaim(lease, operation.ID) {
		if index := l.findChainClaim(lease, operation.ID); index >= 0 {
			t.dequeueClaim(l, index)
			t.advanceLock(l)
		}
		return
	}
	var lastAttempt *handoff
	var position uint64
	if _, decidedHead := t.host.GetHeads(); operation.Sequence != 0 {
		lastAttempt = t.startHandoff(l, c.owner, operation.Sequence)
	} else if operation.Position <= decidedHead {
		position = operation.Position
	}
	if len(operation.Note) > 0 && c.chain.noteFormat != 0 && (lastAttempt != nil || position != 0) {
		left := &l.note
		t.noteBytes += len(operation.Note) - len(left.data)
		left.data, left.token, left.format, left.position, left.handoff = bytes.Clone(operation.Note), c.owner.writer.Token, c.chain.noteFormat, position, lastAttempt
	}
	t.endHold(l)
}
