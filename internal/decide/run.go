package decide

import (
	"fmt"

	"math"
	"slices"
)

// discardedID is the version ID of a slot whose state includes events that will not be appended.
const discardedID = math.MaxUint64

// runner holds the open batch, and what each part of it belongs to.
type runner struct {
	batch Batch
	// The first slots are those of folds. slots describes all of them, and decisions has one element per run.
	folds     []pendingFold
	slots     []slotSource
	decisions []*decision
	// skipped has the decisions whose runs move to the next batch.
	skipped []*decision
	// deferred has the decisions that wait for the next batch, because a slot is full. They follow skipped.
	deferred []*decision
	// inputs is the memory of each Run.Inputs.
	inputs []Input
	// hasLateProbe is set once convertToProbe has discarded a run of the batch.
	hasLateProbe bool
}

// slotSource says that a slot has the state of the version of entry with versionID. A run counts
// only if that is still the entry's latest version, so entries may change while the host has the batch.
type slotSource struct {
	entry     *entry
	versionID uint64
	// discardedAt is that of entry when the slot was added.
	discardedAt uint64
	// source is the copy that the host copies or, with isCopyUpdate, folds events into.
	source       *stateCopy
	isCopyUpdate bool
	// runCount counts the inputs of runs that use the slot.
	runCount int32
}

func (r *runner) getBatch() *Batch {
	if len(r.batch.Slots) == 0 {
		return nil
	}
	return &r.batch
}

func (r *runner) addSlot(source slotSource, slot Slot) {
	slot.Item, source.discardedAt = source.entry.Item, source.entry.discardedAt
	r.slots, r.batch.Slots = append(r.slots, source), append(r.batch.Slots, slot)
}

func (r *runner) reset() {
	r.hasLateProbe = false
	r.batch = Batch{Slots: truncate(r.batch.Slots), Runs: truncate(r.batch.Runs), totals: r.batch.totals}
	r.folds, r.slots, r.decisions, r.inputs = truncate(r.folds), truncate(r.slots), truncate(r.decisions), truncate(r.inputs)
}

