package main

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

// Each command has its own decider. Deciders are pure, so the time is part of a
// command. A repeated command is refused by the state that its first run left.

const (
	maxSeatsPerCustomer = 6
	holdDuration        = 10 * time.Minute
)

// answer is the result of every command.
type answer string

const (
	accepted           answer = "accepted"
	showExists         answer = "the show is already scheduled"
	showUnknown        answer = "the show is not scheduled"
	invalidCapacity    answer = "the capacity must lie between the taken seats and all seats"
	invalidPrice       answer = "the price must not be negative"
	invalidSeats       answer = "the seats must exist and be distinct"
	seatTaken          answer = "a seat is taken"
	soldOut            answer = "sold out"
	customerLimit      answer = "at most 6 seats per customer"
	holdExists         answer = "the hold's ID is in use"
	holdUnknown        answer = "the hold does not exist"
	holdHasExpired     answer = "the hold has expired"
	holdStillValid     answer = "the hold has not expired"
	holdIsConfirmed    answer = "the hold is already confirmed"
	holdNotConfirmed   answer = "the hold is not confirmed"
	purchaseIsRefunded answer = "the purchase is already refunded"
)

// refusalsByLatestType explains why a hold's state does not allow a command.
var refusalsByLatestType = map[string]answer{
	"": holdUnknown, seatsHeld: holdNotConfirmed, holdConfirmed: holdIsConfirmed, holdExpired: holdHasExpired, purchaseRefunded: purchaseIsRefunded,
}

type scheduleShow struct {
	Show                      string
	SeatCount, SeatPriceCents int
}

var scheduleShowDecider = decide.Decider[scheduleShow, answer]{
	Name: "scheduleShow", Version: "1",
	Query: func(c scheduleShow) []decide.Item { return []decide.Item{venues.Select(formatShowTag(c.Show))} },
	Decide: func(c scheduleShow, states []decide.State) ([]dcb.Event, answer, error) {
		switch {
		case venues.Get(states[0]).SeatCount > 0:
			return nil, showExists, nil
		case c.SeatCount < 1:
			return nil, invalidSeats, nil
		case c.SeatPriceCents < 0:
			return nil, invalidPrice, nil
		}
		return venue{SeatCount: c.SeatCount, Capacity: c.SeatCount, SeatPriceCents: c.SeatPriceCents}.buildEvents(showScheduled, c.Show), accepted, nil
	},
}

type changeCapacity struct {
	Show     string
	Capacity int
}

var changeCapacityDecider = decide.Decider[changeCapacity, answer]{
	Name: "changeCapacity", Version: "1",
	Query: func(c changeCapacity) []decide.Item {
		return []decide.Item{venues.Select(formatShowTag(c.Show)), takenSeats.Select(formatShowTag(c.Show))}
	},
	Decide: func(c changeCapacity, states []decide.State) ([]dcb.Event, answer, error) {
		venue := venues.Get(states[0])
		switch {
		case venue.SeatCount == 0:
			return nil, showUnknown, nil
		case c.Capacity > venue.SeatCount || takenSeats.Exceeds(states[1], int64(c.Capacity)):
			return nil, invalidCapacity, nil
		}
		venue.Capacity = c.Capacity
		return venue.buildEvents(capacityChanged, c.Show), accepted, nil
	},
}

// changePrice may run during the sale. Each hold has the price that is valid at its position.
type changePrice struct {
	Show           string
	SeatPriceCents int
}

var changePriceDecider = decide.Decider[changePrice, answer]{
	Name: "changePrice", Version: "1",
	Query: func(c changePrice) []decide.Item { return []decide.Item{venues.Select(formatShowTag(c.Show))} },
	Decide: func(c changePrice, states []decide.State) ([]dcb.Event, answer, error) {
		venue := venues.Get(states[0])
		switch {
		case venue.SeatCount == 0:
			return nil, showUnknown, nil
		case c.SeatPriceCents < 0:
			return nil, invalidPrice, nil
		}
		venue.SeatPriceCents = c.SeatPriceCents
		return venue.buildEvents(priceChanged, c.Show), accepted, nil
	},
}

// holdSeats takes all of Seats or none.
type holdSeats struct {
	Show, HoldID, Customer string
	Seats                  []int
	Now                    time.Time
}

