package main

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

const maxConcurrentExpirations = 256

// shop is one process of the application. Any number of them may sell the same show.
type shop struct {
	store          *client.Client
	scheduleShow   *decide.Handle[scheduleShow, answer]
	changeCapacity *decide.Handle[changeCapacity, answer]
	changePrice    *decide.Handle[changePrice, answer]
	holdSeats      *decide.Handle[holdSeats, answer]
	confirmHold    *decide.Handle[confirmHold, answer]
	expireHold     *decide.Handle[expireHold, answer]
	refundPurchase *decide.Handle[refundPurchase, answer]
	closers        []func()
}

func openShop(store *client.Client) (*shop, error) {
	s := &shop{store: store}
	err := errors.Join(
		registerDecider(s, &s.scheduleShow, scheduleShowDecider), registerDecider(s, &s.changeCapacity, changeCapacityDecider),
		registerDecider(s, &s.changePrice, changePriceDecider),
		registerDecider(s, &s.holdSeats, holdSeatsDecider), registerDecider(s, &s.confirmHold, confirmHoldDecider),
		registerDecider(s, &s.expireHold, expireHoldDecider), registerDecider(s, &s.refundPurchase, refundPurchaseDecider),
	)
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func registerDecider[Command any](s *shop, handle **decide.Handle[Command, answer], decider decide.Decider[Command, answer]) (err error) {
	if *handle, err = decide.Register(s.store, decider, decide.Options{}); err == nil {
		s.closers = append(s.closers, (*handle).Close)
	}
	return err
}

// Close releases the deciders. Call it before closing the store's client.
func (s *shop) Close() {
	for _, closeDecider := range s.closers {
		closeDecider()
	}
}

// expireDueHolds releases the show's unpaid holds that are due at now, and returns their number.
// Run it periodically, in any process. The read only finds candidates: the decider checks each again.
func (s *shop) expireDueHolds(ctx context.Context, show string, now time.Time) (int, error) {
	item := dcb.QueryItem{Types: []string{seatsHeld, holdConfirmed, holdExpired}, Tags: []string{formatShowTag(show)}}
	dueHoldIDs := map[string]bool{}
	for page, err := range s.store.ReadPages(ctx, dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{item}}}) {
		if err != nil {
			return 0, err
		}
		for _, event := range page.Events {
			if h := decodeHold(&event.Event); event.Type == seatsHeld && !now.Before(h.ExpiresAt) {
				dueHoldIDs[h.ID] = true
			} else {
				delete(dueHoldIDs, h.ID)
			}
		}
	}
	var expiredCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxConcurrentExpirations)
	for holdID := range dueHoldIDs {
		group.Go(func() error {
			outcome, err := s.expireHold.Decide(ctx, expireHold{Show: show, HoldID: holdID, Now: now})
			if outcome.Committed {
				expiredCount.Add(1)
			}
			return err
		})
	}
	err := group.Wait()
	return int(expiredCount.Load()), err
}