// truncate returns an empty slice with the memory of elements.
func truncate[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// startFolds puts the events that reads have returned into the empty batch.
func (e *Executor) startFolds() {
	e.runner.folds, e.items.reader.folds = e.items.reader.folds, e.runner.folds
	for _, fold := range e.runner.folds {
		e.runner.addSlot(slotSource{entry: fold.entry, versionID: discardedID}, Slot{State: fold.state, Events: fold.events})
		e.runner.batch.hasLongFold = e.runner.batch.hasLongFold || fold.entry.isFarBehind()
	}
}

// addRun puts d, whose entries are ready, into the batch.
func (e *Executor) addRun(d *decision) {
	if !e.takeFenceToken(d) {
		return
	}
	r := &e.runner
	if slices.ContainsFunc(d.inputs, r.isSlotFull) {
		d.state, r.deferred = stateLoading, append(r.deferred, d)
		return
	}
	start := len(r.inputs)
	for _, in := range d.inputs {
		if in.entry.slotNumber == 0 {
			r.addRunSlot(in.entry)
		}
		r.slots[in.entry.slotNumber-1].runCount++
		r.inputs = append(r.inputs, Input{SlotIndex: int(in.entry.slotNumber) - 1, Fold: in.entry.Fold})
	}
	d.state = stateRunning
	r.decisions = append(r.decisions, d)
	r.batch.Runs = append(r.batch.Runs, Run{
		Command: d.command.Value, Inputs: r.inputs[start:len(r.inputs):len(r.inputs)],
		probesLimits: e.now < e.precheck.limitsUntil && !d.hasPassedProbe && !d.isDetached() && !e.config.HasRemoteHost,
	})
	if d.command.HasGuards {
		r.batch.Runs[len(r.batch.Runs)-1].GuardedCall = d.command.Call
	}
}

func (e *Executor) completeBatch() {
	e.items.filter.versions.storePending()
	r := &e.runner
	for i, d := range r.decisions {
		e.completeRun(d, &r.batch.Runs[i])
	}
	r.skipped = append(r.skipped, r.deferred...)
	e.scheduler.resumeSkippedDecisions(r.skipped)
	r.skipped, r.deferred = truncate(r.skipped), truncate(r.deferred)
	for i := range r.folds {
		if slot := &r.batch.Slots[i]; slot.Err == nil {
			e.items.completeFold(&r.folds[i], slot.State)
		} else {
			r.folds[i].entry.staleAt, r.folds[i].entry.isInsidePage = e.clock, false
			e.items.failRead(r.folds[i].entry, slot.Err, !e.items.recordFoldFailure(&r.slots[i], slot.Err))
		}
	}
	for i := range r.slots {
		r.slots[i].entry.slotNumber = 0
		e.limitRemoteRunCount(&r.slots[i])
		e.items.returnCopies(&r.slots[i], &r.batch.Slots[i])
	}
	r.reset()
}

func (e *Executor) completeRun(d *decision, run *Run) {
	assert(run.Err == nil || len(run.Events) == 0, "a run has both Err and Events")
	if !run.IsSkipped {
		d.executionCount++
	}
	switch {
	case d.state == stateFinished:
		e.runner.discardRun(run)
	case run.IsSkipped:
		e.restartSkippedRun(d, run)
	case !e.isRunCurrent(d, run):
		e.recordProbe("decide.run_outdated")
		if e.runner.discardRun(run); e.runner.hasLateProbe {
			e.restartSkippedRun(d, run)
		} else {
			e.restartDecision(d)
		}
	case d.original != nil && run.IsMismatch:
		// The router returns a command with a wrapped error to its origin.
		e.failDecision(d, fmt.Errorf("replaying the command: %w", run.Err))
	case d.original != nil:
		e.verifyReplay(d, run)
	default:
		if d.deniedAppend != nil {
			e.runner.convertDeniedRun(run, d.deniedAppend)
		}
		if e.config.HasRemoteHost {
			e.runner.convertToProbe(run)
		}
		e.startAppend(d, run)
	}
}

// restartSkippedRun moves d to the next batch. It keeps its order and its locks, which a new attempt would have to queue for again.
// It restarts or fails d instead if the events of one of its slots cannot be folded.
func (e *Executor) restartSkippedRun(d *decision, run *Run) {
	for _, in := range run.Inputs {
		if err := e.runner.batch.Slots[in.SlotIndex].Err; err != nil {
			if !d.hasFailedSlot && e.items.recordFoldFailure(&e.runner.slots[in.SlotIndex], err) {
				d.hasFailedSlot = true
				e.restartDecision(d)
			} else {
				e.rejectDecision(d, err)
			}
			return
		}
	}
	if d.command.Call.Err() != nil {
		// The host would skip it again, while other writers wait for its locks.
		e.restartDecision(d)
		return
	}
	d.state = stateLoading
	e.runner.skipped = append(e.runner.skipped, d)
}

// isRunCurrent reports whether run saw the latest version of each entry, and may depend on it.
func (e *Executor) isRunCurrent(d *decision, run *Run) bool {
	for _, in := range run.Inputs {
		source := &e.runner.slots[in.SlotIndex]
		if item := source.entry; item.getLatestVersion().id != source.versionID ||
			len(item.tentative) > 0 && (e.config.DisableChains || !d.chain.canExtend(item)) {
			return false
		}
	}
	return true
}

// discardRun invalidates the later runs that saw the events of run.
func (r *runner) discardRun(run *Run) {
	for _, in := range run.Inputs {
		if source := &r.slots[in.SlotIndex]; countMatches(&source.entry.Item, run.Events) > 0 {
			source.versionID = discardedID
		}
	}
}
