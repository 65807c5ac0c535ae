// Command purchase sells one show to concurrent customers. It is step 3 of docs/tutorial.md.
package main

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/examples/internal/example"
)

const (
	seatCount             = 500
	maxTicketsPerCustomer = 6
	customerCount         = 1000
)

type Purchase struct {
	Show, Customer string
	TicketCount    int64
}

var tickets = decide.NewTotal("TicketsPurchased")

var purchaseDecider = decide.Decider[Purchase, string]{
	Name: "purchase",
	Query: func(p Purchase) []decide.Item {
		return []decide.Item{tickets.Select(p.Show), tickets.Select(p.Customer, p.Show)}
	},
	Decide: func(p Purchase, states []decide.State) ([]dcb.Event, string, error) {
		if tickets.Exceeds(states[0], seatCount-p.TicketCount) {
			return nil, "sold out", nil
		}
		if tickets.Exceeds(states[1], maxTicketsPerCustomer-p.TicketCount) {
			return nil, "too many tickets for one customer", nil
		}
		event := dcb.Event{Type: "TicketsPurchased", Tags: []string{p.Show, p.Customer}, Quantity: &p.TicketCount}
		return []dcb.Event{event}, "purchased", nil
	},
}

func sellShow(ctx context.Context, store *client.Client, output io.Writer) error {
	purchases, err := decide.Register(store, purchaseDecider, decide.Options{})
	if err != nil {
		return err
	}
	defer purchases.Close()

	var customers errgroup.Group
	var committedCount atomic.Int64
	for index := range customerCount {
		customers.Go(func() error {
			command := Purchase{Show: "show:1", Customer: fmt.Sprint("customer:", index), TicketCount: 2}
			outcome, err := purchases.DecideWithKey(ctx, fmt.Sprint("order:", index), command)
			if outcome.Committed {
				committedCount.Add(1)
			}
			return err
		})
	}
	if err := customers.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(output, "%d orders committed, %d refused\n", committedCount.Load(), customerCount-committedCount.Load())
	return nil
}

func main() { example.RunMain(sellShow) }