var holdSeatsDecider = decide.Decider[holdSeats, answer]{
	Name: "holdSeats", Version: "1",
	Query: func(c holdSeats) []decide.Item {
		show := formatShowTag(c.Show)
		items := []decide.Item{
			takenSeats.Select(show), takenSeats.Select(formatCustomerTag(c.Customer), show), venues.Select(show),
			takenSeats.Select(formatHoldTag(c.HoldID), show),
		}
		// A request for more seats is refused whatever their states are.
		for _, seat := range c.Seats[:min(len(c.Seats), maxSeatsPerCustomer)] {
			items = append(items, takenSeats.Select(formatSeatTag(c.Show, seat), show))
		}
		return items
	},
	Decide: func(c holdSeats, states []decide.State) ([]dcb.Event, answer, error) {
		venue, seats := venues.Get(states[2]), slices.Compact(slices.Sorted(slices.Values(c.Seats)))
		isSeatTaken := func(seat decide.State) bool { return takenSeats.Exceeds(seat, 0) }
		switch {
		case venue.SeatCount == 0:
			return nil, showUnknown, nil
		case takenSeats.CountExceeds(states[3], 0):
			return nil, holdExists, nil
		case len(seats) == 0 || len(seats) < len(c.Seats) || seats[0] < 1 || seats[len(seats)-1] > venue.SeatCount:
			return nil, invalidSeats, nil
		case takenSeats.Exceeds(states[1], int64(maxSeatsPerCustomer-len(seats))):
			return nil, customerLimit, nil
		case takenSeats.Exceeds(states[0], int64(venue.Capacity-len(seats))):
			return nil, soldOut, nil
		case slices.ContainsFunc(states[4:], isSeatTaken):
			return nil, seatTaken, nil
		}
		created := hold{
			ID: c.HoldID, Show: c.Show, Customer: c.Customer, Seats: seats,
			PriceCents: len(seats) * venue.SeatPriceCents, ExpiresAt: c.Now.Add(holdDuration),
		}
		return created.buildEvents(seatsHeld, len(seats)), accepted, nil
	},
}

func selectHold(show, holdID string) []decide.Item {
	return []decide.Item{holds.Select(formatHoldTag(holdID), formatShowTag(show))}
}

// confirmHold turns a hold into a purchase, once the customer has paid.
type confirmHold struct {
	Show, HoldID string
	Now          time.Time
}

var confirmHoldDecider = decide.Decider[confirmHold, answer]{
	Name: "confirmHold", Version: "1",
	Query: func(c confirmHold) []decide.Item { return selectHold(c.Show, c.HoldID) },
	Decide: func(c confirmHold, states []decide.State) ([]dcb.Event, answer, error) {
		state := holds.Get(states[0])
		switch {
		case state.LatestType != seatsHeld:
			return nil, refusalsByLatestType[state.LatestType], nil
		case !c.Now.Before(state.Hold.ExpiresAt):
			return nil, holdHasExpired, nil
		}
		return state.Hold.buildEvents(holdConfirmed, 0), accepted, nil
	},
}

// expireHold releases the seats of an unpaid hold. It and confirmHold select the
// same item, so only one of them succeeds, also if their clocks differ.
type expireHold struct {
	Show, HoldID string
	Now          time.Time
}

var expireHoldDecider = decide.Decider[expireHold, answer]{
	Name: "expireHold", Version: "1",
	Query: func(c expireHold) []decide.Item { return selectHold(c.Show, c.HoldID) },
	Decide: func(c expireHold, states []decide.State) ([]dcb.Event, answer, error) {
		state := holds.Get(states[0])
		switch {
		case state.LatestType != seatsHeld:
			return nil, refusalsByLatestType[state.LatestType], nil
		case c.Now.Before(state.Hold.ExpiresAt):
			return nil, holdStillValid, nil
		}
		return state.Hold.buildEvents(holdExpired, -len(state.Hold.Seats)), accepted, nil
	},
}

type refundPurchase struct{ Show, HoldID string }

var refundPurchaseDecider = decide.Decider[refundPurchase, answer]{
	Name: "refundPurchase", Version: "1",
	Query: func(c refundPurchase) []decide.Item { return selectHold(c.Show, c.HoldID) },
	Decide: func(c refundPurchase, states []decide.State) ([]dcb.Event, answer, error) {
		state := holds.Get(states[0])
		if state.LatestType != holdConfirmed {
			return nil, refusalsByLatestType[state.LatestType], nil
		}
		return state.Hold.buildEvents(purchaseRefunded, -len(state.Hold.Seats)), accepted, nil
	},
}
