// Command invoices numbers invoices without gaps or repetitions. A number exists
// only as part of a committed invoice, so a crash cannot consume one.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/examples/internal/example"
)

type invoiceRequest struct{ Series, Order string }

var issuedCount = decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 }, "InvoiceIssued")

var numberingRules = decide.Decider[invoiceRequest, int]{
	Name: "issue-invoice", Version: "1",
	Query: func(request invoiceRequest) []decide.Item {
		return []decide.Item{issuedCount.Select("series:" + request.Series)}
	},
	Decide: func(request invoiceRequest, states []decide.State) ([]dcb.Event, int, error) {
		number := issuedCount.Get(states[0]) + 1
		data, err := json.Marshal(map[string]int{"number": number})
		return []dcb.Event{{Type: "InvoiceIssued", Tags: []string{"series:" + request.Series, "order:" + request.Order}, Data: data}}, number, err
	},
}

// issueInvoices concurrently invoices orderCount orders from firstOrder on, and returns their numbers.
func issueInvoices(ctx context.Context, store *client.Client, firstOrder, orderCount int) ([]int, error) {
	invoices, err := decide.Register(store, numberingRules, decide.Options{})
	if err != nil {
		return nil, err
	}
	defer invoices.Close()
	numbers := make([]int, orderCount)
	var group errgroup.Group
	for index := range numbers {
		group.Go(func() error {
			order := fmt.Sprint(firstOrder + index)
			// With this key, a repeated request returns the order's original number.
			outcome, err := invoices.DecideWithKey(ctx, "invoice-for-order:"+order, invoiceRequest{Series: "A", Order: order})
			numbers[index] = outcome.Result
			return err
		})
	}
	return numbers, group.Wait()
}

func runInvoicing(ctx context.Context, store *client.Client, output io.Writer) error {
	numbers, err := issueInvoices(ctx, store, 0, 10)
	if err == nil {
		fmt.Fprintln(output, "invoice numbers:", slices.Sorted(slices.Values(numbers)))
	}
	return err
}

func main() { example.RunMain(runInvoicing) }
