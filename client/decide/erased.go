package decide

import (
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/erased"
	"github.com/wildgate/tagstore/internal/decide/totals"
)

func init() {
	erased.ConvertDecider = func(decider any) (erased.Rules, error) {
		r, err := decider.(interface{ eraseTypes() (*rules, error) }).eraseTypes()
		return erasedRules{r}, err
	}
}

func (d Decider[Command, Result]) eraseTypes() (*rules, error) {
	return eraseDecider(d, Options{}, newCounters(nil, d.Name))
}

// erasedRules implements erased.Rules.
type erasedRules struct{ rules *rules }

func (e erasedRules) Query(command any) ([]core.Item, error) { return e.rules.query(command) }

func (e erasedRules) Decide(command any, items []core.Item, values []any) (run core.Run) {
	states := make([]State, len(items))
	for i, item := range items {
		if states[i] = (State{fold: item.Fold, value: values[i]}); isTotal(item) {
			states[i].value = &runningTotals{[]totals.Total{totals.NewExactTotal(values[i].(dcb.Total))}}
		}
	}
	e.rules.decide(command, &run, states)
	run.Events = cloneEvents(run.Events)
	return run
}

func (erasedRules) GetFoldName(fold *core.Fold) string { return getFunctions(fold).name }

func (erasedRules) ApplyEvent(fold *core.Fold, state any, event core.FoldEvent) (_ any, err error) {
	defer recoverFoldPanic(&err, event)
	return getFunctions(fold).applyCopyOfEvent(state, event.Event), nil
}

func (erasedRules) HasClone(fold *core.Fold) bool { return getFunctions(fold).cloneState != nil }

func (erasedRules) CloneState(fold *core.Fold, state any) (_ any, err error) {
	defer recoverPanic(&err)
	return getFunctions(fold).cloneState(state), nil
}

func (erasedRules) CloneEvents(events []dcb.Event) []dcb.Event { return cloneEvents(events) }
