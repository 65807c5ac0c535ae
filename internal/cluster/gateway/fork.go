package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/cursor"
)

// This file refuses a backend.Call.BarePosition that a restore has made ambiguous.
//
// The node's map may be older than the restore, and a restore may end while a call runs. So a read or
// count is checked after its head, whose reply carries the restore state. An append is checked
// before each commit request, which the sequencer retries unless its map has the current state.

func (g *Gateway) checkBarePosition(position uint64) *dcb.Error {
	restore := g.getLatestRestore()
	err := cursor.Bound{Field: "a bound of the request", Position: position}.Check(restore.Histories)
	if err != nil && restore.IsInProgress() {
		return backend.NewRestoreInProgressError() // It may end with --complete.
	}
	return err
}

// guardBarePositions makes each of calls check its BarePosition before it succeeds.
func guardBarePositions[Request, Result any](g *Gateway, calls []backend.Call[Request, Result]) []backend.Call[Request, Result] {
	for index := range calls {
		position, done := calls[index].BarePosition, calls[index].Done
		if position == 0 {
			continue
		}
		calls[index].Done = func(result Result, err error) {
			if err == nil {
				if refusal := g.checkBarePosition(position); refusal != nil {
					result, err = *new(Result), refusal
				}
			}
			done(result, err)
		}
	}
	return calls
}
