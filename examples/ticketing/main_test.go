package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/decidetest"
	"github.com/wildgate/tagstore/tagstoretest"
)

const testShow = "premiere"

var saleStart = time.Date(2030, 1, 1, 10, 0, 0, 0, time.UTC)

func openTestShop(t *testing.T, store *client.Client) *shop {
	s, err := openShop(store)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func requireAnswer[Command any](t *testing.T, expected answer, handle *decide.Handle[Command, answer], command Command) {
	t.Helper()
	outcome, err := handle.Decide(t.Context(), command)
	require.NoError(t, err)
	require.Equal(t, expected, outcome.Result)
	require.Equal(t, expected == accepted, outcome.Committed)
}

func newHold(holdID, customer string, seats ...int) holdSeats {
	return holdSeats{Show: testShow, HoldID: holdID, Customer: customer, Seats: seats, Now: saleStart}
}

// requireValidLog replays the log of one show without the shop's folds, and returns the number of events by type.
func requireValidLog(t *testing.T, store *client.Client) map[string]int {
	page, err := store.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	expectedPreviousTypes := map[string]string{seatsHeld: "", holdConfirmed: seatsHeld, holdExpired: seatsHeld, purchaseRefunded: holdConfirmed}
	var current venue
	counts, latestTypes, holdsBySeat, seatsByCustomer := map[string]int{}, map[string]string{}, map[int]string{}, map[string]int{}
	for _, event := range page.Events {
		counts[event.Type]++
		if event.Type == showScheduled || event.Type == capacityChanged || event.Type == priceChanged {
			current = decodeData[venue](&event.Event)
		} else {
			h := decodeData[hold](&event.Event)
			require.Equal(t, expectedPreviousTypes[event.Type], latestTypes[h.ID], "position %d", event.Position)
			latestTypes[h.ID] = event.Type
			for _, seat := range h.Seats {
				switch event.Type {
				case seatsHeld:
					require.Empty(t, holdsBySeat[seat], "position %d, seat %d", event.Position, seat)
					require.Equal(t, len(h.Seats)*current.SeatPriceCents, h.PriceCents, "position %d", event.Position)
					holdsBySeat[seat] = h.ID
					seatsByCustomer[h.Customer]++
				case holdExpired, purchaseRefunded:
					delete(holdsBySeat, seat)
					seatsByCustomer[h.Customer]--
				}
			}
			require.LessOrEqual(t, seatsByCustomer[h.Customer], maxSeatsPerCustomer, "position %d", event.Position)
		}
		require.LessOrEqual(t, len(holdsBySeat), current.Capacity, "position %d", event.Position)
	}
	return counts
}

func TestSaleResellsExpiredAndRefundedSeats(t *testing.T) {
	store := tagstoretest.Start(t).Client
	var output strings.Builder
	require.NoError(t, runSale(t.Context(), store, &output))
	require.Equal(t, `40 of 300 buyers hold 2 seats
30 paid, 10 holds expired
one refund: accepted; capacity of 100: accepted
21 of 300 buyers hold 2 seats
`, output.String())
	require.Equal(t, 61, requireValidLog(t, store)[seatsHeld])
}

func TestSeatAndCapacityRules(t *testing.T) {
	s := openTestShop(t, tagstoretest.Start(t).Client)
	requireAnswer(t, showUnknown, s.holdSeats, newHold("a", "ann", 1))
	requireAnswer(t, showUnknown, s.changeCapacity, changeCapacity{testShow, 5})
	requireAnswer(t, showUnknown, s.changePrice, changePrice{testShow, 1})
	requireAnswer(t, invalidPrice, s.scheduleShow, scheduleShow{testShow, 10, -1})
	requireAnswer(t, invalidSeats, s.scheduleShow, scheduleShow{testShow, 0, firstPriceCents})
	requireAnswer(t, accepted, s.scheduleShow, scheduleShow{testShow, 10, firstPriceCents})
	requireAnswer(t, showExists, s.scheduleShow, scheduleShow{testShow, 20, firstPriceCents})
	requireAnswer(t, invalidPrice, s.changePrice, changePrice{testShow, -1})
	for _, seats := range [][]int{nil, {0}, {11}, {3, 3}} {
		requireAnswer(t, invalidSeats, s.holdSeats, newHold("a", "ann", seats...))
	}
	requireAnswer(t, customerLimit, s.holdSeats, newHold("a", "ann", 1, 2, 3, 4, 5, 6, 7))
	requireAnswer(t, accepted, s.holdSeats, newHold("a", "ann", 1, 2, 3, 4))
	requireAnswer(t, holdExists, s.holdSeats, newHold("a", "ann", 1, 2, 3, 4))
	requireAnswer(t, customerLimit, s.holdSeats, newHold("b", "ann", 5, 6, 7))
	requireAnswer(t, seatTaken, s.holdSeats, newHold("b", "bob", 5, 4))
	requireAnswer(t, invalidCapacity, s.changeCapacity, changeCapacity{testShow, 3})
	requireAnswer(t, invalidCapacity, s.changeCapacity, changeCapacity{testShow, 11})
	requireAnswer(t, accepted, s.changeCapacity, changeCapacity{testShow, 5})
	requireAnswer(t, soldOut, s.holdSeats, newHold("b", "bob", 5, 6))
	requireAnswer(t, accepted, s.holdSeats, newHold("b", "bob", 5))
}

func TestHoldLifecycle(t *testing.T) {
	s := openTestShop(t, tagstoretest.Start(t).Client)
	expiry := saleStart.Add(holdDuration)
	justInTime := expiry.Add(-time.Nanosecond)
	requireAnswer(t, accepted, s.scheduleShow, scheduleShow{testShow, 6, firstPriceCents})
	requireAnswer(t, holdUnknown, s.confirmHold, confirmHold{testShow, "unpaid", saleStart})

	requireAnswer(t, accepted, s.holdSeats, newHold("unpaid", "ann", 1, 2, 3, 4, 5, 6))
	requireAnswer(t, holdNotConfirmed, s.refundPurchase, refundPurchase{testShow, "unpaid"})
	requireAnswer(t, holdStillValid, s.expireHold, expireHold{testShow, "unpaid", justInTime})
	requireAnswer(t, holdHasExpired, s.confirmHold, confirmHold{testShow, "unpaid", expiry})
	requireAnswer(t, accepted, s.expireHold, expireHold{testShow, "unpaid", expiry})
	requireAnswer(t, holdHasExpired, s.confirmHold, confirmHold{testShow, "unpaid", justInTime})

	requireAnswer(t, accepted, s.holdSeats, newHold("paid", "ann", 1, 2, 3, 4, 5, 6))
	requireAnswer(t, accepted, s.confirmHold, confirmHold{testShow, "paid", justInTime})
	requireAnswer(t, holdIsConfirmed, s.confirmHold, confirmHold{testShow, "paid", justInTime})
	requireAnswer(t, holdIsConfirmed, s.expireHold, expireHold{testShow, "paid", expiry})
	requireAnswer(t, accepted, s.refundPurchase, refundPurchase{testShow, "paid"})
	requireAnswer(t, purchaseIsRefunded, s.refundPurchase, refundPurchase{testShow, "paid"})
	requireAnswer(t, accepted, s.holdSeats, newHold("again", "ann", 1, 2, 3, 4, 5, 6))
}

// runCustomer holds seats, lets payment and expiry race, and asks for a refund.
func runCustomer(t *testing.T, s *shop, random *rand.Rand, holdID string) error {
	ctx, seat := t.Context(), 1+random.IntN(39)
	_, err := s.holdSeats.Decide(ctx, newHold(holdID, fmt.Sprint(random.IntN(3)), seat, seat+1))
	if err != nil {
		return err
	}
	var race errgroup.Group
	// The customer pays (0), does not (2), or pays while the hold expires (1).
	behavior := random.IntN(3)
	if behavior <= 1 {
		race.Go(func() error {
			_, err := s.confirmHold.Decide(ctx, confirmHold{testShow, holdID, saleStart})
			return err
		})
	}
	if behavior >= 1 {
		race.Go(func() error {
			_, err := s.expireHold.Decide(ctx, expireHold{testShow, holdID, saleStart.Add(holdDuration)})
			return err
		})
	}
	if err := race.Wait(); err != nil {
		return err
	}
	_, err = s.refundPurchase.Decide(ctx, refundPurchase{testShow, holdID})
	return err
}

func TestConcurrentCommandsOfTwoShopsKeepAllRules(t *testing.T) {
	store := tagstoretest.Start(t).Client
	shops := []*shop{openTestShop(t, store), openTestShop(t, store)}
	requireAnswer(t, accepted, shops[0].scheduleShow, scheduleShow{testShow, 40, firstPriceCents})
	var customers errgroup.Group
	for index := range uint64(12) {
		customers.Go(func() error {
			s, random := shops[index%2], rand.New(rand.NewPCG(1, index))
			for round := range 10 {
				if err := runCustomer(t, s, random, fmt.Sprint(index, "-", round)); err != nil {
					return err
				}
				if _, err := s.changeCapacity.Decide(t.Context(), changeCapacity{testShow, 8 + random.IntN(30)}); err != nil {
					return err
				}
				if _, err := s.changePrice.Decide(t.Context(), changePrice{testShow, random.IntN(10_000)}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, customers.Wait())
	require.Len(t, requireValidLog(t, store), 7, "every event type occurs")
}

// The check needs no store. The commands are accepted first and refused later, so that they reach both kinds of answers.
func TestRulesArePure(t *testing.T) {
	held := hold{ID: "first", Show: testShow, Customer: "ada", Seats: []int{1, 2}, ExpiresAt: saleStart.Add(holdDuration)}
	events := append(venue{SeatCount: 10, Capacity: 10}.buildEvents(showScheduled, testShow), held.buildEvents(seatsHeld, 2)...)
	confirmation, expiration := confirmHold{testShow, held.ID, saleStart}, expireHold{testShow, held.ID, held.ExpiresAt}
	require.NoError(t, decidetest.CheckRules(holdSeatsDecider, decide.Options{}, events, newHold("second", "bob", 4, 3), newHold("third", "bob", 3)))
	require.NoError(t, decidetest.CheckRules(confirmHoldDecider, decide.Options{}, events, confirmation, confirmation))
	require.NoError(t, decidetest.CheckRules(expireHoldDecider, decide.Options{}, events, expiration, expiration))
}

func TestErasedHoldsExpireAndAreRefunded(t *testing.T) {
	store := tagstoretest.Start(t).Client
	s := openTestShop(t, store)
	requireAnswer(t, accepted, s.scheduleShow, scheduleShow{Show: testShow, SeatCount: 4})
	requireAnswer(t, accepted, s.holdSeats, newHold("paid", "ada", 1, 2))
	requireAnswer(t, accepted, s.holdSeats, newHold("unpaid", "ada", 3, 4))
	requireAnswer(t, accepted, s.confirmHold, confirmHold{Show: testShow, HoldID: "paid", Now: saleStart})
	_, err := store.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{formatCustomerTag("ada")}}}}, Confirm: true})
	require.NoError(t, err)

	expiredCount, err := s.expireDueHolds(t.Context(), testShow, saleStart)
	require.NoError(t, err)
	require.Equal(t, 1, expiredCount)
	requireAnswer(t, seatTaken, s.holdSeats, newHold("early", "bob", 1))
	requireAnswer(t, accepted, s.refundPurchase, refundPurchase{Show: testShow, HoldID: "paid"})
	requireAnswer(t, accepted, s.holdSeats, newHold("all", "bob", 1, 2, 3, 4))
}
