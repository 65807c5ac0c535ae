package decide_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

type seatPurchase struct{ SeatTags []string }

// startSeatSale returns a decider on a store in which seat:0 is sold.
func startSeatSale(t *testing.T, onDecide func()) (*client.Client, *decide.Handle[*seatPurchase, bool]) {
	c := tagstoretest.Start(t).Client
	_, err := c.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: []string{"seat:0"}}}})
	require.NoError(t, err)
	isSold := decide.NewFold(func(bool, *dcb.Event) bool { return true })
	handle, err := decide.Register(c, decide.Decider[*seatPurchase, bool]{
		Name: "seats", CopiesPointers: true,
		Query: func(p *seatPurchase) []decide.Item { return []decide.Item{isSold.Select(p.SeatTags...)} },
		Decide: func(p *seatPurchase, states []decide.State) ([]dcb.Event, bool, error) {
			if onDecide(); isSold.Get(states[0]) {
				return nil, false, nil
			}
			return []dcb.Event{{Type: "Sold", Tags: p.SeatTags}}, true, nil
		},
	}, decide.Options{})
	require.NoError(t, err)
	t.Cleanup(handle.Close)
	return c, handle
}

func listSoldSeats(t *testing.T, c *client.Client) (seatTags []string) {
	page, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	for _, event := range page.Events {
		seatTags = append(seatTags, event.Tags...)
	}
	return seatTags
}

// The call returns while its rule still blocks.
func TestCommandMayBeReusedAfterACancellationDuringItsRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reused := make(chan struct{})
	c, handle := startSeatSale(t, sync.OnceFunc(func() {
		cancel()
		<-reused
	}))
	purchase := &seatPurchase{[]string{"seat:1"}}
	_, err := handle.Decide(ctx, purchase)
	require.ErrorIs(t, err, context.Canceled)
	purchase.SeatTags[0] = "seat:0"
	close(reused)
	_, err = handle.Decide(t.Context(), &seatPurchase{[]string{"seat:1"}})
	require.NoError(t, err)
	handle.Close()
	require.Equal(t, []string{"seat:0", "seat:1"}, listSoldSeats(t, c))
}

// The first run removes the sold seat from its slice in place, and then conflicts.
func TestEachRunGetsTheOriginalCommand(t *testing.T) {
	c := tagstoretest.Start(t).Client
	sellSeat := func(seatTag string) {
		_, err := c.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: []string{seatTag}}}})
		assert.NoError(t, err)
	}
	sellSeat("seat:0")
	causeConflict := sync.OnceFunc(func() { sellSeat("seat:2") })
	isSold := decide.NewFold(func(bool, *dcb.Event) bool { return true })
	handle, err := decide.Register(c, decide.Decider[seatPurchase, bool]{
		Name: "seats",
		Query: func(p seatPurchase) (items []decide.Item) {
			for _, seatTag := range p.SeatTags {
				items = append(items, isSold.Select(seatTag))
			}
			return items
		},
		Decide: func(p seatPurchase, states []decide.State) ([]dcb.Event, bool, error) {
			freeTags := p.SeatTags[:0]
			for i, seatTag := range p.SeatTags {
				if !isSold.Get(states[i]) {
					freeTags = append(freeTags, seatTag)
				}
			}
			causeConflict()
			return []dcb.Event{{Type: "Sold", Tags: freeTags}}, true, nil
		},
	}, decide.Options{})
	require.NoError(t, err)
	defer handle.Close()
	outcome, err := handle.Decide(t.Context(), seatPurchase{[]string{"seat:0", "seat:1", "seat:2"}})
	require.NoError(t, err)
	require.Greater(t, outcome.ExecutionCount, 1)
	require.Equal(t, []string{"seat:0", "seat:2", "seat:1"}, listSoldSeats(t, c))
}
