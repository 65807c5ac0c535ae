package decide

import (
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/decide/witness"
)

// ErrDifferentRules is wrapped by the error for a command that another process has committed, although the rules of
// this one give another outcome on the same states. The outcome has the positions and the result of that commit.
var ErrDifferentRules = router.ErrDifferentRules

// foldCodec is the core.StateCodec that uses one of the codecs of each fold.
type foldCodec func(*foldFunctions) *Codec[any]

// EncodeState implements core.StateCodec.
func (c foldCodec) EncodeState(fold *core.Fold, state any) ([]byte, error) {
	return c(getFunctions(fold)).Encode(state)
}

// DecodeState implements core.StateCodec.
func (c foldCodec) DecodeState(fold *core.Fold, data []byte) (any, error) {
	return c(getFunctions(fold)).Decode(data)
}

func newWitnessCodec() witness.Codec {
	return witness.Codec{
		Plain:        foldCodec(func(f *foldFunctions) *Codec[any] { return &f.plainCodec }),
		WithEvidence: foldCodec(func(f *foldFunctions) *Codec[any] { return &f.stateCodec }),
	}
}

// runChecks is the router's Config.RunChecks.
func (r *rules) runChecks(checks []router.Check) error {
	var values []any
	var run core.Run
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
		run = core.Run{Command: check.Command.Value}
		if r.decide(&run, r.states); run.Err == nil {
			check.OutcomeHash = witness.HashOutcome(&run, r.hashResult(run.Result))
		}
	}
	return nil
}
