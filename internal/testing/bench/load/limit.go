package load

import (
	"context"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// limitClient reads nothing: it states each rule as a limit condition. Like
// decide.go, it is what a user writes from the manual. Do not tune it.
type limitClient struct {
	store Store
	// usedUpPromos saves an attempt: a promo code never becomes valid again.
	usedUpPromos sync.Map
}

func newLimitDriver(store Store) Driver {
	client := &limitClient{store: store}
	return func(worker *Worker, operation workload.Operation, arrival time.Duration) {
		go func() {
			answer, err := client.buyTickets(worker.ctx, worker.Plan.NewPurchase(operation), worker.Plan.GetCapacity(operation.Show))
			if err != nil {
				answer = worker.convertFailure(err)
			}
			worker.recordOutcome(operation, arrival, answer)
		}()
	}
}

func (c *limitClient) buyTickets(ctx context.Context, p workload.Purchase, seatCount int64) (record.Record, error) {
	types := []string{workload.EventType}
	for attemptCount := uint32(1); ; attemptCount++ {
		limits := []dcb.Limit{
			workload.ShowItem:     {Item: dcb.QueryItem{Types: types, Tags: []string{p.Show}}, MaxQuantity: &seatCount},
			workload.CustomerItem: {Item: dcb.QueryItem{Types: types, Tags: []string{p.Customer, p.Show}}, MaxQuantity: new(int64(workload.MaxCustomerTickets))},
		}
		var facts workload.Facts
		if _, isUsedUp := c.usedUpPromos.Load(p.Promo); isUsedUp {
			facts.PromoUses = workload.MaxPromoUses
		} else if p.Promo != "" {
			limits = append(limits, dcb.Limit{Item: dcb.QueryItem{Types: types, Tags: []string{p.Promo}}, MaxCount: new(uint64(workload.MaxPromoUses))})
		}
		result, err := c.store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{p.BuildEvent(facts)}, Limits: limits, IdempotencyKey: p.ID})
		switch exceeded := findStoreError(err, dcb.CodeLimitExceeded); {
		case exceeded == nil:
			return record.Record{Outcome: workload.Committed, Position: result.FirstPosition, Attempts: attemptCount}, err
		case exceeded.LimitIndex == workload.ShowItem:
			return record.Record{Outcome: workload.SoldOut, Attempts: attemptCount}, nil
		case exceeded.LimitIndex == workload.CustomerItem:
			return record.Record{Outcome: workload.CustomerLimit, Attempts: attemptCount}, nil
		}
		c.usedUpPromos.Store(p.Promo, true)
	}
}
