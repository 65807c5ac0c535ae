package decide

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// maxTurnsPerDecision bounds the sequential round trips of a decision with many items.
	maxTurnsPerDecision = 8
	// maxTurnWait bounds the wait for a grant; the decisions then run without it.
	maxTurnWait = 10 * time.Second
	// After demandConflictCount conflicts a decision asks the owners of its items to take turns for demandDuration.
	demandConflictCount = 4
	demandDuration      = 2 * time.Second
	// A conflict despite a turn reveals a writer that takes none. For
	// verificationDuration, states that come with turns are then checked by a read.
	verificationDuration = 2 * time.Second
)

type turns struct {
	byKey map[uint64]*turn
	// demandedUntil has the keys on which even the owner takes turns.
	demandedUntil map[uint64]time.Time
	verifiesUntil time.Time
}

// turn is this process's claim on a key: requested if userCount is 0, else
// held. A grant serves the decisions that wait at that moment. Later ones wait
// for the next grant, so a busy process cannot keep the turn.
type turn struct {
	key         uint64
	session     *session
	requestedAt time.Time
	waiters     []*decision
	userCount   int
	// currentEntries have the previous holder's states, and need no read.
	currentEntries []*entry
}

func (d *decision) receivedWithTurn(item *entry) bool {
	return slices.ContainsFunc(d.heldTurns, func(t *turn) bool { return slices.Contains(t.currentEntries, item) })
}

func (d *decision) holdsTurn(key uint64) bool {
	return slices.ContainsFunc(d.heldTurns, func(t *turn) bool { return t.key == key })
}

// needsTurn reports whether d must hold the turn of its item i to write to it.
func (e *engine) needsTurn(d *decision, i int) bool {
	item, route := d.entries[i], d.route
	if e.options.DisableTurns || e.group.home == nil {
		return false
	}
	if _, isDemanded := e.turns.demandedUntil[item.key]; isDemanded {
		return true
	}
	if item == route {
		return !d.isOwned && item.hasOtherWriters && e.isContended()
	}
	// An item that has all tags of the route item is written only together with it.
	return (d.isOwned || e.isContended()) && !containsAll(item.tags, route.tags)
}

// chooseTurns sets d.turnKeys. Demanded keys are the hottest and come last.
// Processes agree on that order except while a demand is in transit; the
// gateway's expiry of turns resolves a deadlock from that interval.
func (e *engine) chooseTurns(d *decision) {
	d.turnKeys = nil
	for i, item := range d.entries {
		if item.hasOtherWriters && d.conflictCount >= demandConflictCount {
			e.demandTurns(item.key)
		}
		// A read-only item needs its turn only if others keep changing it.
		if item.isReadOnly && d.conflictCount == 0 || !e.needsTurn(d, i) {
			continue
		}
		if item.hasOtherWriters {
			d.turnKeys = slices.Insert(d.turnKeys, 0, item.key)
		} else {
			d.turnKeys = append(d.turnKeys, item.key)
		}
	}
	d.turnKeys = d.turnKeys[:min(len(d.turnKeys), maxTurnsPerDecision*(1+d.conflictCount))]
	getRank := func(key uint64) int {
		if _, isDemanded := e.turns.demandedUntil[key]; isDemanded {
			return 1
		}
		return 0
	}
	slices.SortFunc(d.turnKeys, func(a, b uint64) int { return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a, b)) })
	d.turnKeys = slices.Compact(d.turnKeys)
}

func (e *engine) demandTurns(key uint64) {
	if _, isDemanded := e.turns.demandedUntil[key]; isDemanded || e.group.home == nil {
		return
	}
	e.turns.demandedUntil[key] = e.now.Add(demandDuration)
	request := e.group.home.editRequest()
	request.DemandedKeys = append(request.DemandedKeys, key)
}

// acquireNextTurn queues d for its next turn, or advances it if it holds them all.
func (e *engine) acquireNextTurn(d *decision) {
	if len(d.turnKeys) == 0 || e.group.home == nil {
		d.freshAfter = e.takeStamp()
		e.advanceDecision(d)
		return
	}
	key := d.turnKeys[0]
	d.turnKeys = d.turnKeys[1:]
	t := e.turns.byKey[key]
	if t == nil {
		t = &turn{key: key, session: e.group.home, requestedAt: e.now}
		e.turns.byKey[key] = t
		request := t.session.editRequest()
		request.AcquiredKeys = append(request.AcquiredKeys, key)
	}
	t.waiters = append(t.waiters, d)
}

// useTurn serves the waiters of a requested turn that was granted or given up.
func (e *engine) useTurn(t *turn) {
	waiters := t.waiters
	// The extra user keeps the turn while the waiters start.
	t.waiters, t.userCount = nil, 1
	for _, d := range waiters {
		if !d.isFinished {
			t.userCount++
			d.heldTurns = append(d.heldTurns, t)
			e.acquireNextTurn(d)
		}
	}
	e.releaseTurn(t)
}

func (e *engine) releaseTurns(d *decision) {
	held := d.heldTurns
	d.heldTurns = nil
	for _, t := range held {
		if t.userCount == 1 {
			e.leaveTurnState(t, d)
		}
		e.releaseTurn(t)
	}
}

func (e *engine) releaseTurn(t *turn) {
	if t.userCount--; t.userCount > 0 {
		return
	}
	delete(e.turns.byKey, t.key)
	request := t.session.editRequest()
	request.ReleasedKeys = append(request.ReleasedKeys, t.key)
	for _, d := range t.waiters {
		d.turnKeys = slices.Insert(d.turnKeys, 0, t.key)
		e.acquireNextTurn(d)
	}
}

func (e *engine) expireTurns() {
	maps.DeleteFunc(e.turns.demandedUntil, func(_ uint64, until time.Time) bool { return e.now.After(until) })
	for _, t := range e.turns.byKey {
		if t.userCount == 0 && (t.session.hasEnded || e.now.Sub(t.requestedAt) > maxTurnWait) {
			e.useTurn(t)
		}
	}
}
