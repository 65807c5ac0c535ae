package decide

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// A state that Decider.Decide has received never reaches a fold or another decision, unless an assignment
// copies it or Options.TrustsDecide is set. So nothing needs to know what Decide does with it,
// and the engine always has a state into which it folds the decision's events before their append.

// minSlowRefoldEventCount is the history from which a state that is folded anew is logged.
const minSlowRefoldEventCount = 512

var errUncachedEvents = errors.New("its events are not in the cache of Options.CacheEventBytes, so they are read again")

// ownedState is the engine's form of a state with references. The initial state has none, and is not wrapped.
type ownedState struct {
	value any
	// history has the events behind value. It is nil if the fold has a clone function.
	history *eventHistory
	// spare is a second fold of the same events, which serves one decision also after history has been evicted.
	spare    any
	hasSpare bool
}

// canCopy reports whether a decision can get a state equal to value.
func (s *ownedState) canCopy() bool { return s.hasSpare || s.history == nil || !s.history.isEvicted() }

func isOwnedState(state any) bool {
	_, isOwned := state.(*ownedState)
	return isOwned
}

// stateManager folds and copies the states of one handle. It belongs to the goroutine that evaluates the batches.
type stateManager struct {
	trustsDecide bool
	events       eventCache
	stats        *counters
	scratch      scratchEvent
}

// ApplyEvent implements core.Rules.
func (k *stateManager) ApplyEvent(fold *core.Fold, state any, event core.FoldEvent) (next any, err error) {
	defer recoverFoldPanic(&err, event)
	functions := getFunctions(fold)
	if !functions.hasReferences && functions.hasStrings {
		// A decoder may return strings that refer to the event's data.
		return functions.applyCopyOfEvent(state, event.Event), nil
	} else if !functions.hasReferences {
		return functions.applyEvent(state, k.scratch.copyEvent(event.Event)), nil
	}
	owned, isOwned := state.(*ownedState)
	if !isOwned {
		if owned = (&ownedState{value: state}); functions.cloneState == nil {
			owned.history, owned.spare, owned.hasSpare = k.events.addHistory(&eventHistory{}), state, !k.trustsDecide
		}
	}
	owned.value = functions.applyCopyOfEvent(owned.value, event.Event)
	if owned.hasSpare {
		owned.spare = functions.applyCopyOfEvent(owned.spare, event.Event)
	}
	if owned.history != nil {
		k.events.appendEvent(owned.history, event.Event)
	}
	return owned, nil
}

// applyCopyOfEvent lets the state keep the memory of the event, and modify it later.
func (f *foldFunctions) applyCopyOfEvent(state any, event *dcb.Event) any {
	return f.applyEvent(state, &cloneEvents([]dcb.Event{*event})[0])
}

// CopyState implements core.Rules.
func (k *stateManager) CopyState(fold *core.Fold, state any) (copied any, isExact bool) {
	original, isOwned := state.(*ownedState)
	if !isOwned {
		return state, true
	}
	// The next decision on the state reports a panic of the clone function.
	value, isCopied, _ := k.copyValue(fold, original)
	if !isCopied {
		return nil, false
	}
	// Decisions use the copy.
	owned := &ownedState{value: value, spare: original.spare, hasSpare: original.hasSpare}
	if original.spare, original.hasSpare = nil, false; original.history != nil {
		owned.history = k.events.addHistory(original.history)
	}
	return owned, true
}

// copyValue reports false if the fold has no clone function, and the cache has evicted the events of state.
func (k *stateManager) copyValue(fold *core.Fold, state *ownedState) (value any, isCopied bool, err error) {
	defer recoverPanic(&err)
	functions := getFunctions(fold)
	if functions.cloneState != nil {
		return functions.cloneState(state.value), true, nil
	}
	events := state.history.events
	if !k.events.markUsed(state.history) {
		return nil, false, nil
	}
	return refoldEvents(fold, events, k.stats), true, nil
}

// refoldEvents does not recover from panics.
func refoldEvents(fold *core.Fold, events []*dcb.Event, stats *counters) any {
	value, functions := fold.Initial, getFunctions(fold)
	for _, event := range events {
		value = functions.applyCopyOfEvent(value, event)
	}
	if stats.refoldCount.Add(1); len(events) >= minSlowRefoldEventCount && stats.slowRefolds.count.Load() == 0 {
		stats.slowRefolds.recordUse(fmt.Errorf("the fold %s has applied %d events again", functions.name, len(events)))
	}
	return value
}

// dropUncopyableStates reports whether an input has no copy for a decision. The executor then reads its item again, which gives a spare.
func (k *stateManager) dropUncopyableStates(inputs []core.Input) (hasDropped bool) {
	for i := range inputs {
		if owned, isOwned := inputs[i].State.(*ownedState); isOwned && !k.trustsDecide && !owned.canCopy() {
			inputs[i].State, hasDropped = core.NoState, true
		}
	}
	return hasDropped
}

// appendStates appends the arguments of Decider.Decide for inputs, which all have a copy, to states. An item that the query repeats has one state.
func (k *stateManager) appendStates(states []State, inputs []core.Input) (_ []State, hasCopies bool, err error) {
	start := len(states)
	for i, input := range inputs {
		state := State{fold: input.Fold, value: input.State}
		switch owned, isOwned := input.State.(*ownedState); {
		case !isOwned:
		case k.trustsDecide:
			state.value = owned.value
		default:
			hasCopies = true
			if first := slices.IndexFunc(inputs, func(other core.Input) bool { return other.SlotIndex == input.SlotIndex }); first < i {
				state = states[start+first]
			} else if owned.hasSpare {
				state.value, owned.spare, owned.hasSpare = owned.spare, nil, false
			} else if state.value, _, err = k.copyValue(input.Fold, owned); err != nil {
				return states, true, err
			}
		}
		states = append(states, state)
	}
	return states, hasCopies, nil
}

// EncodeState implements core.StateCodec.
func (k *stateManager) EncodeState(fold *core.Fold, state any) ([]byte, error) {
	data, err := getFunctions(fold).writeState(state)
	if err != nil {
		k.stats.states.recordUse(err)
	}
	return data, err
}

// DecodeState implements core.StateCodec.
func (k *stateManager) DecodeState(fold *core.Fold, data []byte) (any, error) {
	state, err := getFunctions(fold).readState(data)
	if err != nil {
		k.stats.states.recordUse(err)
	}
	return state, err
}
