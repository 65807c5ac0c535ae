package decide

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Fold reduces the events of a query item to a state of type S. States are
// cached per Fold, so create each one once, not per command.
type Fold[S any] struct{ untyped untypedFold }

type untypedFold struct {
	id       uint64
	types    []string
	initial  any
	apply    func(state any, event *dcb.Event) any
	codeHash uint64
	// isInternable: equal states may replace each other.
	isInternable bool
}

// NewFold returns a fold over the events of the given types, or of all types
// if none is given. It starts from the zero S. apply must be pure and must not
// modify anything that state refers to: earlier states stay in use, so copy a
// map or slice before changing it.
func NewFold[S any](apply func(state S, event *dcb.Event) S, types ...string) *Fold[S] {
	var initial S
	return &Fold[S]{untypedFold{
		id:       rand.Uint64(),
		types:    slices.Clone(types),
		initial:  initial,
		apply:    func(state any, event *dcb.Event) any { return apply(castValue[S](state), event) },
		codeHash: xxhash.Sum64String(fmt.Sprintf("%s %q", describeFunction(apply), types)),

		isInternable: hasExactEquality(reflect.TypeFor[S]()),
	}}
}

// Select returns the item that folds the events that have all of tags.
func (f *Fold[S]) Select(tags ...string) Item {
	return Item{fold: &f.untyped, tags: tags, key: tagstorev1.HashTags(tags)}
}

// Get returns the value of state. It panics if state belongs to another fold.
func (f *Fold[S]) Get(state State) S {
	if state.fold != &f.untyped {
		panic("Fold.Get: state belongs to another fold; states are in the order of the items of Query")
	}
	return castValue[S](state.value)
}

// Item is a query item together with its fold.
type Item struct {
	fold *untypedFold
	tags []string
	// key is the hash of tags.
	key uint64
}

// State is the folded value of an Item. Fold.Get unwraps it.
type State struct {
	fold  *untypedFold
	value any
}

// castValue is a type assertion that also accepts the nil of an interface type T.
func castValue[T any](value any) T {
	typed, _ := value.(T)
	return typed
}

func (item Item) toQueryItem() dcb.QueryItem {
	return dcb.QueryItem{Types: item.fold.types, Tags: item.tags}
}

func (item Item) applyEvent(state any, event *dcb.Event) (next any, err error) {
	defer recoverPanic(&err)
	return item.fold.apply(state, event), nil
}
