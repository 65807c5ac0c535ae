package decide_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

var invoiceCount = decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "Invoiced")

func buildRegionalDecider(region, tagPrefix string) decide.Decider[string, string] {
	return decide.Decider[string, string]{
		Name: "invoice",
		Query: func(account string) []decide.Item {
			return []decide.Item{invoiceCount.Select(account), invoiceCount.Select(tagPrefix+"ledger", account)}
		},
		Decide: func(account string, _ []decide.State) ([]dcb.Event, string, error) {
			return []dcb.Event{{Type: "Invoiced", Tags: []string{account, tagPrefix + "ledger"}}}, region, nil
		},
	}
}

func TestCommandsStayInTheirConfiguration(t *testing.T) {
	for name, sharesClient := range map[string]bool{"DifferentItems": false, "EqualItemsOnOneClient": true} {
		t.Run(name, func(t *testing.T) {
			store := tagstoretest.Start(t)
			var callers sync.WaitGroup
			for _, region := range []string{"east", "west"} {
				connection, tagPrefix := store.Client, ""
				if !sharesClient {
					connection, tagPrefix = store.Connect(t), region
				}
				handle, err := decide.Register(connection, buildRegionalDecider(region, tagPrefix), trustingOptions)
				require.NoError(t, err)
				t.Cleanup(handle.Close)
				for account := range 16 {
					callers.Go(func() {
						for range 30 {
							outcome, err := handle.Decide(t.Context(), fmt.Sprint("account:", account))
							if !assert.NoError(t, err) || !assert.Equal(t, region, outcome.Result) {
								return
							}
						}
					})
				}
			}
			callers.Wait()
		})
	}
}
