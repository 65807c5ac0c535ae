package decide

import (
	"math"
	"time"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// A scan around each run would cost the size of a large state per decision. Such a state has a reference
// instead: a copy that folds the same events, and that Decider.Decide never sees. The two are compared
// once per batch, before the executor takes any of its results. If they differ, the whole batch runs
// again on a new working copy, and the states of that fold are scanned around each run from then on.

// Under load, batches grow until the comparisons take comparisonTimePerRun per run.
const comparisonTimePerRun = 4 * time.Microsecond

// stateReference is the core.Slot.Attachment of a large state.
type stateReference struct {
	// state is what the last run should have seen, and seenState what it did see. pendingEvents are that run's.
	state, seenState any
	pendingEvents    []dcb.Event
	// lastRun is nil unless a run of the current batch relies on the comparison.
	lastRun *core.Run
	// outputs are the results and errors of those runs that refer to memory.
	outputs []scannedValue
	// hasFailed is set once a fold has panicked on state.
	hasFailed bool
}

type scannedValue struct {
	value any
	scan  memoryScan
}

func (r *stateReference) applyEvent(item core.Item, event *dcb.Event) {
	if !r.hasFailed && item.Matches(event) {
		var err error
		r.state, err = getFunctions(item.Fold).applyEvent(r.state, event)
		r.hasFailed = err != nil
	}
}

func (r *stateReference) applyPendingEvents(item core.Item) {
	for i := range r.pendingEvents {
		r.applyEvent(item, &r.pendingEvents[i])
	}
	r.pendingEvents = nil
}

// startBatch gives each reference the events that its slot takes before the runs.
func (g *stateGuard) startBatch(batch *core.Batch) {
	g.batch = batch
	for i := range batch.Slots {
		slot := &batch.Slots[i]
		if reference, exists := slot.Attachment.(*stateReference); exists {
			for _, event := range slot.Events {
				reference.applyEvent(slot.Item, event)
			}
		}
	}
}

// attachReference reports whether the state of slot, which is known to be unmodified, could be copied.
func (g *stateGuard) attachReference(slot *core.Slot) bool {
	if !g.isScannedPerRun[slot.Item.Fold] {
		if copied, isIndependent := copyStateGraph(slot.State); isIndependent {
			slot.Attachment = &stateReference{state: copied}
		}
	}
	return slot.Attachment != nil
}

// recordRun leaves the check of input, whose slot has a reference, to finishBatch.
func (g *stateGuard) recordRun(run *core.Run, input *core.Input) {
	slot := &g.batch.Slots[input.SlotIndex]
	r := slot.Attachment.(*stateReference)
	// A query may name an item twice.
	if r.lastRun == run {
		return
	}
	r.applyPendingEvents(slot.Item)
	if r.lastRun, r.seenState = run, input.State; run.Err == nil {
		r.pendingEvents = run.Events
	}
	for _, output := range [...]any{run.Result, run.Err} {
		if scan := g.scanner.scanValue(output, math.MaxInt); len(scan.ranges) > 0 {
			r.outputs = append(r.outputs, scannedValue{output, scan})
		}
	}
}

// finishBatch discards all runs if one has modified or returned a state with a reference, and returns a reason.
func (g *stateGuard) finishBatch() (cause error) {
	var duration time.Duration
	for i := range g.batch.Slots {
		slot := &g.batch.Slots[i]
		if r, exists := slot.Attachment.(*stateReference); exists && r.lastRun != nil {
			start := time.Now()
			if err := g.compareWithReference(slot, r); err != nil {
				cause, g.isScannedPerRun[slot.Item.Fold] = err, true
			}
			*r = stateReference{state: r.state}
			duration += time.Since(start)
		}
	}
	if cause != nil {
		g.batch.DiscardRuns()
	} else {
		g.batch.PreferredRunCount = int(duration / comparisonTimePerRun)
	}
	return cause
}

func (g *stateGuard) compareWithReference(slot *core.Slot, r *stateReference) error {
	actual, expected := r.seenState, r.state
	if slot.State != core.NoState {
		r.applyPendingEvents(slot.Item)
		actual, expected = slot.State, r.state
	} else if !hasEqualContent(actual, expected) {
		// A fold has panicked on the events of the last run, perhaps after this one had modified its state.
		r.applyPendingEvents(slot.Item)
	}
	if !hasEqualContent(actual, expected) {
		return errModifiedState
	}
	var outputs memoryScan
	for _, output := range r.outputs {
		if g.scanner.scanValue(output.value, math.MaxInt).checksum != output.scan.checksum {
			return errAliasedState
		}
		outputs.ranges = append(outputs.ranges, output.scan.ranges...)
	}
	if len(outputs.ranges) > 0 && outputs.overlaps(g.scanner.scanValue(actual, math.MaxInt)) {
		return errAliasedState
	}
	return nil
}
