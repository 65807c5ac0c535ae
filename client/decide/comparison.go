package decide

import (
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/decide/witness"
)

// ErrDifferentRules occurs only with Options.TrustsPeers. It is wrapped by the error for a command that another process has committed,
// although the rules of this one give another outcome on the same states. The outcome has Committed set, and the positions and the result of that commit.
var ErrDifferentRules = router.ErrDifferentRules

// witnessCodec is a core.StateCodec for witnesses. It counts no failure, and overwrites its previous encoding.
type witnessCodec struct{ writer valueWriter }

// EncodeState implements core.StateCodec.
func (c *witnessCodec) EncodeState(fold *core.Fold, state any) ([]byte, error) {
	return getFunctions(fold).writeState(&c.writer, state)
}

// DecodeState implements core.StateCodec.
func (c *witnessCodec) DecodeState(fold *core.Fold, data []byte) (any, error) {
	return getFunctions(fold).readState(data)
}

// runChecks is the router's Config.RunChecks.
func (r *rules) runChecks(checks []router.Check) error {
	var values []any
	var run core.Run
	var events []dcb.Event
	var tags []string
	for i := range checks {
		check := &checks[i]
		var err error
		if values, err = r.witnesses.DecodeStates(values[:0], check.Command.Items, check.States); err != nil {
			continue
		}
		r.states = r.states[:0]
		for j, item := range check.Command.Items {
			r.states = append(r.states, State{item.Fold, values[j]})
		}
		check.IsSkipped = !useCommand(check.Command.Value, func(command any) {
			run = core.Run{}
			if r.decide(command, &run, r.states); run.Err != nil {
				return
			}
			events, tags = append(events[:0], run.Events...), tags[:0]
			for j := range events {
				tags, events[j].Tags = appendSortedTags(tags, events[j].Tags)
			}
			run.Events = events
			check.OutcomeHash = witness.HashOutcome(&run, r.hashResult(run.Result))
		})
	}
	return nil
}
