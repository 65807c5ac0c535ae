package load

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// cachedTotal is the total of a query item up to position.
type cachedTotal struct {
	position uint64
	total    uint32
}

// naiveClient remembers totals only so that it can read what is new.
type naiveClient struct {
	store  Store
	mutex  sync.Mutex
	shows  []cachedTotal
	promos []cachedTotal
	// resumed has the totals of the closed loops that are starting their next attempt, if the plan ObeysRetryDelay.
	resumed []cachedTotal
}

// naiveCall reads, decides and appends. A purchase repeats that at once after
// a conflict. A storm operation is a single attempt, since its arrival rate
// stands for the retries. An append on a unique tag has nothing to read.
type naiveCall struct {
	call
	client    *naiveClient
	read      dcb.ReadRequest
	request   dcb.AppendRequest
	condition dcb.AppendCondition
	items     [workload.MaxItemCount]dcb.QueryItem
	buffer    workload.EventBuffer
	// totals[i] covers query item i up to positions[i].
	positions [workload.MaxItemCount]uint64
	totals    [workload.MaxItemCount]uint32
}

func newNaiveDriver(store Store) Driver {
	client := &naiveClient{
		store: store, shows: make([]cachedTotal, workload.ShowCount+1), promos: make([]cachedTotal, workload.PromoCount+1),
	}
	return func(worker *Worker, operation workload.Operation, arrival time.Duration) {
		c := &naiveCall{client: client}
		c.initCall(worker, operation, arrival)
		c.condition.FailIfEventsMatch = c.BuildQuery(&c.items)
		if operation.Kind == workload.KindUnique {
			c.sendAppend()
			return
		}
		if worker.Plan.ObeysRetryDelay {
			c.takeResumedTotal()
		}
		c.sendRead()
	}
}

// takeResumedTotal continues from the previous attempt of a closed loop, if there was one.
func (c *naiveCall) takeResumedTotal() {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if last := len(c.client.resumed) - 1; last >= 0 {
		resumed := c.client.resumed[last]
		c.positions[workload.ShowItem], c.totals[workload.ShowItem], c.client.resumed = resumed.position, resumed.total, c.client.resumed[:last]
	}
}

// finishAttempt records answer. If the plan ObeysRetryDelay, the closed loop keeps its total, and continues after the delay of err.
func (c *naiveCall) finishAttempt(answer record.Record, err error) {
	worker := c.worker
	if answer.Attempts = c.attempts; !worker.Plan.ObeysRetryDelay || c.Kind != workload.KindContended {
		worker.recordOutcome(c.Operation, c.arrival, answer)
		return
	}
	remaining := worker.Plan.Sources[worker.Index].Until - worker.addRecord(c.Operation, c.arrival, answer)
	resumeLoop := func() {
		if !worker.Plan.Rereads {
			c.client.mutex.Lock()
			c.client.resumed = append(c.client.resumed, cachedTotal{position: c.positions[workload.ShowItem], total: c.totals[workload.ShowItem]})
			c.client.mutex.Unlock()
		}
		worker.finishOperation(time.Since(worker.start))
	}
	if refusal, isRefusal := errors.AsType[*dcb.Error](err); isRefusal {
		time.AfterFunc(min(refusal.RetryAfter, remaining), resumeLoop)
	} else {
		resumeLoop()
	}
}

// exchangeTotals leaves both the call and the cache with the newer of their totals. Separate clients share no cache.
func (c *naiveCall) exchangeTotals() {
	if c.worker.Plan.ObeysRetryDelay {
		return
	}
	exchange := func(item int, cached *cachedTotal) {
		if c.positions[item] > cached.position {
			*cached = cachedTotal{position: c.positions[item], total: c.totals[item]}
		}
		c.positions[item], c.totals[item] = cached.position, cached.total
	}
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	exchange(workload.ShowItem, &c.client.shows[c.Show])
	if c.Promo != 0 {
		exchange(workload.PromoItem, &c.client.promos[c.Promo])
	}
}

func (c *naiveCall) sendRead() {
	if !c.worker.Plan.Rereads {
		c.exchangeTotals()
	}
	query := c.condition.FailIfEventsMatch
	c.read = dcb.ReadRequest{Query: query, ItemAfter: c.positions[:len(query.Items)]}
	c.client.store.ReadPageAsync(c.worker.ctx, &c.read, c.handlePage)
}

func (c *naiveCall) handlePage(page dcb.ReadPage, err error) {
	if err != nil {
		c.finishAttempt(c.worker.convertFailure(err), err)
		return
	}
	c.foldPage(&page)
	if page.HasMore {
		c.read = c.read.ContinueAfter(&page)
		c.client.store.ReadPageAsync(c.worker.ctx, &c.read, c.handlePage)
		return
	}
	// The decision uses the totals of this read, not newer ones from the cache.
	positions, totals := c.positions, c.totals
	c.exchangeTotals()
	c.positions, c.totals = positions, totals
	if outcome := c.worker.Plan.ApplyRules(c.Operation, workload.NewFacts(totals)); outcome != workload.Committed {
		c.recordOutcome(outcome, page.Position, 0)
		return
	}
	c.condition.After, c.condition.ItemAfter = page.Position, nil
	// A peer without a commit order has no read position that is safe for all
	// items. Each item is then checked after its own last event.
	if slices.Max(positions[:]) > page.Position {
		c.condition.ItemAfter = c.read.ItemAfter
	}
	c.sendAppend()
}

func (c *naiveCall) foldPage(page *dcb.ReadPage) {
	for i, item := range c.read.Query.Items {
		for j := range page.Events {
			if event := &page.Events[j]; event.Position > c.positions[i] && item.Matches(&event.Event) {
				c.positions[i] = event.Position
				c.totals[i] += workload.GetIncrement(i, &event.Event)
			}
		}
		c.positions[i] = max(c.positions[i], page.Position)
	}
}

func (c *naiveCall) sendAppend() {
	c.attempts++
	c.request = dcb.AppendRequest{
		Events: c.BuildEvents(&c.buffer, workload.NewFacts(c.totals)), Condition: &c.condition, IdempotencyKey: c.Key,
	}
	c.client.store.AppendAsync(c.worker.ctx, &c.request, c.handleVerdict)
}

func (c *naiveCall) handleVerdict(result dcb.AppendResult, err error) {
	switch conflict := findStoreError(err, dcb.CodeConflict); {
	case err == nil:
		c.finishAttempt(record.Record{Outcome: workload.Committed, Position: result.FirstPosition}, nil)
	case conflict == nil:
		c.finishAttempt(c.worker.convertFailure(err), err)
	case c.Kind.IsPurchase():
		c.recordOutcome(workload.RetriedConflict, conflict.Position, getItemMask(&c.condition, conflict.Position))
		c.sendRead()
	default:
		c.finishAttempt(record.Record{Outcome: workload.Conflict, Position: conflict.Position, ItemMask: getItemMask(&c.condition, conflict.Position)}, err)
	}
}
