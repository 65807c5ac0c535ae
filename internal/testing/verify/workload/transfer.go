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
)

// GenerateCommand returns a command of TransferRule, and its idempotency key.
func (g *Generator) GenerateCommand(head uint64) (key, command string) {
	key = g.GenerateKey()
	return key, fmt.Sprintf("%s %d %s %s", key, 1+g.IntN(maxTransferAmount), g.generateAccount(head), g.generateAccount(head))
}

// TransferRule is a history.Rule for the command "KEY AMOUNT SOURCE TARGET". It
// refuses a transfer that would take the source account below minBalance. Its
// events and results include the states, so a decision on a wrong state is
// detected even if it reached the right verdict.
type TransferRule struct{}

// ListItems returns one item for the source account and one for the target.
func (TransferRule) ListItems(command string) []dcb.QueryItem {
	fields := strings.Fields(command)
	return []dcb.QueryItem{{Tags: []string{fields[2]}}, {Tags: []string{fields[3]}}}
}

// Decide returns a withdrawal and a deposit, or no events.
func (TransferRule) Decide(command string, states []history.State) (events []dcb.Event, result string) {
	fields := strings.Fields(command)
	result = fmt.Sprint(states)
	amount, err := strconv.ParseInt(fields[1], 10, 64)
	if err != nil || states[0].Quantity-amount < minBalance {
		return nil, result
	}
	metadata := map[string]string{history.CommandKeyField: fields[0]}
	return []dcb.Event{
		{Type: "Withdrawn", Tags: []string{fields[2]}, Quantity: new(-amount), Data: []byte(result), Metadata: metadata},
		{Type: "Deposited", Tags: []string{fields[3]}, Quantity: &amount, Metadata: metadata},
	}, result
}
