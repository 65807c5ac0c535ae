package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	maxSuspectCount = 4
	// A route with more admitted decisions keeps its items current by itself, and must stay in one chain.
	maxRareDecisionCount = 4
)

// foreignWriters generalizes from the items that others have written to those not yet known to be stale. A cut reveals only
// its first conflict, so a backlog with many stale items would otherwise advance by a few decisions per round trip.
type foreignWriters struct {
	// seenUntil is the latest sharedUntil of an input.
	seenUntil time.Duration
	// conflictAt is the stamp of the last conflict.
	conflictAt uint64
	// Until routesUntil, other owners are expected to write the routes of this one.
	routesUntil time.Duration
	// suspects are the items of the latest conflicts.
	suspects []suspect
}

func (w *foreignWriters) observeEntry(item *entry) { w.seenUntil = max(w.seenUntil, item.sharedUntil) }

// invalidateInput makes a repeated attempt read the unlocked input in, unless that was loaded after the last conflict.
func (w *foreignWriters) invalidateInput(d *decision, in *input) {
	if d.executionCount > 0 && in.entry != d.route && len(in.entry.tentative) == 0 && !d.isDetached() {
		in.entry.staleAt = max(in.entry.staleAt, w.conflictAt)
	}
}

// mayWriteRoute reports whether others probably write the route of d: they have done so
// before, or it is idle and may be their second item, as in a transfer between two accounts.
func (w *foreignWriters) mayWriteRoute(d *decision, now time.Duration) bool {
	return now < w.routesUntil && (d.route.sharedUntil != 0 || len(d.route.tentative) == 0 && d.repeatsFoldOfRoute())
}

// repeatsFoldOfRoute reports whether an item outside the route of d has the route's fold.
func (d *decision) repeatsFoldOfRoute() bool {
	return slices.ContainsFunc(d.inputs, func(in input) bool { return in.entry != d.route && !in.isNarrow && in.entry.Fold == d.route.Fold })
}

// suspect is an item that this executor may write blindly, in decisions that do not select it.
type suspect struct {
	entry *entry
	// Each blind write delays expiresAt.
	expiresAt        time.Duration
	isWrittenBlindly bool
}

func (w *foreignWriters) recordConflict(d *decision, item *entry, stamp uint64, now time.Duration) {
	if w.conflictAt = stamp; item == d.route {
		w.routesUntil = now + contentionDuration
	}
	if len(w.suspects) < maxSuspectCount && !slices.ContainsFunc(w.suspects, func(s suspect) bool { return s.entry == item }) {
		w.suspects = append(w.suspects, suspect{entry: item, expiresAt: now + contentionDuration})
	}
}

// observeAppend takes the events of d.
func (w *foreignWriters) observeAppend(d *decision, events []dcb.Event, now time.Duration) {
	for i := len(w.suspects) - 1; i >= 0; i-- {
		if s := &w.suspects[i]; !d.hasInput(s.entry) && countMatches(&s.entry.Item, events) > 0 {
			s.isWrittenBlindly, s.expiresAt = true, now+contentionDuration
		} else if now >= s.expiresAt {
			w.suspects = slices.Delete(w.suspects, i, i+1)
		}
	}
}

func (d *decision) hasInput(item *entry) bool {
	return slices.ContainsFunc(d.inputs, func(in input) bool { return in.entry == item })
}

// findBlindlyWritten returns an item that many decisions write, and that only rare ones such as d read, or nil.
func (w *foreignWriters) findBlindlyWritten(d *decision) *entry {
	for _, s := range w.suspects {
		if s.isWrittenBlindly && d.route.admittedCount <= maxRareDecisionCount && d.hasInput(s.entry) {
			return s.entry
		}
	}
	return nil
}

// prepareRareReader returns an entry that d must read before it requests its locks, or nil. The lock of a blindly written
// item stops all its writers. So it is taken once, by the chain that also stops those of this executor, with little left to read.
func (e *Executor) prepareRareReader(d *decision) *entry {
	item := e.foreignWriters.findBlindlyWritten(d)
	switch {
	case item == nil || e.config.DisableLocks:
		return nil
	case len(item.tentative) == 0 && (item.loadedAt < d.arrivedAt || item.isStale()):
		return item
	}
	d.chain, d.lockPolicy, item.readEventCount = &e.chains[1], lockAll, 0
	return nil
}
