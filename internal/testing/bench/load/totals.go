package load

import (
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// This file has the rule of the totals style. The application around it is that of decide.go. Do not tune it.

var purchaseTotal = decide.NewTotal(workload.EventType)

func newTotalsDecider(plan *workload.Plan) decide.Decider[workload.Purchase, workload.Outcome] {
	return decide.Decider[workload.Purchase, workload.Outcome]{
		Name: "purchase", Version: plan.RunID,
		Query: func(p workload.Purchase) []decide.Item {
			if p.Promo == "" {
				return []decide.Item{purchaseTotal.Select(p.Show), purchaseTotal.Select(p.Customer, p.Show)}
			}
			return []decide.Item{purchaseTotal.Select(p.Show), purchaseTotal.Select(p.Customer, p.Show), purchaseTotal.Select(p.Promo)}
		},
		Decide: func(p workload.Purchase, states []decide.State) ([]dcb.Event, workload.Outcome, error) {
			if purchaseTotal.Exceeds(states[workload.ShowItem], plan.GetSeatCount(p)-p.TicketCount) {
				return nil, workload.SoldOut, nil
			}
			if purchaseTotal.Exceeds(states[workload.CustomerItem], workload.MaxCustomerTickets-p.TicketCount) {
				return nil, workload.CustomerLimit, nil
			}
			var facts workload.Facts
			if p.Promo != "" && !purchaseTotal.CountIsBelow(states[workload.PromoItem], workload.MaxPromoUses) {
				facts.PromoUses = workload.MaxPromoUses
			}
			return []dcb.Event{p.BuildEvent(facts)}, workload.Committed, nil
		},
	}
}
