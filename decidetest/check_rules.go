// Package decidetest tests the rules of a decider without a store.
package decidetest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kr/pretty"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/erased"
)

// CheckRules runs commands in order in a plain loop, on a log that starts with events
// and receives the events of each command. It does so twice, and returns an error for the first difference, which shows
// a query, fold or decision that is not deterministic or modifies shared memory. It also reports a panic, a clone function whose copy
// differs from its original or shares memory with it, and with options.TrustsDecide a decision that modifies a state or returns a pointer into one.
// It compares values to a depth of ten levels, and finds only the faults that these events and commands reveal.
func CheckRules[Command, Result any](decider decide.Decider[Command, Result], options decide.Options, events []dcb.Event, commands ...Command) error {
	rules, err := erased.ConvertDecider(decider)
	if err != nil {
		return err
	}
	var runs [2]plainLoop
	for i := range runs {
		loop := &runs[i]
		*loop = plainLoop{rules: rules, trustsDecide: options.TrustsDecide, usesClones: i == 1, log: rules.CloneEvents(events)}
		for index := range commands {
			if err := loop.runCommand(new(commands[index]), fmt.Sprintf("command %d", index)); err != nil {
				return err
			}
		}
		for _, checkResult := range loop.resultChecks {
			if err := checkResult(); err != nil {
				return err
			}
		}
	}
	// Each observation follows from the earlier ones, so runs of different lengths differ before either ends.
	for i := range min(len(runs[0].observations), len(runs[1].observations)) {
		if first, second := runs[0].observations[i], runs[1].observations[i]; first != second {
			return fmt.Errorf("%s differs between two runs, so a rule is not deterministic, modifies shared memory or has a wrong clone function: %s, and then %s",
				first.subject, first.value, second.value)
		}
	}
	return nil
}

// plainLoop folds the whole log for each command.
type plainLoop struct {
	rules        erased.Rules
	trustsDecide bool
	// usesClones gives Decider.Decide the copies of the folds that have a clone function, and tests those functions.
	usesClones   bool
	log          []dcb.Event
	observations []observation
	// resultChecks run once the log is complete.
	resultChecks []func() error
}

// observation has a value as text, which later writes cannot change.
type observation struct{ subject, value string }

func formatValue(value any) string { return fmt.Sprintf("%# v", pretty.Formatter(value)) }

func (l *plainLoop) recordValue(subject string, value any) {
	l.observations = append(l.observations, observation{subject, formatValue(value)})
}

// foldedItem is the state of an item after the first logLength events of the log, of which eventCount match.
type foldedItem struct {
	core.Item
	state                 any
	logLength, eventCount int
}

func (l *plainLoop) runCommand(command any, name string) error {
	items, err := l.rules.Query(command)
	if err != nil {
		return fmt.Errorf("the query of %s failed: %w", name, err)
	}
	folded, states, queried := make([]foldedItem, len(items)), make([]any, len(items)), make([]any, len(items))
	for i, item := range items {
		folded[i], queried[i] = foldedItem{Item: item, state: item.Fold.Initial}, []any{l.rules.GetFoldName(item.Fold), item.Fold.Types, item.Tags}
	}
	l.recordValue("the query of "+name, queried)
	before := make([]string, len(items))
	for i := range folded {
		item := &folded[i]
		if err := l.foldLog(item); err != nil {
			return err
		}
		if states[i], before[i] = item.state, formatValue(item.state); l.clonesState(item) {
			if states[i], err = l.rules.CloneState(item.Fold, item.state); err != nil {
				return err
			}
		}
	}
	run := l.rules.Decide(command, items, states)
	if cause, isPanic := errors.AsType[*decide.PanicError](run.Err); isPanic {
		return fmt.Errorf("%s failed: %w", name, cause)
	}
	l.recordValue("the decision of "+name, []any{run.Events, run.Limits, run.Result, run.Err})
	for i := range folded {
		if item := &folded[i]; (l.trustsDecide || l.clonesState(item)) && formatValue(item.state) != before[i] {
			cause := "although Options.TrustsDecide is set"
			if l.clonesState(item) {
				cause = "through memory that the clone function of its fold does not copy"
			}
			return fmt.Errorf("the decision of %s modifies state %d, %s: %s, and then %s", name, i, cause, before[i], formatValue(item.state))
		}
	}
	if run.Err == nil {
		l.log = append(l.log, run.Events...)
	}
	l.addResultCheck(name, []any{run.Result, run.Err}, folded)
	return nil
}

func (l *plainLoop) clonesState(item *foldedItem) bool {
	return l.usesClones && !l.trustsDecide && item.eventCount > 0 && l.rules.HasClone(item.Fold)
}

// addResultCheck will fold the rest of the log into the states that the engine would keep, which must not change result.
func (l *plainLoop) addResultCheck(name string, result any, folded []foldedItem) {
	expected := formatValue(result)
	kept := slices.DeleteFunc(folded, func(item foldedItem) bool { return !l.trustsDecide && !l.clonesState(&item) })
	l.resultChecks = append(l.resultChecks, func() error {
		// Only one of the two runs has such states, so this must add no observations.
		later := plainLoop{rules: l.rules, log: l.log}
		for i := range kept {
			if err := later.foldLog(&kept[i]); err != nil {
				return err
			}
		}
		if actual := formatValue(result); actual != expected {
			return fmt.Errorf("the result or error of %s points into a state, and changes with later events: %s, and then %s", name, expected, actual)
		}
		return nil
	})
}

// foldLog applies the events that item lacks.
func (l *plainLoop) foldLog(item *foldedItem) error {
	for ; item.logLength < len(l.log); item.logLength++ {
		if event := &l.log[item.logLength]; item.Matches(event) {
			if err := l.applyEvent(item, core.FoldEvent{Event: event, Position: uint64(item.logLength) + 1}); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyEvent also applies event to a clone of the state, which must behave like the original and leave it unchanged.
func (l *plainLoop) applyEvent(item *foldedItem, event core.FoldEvent) (err error) {
	subject := fmt.Sprintf("the state of the fold %s with tags %q at position %d", l.rules.GetFoldName(item.Fold), item.Tags, event.Position)
	var clonedResult string
	if l.usesClones && item.eventCount > 0 && l.rules.HasClone(item.Fold) {
		before := formatValue(item.state)
		cloned, err := l.rules.CloneState(item.Fold, item.state)
		if err == nil {
			cloned, err = l.rules.ApplyEvent(item.Fold, cloned, event)
		}
		if clonedResult = formatValue(cloned); err != nil {
			return err
		}
		if after := formatValue(item.state); after != before {
			return fmt.Errorf("%s shares memory with the copy of its clone function: %s, and then %s", subject, before, after)
		}
	}
	if item.state, err = l.rules.ApplyEvent(item.Fold, item.state, event); err != nil {
		return err
	}
	item.eventCount++
	if result := formatValue(item.state); cmp.Or(clonedResult, result) != result {
		return fmt.Errorf("%s is %s, but %s after a copy by its clone function", subject, result, clonedResult)
	}
	l.recordValue(subject, item.state)
	return nil
}
