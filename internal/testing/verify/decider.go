package verify

import (
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/history"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

// newTransferDecider returns the decider of workload.TransferRule.
func newTransferDecider() decide.Decider[string, string] {
	rule, fold, total := workload.TransferRule{}, decide.NewFold(history.State.ApplyEvent), decide.NewTotal()
	return decide.Decider[string, string]{
		Name: "verify-transfer", Version: "1",
		Query: func(command string) (items []decide.Item) {
			for index, item := range rule.ListItems(command) {
				if rule.IsTotal(command, index) {
					items = append(items, total.Select(item.Tags...))
				} else {
					items = append(items, fold.Select(item.Tags...))
				}
			}
			return items
		},
		Decide: func(command string, states []decide.State) ([]dcb.Event, string, error) {
			accounts := make([]workload.Account, len(states))
			for index, state := range states {
				if rule.IsTotal(command, index) {
					accounts[index].IsBelow = func(threshold int64) bool { return total.IsBelow(state, threshold) }
					accounts[index].CountExceeds = func(threshold int64) bool { return total.CountExceeds(state, threshold) }
				} else {
					accounts[index] = workload.NewExactAccount(fold.Get(state))
				}
			}
			events, result := rule.DecideOnAccounts(command, accounts)
			return events, result, nil
		},
	}
}
