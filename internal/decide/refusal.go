package decide

import (
	"math"
	"slices"
)

// maxSnapshotRunCount bounds the runs after which a refusal that remains unproven takes locks instead.
const maxSnapshotRunCount = 8

// refusal is a verdict without events: a result, or an error of the decider. The store
// never sees it, so the executor proves it. Each version that the run saw is exact during
// some range of positions. The refusal holds if these ranges share a position, and if each
// of them ends at or after a head from within the call. On a busy item, the commits of the
// members before and after the run delimit that range, so the proof needs no read.
type refusal struct {
	answer       Answer
	observations []observation
}

// observation follows one version that a refusal saw.
type observation struct {
	versionID uint64
	// isClosed is set once the version is neither committed nor tentative any more.
	// validity is then final, and zero if the version was never known to be committed.
	isClosed bool
	validity validity
}

// validity is a range of positions at which a version is exact. refreshedAt is as in entry.
type validity struct{ from, through, refreshedAt uint64 }

func (item *entry) getValidity() validity {
	return validity{item.changedAt, item.position, item.refreshedAt}
}

func (e *Executor) startRefusal(d *decision, run *Run) {
	for _, in := range d.inputs {
		if in.entry.handoffID != 0 {
			// No reply tells the position of another writer's append.
			e.recordProbe("decide.refusal_on_handoff")
			if in.lock != nil {
				d.chain.locker.yieldLock(in.lock)
			}
			e.leaveLocks(d)
			d.state, d.declinesHandoffs = stateQueued, true
			e.waitForEntry(d, in.entry)
			return
		}
	}
	d.refusal = &refusal{Answer{Verdict: Refused, Result: run.Result, Err: run.Err}, make([]observation, len(d.inputs))}
	for i, in := range d.inputs {
		d.refusal.observations[i] = observation{versionID: in.entry.getLatestVersion().id}
		in.entry.observations = append(in.entry.observations, &d.refusal.observations[i])
	}
	if d.lockPolicy != lockAll {
		e.leaveLocks(d)
	}
	e.confirmRefusal(d)
}

// dropObservations removes the closed ones, up to the first open one.
func (item *entry) dropObservations() {
	for len(item.observations) > 0 && item.observations[0].isClosed {
		item.observations[0] = nil
		item.observations = item.observations[1:]
	}
}

// closeObservations runs before the version with nextID replaces the committed one.
func (item *entry) closeObservations(nextID uint64) {
	for _, o := range item.observations {
		if o.versionID >= nextID && o.versionID != item.committed.id {
			break
		}
		if o.isClosed = true; o.versionID == item.committed.id {
			o.validity = item.getValidity()
		}
	}
	item.dropObservations()
}

// failObservationsFrom closes the observations of the tentative versions from id on.
func (item *entry) failObservationsFrom(id uint64) {
	count := len(item.observations)
	for ; count > 0 && item.observations[count-1].versionID >= id; count-- {
		item.observations[count-1].isClosed = true
	}
	item.observations = slices.Delete(item.observations, count, len(item.observations))
}

// dropRefusal ends the observations of d.
func (d *decision) dropRefusal() {
	if d.refusal == nil {
		return
	}
	for i := range d.refusal.observations {
		d.refusal.observations[i].isClosed = true
		d.inputs[i].entry.dropObservations()
	}
	d.refusal = nil
}

// confirmRefusal answers d, restarts it, or makes it wait for an entry.
func (e *Executor) confirmRefusal(d *decision) {
	d.state = stateConfirming
	var from uint64
	for i, in := range d.inputs {
		if in.isNarrow && len(in.entry.tentative) == 0 {
			e.deriveFromRoute(d.route, in.entry)
		}
		switch o := &d.refusal.observations[i]; {
		case o.isClosed:
		case o.versionID == in.entry.committed.id:
			o.validity = in.entry.getValidity()
		default:
			assert(len(in.entry.tentative) > 0, "an open observation has no version")
			e.waitForEntry(d, in.entry)
			return
		}
		from = max(from, d.refusal.observations[i].validity.from)
	}
	var blocker *entry
	through := uint64(math.MaxUint64)
	for i, in := range d.inputs {
		o := &d.refusal.observations[i]
		switch item := in.entry; {
		case o.validity.refreshedAt > d.arrivedAt && o.validity.through >= from:
			through = min(through, o.validity.through)
		case o.isClosed:
			e.restartRefusal(d, o.validity == validity{})
			return
		default:
			if in.isNarrow && len(item.tentative) == 0 && e.deriveFromRoute(d.route, item) {
				item = d.route
			}
			if e.requestRead(item, true); blocker == nil {
				blocker = item
			}
		}
	}
	if blocker != nil {
		e.waitForEntry(d, blocker)
		return
	}
	d.refusal.answer.DecidedAt = through
	e.answerRefusal(d)
}

// restartRefusal runs d again: on a snapshot, or on the states that its reads have just refreshed, or under locks.
func (e *Executor) restartRefusal(d *decision, sawCutMember bool) {
	e.recordProbe("decide.refusal_unproven")
	switch {
	case sawCutMember:
		e.restartDecision(d)
	case d.route.refreshedAt > d.arrivedAt && d.executionCount < maxSnapshotRunCount:
		e.startSnapshotRun(d)
	case d.lockPolicy == lockWritten:
		d.lockPolicy = lockNone
		e.restartDecision(d)
	default:
		e.restartAfterConflict(d)
	}
}

// startSnapshotRun runs d on the log through the position of its route, which was the head during
// the call. A refusal there needs no further proof, and unlike a lock it pauses no chain.
func (e *Executor) startSnapshotRun(d *decision) {
	e.recordProbe("decide.snapshot_run")
	e.leaveLocks(d)
	d.snapshotEnd = d.route.position + 1
	e.detachInputs(d, d.snapshotEnd)
	for _, in := range d.inputs {
		if in.entry.position+1 == d.snapshotEnd {
			in.entry.loadedAt, in.entry.refreshedAt = e.takeStamp(), e.clock
		}
	}
	e.restartDecision(d)
}

// finishSnapshotRun answers a refusal. Events are discarded, since the snapshot is outdated.
func (e *Executor) finishSnapshotRun(d *decision, run *Run) {
	decidedAt := d.snapshotEnd - 1
	d.snapshotEnd = 0
	e.unpinInputs(d)
	if e.pinInputs(d); len(run.Events) > 0 {
		e.restartDecision(d)
		return
	}
	d.refusal = &refusal{answer: Answer{Verdict: Refused, Result: run.Result, Err: run.Err, DecidedAt: decidedAt}}
	e.answerRefusal(d)
}

// answerRefusal takes a decision whose refusal is proven.
func (e *Executor) answerRefusal(d *decision) {
	// No error but a transient one reaches the origin of a forwarded command, which then runs it again.
	if d.command.KeyMayBeUsed && (!d.command.IsForwarded || d.refusal.answer.Err == nil) {
		// An earlier run may have committed, which can be the reason for the refusal, or may be about to.
		e.leaveLocks(d)
		e.lookupKey(d, true)
	} else {
		e.finishDecision(d, d.refusal.answer)
	}
}
