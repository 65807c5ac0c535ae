package decide

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// Fold reduces the events of a query item to a state of type S. States are
// cached per Fold, so create each one once, not per command.
type Fold[S any] struct{ untyped core.Fold }

// foldFunctions is the core.Fold.Function of a Fold.
type foldFunctions struct {
	name string
	// hasReferences is set if a state can be modified in place.
	hasReferences bool
	applyEvent    func(state any, event *dcb.Event) (any, error)
	copyState     func(state any) (copied any, isExact bool)
	writeState    func(w *valueWriter, state any) ([]byte, error)
	readState     func(data []byte) (any, error)
}

func getFunctions(fold *core.Fold) *foldFunctions { return fold.Function.(*foldFunctions) }

// NewFold returns a fold over the events of the given types, or of all types
// if none is given. It starts from the zero S. apply may modify state in place, but
// nothing else, and must depend only on its arguments. If apply captures no variables, processes
// with Options.TrustsPeers pass the states of contended items to each other and save reading their events.
func NewFold[S any](apply func(state S, event *dcb.Event) S, types ...string) *Fold[S] {
	var initial S
	offset := getFunctionOffset(apply)
	isPortable := isInExecutable(offset)
	if !isPortable {
		offset = 0
	}
	hasReferences := isMutable(reflect.TypeFor[S]())
	// A fold that modifies one of two parts that share memory would no longer modify the other in a copy.
	coder := compileTypedCoder[S](hasReferences)
	functions := &foldFunctions{
		name: describeFunction(apply), hasReferences: hasReferences,
		applyEvent: func(state any, event *dcb.Event) (next any, err error) {
			defer recoverPanic(&err)
			if hasReferences {
				// The state may keep the event's memory, and modify it later.
				event = &cloneEvents([]dcb.Event{*event})[0]
			}
			return apply(castValue[S](state), event), nil
		},
		copyState:  func(state any) (any, bool) { return copyState(castValue[S](state)) },
		writeState: func(w *valueWriter, state any) ([]byte, error) { return coder.encodeCopy(w, castValue[S](state)) },
		readState:  eraseCodec(Codec[S]{}, Codec[S]{Decode: coder.decodeCopy}).Decode,
	}
	return &Fold[S]{core.Fold{
		Types: slices.Clone(types), Initial: initial, IsMutable: newMutabilityTest(reflect.TypeFor[S]()),
		CodeHash:   xxhash.Sum64String(fmt.Sprintf("%s %d %q", describeFunction(apply), offset, types)),
		IsPortable: isPortable, HasExactEquality: hasExactEquality(reflect.TypeFor[S]()), Function: functions,
	}}
}

// Select returns the item that folds the events that have all of tags. A
// contended item is locked by its first tag, so put the most specific one first.
func (f *Fold[S]) Select(tags ...string) Item { return Item{core.NewItem(&f.untyped, tags)} }

// Get returns the value of state. It panics if state belongs to another fold.
func (f *Fold[S]) Get(state State) S {
	if state.fold != &f.untyped {
		panic("Fold.Get: state belongs to another fold; states are in the order of the items of Query")
	}
	return castValue[S](state.value)
}

// Item is a query item together with its fold.
type Item struct{ item core.Item }

// State is the folded value of an Item. Fold.Get unwraps it.
type State struct {
	fold  *core.Fold
	value any
}

// maxVersionedStateBytes bounds the states of which the engine keeps one per append in flight.
const maxVersionedStateBytes = 2048

// newMutabilityTest returns the core.Fold.IsMutable for states of type t. Large values count as mutable, so that an item has only two of them.
func newMutabilityTest(t reflect.Type) func(state any) bool {
	switch {
	case isMutable(t) || t.Size() > maxVersionedStateBytes:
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
