package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func eraseItem(t *testing.T, store *client.Client, item dcb.QueryItem) dcb.EraseResult {
	result, err := store.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{item}}, Confirm: true})
	require.NoError(t, err)
	return result
}

var purchaseEvents = []dcb.Event{{Type: "Reserved", Tags: []string{"show:1"}}, {Type: "Purchased", Tags: []string{"customer:1", "show:1"}, Data: []byte("name")}}

// matchesPurchase says, for each item, whether it matches the second of purchaseEvents.
var matchesPurchase = map[*dcb.QueryItem]bool{
	{Tags: []string{"show:1"}}:                               true,
	{Tags: []string{"show:1", "customer:1"}}:                 true,
	{Types: []string{"Refunded", "Purchased"}}:               true,
	{Types: []string{"Purchased"}, Tags: []string{"show:1"}}: true,
	{Types: []string{"Reserved"}, Tags: []string{"show:1"}}:  false,
	{Types: []string{"Reserved"}}:                            false,
	{Tags: []string{"show:1", "customer:2"}}:                 false,
}

func TestTombstoneMatchesOnlyQueriesThatIncludeErasures(t *testing.T) {
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: purchaseEvents})
	require.NoError(t, err)
	require.Equal(t, dcb.EraseResult{Position: 3, EventCount: 1}, eraseItem(t, store, dcb.QueryItem{Tags: []string{"customer:1"}}))
	for item, isMatch := range matchesPurchase {
		for _, includesErasures := range []bool{false, true} {
			query := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"other"}}, *item}, IncludesErasures: includesErasures}
			page, err := store.Read(t.Context(), dcb.ReadRequest{Query: query, After: 2})
			require.NoError(t, err)
			_, err = store.Check(t.Context(), dcb.CheckRequest{Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: 2}})
			if !isMatch || !includesErasures {
				require.Empty(t, page.Events, query)
				require.NoError(t, err, query)
				continue
			}
			require.Len(t, page.Events, 1, query)
			erasure, _ := page.Events[0].GetErasure()
			require.Equal(t, dcb.Erasure{Position: 2, Type: "Purchased", IndexInAppend: 1}, erasure)
			conflict := dcb.ConvertError(err)
			require.Equal(t, []any{dcb.CodeConflict, uint64(3), 1}, []any{conflict.Code, conflict.Position, conflict.ItemIndex}, query)
		}
	}
}

// From 16 subscribers on, a node matches their queries itself.
func TestSubscribersReceiveTheTombstonesOfTheirEvents(t *testing.T) {
	store := tagstoretest.Start(t).Client
	type subscriber struct {
		request   client.SubscribeRequest
		isMatch   bool
		positions chan []uint64
	}
	var subscribers []subscriber
	for item, isMatch := range matchesPurchase {
		for _, includesErasures := range []bool{false, true} {
			for _, group := range []*dcb.Group{nil, {TagPrefix: "show:", MemberCount: 2}, {TagPrefix: "show:", MemberCount: 2, MemberIndex: 1}} {
				query := dcb.Query{Items: []dcb.QueryItem{*item, {Types: []string{"Ended"}}}, IncludesErasures: includesErasures}
				subscribers = append(subscribers, subscriber{client.SubscribeRequest{Query: query, Group: group}, isMatch && includesErasures && group.Includes(purchaseEvents[1].Tags), nil})
			}
		}
	}
	follow := func(s *subscriber) {
		caughtUp := make(chan struct{})
		s.positions = make(chan []uint64, 1)
		go func() {
			var positions []uint64
			defer func() { s.positions <- positions }()
			for update, err := range store.Subscribe(t.Context(), s.request) {
				if err != nil {
					return
				}
				for _, event := range update.Events {
					if erasure, isTombstone := event.GetErasure(); isTombstone {
						positions = append(positions, erasure.Position)
					}
				}
				if update.CaughtUp {
					close(caughtUp)
				}
				if update.Position >= 3 && isClosed(caughtUp) {
					return
				}
			}
		}()
		<-caughtUp
	}
	requireDeliveries := func() {
		for _, s := range subscribers {
			require.Equal(t, s.isMatch, slices.Equal(<-s.positions, []uint64{2}), "%+v", s.request)
		}
	}
	for index := range subscribers {
		follow(&subscribers[index])
	}
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: purchaseEvents})
	require.NoError(t, err)
	eraseItem(t, store, dcb.QueryItem{Tags: []string{"customer:1"}})
	requireDeliveries()
	for index := range subscribers {
		follow(&subscribers[index])
	}
	requireDeliveries()
}

func isClosed(signal chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func TestErasureSpansSeveralPagesAndAppends(t *testing.T) {
	const appendCount = 6
	store := tagstoretest.Start(t).Client
	for index := range appendCount {
		events := slices.Repeat([]dcb.Event{{Type: "Visited", Tags: []string{fmt.Sprint("page:", index)}, Data: []byte("address")}}, dcb.MaxAppendEvents)
		_, err := store.Append(t.Context(), dcb.AppendRequest{Events: events})
		require.NoError(t, err)
	}
	const eventCount = appendCount * dcb.MaxAppendEvents
	eraseItem(t, store, dcb.QueryItem{Tags: []string{"page:1"}})
	expected := dcb.EraseResult{Position: 2 * eventCount, EventCount: eventCount - dcb.MaxAppendEvents, AlreadyErasedCount: dcb.MaxAppendEvents}
	require.Equal(t, expected, eraseItem(t, store, dcb.QueryItem{Types: []string{"Visited"}}))
	page, err := store.Read(t.Context(), dcb.ReadRequest{Before: eventCount + 1})
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(page.Events, func(event dcb.SequencedEvent) bool { return !event.Erased || event.Data != nil }))
}

func TestOnlyAnErasureWritesItsMarks(t *testing.T) {
	store := tagstoretest.Start(t).Client
	for _, event := range []dcb.Event{{Type: "Purchased", Erased: true}, dcb.NewTombstone(&dcb.SequencedEvent{Event: purchaseEvents[1], Position: 1})} {
		_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{event}})
		require.ErrorContains(t, err, "only an erasure")
	}
	_, err := store.Erase(t.Context(), dcb.EraseRequest{Confirm: true})
	require.ErrorContains(t, err, "at least 1 item")
}
