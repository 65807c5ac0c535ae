package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

// The event types. The quantity of a hold's event is the change in taken seats.
const (
	showScheduled    = "ShowScheduled"
	capacityChanged  = "CapacityChanged"
	priceChanged     = "PriceChanged"
	seatsHeld        = "SeatsHeld"
	holdConfirmed    = "HoldConfirmed"
	holdExpired      = "HoldExpired"
	purchaseRefunded = "PurchaseRefunded"
)

func formatShowTag(show string) string           { return "show:" + show }
func formatCustomerTag(customer string) string   { return "customer:" + customer }
func formatHoldTag(holdID string) string         { return "hold:" + holdID }
func formatSeatTag(show string, seat int) string { return fmt.Sprintf("seat:%s/%d", show, seat) }

// venue is the data of ShowScheduled, CapacityChanged and PriceChanged.
type venue struct {
	// Seats are numbered from 1 to SeatCount, which is 0 before the show is scheduled.
	SeatCount int `json:"seatCount"`
	// Capacity bounds the seats that are held or sold.
	Capacity int `json:"capacity"`
	// SeatPriceCents applies to the holds that are created from now on.
	SeatPriceCents int `json:"seatPriceCents"`
}

// hold is the data of all other events.
type hold struct {
	ID         string    `json:"id"`
	Show       string    `json:"show"`
	Customer   string    `json:"customer"`
	Seats      []int     `json:"seats"`
	PriceCents int       `json:"priceCents"`
	ExpiresAt  time.Time `json:"expiresAt"`
}

func (v venue) buildEvents(eventType, show string) []dcb.Event {
	return []dcb.Event{{Type: eventType, Tags: []string{formatShowTag(show)}, Data: encodeData(v)}}
}

func (h hold) buildEvents(eventType string, takenSeatChange int) []dcb.Event {
	tags := []string{formatShowTag(h.Show), formatCustomerTag(h.Customer), formatHoldTag(h.ID)}
	for _, seat := range h.Seats {
		tags = append(tags, formatSeatTag(h.Show, seat))
	}
	return []dcb.Event{{Type: eventType, Tags: tags, Quantity: new(int64(takenSeatChange)), Data: encodeData(h)}}
}

// encodeData and decodeData panic on an error. In a decider or fold, that fails only the command.
func encodeData(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

func decodeData[T any](event *dcb.Event) (value T) {
	if err := json.Unmarshal(event.Data, &value); err != nil {
		panic(fmt.Errorf("decode a %s event: %w", event.Type, err))
	}
	return value
}

// decodeHold takes an erased hold from its tags. That hold has no price, and is due to expire.
func decodeHold(event *dcb.Event) (h hold) {
	if !event.Erased {
		return decodeData[hold](event)
	}
	for _, tag := range event.Tags {
		switch kind, name, _ := strings.Cut(tag, ":"); kind {
		case "show":
			h.Show = name
		case "customer":
			h.Customer = name
		case "hold":
			h.ID = name
		case "seat":
			seat, _ := strconv.Atoi(name[strings.LastIndex(name, "/")+1:]) // formatSeatTag has written it.
			h.Seats = append(h.Seats, seat)
		}
	}
	return h
}

// applyVenueEvent takes a show whose settings are erased for unscheduled.
func applyVenueEvent(_ venue, event *dcb.Event) venue {
	if event.Erased {
		return venue{}
	}
	return decodeData[venue](event)
}

// holdState is a hold and the type of its latest event, which is empty if there is none.
type holdState struct {
	Hold       hold
	LatestType string
}

var (
	venues = decide.NewFold(applyVenueEvent, showScheduled, capacityChanged, priceChanged)
	// takenSeats serves a show, and a customer within a show. For one seat it is positive while a hold has that seat:
	// each seat's tag gets the whole hold's quantity, so a hold must be released as a whole too.
	// Rules only compare it, so buyers of one show do not conflict, in any number of processes.
	takenSeats = decide.NewTotal(seatsHeld, holdExpired, purchaseRefunded)
	// A holdState has a slice, so an assignment does not copy it. Without the clone function, each decision would fold the events again.
	holds = decide.NewFold(func(_ holdState, event *dcb.Event) holdState {
		return holdState{Hold: decodeHold(event), LatestType: event.Type}
	}, seatsHeld, holdConfirmed, holdExpired, purchaseRefunded).WithClone(func(state holdState) holdState {
		state.Hold.Seats = slices.Clone(state.Hold.Seats)
		return state
	})
)
