// Command ticketing sells the seats of a show to concurrent buyers. One decision
// enforces two rules: the show's capacity and a limit per customer.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/examples/internal/example"
)

const seatCount, maxTicketsPerCustomer = 100, 4

type purchase struct {
	Show, Customer string
	TicketCount    int64
}

var soldTickets = decide.NewFold(func(total int64, event *dcb.Event) int64 { return total + event.GetQuantity() }, "TicketsPurchased")

var purchaseRules = decide.Decider[purchase, string]{
	Name: "purchase", Version: "1",
	Query: func(p purchase) []decide.Item {
		return []decide.Item{soldTickets.Select("show:" + p.Show), soldTickets.Select("customer:"+p.Customer, "show:"+p.Show)}
	},
	Decide: func(p purchase, states []decide.State) ([]dcb.Event, string, error) {
		if soldTickets.Get(states[0])+p.TicketCount > seatCount {
			return nil, "sold out", nil
		}
		if soldTickets.Get(states[1])+p.TicketCount > maxTicketsPerCustomer {
			return nil, "customer limit reached", nil
		}
		tags := []string{"show:" + p.Show, "customer:" + p.Customer}
		return []dcb.Event{{Type: "TicketsPurchased", Tags: tags, Quantity: &p.TicketCount}}, "confirmed", nil
	},
}

func runSale(ctx context.Context, store *client.Client, output io.Writer) error {
	purchases, err := decide.Register(store, purchaseRules, decide.Options{})
	if err != nil {
		return err
	}
	defer purchases.Close()

	// Each of 60 customers tries 5 times to buy 2 tickets, all at once.
	show := rand.Text()
	var buyers errgroup.Group
	var soldCount atomic.Int64
	for index := range 300 {
		buyers.Go(func() error {
			outcome, err := purchases.Decide(ctx, purchase{Show: show, Customer: fmt.Sprint(index / 5), TicketCount: 2})
			if outcome.Committed {
				soldCount.Add(2)
			}
			return err
		})
	}
	err = buyers.Wait()
	fmt.Fprintf(output, "sold %d of %d seats\n", soldCount.Load(), seatCount)
	return err
}

func main() { example.RunMain(runSale) }
