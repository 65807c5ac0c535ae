package decide_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	"github.com/wildgate/tagstore/tagstoretest"
)

func loadLocation(t *testing.T, name string) *time.Location {
	location, err := time.LoadLocation(name)
	require.NoError(t, err)
	return location
}

// registerCounter registers a decider whose events and result depend on the number of earlier events.
func registerCounter[Command, Result any](t *testing.T, c *client.Client, getResult func(Command, int) Result) *decide.Handle[Command, Result] {
	return registerRule(t, c, newWeightedCount(1), func(command Command, count int) ([]dcb.Event, Result) {
		return newEvents(fmt.Sprint(count), nil), getResult(command, count)
	})
}

// connectToDuplicatingStore returns a client whose every commit is reported as a duplicate, as after a resend.
func connectToDuplicatingStore(t *testing.T) *client.Client {
	store := new(apitest.Store)
	lane := store.NewLane()
	lane.Append = func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
		result, err := store.Append(request)
		result.Duplicate = true
		return result, err
	}
	return apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
}

type booking struct {
	Start    time.Time
	Entry    *time.Time
	Stops    []time.Time
	Closings map[time.Time]time.Time
}

// describeTimes shows each time in its zone, and again half a year later.
func (b booking) describeTimes() (descriptions []string) {
	times := append([]time.Time{b.Start, *b.Entry}, b.Stops...)
	for key, element := range b.Closings {
		times = append(times, key, element)
	}
	for _, instant := range times {
		descriptions = append(descriptions, fmt.Sprint(instant, instant.AddDate(0, 6, 0)))
	}
	return descriptions
}

func TestRepeatedKeyKeepsLocationsWithoutAReplay(t *testing.T) {
	winter, chicago := time.Date(2030, time.January, 5, 20, 0, 0, 0, time.UTC), loadLocation(t, "America/Chicago")
	original := booking{
		Start: winter.In(chicago), Entry: new(winter.In(loadLocation(t, "Europe/Lisbon"))),
		Stops: []time.Time{winter, winter.In(time.FixedZone("CET", 3600)), winter.In(loadLocation(t, "Europe/Berlin")),
			winter.In(time.FixedZone("", 1800)), winter.AddDate(0, 7, 0).In(chicago)},
		Closings: map[time.Time]time.Time{winter.Add(time.Hour).In(chicago): winter.Add(2 * time.Hour).Local()},
	}
	c := tagstoretest.Start(t).Client
	// The second and third releases could not compute the result again.
	for _, getResult := range []func(string, int) booking{
		func(string, int) booking { return original },
		func(string, int) booking { return booking{} },
		func(string, int) booking { panic("the rule now fails") },
	} {
		outcome, err := registerCounter(t, c, getResult).DecideWithKey(t.Context(), "booking", "")
		require.NoError(t, err)
		require.Equal(t, original.describeTimes(), outcome.Result.describeTimes())
		require.Equal(t, 1, outcome.ExecutionCount, "a replay would read the item's history for each repetition")
	}
	status, err := c.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: "booking"})
	require.NoError(t, err)
	var decoded booking
	require.NoError(t, json.NewDecoder(bytes.NewReader(status.Receipt.Result)).Decode(&decoded), "earlier releases read a receipt in this way")
	require.True(t, original.Start.Equal(decoded.Start))
}

