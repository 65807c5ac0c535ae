package load

import (
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// The bounds that all limit conditions point to. They are never modified.
var (
	maxCustomerTickets int64  = workload.MaxCustomerTickets
	maxPromoUses       uint64 = workload.MaxPromoUses
)

type limitClient struct {
	store Store
	// usedUpPromos saves an attempt: a promo code never becomes valid again.
	usedUpPromos []atomic.Bool
}

// limitCall reads nothing: it states each rule as a limit condition.
type limitCall struct {
	call
	client   *limitClient
	request  dcb.AppendRequest
	limits   [workload.MaxItemCount]dcb.Limit
	buffer   workload.EventBuffer
	capacity int64
}

func newLimitDriver(store Store) Driver {
	client := &limitClient{store: store, usedUpPromos: make([]atomic.Bool, workload.PromoCount+1)}
	return func(worker *Worker, operation workload.Operation, arrival time.Duration) {
		c := &limitCall{client: client, capacity: worker.Plan.GetCapacity(operation.Show)}
		c.initCall(worker, operation, arrival)
		for i, item := range c.BuildQuery(new([workload.MaxItemCount]dcb.QueryItem)).Items {
			c.limits[i].Item = item
		}
		c.limits[workload.ShowItem].MaxQuantity = &c.capacity
		c.limits[workload.CustomerItem].MaxQuantity = &maxCustomerTickets
		c.limits[workload.PromoItem].MaxCount = &maxPromoUses
		c.sendAppend()
	}
}

func (c *limitCall) sendAppend() {
	var facts workload.Facts
	if c.client.usedUpPromos[c.Promo].Load() {
		facts.PromoUses = workload.MaxPromoUses
	}
	c.attempts++
	events := c.BuildEvents(&c.buffer, facts)
	// Each tag of the event has one rule.
	c.request = dcb.AppendRequest{Events: events, Limits: c.limits[:len(events[0].Tags)], IdempotencyKey: c.Key}
	c.client.store.AppendAsync(c.worker.ctx, &c.request, c.handleVerdict)
}

func (c *limitCall) handleVerdict(result dcb.AppendResult, err error) {
	switch exceeded := findStoreError(err, dcb.CodeLimitExceeded); {
	case err == nil:
		c.recordOutcome(workload.Committed, result.FirstPosition, 0)
	case exceeded == nil:
		c.recordFailure(err)
	case exceeded.LimitIndex == workload.ShowItem:
		c.recordOutcome(workload.SoldOut, 0, 0)
	case exceeded.LimitIndex == workload.CustomerItem:
		c.recordOutcome(workload.CustomerLimit, 0, 0)
	default:
		c.client.usedUpPromos[c.Promo].Store(true)
		c.sendAppend()
	}
}
