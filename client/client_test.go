package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func connectToLane(t testing.TB, lane *apitest.Lane, config client.Config) *client.Client {
	return apitest.Connect(t, config, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
}

func TestEventsRoundTripAcrossPages(t *testing.T) {
	var store apitest.Store
	c := connectToLane(t, store.NewLane(), client.Config{})
	event := dcb.Event{Type: "T", Tags: []string{"a", "é"}, Data: []byte{0, 255}, Metadata: map[string]string{"k": "v"}, Quantity: new(int64(-2))}
	result, err := c.Append(t.Context(), dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{event}, 250)})
	require.NoError(t, err)
	require.Equal(t, dcb.AppendResult{FirstPosition: 1, LastPosition: 250}, result)

	page, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Equal(t, dcb.ReadPage{Events: store.GetEvents(), Head: 250, Position: 250}, page)
	require.Equal(t, event, page.Events[0].Event)

	page, err = c.Read(t.Context(), dcb.ReadRequest{Backwards: true, Before: 201, Limit: 150})
	require.NoError(t, err)
	require.Len(t, page.Events, 150)
	require.EqualValues(t, 51, page.Events[149].Position)
	require.EqualValues(t, 200, page.Position)

	page, err = c.Read(t.Context(), dcb.ReadRequest{Backwards: true})
	require.NoError(t, err)
	require.EqualValues(t, 250, page.Position, "a backward read of several pages must report the head")

	totals, err := c.Count(t.Context(), dcb.CountRequest{Items: []dcb.QueryItem{{Tags: []string{"a"}}}, After: 50})
	require.NoError(t, err)
	require.Equal(t, dcb.CountResult{Totals: []dcb.Total{{Count: 200, Quantity: -400}}, Position: 250}, totals)
}

func TestRequestAndErrorFieldsArePreserved(t *testing.T) {
	item := dcb.QueryItem{Types: []string{"T"}, Tags: []string{"a"}}
	request := apitest.NewAppend(1)
	request.IdempotencyKey, request.ReturnMissedEvents = "key", true
	request.Limits = []dcb.Limit{{Item: item, After: 1, MaxCount: new(uint64(0)), MaxQuantity: new(int64(3)), MinQuantity: new(int64(-4))}}
	request.Condition = &dcb.AppendCondition{
		FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{item}}, After: 5, ItemAfter: []uint64{6},
		Chain: &dcb.ChainLink{ID: 7, Index: 9, DependsOn: []uint64{8}, SeenCounts: []uint64{2}},
	}
	refusal := &dcb.Error{Code: dcb.CodeLimitExceeded, Message: "m", Position: 1, RetryAfter: 2000, LimitIndex: 3, Total: dcb.Total{Count: 4, Quantity: -5}}
	c := connectToLane(t, &apitest.Lane{Append: func(received *dcb.AppendRequest) (dcb.AppendResult, error) {
		assert.Equal(t, request, received)
		return dcb.AppendResult{}, refusal
	}}, client.Config{})
	_, err := c.Append(t.Context(), *request)
	require.Equal(t, refusal, err)
}

func TestLargestAppendCanBeRead(t *testing.T) {
	c := connectToLane(t, new(apitest.Store).NewLane(), client.Config{RetryTimeout: time.Minute})
	events := slices.Repeat([]dcb.Event{{Type: "T", Data: make([]byte, dcb.MaxEventDataBytes-1)}}, 8)
	_, err := c.Append(t.Context(), dcb.AppendRequest{Events: events})
	require.NoError(t, err)
	page, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Len(t, page.Events, 8)
}

func TestAsyncAppendsKeepSubmissionOrder(t *testing.T) {
	var store apitest.Store
	c := connectToLane(t, store.NewLane(), client.Config{RetryTimeout: time.Hour})
	c.DisableSessionTimeouts() // Resends keep no order.
	const appendCount = 50000
	var finished sync.WaitGroup
	finished.Add(appendCount)
	request := apitest.NewAppend(1, "")
	for i := range appendCount {
		request.Events[0].Tags[0] = strconv.Itoa(i)
		c.AppendAsync(t.Context(), request, func(_ dcb.AppendResult, err error) {
			c.ResetOverloadDetector() // On a slow machine, this loop outlasts credit.OverloadDuration.
			assert.NoError(t, err)
			finished.Done()
		})
	}
	finished.Wait()
	require.Len(t, store.GetEvents(), appendCount)
	for i, event := range store.GetEvents() {
		require.Equal(t, strconv.Itoa(i), event.Tags[0])
	}
}

func TestConflictCarriesMissedEvents(t *testing.T) {
	var store apitest.Store
	c := connectToLane(t, store.NewLane(), client.Config{})
	request := *apitest.NewAppend(3)
	_, err := c.Append(t.Context(), request)
	require.NoError(t, err)
	request.Condition, request.ReturnMissedEvents = &dcb.AppendCondition{After: 1}, true
	_, err = c.Append(t.Context(), request)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))
	require.Equal(t, &dcb.ReadPage{Events: store.GetEvents()[1:], Head: 3, Position: 3}, dcb.ConvertError(err).Missed)
}

func TestInterruptedAppendIsUnknownOnlyIfSent(t *testing.T) {
	for _, cause := range []error{context.Canceled, client.ErrClosed} {
		ctx, cancel := context.WithCancel(t.Context())
		received := make(chan struct{})
		c := connectToLane(t, &apitest.Lane{Append: func(*dcb.AppendRequest) (dcb.AppendResult, error) {
			close(received)
			<-t.Context().Done()
			return dcb.AppendResult{}, nil
		}}, client.Config{})
		go func() {
			if <-received; errors.Is(cause, client.ErrClosed) {
				assert.NoError(t, c.Close())
			} else {
				cancel()
			}
		}()
		for _, expected := range []dcb.Code{dcb.CodeOutcomeUnknown, dcb.CodeUnavailable} {
			_, err := c.Append(ctx, *apitest.NewAppend(1))
			require.Equal(t, expected, dcb.GetCode(err))
			require.ErrorIs(t, err, cause)
		}
		cancel()
	}
}

// BenchmarkPipelinedAppend measures the client and the API server together, without a store.
func BenchmarkPipelinedAppend(b *testing.B) {
	c := connectToLane(b, &apitest.Lane{Append: func(*dcb.AppendRequest) (dcb.AppendResult, error) {
		return dcb.AppendResult{FirstPosition: 1, LastPosition: 1}, nil
	}}, client.Config{})
	tags, types := []string{"show:123456", "customer:12345678"}, []string{"TicketsPurchased"}
	request := &dcb.AppendRequest{
		Events:    []dcb.Event{{Type: types[0], Tags: tags, Data: make([]byte, 200)}},
		Condition: &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Types: types, Tags: tags[:1]}, {Types: types, Tags: tags}}}},
	}
	request.IdempotencyKey, request.Events[0].Quantity = "0123456789abcdef-123456", new(int64(2))
	request.Condition.Chain = &dcb.ChainLink{ID: 1, Index: 2, DependsOn: []uint64{1}, SeenCounts: []uint64{1, 0}}
	inFlight := make(chan struct{}, 1024)
	done := func(dcb.AppendResult, error) { <-inFlight }
	b.ReportAllocs()
	for b.Loop() {
		inFlight <- struct{}{}
		c.AppendAsync(b.Context(), request, done)
	}
}
