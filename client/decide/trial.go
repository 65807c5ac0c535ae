package decide

import core "github.com/wildgate/tagstore/internal/decide"

// hashTrial is the router's Config.HashTrial.
func (r *rules) hashTrial(command *core.Command) uint64 {
	run, states := core.Run{Command: command.Value}, make([]State, len(command.Items))
	for i, item := range command.Items {
		states[i] = State{item.Fold, item.Fold.Initial}
	}
	if r.decide(&run, states); run.Err != nil {
		return 0
	}
	return hashValue([]any{run.Events, run.Limits, run.Result})
}
