package workload

import (
	"strconv"

	"github.com/wildgate/tagstore/dcb"
)

// Purchase is the command of the totals and decide styles. It carries all data of its event.
type Purchase struct {
	// ID is also the idempotency key.
	ID string
	// Show, Customer and Promo are tags. Promo is empty without a promo code.
	Show, Customer, Promo string
	TicketCount           int64
	// PaymentToken is the random half of the event's data.
	PaymentToken string
}

// NewPurchase returns the command for operation.
func (p *Plan) NewPurchase(operation Operation) Purchase {
	var draft Draft
	p.InitDraft(&draft, operation)
	token := draft.generateToken()
	return Purchase{
		ID: draft.Key, Show: draft.tags[ShowItem], Customer: draft.tags[CustomerItem], Promo: draft.tags[PromoItem],
		TicketCount: int64(operation.Tickets), PaymentToken: string(token[:]),
	}
}

// FindOperation returns the operation whose idempotency key is key, which must belong to the run.
func (p *Plan) FindOperation(key string) Operation {
	id, err := strconv.ParseUint(key[RunIDLength:], 16, 8*idBytes)
	if err != nil {
		panic(err)
	}
	return p.GetOperation(uint16(id>>32), uint32(id))
}

// getEquivalentShow returns a show with the capacity of that of purchase. All but the hot one have the same.
func (p *Plan) getEquivalentShow(purchase Purchase) uint32 {
	if purchase.Show == p.hotShowTag {
		return HotShow
	}
	return ShowCount
}

// GetSeatCount returns the capacity of the show of purchase.
func (p *Plan) GetSeatCount(purchase Purchase) int64 {
	return p.GetCapacity(p.getEquivalentShow(purchase))
}

// DecidePurchase is ApplyRules for a command.
func (p *Plan) DecidePurchase(purchase Purchase, facts Facts) Outcome {
	return p.ApplyRules(Operation{Show: p.getEquivalentShow(purchase), Tickets: uint8(purchase.TicketCount)}, facts)
}

// BuildEvent returns the event that the command appends after seeing facts.
func (p Purchase) BuildEvent(facts Facts) dcb.Event {
	tags := []string{p.Show, p.Customer, p.Promo}
	if p.Promo == "" || facts.PromoUses >= MaxPromoUses {
		tags = tags[:PromoItem]
	}
	data := appendData(make([]byte, 0, dataBytes), p.ID, uint8(p.TicketCount), facts, p.PaymentToken)
	return dcb.Event{Type: EventType, Tags: tags, Quantity: new(p.TicketCount), Data: data}
}
