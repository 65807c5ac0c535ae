// Package erased gives package decidetest the functions of a decider, which package client/decide does not export.
package erased

import (
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// Rules is a decider without type parameters. Its methods return panics as errors. A command is a pointer to the application's.
type Rules interface {
	Query(command any) ([]core.Item, error)
	// Decide takes the state of each item.
	Decide(command any, items []core.Item, states []any) core.Run
	GetFoldName(fold *core.Fold) string
	ApplyEvent(fold *core.Fold, state any, event core.FoldEvent) (any, error)
	HasClone(fold *core.Fold) bool
	// CloneState requires HasClone.
	CloneState(fold *core.Fold, state any) (any, error)
	// CloneEvents returns events as a read will.
	CloneEvents(events []dcb.Event) []dcb.Event
}

// ConvertDecider takes a Decider of package client/decide, which sets this variable.
var ConvertDecider func(decider any) (Rules, error)
