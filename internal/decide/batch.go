package decide

import "github.com/wildgate/tagstore/dcb"

// Batch is the only way in which the executor reaches the application's code. The
// host first folds the events of each slot, and then evaluates the runs in order.
type Batch struct {
	Slots []Slot
	Runs  []Run
}

// Slot is the state of one item.
type Slot struct {
	Item  Item
	State any
	// Events all match Item. The host folds them into State, or sets Err.
	Events []*dcb.Event
	Err    error
}

// Run is one execution of the decider.
type Run struct {
	Command any
	// Inputs has one element per item of the command's query.
	Inputs []Input

	// The host sets the fields below. Events is empty for a refusal, and with Err.
	// The executor keeps their memory, and requires events in the form in which a read
	// returns them.
	Events []dcb.Event
	Limits []dcb.Limit
	Result any
	// EncodedResult is the stored form of Result, or nil if it has none. A refusal needs none.
	EncodedResult []byte
	Err           error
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
	// ApplyEvent must not modify state.
	ApplyEvent(fold *Fold, state any, event *dcb.Event) (any, error)
	// Decide sets the results of run, except Input.State, which holds the state of each item.
	Decide(run *Run)
}

// Evaluate does the host's work on b.
func (b *Batch) Evaluate(rules Rules) {
	for i := range b.Slots {
		slot := &b.Slots[i]
		for j := 0; j < len(slot.Events) && slot.Err == nil; j++ {
			slot.State, slot.Err = rules.ApplyEvent(slot.Item.Fold, slot.State, slot.Events[j])
		}
	}
	for i := range b.Runs {
		b.evaluateRun(&b.Runs[i], rules)
	}
}

// Fail replaces whatever the host has done on b with err.
func (b *Batch) Fail(err error) {
	for i := range b.Slots {
		b.Slots[i].Err = err
	}
	for i := range b.Runs {
		b.Runs[i].Events, b.Runs[i].Err = nil, err
	}
}

func (b *Batch) evaluateRun(run *Run, rules Rules) {
	for i := range run.Inputs {
		run.Inputs[i].State = b.Slots[run.Inputs[i].SlotIndex].State
	}
	rules.Decide(run)
	for i := range run.Inputs {
		input := &run.Inputs[i]
		item := &b.Slots[input.SlotIndex].Item
		for j := 0; j < len(run.Events) && run.Err == nil; j++ {
			if item.Matches(&run.Events[j]) {
				input.State, run.Err = rules.ApplyEvent(item.Fold, input.State, &run.Events[j])
			}
		}
	}
	if run.Err != nil {
		run.Events = nil
		return
	}
	for _, input := range run.Inputs {
		b.Slots[input.SlotIndex].State = input.State
	}
}
