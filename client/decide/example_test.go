package decide_test

import (
	"context"
	"fmt"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

type Purchase struct {
	Show, Customer string
	TicketCount    int64
}

var tickets = decide.NewFold(func(sum int64, event *dcb.Event) int64 {
	return sum + event.GetQuantity()
}, "TicketsPurchased")

var purchaseDecider = decide.Decider[Purchase, string]{
	Name: "purchase", Version: "1",
	Query: func(p Purchase) []decide.Item {
		return []decide.Item{tickets.Select(p.Show), tickets.Select(p.Customer, p.Show)}
	},
	Decide: func(p Purchase, states []decide.State) ([]dcb.Event, string, error) {
		if tickets.Get(states[0])+p.TicketCount > 500 {
			return nil, "sold out", nil
		}
		if tickets.Get(states[1])+p.TicketCount > 6 {
			return nil, "at most 6 tickets per customer", nil
		}
		event := dcb.Event{Type: "TicketsPurchased", Tags: []string{p.Show, p.Customer}, Quantity: &p.TicketCount}
		return []dcb.Event{event}, "bought", nil
	},
}

func Example() {
	ctx := context.Background()
	c, err := client.Connect(ctx, client.Config{Endpoints: []string{"127.0.0.1:7401"}})
	if err != nil {
		panic(err)
	}
	defer c.Close()
	purchases, err := decide.Register(c, purchaseDecider, decide.Options{})
	if err != nil {
		panic(err)
	}
	defer purchases.Close()
	outcome, err := purchases.Decide(ctx, Purchase{Show: "show:1", Customer: "customer:7", TicketCount: 2})
	fmt.Println(outcome.Result, outcome.FirstPosition, err)
}
