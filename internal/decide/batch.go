package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// MaxBatchDuration is the time after which a host skips the remaining runs, so that the first ones commit before their deadlines.
const MaxBatchDuration = time.Second

// Batch is the only way in which the executor reaches the application's code. The
// host first folds the events of each slot, and then evaluates the runs in order.
type Batch struct {
	Slots []Slot
	Runs  []Run
	// hasLongFold is set if a slot has a part of a long history.
	hasLongFold bool
	// totals is for Evaluate, which runs on the goroutine of the executor.
	totals knownTotals
}

// NoState replaces a state that is not available.
var NoState any = noState{}

type noState struct{}

// Slot is the state of one item.
type Slot struct {
	Item Item
	// The host may modify a mutable State. It sets NoState once State is no longer the fold of the slot's events.
	State any
	// PreservesState makes the host start from an exact copy of State. It clears the field unless the original stays intact.
	PreservesState bool
	// Events all match Item. The host folds them into State, or sets Err.
	Events []FoldEvent
	Err    error
}

// FoldEvent is an argument of a fold. Position is 0 unless a read has returned the event.
type FoldEvent struct {
	*dcb.Event
	Position uint64
}

// Run is one execution of the decider.
type Run struct {
	Command any
	// GuardedCall is the Command.Call of a command with HasGuards, and otherwise nil.
	GuardedCall Call
	// Inputs has one element per item of the command's query.
	Inputs []Input

	// The host sets the fields below. Events is empty for a refusal, and with Err.
	// The executor keeps their memory, and requires events in the form in which a read
	// returns them.
	Events []dcb.Event
	Limits []dcb.Limit
	// CheckGuards are the limits of the check that confirms the run if it ends without events.
	CheckGuards []dcb.Limit
	Result      any
	// EncodedResult is the stored form of Result, or nil if it has none. A refusal needs none.
	EncodedResult []byte
	// ResultHash identifies a Result without EncodedResult.
	ResultHash uint64
	Err        error
	// IsSkipped is set instead of all these if a slot of the run has Err or NoState, or if the host leaves the run to a later batch.
	IsSkipped bool
	// IsMismatch is set with Err if this process cannot run the command, although its origin may.
	IsMismatch bool
	// probe has the Events and Limits of a run that will probably exceed a limit. Evaluate then leaves Events empty.
	probe *dcb.AppendRequest
	// probesLimits makes the run a probe also if the total of a limit is unknown.
	probesLimits bool
}

// Input connects a run to a slot.
type Input struct {
	SlotIndex int
	// Fold is that of the slot's item.
	Fold *Fold
	// The host sets State to the slot's state with the run's matching events folded in.
	// Unless the run has Err, that becomes the slot's state for the following runs.
	State any
}

// Rules are the application's functions, for a host that can call them directly.
type Rules interface {
	// CopyState returns an independent copy of a mutable state, or reports that it has none.
	CopyState(fold *Fold, state any) (copied any, isExact bool)
	// ApplyEvent may modify state only if it is mutable.
	ApplyEvent(fold *Fold, state any, event FoldEvent) (any, error)
	// Decide sets the results of run, except Input.State, which holds the state of each item.
	// It leaves those states unchanged, since the run's events must be folded into them before their append.
	// It may set Run.IsSkipped instead. It must then set an Input.State to NoState, which has that item folded from
	// the log again, or skip the remaining runs of the batch too, unless the call of run has ended.
	Decide(run *Run)
}

// Evaluate does the host's work on b.
func (b *Batch) Evaluate(rules Rules) {
	for i := range b.Slots {
		b.Slots[i].foldEvents(rules)
	}
	for i := range b.Runs {
		b.evaluateRun(&b.Runs[i], rules)
	}
}

func (s *Slot) foldEvents(rules Rules) {
	if s.PreservesState {
		var copied any
		if copied, s.PreservesState = rules.CopyState(s.Item.Fold, s.State); s.PreservesState {
			s.State = copied
		}
	}
	for _, event := range s.Events {
		if s.State, s.Err = rules.ApplyEvent(s.Item.Fold, s.State, event); s.Err != nil {
			return
		}
	}
}

// IsOwnerLoad reports whether the time of b counts as the load of an owner. Short folds do not, since a sole writer needs none.
func (b *Batch) IsOwnerLoad() bool { return len(b.Runs) > 0 || b.hasLongFold }

// countSteps returns the number of runs and of events to fold.
func (b *Batch) countSteps() int {
	stepCount := len(b.Runs)
	for i := range b.Slots {
		stepCount += len(b.Slots[i].Events)
	}
	return stepCount
}

// Fail replaces whatever the host has done on b with err.
func (b *Batch) Fail(err error) {
	for i := range b.Slots {
		b.Slots[i].Err = err
	}
	for i := range b.Runs {
		b.Runs[i].Events, b.Runs[i].IsSkipped = nil, true
		for _, input := range b.Runs[i].Inputs {
			b.Slots[input.SlotIndex].State = NoState
		}
	}
}

func (b *Batch) evaluateRun(run *Run, rules Rules) {
	for i := range run.Inputs {
		slot := &b.Slots[run.Inputs[i].SlotIndex]
		if run.Inputs[i].State = slot.State; slot.Err != nil || !hasState(slot.State) {
			run.IsSkipped = true
			return
		}
	}
	if rules.Decide(run); run.IsSkipped {
		for _, input := range run.Inputs {
			if !hasState(input.State) {
				b.Slots[input.SlotIndex].State = NoState
			}
		}
		return
	}
	if run.Err == nil && len(run.Events) > 0 {
		// An invalid append follows from the states as an error of the decider does, so the sequencer must check it as one.
		run.Err = (&dcb.AppendRequest{Events: run.Events, Limits: run.Limits}).Validate()
	}
	if run.Err == nil {
		if limits := b.totals.buildProbeLimits(run); limits != nil {
			run.probe, run.Events = &dcb.AppendRequest{Events: run.Events, Limits: limits}, nil
		}
		b.applyRun(run, rules)
	}
	if run.Err != nil {
		run.Events = nil
	}
}

// applyRun folds the events of run into its slots.
func (b *Batch) applyRun(run *Run, rules Rules) {
	for i := range run.Inputs {
		input := &run.Inputs[i]
		// A query may name an item twice.
		if first := slices.IndexFunc(run.Inputs[:i], func(other Input) bool { return other.SlotIndex == input.SlotIndex }); first >= 0 {
			input.State = run.Inputs[first].State
			continue
		}
		slot := &b.Slots[input.SlotIndex]
		input.State = slot.State
		for j := 0; j < len(run.Events) && run.Err == nil; j++ {
			if slot.Item.Matches(&run.Events[j]) {
				input.State, run.Err = rules.ApplyEvent(input.Fold, input.State, FoldEvent{Event: &run.Events[j]})
			}
		}
	}
	for i, input := range run.Inputs {
		if slot := &b.Slots[input.SlotIndex]; run.Err == nil {
			slot.State, run.Inputs[i].State = input.State, input.Fold.toVersionState(input.State)
		} else {
			// A mutable state may have some of the events.
			slot.State = input.Fold.toVersionState(slot.State)
		}
	}
}
