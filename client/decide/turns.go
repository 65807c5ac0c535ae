package decide

import (
	"cmp"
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
)

type turns struct {
	byKey map[uint64]*turn
	// demandedUntil has the keys on which even the owner takes turns.
	demandedUntil map[uint64]time.Time
	// open has the turns of the response that is being handled.
	open []*turn
}

// turn is this process's claim on a key: requested if userCount is 0, else
// held. A grant serves the decisions that wait for it or arrive with it. Later
// ones wait for the next grant, so a busy process cannot keep the turn.
type turn struct {
	key         uint64
	session     *session
	requestedAt time.Time
	waiters     []*decision
	userCount   int
	isOpen      bool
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
	return (d.isOwned || e.isContended()) && !d.isInsideRoute(i)
}

// isInsideRoute reports whether item i has all tags of the route item, and so is written only together with it.
func (d *decision) isInsideRoute(i int) bool {
	return i == d.routeIndex || containsAll(d.items[i].tags, d.items[d.routeIndex].tags)
}

// predictFirstTurn returns the key that the owner of d will probably acquire first.
func (d *decision) predictFirstTurn() (key uint64, exists bool) {
	for i, item := range d.items {
		if !d.isInsideRoute(i) && (!exists || item.key < key) {
			key, exists = item.key, true
		}
	}
	return key, exists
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
	e.setAwaitingTurn(d, false)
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
	if t.isOpen {
		e.joinTurn(t, d)
	} else {
		t.waiters = append(t.waiters, d)
		e.setAwaitingTurn(d, true)
	}
}

func (e *engine) joinTurn(t *turn, d *decision) {
	t.userCount++
	d.heldTurns = append(d.heldTurns, t)
	e.acquireNextTurn(d)
}
