package decide

import (
	"maps"
	"slices"
	"time"
)

// openGrants serves the waiters of the turns that a response grants, and keeps
// the turns open for its commands. The senders of those requested most of them.
func (e *engine) openGrants(s *session, grantedKeys []uint64) {
	for _, key := range grantedKeys {
		switch t := e.turns.byKey[key]; {
		case t == nil:
			t = &turn{key: key, session: s}
			e.turns.byKey[key] = t
			e.openTurn(t)
		case t.session != s:
			request := s.editRequest()
			request.ReleasedKeys = append(request.ReleasedKeys, key)
		case t.userCount == 0:
			e.openTurn(t)
		}
	}
	e.serveWaiters()
}

// openTurn adds a user, which keeps the turn until closeGrants.
func (e *engine) openTurn(t *turn) {
	t.isOpen, t.userCount = true, 1
	e.turns.open = append(e.turns.open, t)
}

func (e *engine) serveWaiters() {
	for _, t := range e.turns.open {
		for _, d := range t.waiters {
			if !d.isFinished {
				e.joinTurn(t, d)
			}
		}
		t.waiters = nil
	}
}

func (e *engine) closeGrants() {
	for _, t := range e.turns.open {
		t.isOpen = false
		e.releaseTurn(t)
	}
	e.turns.open = e.turns.open[:0]
}

// releaseUnwrittenTurns gives up the turns of m before its commit, if it writes to none of their items.
func (e *engine) releaseUnwrittenTurns(m *member) {
	d := m.decision
	// After a conflict the turns also protect what d only reads.
	if len(d.heldTurns) == 0 || d.conflictCount > 0 {
		return
	}
	for i, item := range d.entries {
		if m.effects[i].writeCount > 0 && d.holdsTurn(item.key) {
			return
		}
	}
	e.releaseTurns(d)
}

func (e *engine) releaseTurns(d *decision) {
	held := d.heldTurns
	d.heldTurns = nil
	for _, t := range held {
		e.releaseTurn(t)
	}
}

func (e *engine) releaseTurn(t *turn) {
	if t.userCount--; t.userCount > 0 {
		return
	}
	request := t.session.editRequest()
	request.ReleasedKeys = append(request.ReleasedKeys, t.key)
	e.requeueWaiters(t)
}

// requeueWaiters removes t, which has no users. Its waiters request the key from the current home gateway.
func (e *engine) requeueWaiters(t *turn) {
	delete(e.turns.byKey, t.key)
	for _, d := range t.waiters {
		d.turnKeys = slices.Insert(d.turnKeys, 0, t.key)
		e.acquireNextTurn(d)
	}
}

func (e *engine) expireTurns() {
	maps.DeleteFunc(e.turns.demandedUntil, func(_ uint64, until time.Time) bool { return e.now.After(until) })
	for _, t := range e.turns.byKey {
		switch {
		case t.userCount > 0:
		case t.session.hasEnded:
			// The whole group loses a gateway at once. Without turns, its waiters would conflict and cut each other's chains.
			e.requeueWaiters(t)
		case e.now.Sub(t.requestedAt) > maxTurnWait:
			e.openTurn(t)
		}
	}
	e.serveWaiters()
	e.closeGrants()
}
