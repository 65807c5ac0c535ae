package gateway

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
	append     *appendOperation
	guardIndex int
	// after is the position that the writer gave for the guard's item.
	after uint64
}

// receiveHandoff records the handoff of a grant, and returns its ID.
func (g *Gateway) receiveHandoff(c *lockClaim, notice *protocol.LockNotice) uint64 {
	l := &g.locks
	if len(l.handoffQueue) >= maxHandoffCount {
		g.dropOldestHandoff()
	}
	h := &handoff{
		id: notice.ID, writer: c.operation.Writer, generation: l.generation, number: notice.HandoffNumber, receivedAt: g.now,
		position: notice.NotePosition, isDecided: notice.NotePosition != 0,
	}
	l.handoffs[h.id], l.handoffQueue = h, append(l.handoffQueue, h)
	return h.id
}

// handleHandoffNotice compares the number, because a repeated request can get a second grant with another note.
func (g *Gateway) handleHandoffNotice(notice *protocol.LockNotice) {
	if h := g.locks.handoffs[notice.ID]; h != nil && h.number == notice.HandoffNumber {
		g.decideHandoff(h, notice.NotePosition)
	}
}

// decideHandoff does nothing if h is decided. position is 0 for a failure.
func (g *Gateway) decideHandoff(h *handoff, position uint64) {
	if h.isDecided {
		return
	}
	h.isDecided, h.position = true, position
	for _, waiter := range h.waiters {
		waiter.append.undecidedHandoffCount--
		waiter.applyHandoff(h)
		g.scheduleAppend(waiter.append)
	}
	h.waiters = nil
}

// joinHandoffs resolves the handoffs that the chain member a lists.
func (g *Gateway) joinHandoffs(a *appendOperation, ids []uint64) {
	for index, id := range ids {
		if id == 0 {
			continue
		}
		guard := &a.commit.Guards[index]
		switch h, waiter := g.locks.handoffs[id], (handoffWaiter{a, index, guard.Checked}); {
		case h == nil || h.writer != a.commit.Writer:
			a.markFailedDependency()
		case h.isDecided:
			waiter.applyHandoff(h)
		default:
			g.env.Probe("gateway.handoff_awaited")
			guard.Checked, h.waiters = undecidedPosition, append(h.waiters, waiter)
			a.undecidedHandoffCount++
		}
	}
}

// applyHandoff requires that h is decided.
func (w handoffWaiter) applyHandoff(h *handoff) {
	a := w.append
	if h.position == 0 || a.commit.Generation != 0 && a.commit.Generation != h.generation {
		a.markFailedDependency()
	} else if !a.hasFailedDependency {
		a.commit.Guards[w.guardIndex].Checked, a.commit.Generation = max(w.after, h.position), h.generation
		a.commit.HandoffPosition = max(a.commit.HandoffPosition, h.position)
	}
}

func (g *Gateway) sweepHandoffs() {
	l := &g.locks
	for len(l.handoffQueue) > 0 && g.now-l.handoffQueue[0].receivedAt >= handoffLifetime {
		g.dropOldestHandoff()
	}
	for _, h := range l.handoffQueue {
		if g.now-h.receivedAt < protocol.HandoffTimeout {
			break
		}
		g.decideHandoff(h, 0)
	}
}

func (g *Gateway) dropOldestHandoff() {
	l := &g.locks
	h := l.handoffQueue[0]
	l.handoffQueue[0], l.handoffQueue = nil, l.handoffQueue[1:]
	delete(l.handoffs, h.id)
	g.decideHandoff(h, 0)
}
