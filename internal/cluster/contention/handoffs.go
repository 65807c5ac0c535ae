package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const deadlockTimeout = 150 * time.Millisecond

// handoff is the last attempt of a chain that has released locks.
type handoff struct {
	chain            chainID
	sequence, number uint64
	startedAt        time.Duration
	// locks drain until the attempt is decided. It is empty afterwards.
	locks []*lock
	// followers are the claims that received a note about the state after the attempt.
	followers  []member
	inlineLock [1]*lock
}

// startHandoff makes l drain until the attempt with sequence is decided. It returns nil beyond the limit.
func (t *Table) startHandoff(l *lock, chain chainID, sequence uint64) *handoff {
	attempt := protocol.AttemptID{Lease: chain.lease, Sequence: sequence}
	h := t.handoffs[attempt]
	if h == nil {
		if len(t.handoffQueue)+len(t.lateHandoffs) >= maxWaiterCount {
			return nil
		}
		t.handoffCount++
		h = &handoff{chain: chain, sequence: sequence, number: t.handoffCount, startedAt: t.host.Now()}
		h.locks = h.inlineLock[:0]
		t.handoffs[attempt], t.handoffQueue = h, append(t.handoffQueue, h)
	}
	h.locks, l.draining = append(h.locks, l), append(l.draining, h)
	return h
}

// mayBeDeadlocked reports whether members of chain have waited for locks for longer than a holder needs to yield.
// Acting on every wait would pass on all its draining locks early, and each next holder would conflict.
func (t *Table) mayBeDeadlocked(chain chainID) bool {
	wait, isWaiting := t.waitingChains[chain]
	return isWaiting && t.host.Now()-wait.startedAt >= deadlockTimeout
}

// isDrained ignores the attempts of a chain that may be deadlocked, since they may be
// queued behind its waiting member. Two chains could otherwise wait for each other.
func (t *Table) isDrained(l *lock) bool {
	for _, h := range l.draining {
		if !t.mayBeDeadlocked(h.chain) {
			return false
		}
	}
	return true
}

// canHandOff reports whether c can continue from the note of l, because no known append follows that state.
func (l *lock) canHandOff(c *claim) bool {
	if c.kind != ClaimChain || !c.chain.acceptsHandoff || !l.note.isReadableBy(c) || !slices.Equal(l.types, c.types) {
		return false
	}
	if len(l.draining) > 0 {
		return !c.chain.awaitsVerdict && l.note.handoff == l.draining[len(l.draining)-1]
	}
	return l.note.position >= l.changedAt
}

func (t *Table) handOff(l *lock, c *claim) {
	t.host.Probe("lock_handed_off")
	grant := protocol.LockNotice{Kind: protocol.NoticeHandedOff, Note: l.note.data, NotePosition: l.note.position}
	if h := l.note.handoff; h != nil {
		h.followers, grant.HandoffNumber = append(h.followers, c.members[0]), h.number
	}
	t.sendGrant(l, grant)
}

// finishHandoff records that the last event of the attempt has lastPosition, or 0 if it failed. h may be nil.
func (t *Table) finishHandoff(h *handoff, lastPosition uint64) {
	if h == nil || len(h.locks) == 0 {
		return
	}
	delete(t.handoffs, protocol.AttemptID{Lease: h.chain.lease, Sequence: h.sequence})
	for _, follower := range h.followers {
		t.host.Notify(follower.lease, protocol.LockNotice{Kind: protocol.NoticeHandoffDecided, ID: follower.id, NotePosition: lastPosition, HandoffNumber: h.number})
	}
	for _, l := range h.locks {
		l.draining = slices.DeleteFunc(l.draining, func(other *handoff) bool { return other == h })
		if lastPosition == 0 {
			t.dropTentativeNotes(l)
		} else if l.note.handoff == h {
			l.note.handoff, l.note.position = nil, lastPosition
		}
		t.advanceLock(l)
	}
	h.locks, h.followers = nil, nil
}

// dropTentativeNotes follows a failed attempt. The later states of l derive from it,
// and in a long queue they would be handed on faster than their attempts fail.
func (t *Table) dropTentativeNotes(l *lock) {
	if l.note.handoff != nil {
		t.setNote(l, note{})
	}
	if c := l.holder; c != nil && c.kind == ClaimChain {
		t.host.Probe("lock_tentative_state_failed")
		c.chain.noteFormat = 0
	}
}

// failBlockedHandoffs fails the handoffs that may be queued behind a waiting member of
// their chain. That member may wait for a lock which drains only after their followers.
func (t *Table) failBlockedHandoffs() {
	for index := 0; index < len(t.handoffQueue) && len(t.waitingChains) > 0; index++ {
		if h := t.handoffQueue[index]; len(h.followers) > 0 && t.mayBeDeadlocked(h.chain) {
			t.finishHandoff(h, 0)
		}
	}
}

// expireHandoffs waits longer for an attempt whose gateway responds. In an overloaded cluster that attempt will still
// commit, and the next holder would conflict with it. The repeated work of the cut chains would then prolong the overload.
func (t *Table) expireHandoffs(now time.Duration) {
	for len(t.handoffQueue) > 0 {
		if h := t.handoffQueue[0]; len(h.locks) > 0 {
			if now-h.startedAt < dcb.LockYieldTimeout {
				break
			}
			t.lateHandoffs = append(t.lateHandoffs, h)
		}
		t.handoffQueue[0], t.handoffQueue = nil, t.handoffQueue[1:]
	}
	t.lateHandoffs = slices.DeleteFunc(t.lateHandoffs, func(h *handoff) bool {
		if len(h.locks) > 0 && (now-h.startedAt >= protocol.HandoffTimeout || !t.host.IsResponsive(h.chain.lease) || t.mayBeDeadlocked(h.chain)) {
			t.host.Probe("lock_handoff_timeout")
			t.finishHandoff(h, 0)
		}
		return len(h.locks) == 0
	})
}
