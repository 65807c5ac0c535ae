package tagstoretest_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestRefusedAppendStopsOnlyEarlierCallsWithItsKey(t *testing.T) {
	store, ctx := tagstoretest.Start(t), t.Context()
	_, err := store.Client.Append(ctx, newSale("first", "seat:1", ""))
	require.NoError(t, err)
	limited := newSale("limited", "seat:1", "")
	limited.Condition, limited.Limits = nil, []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"seat:1"}}, MaxQuantity: new(int64(2))}}
	for code, refused := range map[dcb.Code]dcb.AppendRequest{dcb.CodeConflict: newSale("conditional", "seat:1", ""), dcb.CodeLimitExceeded: limited} {
		head, err := store.Client.Head(ctx)
		require.NoError(t, err)
		idleClient := store.Connect(t)
		_, err = store.Client.Append(ctx, refused)
		require.Equal(t, code, dcb.GetCode(err))

		later := newSale(refused.IdempotencyKey, "seat:"+string(code), "")
		earlier := later
		earlier.FenceToken = dcb.NewFenceToken(head)
		_, err = store.Client.Append(ctx, earlier)
		require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))
		_, err = idleClient.Append(ctx, later)
		require.NoError(t, err, "a later call commits, also from a client that has not heard of the refusal")
	}
}

var saleCount = decide.NewFold(func(count int, event *dcb.Event) int {
	if len(event.Data) > 0 {
		panic("the event has unexpected data")
	}
	return count + 1
}, "Sold")

func selectSales(show string) []decide.Item { return []decide.Item{saleCount.Select(show)} }

// registerSeller returns a decider of its own version, whose result is the number of earlier sales.
func registerSeller(t *testing.T, c *client.Client, version string, query func(string) []decide.Item, accepts func() bool) *decide.Handle[string, int] {
	handle, err := decide.Register(c, decide.Decider[string, int]{
		Name: "sell", Version: version, Query: query,
		Decide: func(show string, states []decide.State) (events []dcb.Event, count int, err error) {
			if accepts() {
				events = []dcb.Event{{Type: "Sold", Tags: []string{show}}}
			}
			return events, saleCount.Get(states[0]), nil
		},
	}, decide.Options{})
	require.NoError(t, err)
	t.Cleanup(handle.Close)
	return handle
}

func TestRefusedCommandStopsARunningCallWithItsKey(t *testing.T) {
	store, ctx := tagstoretest.Start(t), t.Context()
	paused, resumed, answered := make(chan struct{}), make(chan struct{}), make(chan error)
	pause := sync.OnceFunc(func() { close(paused); <-resumed })
	accepting := registerSeller(t, store.Connect(t), "1", selectSales, func() bool { pause(); return true })
	refusing := registerSeller(t, store.Client, "2", selectSales, func() bool { return false })
	accepting.DecideAsync(ctx, "order", "show:1", func(_ decide.Outcome[int], err error) { go func() { answered <- err }() })
	<-paused
	outcome, err := refusing.DecideWithKey(ctx, "order", "show:1")
	close(resumed)
	require.NoError(t, err)
	require.False(t, outcome.Committed)
	require.Equal(t, dcb.CodeFenced, dcb.GetCode(<-answered))

	outcome, err = accepting.DecideWithKey(ctx, "order", "show:1")
	require.NoError(t, err)
	require.Equal(t, uint64(1), outcome.FirstPosition)
}

func TestCommittedKeyPrecedesErrorsOfQueryAndFold(t *testing.T) {
	store, ctx := tagstoretest.Start(t), t.Context()
	accept := func() bool { return true }
	seller := registerSeller(t, store.Client, "original", selectSales, accept)
	for _, key := range []string{"other", "order"} {
		_, err := seller.DecideWithKey(ctx, key, "show:1")
		require.NoError(t, err)
	}
	_, err := store.Client.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: []string{"show:1"}, Data: []byte("1")}}})
	require.NoError(t, err)
	for version, query := range map[string]func(string) []decide.Item{
		"fold panics":  selectSales,
		"query panics": func(string) []decide.Item { panic("the show is unknown") },
		"invalid tag":  func(string) []decide.Item { return selectSales("") },
	} {
		deployed := registerSeller(t, store.Connect(t), version, query, accept)
		outcome, err := deployed.DecideWithKey(ctx, "order", "show:1")
		require.NoError(t, err, version)
		require.Equal(t, []any{true, uint64(2), 1}, []any{outcome.Committed, outcome.FirstPosition, outcome.Result}, version)
		outcome, err = deployed.DecideWithKey(ctx, "unused", "show:1")
		require.Error(t, err, version)
		require.False(t, outcome.Committed, version)
	}
}

func TestCallWhoseRefusalWasLostMayPassItsOwnFence(t *testing.T) {
	store, ctx := tagstoretest.Start(t), t.Context()
	request := newSale("order", "seat:1", "")
	request.FenceToken, request.CallID = dcb.NewFenceToken(0), 1
	for _, fencingCallID := range []uint32{1, 2} {
		_, err := store.Client.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "order", Fence: true, CallID: fencingCallID})
		require.NoError(t, err)
		_, err = store.Client.Append(ctx, request)
		require.Equal(t, dcb.CodeFenced, dcb.GetCode(err))
		require.Equal(t, fencingCallID == request.CallID, dcb.ConvertError(err).FenceAge > time.Hour)
	}
}
