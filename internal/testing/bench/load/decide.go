package load

import (
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// This file is the application that a user writes from the manual: a plain
// struct as the command, the default codec, the caller's idempotency key, and
// one goroutine with one blocking call per buyer. Do not tune it.

var (
	soldTickets = decide.NewFold(addQuantity, workload.EventType)
	promoUses   = decide.NewFold(func(count int64, _ *dcb.Event) int64 { return count + 1 }, workload.EventType)
)

func addQuantity(sum int64, event *dcb.Event) int64 { return sum + event.GetQuantity() }

// RegisterDecider sets the worker's driver to the client's Decide, with the
// on-sale's rules. The returned function releases the decider.
func (w *Worker) RegisterDecider(connection *client.Client) (func(), error) {
	// The observer only feeds the check for false conflicts.
	options := decide.Options{TrustsPeers: w.Plan.TrustsPeers}
	options.OnConflict = func(command any, condition *dcb.AppendCondition, position uint64) {
		w.recordConflict(command.(workload.Purchase).ID, condition, position)
	}
	decider := newFoldDecider(w.Plan)
	if w.Plan.Style == workload.StyleTotals {
		decider = newTotalsDecider(w.Plan)
	}
	purchases, err := decide.Register(connection, decider, options)
	if err != nil {
		return nil, err
	}
	w.getDecideStages = purchases.Stages
	w.Driver = func(worker *Worker, operation workload.Operation, arrival time.Duration) {
		go func() {
			purchase := worker.Plan.NewPurchase(operation)
			outcome, err := purchases.DecideWithKey(worker.ctx, purchase.ID, purchase)
			worker.recordOutcome(operation, arrival, worker.convertDecision(outcome, err))
		}()
	}
	return purchases.Close, nil
}

// convertDecision returns the record of a Decide call, and counts its error.
func (w *Worker) convertDecision(outcome decide.Outcome[workload.Outcome], err error) record.Record {
	if err != nil {
		return w.convertFailure(err)
	}
	answer := record.Record{Outcome: outcome.Result, Position: outcome.DecidedAt, Attempts: uint32(outcome.ExecutionCount)}
	if outcome.Committed {
		answer.Position = outcome.FirstPosition
	}
	return answer
}

func newFoldDecider(plan *workload.Plan) decide.Decider[workload.Purchase, workload.Outcome] {
	return decide.Decider[workload.Purchase, workload.Outcome]{
		// The rules and tags depend on the run, so runs must not exchange commands.
		Name: "purchase", Version: plan.RunID,
		Query: func(p workload.Purchase) []decide.Item {
			if p.Promo == "" {
				return []decide.Item{soldTickets.Select(p.Show), soldTickets.Select(p.Customer, p.Show)}
			}
			return []decide.Item{soldTickets.Select(p.Show), soldTickets.Select(p.Customer, p.Show), promoUses.Select(p.Promo)}
		},
		Decide: func(p workload.Purchase, states []decide.State) ([]dcb.Event, workload.Outcome, error) {
			facts := workload.Facts{
				SeatsSold:       uint32(soldTickets.Get(states[workload.ShowItem])),
				CustomerTickets: uint8(soldTickets.Get(states[workload.CustomerItem])),
			}
			if p.Promo != "" {
				facts.PromoUses = uint16(promoUses.Get(states[workload.PromoItem]))
			}
			if outcome := plan.DecidePurchase(p, facts); outcome != workload.Committed {
				return nil, outcome, nil
			}
			return []dcb.Event{p.BuildEvent(facts)}, workload.Committed, nil
		},
	}
}
