// Command ticketing is a ticket shop with numbered seats, holds that expire,
// refunds, and a capacity and price that can change. events.go has the events, totals and folds,
// commands.go has one decider per command, and this file runs one on-sale.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/examples/internal/example"
)

const (
	seatCount, firstCapacity, buyerCount = 100, 80, 300
	firstPriceCents, laterPriceCents     = 4000, 5500
)

// runAll runs commands at once, and returns those that were accepted.
func runAll[Command any](ctx context.Context, handle *decide.Handle[Command, answer], commands ...Command) (committed []Command, _ error) {
	var mutex sync.Mutex
	var group errgroup.Group
	for _, command := range commands {
		group.Go(func() error {
			outcome, err := handle.Decide(ctx, command)
			mutex.Lock()
			defer mutex.Unlock()
			if outcome.Committed {
				committed = append(committed, command)
			}
			return err
		})
	}
	err := group.Wait()
	return committed, err
}

// sellSeats lets buyerCount new customers ask for a pair of seats each. Several ask for the same pair.
func sellSeats(ctx context.Context, s *shop, show string, now time.Time, output io.Writer) ([]holdSeats, error) {
	requests := make([]holdSeats, buyerCount)
	for index := range requests {
		seat := 2*index%seatCount + 1
		requests[index] = holdSeats{Show: show, HoldID: rand.Text(), Customer: rand.Text(), Seats: []int{seat, seat + 1}, Now: now}
	}
	held, err := runAll(ctx, s.holdSeats, requests...)
	fmt.Fprintf(output, "%d of %d buyers hold 2 seats\n", len(held), buyerCount)
	return held, err
}

func runSale(ctx context.Context, store *client.Client, output io.Writer) error {
	s, err := openShop(store)
	if err != nil {
		return err
	}
	defer s.Close()

	show, now := rand.Text(), time.Now()
	if _, err := s.scheduleShow.Decide(ctx, scheduleShow{Show: show, SeatCount: seatCount, SeatPriceCents: firstPriceCents}); err != nil {
		return err
	}
	if _, err := s.changeCapacity.Decide(ctx, changeCapacity{Show: show, Capacity: firstCapacity}); err != nil {
		return err
	}
	var priceChange errgroup.Group
	priceChange.Go(func() error {
		_, err := s.changePrice.Decide(ctx, changePrice{Show: show, SeatPriceCents: laterPriceCents})
		return err
	})
	held, err := sellSeats(ctx, s, show, now, output)
	if err := errors.Join(err, priceChange.Wait()); err != nil {
		return err
	}

	// Three quarters of the buyers pay in time.
	var payments []confirmHold
	for _, h := range held[:len(held)*3/4] {
		payments = append(payments, confirmHold{Show: show, HoldID: h.HoldID, Now: now.Add(time.Minute)})
	}
	paid, err := runAll(ctx, s.confirmHold, payments...)
	if err != nil {
		return err
	}
	now = now.Add(holdDuration)
	expiredCount, err := s.expireDueHolds(ctx, show, now)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%d paid, %d holds expired\n", len(paid), expiredCount)

	refund, err := s.refundPurchase.Decide(ctx, refundPurchase{Show: show, HoldID: paid[0].HoldID})
	if err != nil {
		return err
	}
	change, err := s.changeCapacity.Decide(ctx, changeCapacity{Show: show, Capacity: seatCount})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "one refund: %s; capacity of %d: %s\n", refund.Result, seatCount, change.Result)
	_, err = sellSeats(ctx, s, show, now, output)
	return err
}

func main() { example.RunMain(runSale) }