func TestKeyLookupOverHTTPShowsAResultWithLocationsAsJSON(t *testing.T) {
	store, start := tagstoretest.Start(t), time.Unix(1e9, 0).In(loadLocation(t, "Europe/Berlin"))
	_, err := registerCounter(t, store.Client, func(string, int) time.Time { return start }).DecideWithKey(t.Context(), "booking", "")
	require.NoError(t, err)
	response, err := http.Post("http://"+store.HTTPAddress+"/v1/key", "application/json", strings.NewReader(`{"idempotencyKey": "booking"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var shown jsonapi.KeyStatus
	require.NoError(t, jsonapi.Decode(body, &shown))
	require.JSONEq(t, `"2001-09-09T03:46:40+02:00"`, string(shown.Result))

	// An export and its import use the same form.
	stored, err := store.Client.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: "booking"})
	require.NoError(t, err)
	receipt, err := shown.ToReceipt()
	require.NoError(t, err)
	require.Equal(t, stored.Receipt, receipt)
}

func TestResentCommandKeepsLocationOfResult(t *testing.T) {
	start := time.Unix(1e9, 0).In(loadLocation(t, "America/Chicago"))
	outcome, err := registerCounter(t, connectToDuplicatingStore(t), func(string, int) time.Time { return start }).Decide(t.Context(), "")
	require.NoError(t, err)
	require.Same(t, start.Location(), outcome.Result.Location())
	require.Equal(t, 1, outcome.ExecutionCount, "the run that committed has the result, so no history is read for it")
}

func TestForwardedCommandKeepsLocationOfResult(t *testing.T) {
	store, start := tagstoretest.Start(t), time.Unix(1e9, 0).In(loadLocation(t, "America/Chicago"))
	var handles []*decide.Handle[string, time.Time]
	for range 2 {
		handles = append(handles, registerCounter(t, store.Connect(t), func(string, int) time.Time { return start }))
	}
	for index := 0; handles[0].Stages().Transit.Count+handles[1].Stages().Transit.Count < 3; index++ {
		outcome, err := handles[index%2].Decide(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, start.AddDate(0, 6, 0).String(), outcome.Result.AddDate(0, 6, 0).String())
	}
}

type price struct{ Cents int }

func (p price) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Cents": p.Cents, "Text": fmt.Sprintf("%d.%02d", p.Cents/100, p.Cents%100)})
}

func TestStoredResultMayHaveDerivedFields(t *testing.T) {
	c := tagstoretest.Start(t).Client
	type quote struct{ Prices []price }
	for range 2 {
		outcome, err := registerCounter(t, c, func(_ string, count int) quote { return quote{[]price{{250 + count}}} }).DecideWithKey(t.Context(), "quote", "")
		require.NoError(t, err)
		require.Equal(t, quote{[]price{{250}}}, outcome.Result)
	}
	type extendedQuote struct {
		Prices []price
		Note   string
	}
	outcome, err := registerCounter(t, c, func(string, int) extendedQuote { return extendedQuote{} }).DecideWithKey(t.Context(), "quote", "")
	require.NoError(t, err)
	require.Equal(t, extendedQuote{Prices: []price{{250}}}, outcome.Result)
}

func TestEqualityOfCommandsIgnoresZonesAndEmptiness(t *testing.T) {
	type delivery struct {
		At    time.Time
		Items []string
		Notes map[string]string
	}
	original := delivery{At: time.Date(2030, time.January, 5, 23, 0, 0, 0, time.UTC)}
	handle := registerRule(t, tagstoretest.Start(t).Client, newWeightedCount(1), func(d delivery, _ int) ([]dcb.Event, bool) {
		return newEvents(fmt.Sprintf("%#v", d), nil), true
	})
	_, err := handle.DecideWithKey(t.Context(), "delivery", original)
	require.NoError(t, err)
	for name, other := range map[string]delivery{
		"offset":   {At: original.At.In(time.FixedZone("", 7200))},
		"location": {At: original.At.In(loadLocation(t, "Europe/Lisbon"))},
		"slice":    {At: original.At, Items: []string{}},
		"map":      {At: original.At, Notes: map[string]string{}},
	} {
		outcome, err := handle.DecideWithKey(t.Context(), "delivery", other)
		require.NoError(t, err, name)
		requireOriginalPositions(t, outcome)
	}
	_, err = handle.DecideWithKey(t.Context(), "delivery", delivery{At: original.At.Add(1)})
	require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.GetCode(err), err)
}

type unstoredResult struct {
	count   int
	traceID string
}

func TestUnstoredResultIsReturnedOnlyIfEqual(t *testing.T) {
	c := tagstoretest.Start(t).Client
	handle := registerCounter(t, c, func(_ string, count int) unstoredResult { return unstoredResult{count: count + 1} })
	for _, traceID := range []string{"first", "second"} {
		outcome, err := handle.DecideWithKey(t.Context(), "equal", traceID)
		require.NoError(t, err)
		require.Equal(t, unstoredResult{count: 1}, outcome.Result)
	}

	newHandle := func(setting int) *decide.Handle[string, unstoredResult] {
		return registerCounter(t, c, func(traceID string, _ int) unstoredResult { return unstoredResult{setting, traceID} })
	}
	_, err := newHandle(1).DecideWithKey(t.Context(), "different", "first")
	require.NoError(t, err)
	for setting, traceID := range map[int]string{1: "second", 2: "first"} {
		outcome, err := newHandle(setting).DecideWithKey(t.Context(), "different", traceID)
		require.ErrorIs(t, err, decide.ErrResultUnavailable)
		require.True(t, outcome.Committed)
	}
}

// Both handles have the same code and version, and JSON cannot store a location.
func TestUnstoredResultOfAnotherSettingIsNotReturned(t *testing.T) {
	c := tagstoretest.Start(t).Client
	for _, step := range []struct {
		locationName string
		expectedErr  error
	}{{"Europe/Berlin", nil}, {"Europe/Berlin", nil}, {"Europe/Lisbon", decide.ErrResultUnavailable}} {
		location := loadLocation(t, step.locationName)
		outcome, err := registerCounter(t, c, func(string, int) *time.Location { return location }).DecideWithKey(t.Context(), "venue", "")
		require.ErrorIs(t, err, step.expectedErr)
		require.Equal(t, err == nil, outcome.Result == location)
	}
}

func TestOwnCommitWithoutResultHasNoRefusalCode(t *testing.T) {
	runCount := 0
	handle := registerRule(t, connectToDuplicatingStore(t), newWeightedCount(1), func(string, int) ([]dcb.Event, unstoredResult) {
		// Each run gives other events, as an iteration over a map can.
		runCount++
		return newEvents(fmt.Sprint(runCount), nil), unstoredResult{count: runCount}
	})
	outcome, err := handle.Decide(t.Context(), "")
	require.True(t, outcome.Committed)
	require.ErrorIs(t, err, decide.ErrResultUnavailable)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err), err)
}

func TestKeyOfAPlainAppendReturnsItsStoredResult(t *testing.T) {
	c := tagstoretest.Start(t).Client
	_, err := c.Append(t.Context(), dcb.AppendRequest{Events: newEvents("sale", nil), IdempotencyKey: "plain", Receipt: dcb.Receipt{Result: []byte("30")}})
	require.NoError(t, err)
	handle := registerRule(t, c, newWeightedCount(1), func(data string, _ int) ([]dcb.Event, int) { return newEvents(data, nil), 35 })
	for data, expectedCode := range map[string]dcb.Code{"sale": "", "refund": dcb.CodeIdempotencyKeyReused} {
		outcome, err := handle.DecideWithKey(t.Context(), "plain", data)
		require.Equal(t, expectedCode, dcb.GetCode(err))
		require.Equal(t, 30, outcome.Result)
	}
}
