package workload

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/history"
)

const (
	maxTransferAmount = 8
	minBalance        = -10
	// The count of a total is compared with the multiples of countStep below maxComparedCount.
	countStep        = 32
	maxComparedCount = 512
)

// GenerateCommand returns a command of TransferRule on two folds, and its idempotency key.
func (g *Generator) GenerateCommand(head uint64) (key, command string) {
	key = g.GenerateKey()
	return key, fmt.Sprintf("%s %d %s %s", key, 1+g.IntN(maxTransferAmount), g.generateAccount(head), g.generateAccount(head))
}

// GenerateTotalsCommand is GenerateCommand with a total for one or both accounts.
func (g *Generator) GenerateTotalsCommand(head uint64) (key, command string) {
	key, command = g.GenerateCommand(head)
	return key, command + []string{" 01", " 01", " 0", " 1"}[g.IntN(4)]
}

// TransferRule is a history.Rule for the command "KEY AMOUNT SOURCE TARGET [TOTALS]". TOTALS has the indexes of
// the accounts that it compares instead of folding them. It refuses a transfer that would take the source account
// below minBalance. Its events and results include all that it has seen of the accounts, so a decision on a
// wrong state is detected even if it reached the right verdict.
type TransferRule struct{}

// Account is what TransferRule sees of an item.
type Account struct {
	// State is zero for a total.
	State                 history.State
	IsBelow, CountExceeds func(threshold int64) bool
}

// NewExactAccount returns the account of a fold.
func NewExactAccount(state history.State) Account {
	return Account{state, func(threshold int64) bool { return state.Quantity < threshold }, func(threshold int64) bool { return int64(state.Count) > threshold }}
}

// ListItems returns one item for the source account and one for the target.
func (TransferRule) ListItems(command string) []dcb.QueryItem {
	fields := strings.Fields(command)
	return []dcb.QueryItem{{Tags: []string{fields[2]}}, {Tags: []string{fields[3]}}}
}

// IsTotal reports whether command only compares its item at index.
func (TransferRule) IsTotal(command string, index int) bool {
	fields := strings.Fields(command)
	return len(fields) > 4 && strings.Contains(fields[4], strconv.Itoa(index))
}

// Decide is DecideOnAccounts on exact states.
func (r TransferRule) Decide(command string, states []history.State) (events []dcb.Event, result string) {
	accounts := make([]Account, len(states))
	for index, state := range states {
		if accounts[index] = NewExactAccount(state); r.IsTotal(command, index) {
			accounts[index].State = history.State{}
		}
	}
	return r.DecideOnAccounts(command, accounts)
}

// DecideOnAccounts returns a withdrawal and a deposit, or no events.
func (TransferRule) DecideOnAccounts(command string, accounts []Account) (events []dcb.Event, result string) {
	fields, source, target := strings.Fields(command), accounts[0], accounts[1]
	var countBound int64
	for countBound < maxComparedCount && source.CountExceeds(countBound) {
		countBound += countStep
	}
	result = fmt.Sprint(source.State, target.State, countBound, target.IsBelow(0))
	amount, err := strconv.ParseInt(fields[1], 10, 64)
	if err != nil || source.IsBelow(minBalance+amount) {
		return nil, result
	}
	metadata := map[string]string{history.CommandKeyField: fields[0]}
	return []dcb.Event{
		{Type: "Withdrawn", Tags: []string{fields[2]}, Quantity: new(-amount), Data: []byte(result), Metadata: metadata},
		{Type: "Deposited", Tags: []string{fields[3]}, Quantity: &amount, Metadata: metadata},
	}, result
}
