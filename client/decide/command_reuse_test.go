package decide_test

import (
	"context"
	"sync"
	"testing"
	"time"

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
		Name:  "seats",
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

func TestCommandMayBeReusedAfterACancellationDuringItsRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reused := make(chan struct{})
	c, handle := startSeatSale(t, sync.OnceFunc(func() {
		cancel()
		select {
		case <-reused:
		case <-time.After(300 * time.Millisecond): // The caller waits for this run.
		}
	}))
	purchase := &seatPurchase{[]string{"seat:1"}}
	_, _ = handle.Decide(ctx, purchase) // Either the cancellation or the answer is first.
	purchase.SeatTags = []string{"seat:0"}
	close(reused)
	_, err := handle.Decide(t.Context(), &seatPurchase{[]string{"seat:1"}})
	require.NoError(t, err)
	handle.Close()
	require.Equal(t, []string{"seat:0", "seat:1"}, listSoldSeats(t, c))
}
