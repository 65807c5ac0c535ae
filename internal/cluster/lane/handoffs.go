package lane

import (
	"math"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file orders a chain member after an append of another chain, usually on
// another gateway, whose outcome the member's writer has assumed.
//
// The member is prepared at once, but is submitted only when the leader has named
// the position of that append. Its guard then starts at that position. The position
// may not have committed, so the request names the leader's generation: the same
// leader logs the member after that append, and any other leader refuses it unless the position has committed.

const (
	// handoffLifetime and maxHandoffCount bound the handoffs that a lane remembers.
	handoffLifetime = 5 * time.Second
	maxHandoffCount = 1 << 17
	// undecidedPosition is the Checked of a guard whose handoff is undecided. It needs no lookup.
	undecidedPosition = math.MaxUint64
)

// handoff is the append after which a chain received a tentative state. Its ID is that of the claim.
type handoff struct {
	id     uint64
	writer protocol.Writer
	// generation and number identify the handoff at the leader.
	generation, number uint64
	receivedAt         time.Duration
	// position is that of the append's last event, or 0 if it is undecided or has failed.
	position  uint64
	isDecided bool
	waiters   []handoffWaiter
}

type handoffWaiter struct {
	member     *member
	guardIndex int
	// after is the position that the writer gave for the guard's item.
	after uint64
}

// receiveHandoff records the handoff of a grant, and returns its ID.
func (l *lockTable) receiveHandoff(c *lockClaim, notice *protocol.LockNotice) uint64 {
	if len(l.handoffQueue) >= maxHandoffCount {
		l.dropOldestHandoff()
	}
	h := &handoff{
		id: notice.ID, writer: c.operation.Writer, generation: l.generation, number: notice.HandoffNumber, receivedAt: l.now,
		position: notice.NotePosition, isDecided: notice.NotePosition != 0,
	}
	l.handoffs[h.id], l.handoffQueue = h, append(l.handoffQueue, h)
	return h.id
}

// handleHandoffNotice compares the number, because a repeated request can get a second grant with another note.
func (l *lockTable) handleHandoffNotice(notice *protocol.LockNotice) {
	if h := l.handoffs[notice.ID]; h != nil && h.number == notice.HandoffNumber {
		l.decideHandoff(h, notice.NotePosition)
	}
}

// decideHandoff does nothing if h is decided. position is 0 for a failure.
func (l *lockTable) decideHandoff(h *handoff, position uint64) {
	if h.isDecided {
		return
	}
	h.isDecided, h.position = true, position
	for _, waiter := range h.waiters {
		if m := waiter.member; m.row != nil {
			m.undecidedHandoffCount--
			waiter.applyHandoff(h)
			l.chains.wakeMember(m)
		}
	}
	h.waiters = nil
}

// joinHandoffs resolves the handoffs that the chain member m lists.
func (l *lockTable) joinHandoffs(m *member) {
	commit := &m.row.commit
	for index, id := range m.handoffIDs {
		if id == 0 {
			continue
		}
		guard := &commit.Guards[index]
		switch h, waiter := l.handoffs[id], (handoffWaiter{m, index, guard.Checked}); {
		case h == nil || h.writer != commit.Writer:
			m.hasFailedDependency = true
		case h.isDecided:
			waiter.applyHandoff(h)
		default:
			l.env.Probe("gateway.handoff_awaited")
			guard.Checked, h.waiters = undecidedPosition, append(h.waiters, waiter)
			m.undecidedHandoffCount++
		}
	}
}

// applyHandoff requires that h is decided.
func (w handoffWaiter) applyHandoff(h *handoff) {
	m, commit := w.member, &w.member.row.commit
	if h.position == 0 || commit.Generation != 0 && commit.Generation != h.generation {
		m.hasFailedDependency = true
	} else if !m.hasFailedDependency {
		commit.Guards[w.guardIndex].Checked, commit.Generation = max(w.after, h.position), h.generation
		commit.HandoffPosition = max(commit.HandoffPosition, h.position)
	}
}

func (l *lockTable) sweepHandoffs() {
	for len(l.handoffQueue) > 0 && l.now-l.handoffQueue[0].receivedAt >= handoffLifetime {
		l.dropOldestHandoff()
	}
	for _, h := range l.handoffQueue {
		if l.now-h.receivedAt < protocol.HandoffTimeout {
			break
		}
		l.decideHandoff(h, 0)
	}
}

func (l *lockTable) dropOldestHandoff() {
	h := l.handoffQueue[0]
	l.handoffQueue[0], l.handoffQueue = nil, l.handoffQueue[1:]
	delete(l.handoffs, h.id)
	l.decideHandoff(h, 0)
}
