package decide

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// Fold reduces the events of a query item to a state of type S. States are
// cached per Fold, so create each one once, not per command.
type Fold[S any] struct{ untyped core.Fold }

// foldFunctions is the core.Fold.Function of a Fold. Its functions do not recover from panics.
type foldFunctions struct {
	name string
	// hasReferences is set unless an assignment copies a state.
	hasReferences bool
	hasStrings    bool
	// isTotal is set for the fold of a Total, which only decidetest evaluates.
	isTotal    bool
	applyEvent func(state any, event *dcb.Event) any
	// cloneState is nil unless the fold has references and a clone function.
	cloneState func(state any) any
	// writeState and readState are nil for a fold with references.
	writeState func(state any) ([]byte, error)
	readState  func(data []byte) (any, error)
}

func getFunctions(fold *core.Fold) *foldFunctions { return fold.Function.(*foldFunctions) }

// NewFold returns a fold over the events of the given types, or of all types if none is given. It starts
// from the zero S. apply may modify state and event in place, but nothing else, and must depend only on its arguments.
//
// If S has a map, slice, pointer, interface, function or channel, each decision gets a state that is folded anew, unless the
// fold has [Fold.WithClone] or the decider Options.TrustsDecide. Any other state is cached. If apply also captures
// no variables, processes with Options.TrustsPeers pass it to each other and save reading its events.
func NewFold[S any](apply func(state S, event *dcb.Event) S, types ...string) *Fold[S] {
	var initial S
	stateType, offset := reflect.TypeFor[S](), getFunctionOffset(apply)
	capturesNothing := isInExecutable(offset)
	if !capturesNothing {
		offset = 0
	}
	functions := &foldFunctions{
		name: describeFunction(apply), hasReferences: hasReferences(stateType), hasStrings: hasString(stateType),
		applyEvent: func(state any, event *dcb.Event) any { return apply(castValue[S](state), event) },
	}
	if !functions.hasReferences {
		coder := compileTypedCoder[S](false)
		functions.writeState = func(state any) ([]byte, error) { return coder.encodeCopy(new(valueWriter), castValue[S](state)) }
		functions.readState = func(data []byte) (any, error) { return coder.decodeCopy(data) }
	}
	return &Fold[S]{core.Fold{
		Types: slices.Clone(types), Initial: initial, IsMutable: newMutabilityTest(stateType),
		CodeHash:   xxhash.Sum64String(fmt.Sprintf("%s %d %q", functions.name, offset, types)),
		IsPortable: capturesNothing && !functions.hasReferences, HasExactEquality: hasExactEquality(stateType), Function: functions,
	}}
}

// WithClone returns a fold like f, whose decisions get clone(state) instead of a state that is folded anew. The copy must be
// equal to state, and share no memory with it that the fold, Decider.Decide or the receiver of a result modifies.
// clone is not called for an item without events, or if an assignment copies an S. decidetest.CheckRules tests it.
func (f *Fold[S]) WithClone(clone func(state S) S) *Fold[S] {
	untyped, functions := f.untyped, *getFunctions(&f.untyped)
	if untyped.Function = &functions; functions.hasReferences && clone != nil {
		functions.cloneState = func(state any) any { return clone(castValue[S](state)) }
	}
	return &Fold[S]{untyped}
}

// Select returns the item that folds the events that have all of tags. A
// contended item is locked by its first tag, so put the most specific one first.
func (f *Fold[S]) Select(tags ...string) Item { return Item{core.NewItem(&f.untyped, tags)} }

// Get returns the value of state. It panics if state belongs to another fold.
func (f *Fold[S]) Get(state State) S {
	return castValue[S](state.getValue(&f.untyped))
}

// Item is a query item together with its fold or total.
type Item struct{ item core.Item }

// State is the value of an Item. Fold.Get unwraps it, and the methods of Total compare it.
type State struct {
	fold  *core.Fold
	value any
	// totalIndex is the index in value, if that is a *runningTotals.
	totalIndex int
}

func (s State) getValue(fold *core.Fold) any {
	if s.fold != fold {
		panic("the state belongs to another fold or total; states are in the order of the items of Query")
	}
	return s.value
}

// hasReferences reports whether an assignment of a t may share memory that a function can modify.
func hasReferences(t reflect.Type) bool {
	switch kind := t.Kind(); kind {
	case reflect.Array:
		return hasReferences(t.Elem())
	case reflect.Struct:
		if t.PkgPath() == "unique" {
			// Nothing modifies the value behind a handle, but that value may have references.
			return hasReferences(t.Field(0).Type.Elem())
		}
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool { return hasReferences(field.Type) })
	default:
		return kind > reflect.Complex128 && kind != reflect.String && t != reflect.TypeFor[*time.Location]()
	}
}

// maxVersionedStateBytes bounds the states of which the engine keeps one per append in flight.
const maxVersionedStateBytes = 2048

// newMutabilityTest returns the core.Fold.IsMutable for states of type t. Large values count as mutable, so that an item has only two of them.
func newMutabilityTest(t reflect.Type) func(state any) bool {
	switch {
	case hasReferences(t):
		return isOwnedState
	case t.Size() > maxVersionedStateBytes:
		return func(any) bool { return true }
	case hasString(t):
		return func(state any) bool { return countStringBytes(reflect.ValueOf(state)) > maxVersionedStateBytes }
	}
	return nil
}

func hasString(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Array:
		return hasString(t.Elem())
	case reflect.Struct:
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool { return hasString(field.Type) })
	default:
		return t.Kind() == reflect.String
	}
}

func countStringBytes(value reflect.Value) (count int) {
	switch value.Kind() {
	case reflect.String:
		return value.Len()
	case reflect.Array:
		for i := range value.Len() {
			count += countStringBytes(value.Index(i))
		}
	case reflect.Struct:
		for i := range value.NumField() {
			count += countStringBytes(value.Field(i))
		}
	}
	return count
}

// castValue is a type assertion that also accepts the nil of an interface type T.
func castValue[T any](value any) T {
	typed, _ := value.(T)
	return typed
}

// hasExactEquality reports whether values of t that are equal are indistinguishable.
func hasExactEquality(t reflect.Type) bool {
	switch kind := t.Kind(); kind {
	case reflect.Array:
		return hasExactEquality(t.Elem())
	case reflect.Struct:
		return !slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool { return !hasExactEquality(field.Type) })
	default:
		return kind == reflect.String || kind >= reflect.Bool && kind <= reflect.Uintptr
	}
}
