package contention

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	deadlockTimeout = 150 * time.Millisecond
	// handoffGroupLength handoffs share an allocation.
	handoffGroupLength = 32
)

// handoff is the last attempt of a chain that has released locks.
type handoff struct {
	chain            chainID
	sequence, number uint64
	// next continues the chain of handoffIndex.
	next      *handoff
	startedAt time.Duration
	// locks drain until the attempt is decided. It is empty afterwards.
	locks []*lock
	// followers are the claims that received a note about the state after the attempt.
	followers  []member
	inlineLock [1]*lock
}

// startHandoff makes l drain until the attempt with sequence is decided. It returns nil
// beyond the limit, or if the attempt has overtaken the release.
func (t *Table) startHandoff(l *lock, chain chainID, sequence uint64) *handoff {
	link := t.handoffs.findLink(chain.lease, sequence)
	h := *link
	if h == nil {
		if len(t.handoffQueue)+len(t.lateHandoffs) >= maxWaiterCount || t.host.IsSettled(protocol.AttemptID{Lease: chain.lease, Sequence: sequence}) {
			return nil
		}
		t.handoffCount++
		if len(t.spareHandoffs) == 0 {
			t.spareHandoffs = make([]handoff, handoffGroupLength)
		}
		h, t.spareHandoffs = &t.spareHandoffs[0], t.spareHandoffs[1:]
		h.chain, h.sequence, h.number, h.startedAt = chain, sequence, t.handoffCount, t.host.Now()
		h.locks = h.inlineLock[:0]
		*link, t.handoffQueue = h, append(t.handoffQueue, h)
	}
	h.locks, l.draining = append(h.locks, l), append(l.draining, h)
	return h
}

// moveHandoff makes the locks that drain for the attempt with sequence do so for the one with newSequence.
func (t *Table) moveHandoff(lease protocol.LeaseID, sequence, newSequence uint64) {
	link := t.handoffs.findLink(lease, sequence)
	switch h := *link; {
	case h == nil:
	case *t.handoffs.findLink(lease, newSequence) != nil || t.host.IsSettled(protocol.AttemptID{Lease: lease, Sequence: newSequence}):
		// A release or the attempt has overtaken the operation.
		t.finishHandoff(h, 0)
	default:
		*link, h.next, h.sequence = h.next, nil, newSequence
		*t.handoffs.findLink(lease, newSequence) = h
	}
}

// findBlockingLocks returns the locks for which members of chain wait, once it has had such members for deadlockTimeout.
func (t *Table) findBlockingLocks(chain chainID) map[*lock]int {
	if wait := t.waitingChains[chain]; wait != nil && t.host.Now()-wait.startedAt >= deadlockTimeout {
		return wait.memberCounts
	}
	return nil
}

// dependsOnLease reports whether a chain of lease holds l, has requested it, or makes it drain.
func (l *lock) dependsOnLease(lease protocol.LeaseID) bool {
	isOfLease := func(c *claim) bool { return c != nil && c.kind == ClaimChain && c.owner.lease == lease }
	return isOfLease(l.holder) || slices.ContainsFunc(l.queue, isOfLease) || slices.ContainsFunc(l.draining, func(h *handoff) bool { return h.chain.lease == lease })
}

// isDrained ignores the attempts of a blocked chain if the queue of l has a writer that may be blocking it: waiting
// appends, or a set. Other writers keep waiting, since each of them would conflict with those attempts.
func (t *Table) isDrained(l *lock) bool {
	for _, h := range l.draining {
		if t.findBlockingLocks(h.chain) == nil || !slices.ContainsFunc(l.queue, func(c *claim) bool { return c.kind == ClaimAppends || c.isInSet }) {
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
	*t.handoffs.findLink(h.chain.lease, h.sequence), h.next = h.next, nil
	t.notifyFollowers(h, lastPosition)
	for _, l := range h.locks {
		l.draining = slices.DeleteFunc(l.draining, func(other *handoff) bool { return other == h })
		if lastPosition == 0 {
			t.dropTentativeNotes(l)
			l.recordLateChain(h.chain, t.host.Now())
		} else if l.note.handoff == h {
			l.note.handoff, l.note.position = nil, lastPosition
		}
		t.advanceLock(l)
	}
	h.locks = nil
}

func (t *Table) notifyFollowers(h *handoff, lastPosition uint64) {
	for _, follower := range h.followers {
		t.host.Notify(follower.lease, protocol.LockNotice{Kind: protocol.NoticeHandoffDecided, ID: follower.id, NotePosition: lastPosition, HandoffNumber: h.number})
	}
	h.followers = nil
}

// recordHandoffVerdict keeps the locks of h draining if the gateway may submit the attempt again, since the next
// holder would then conflict with it. Otherwise the gateway abandons the attempt. h may be nil.
func (t *Table) recordHandoffVerdict(h *handoff, code protocol.VerdictCode, lastPosition uint64) {
	switch {
	case h == nil || code == protocol.VerdictRetry:
	case code == protocol.VerdictDependencyFailed && t.waitingChains[h.chain] == nil:
		// The dependency is being retried, was overtaken, or has failed. In the last case its state must not spread.
		t.notifyFollowers(h, 0)
		for _, l := range h.locks {
			t.dropTentativeNotes(l)
		}
	default:
		t.finishHandoff(h, lastPosition)
	}
}

// dropTentativeNotes follows a failed attempt. The later states of l derive from it,
// and in a long queue they would be handed on faster than their attempts fail.
func (t *Table) dropTentativeNotes(l *lock) {
	if l.note.handoff != nil {
		t.dropNote(l)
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
		h := t.handoffQueue[index]
		if slices.ContainsFunc(h.followers, func(follower member) bool {
			for blocking := range t.findBlockingLocks(h.chain) {
				if blocking.dependsOnLease(follower.lease) {
					return true
				}
			}
			return false
		}) {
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
		attempt := protocol.AttemptID{Lease: h.chain.lease, Sequence: h.sequence}
		if len(h.locks) > 0 && (now-h.startedAt >= protocol.HandoffTimeout || !t.host.IsResponsive(attempt.Lease) || t.host.IsSettled(attempt)) {
			t.host.Probe("lock_handoff_timeout")
			t.finishHandoff(h, 0)
		}
		return len(h.locks) == 0
	})
}
