package decide_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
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
	Number int
	Start  time.Time
	Tier   *string
	Extras []string `json:",omitempty"`
}

func TestRepeatedKeyReturnsWhatJSONOmits(t *testing.T) {
	winter, tier := time.Date(2030, time.January, 5, 20, 0, 0, 0, time.UTC), new("gold")
	for name, template := range map[string]booking{
		"Location":       {Start: winter.In(loadLocation(t, "America/Chicago"))},
		"LocationAtZero": {Start: winter.In(loadLocation(t, "Europe/Lisbon"))},
		"Pointer":        {Tier: tier},
		"EmptySlice":     {Extras: []string{}},
	} {
		t.Run(name, func(t *testing.T) {
			handle := registerCounter(t, tagstoretest.Start(t).Client, func(_ string, count int) booking {
				result := template
				result.Number = count
				return result
			})
			for _, traceID := range []string{"first", "first", "second"} {
				outcome, err := handle.DecideWithKey(t.Context(), "booking", traceID)
				require.NoError(t, err)
				requireOriginalPositions(t, outcome)
				require.Equal(t, template, outcome.Result)
				require.True(t, template.Tier == outcome.Result.Tier)
			}
		})
	}
}

func TestRepeatedKeyReturnsStoredJSONAfterRulesChange(t *testing.T) {
	c, start := tagstoretest.Start(t).Client, time.Unix(1e9, 0).In(loadLocation(t, "America/Chicago"))
	for _, getResult := range []func(string, int) booking{
		func(string, int) booking { return booking{Number: 7, Start: start} },
		func(string, int) booking { return booking{Number: 8, Start: start} },
		func(string, int) booking { panic("the rule now fails") },
	} {
		outcome, err := registerCounter(t, c, getResult).DecideWithKey(t.Context(), "booking", "")
		require.NoError(t, err)
		require.Equal(t, 7, outcome.Result.Number)
		require.True(t, start.Equal(outcome.Result.Start))
	}
	failingFold := decide.NewFold(func(int, *dcb.Event) int { panic("the fold now fails") })
	outcome, err := registerRule(t, c, failingFold, func(string, int) ([]dcb.Event, booking) { return nil, booking{} }).DecideWithKey(t.Context(), "booking", "")
	require.NoError(t, err)
	require.Equal(t, 7, outcome.Result.Number)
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
		require.Same(t, start.Location(), outcome.Result.Location())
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

func TestCommandsThatDifferInRepresentationAreCompared(t *testing.T) {
	type delivery struct {
		At    time.Time
		Items []string
		Notes map[string]string
	}
	original := delivery{At: time.Date(2030, time.January, 5, 23, 0, 0, 0, time.UTC)}
	handle := registerRule(t, tagstoretest.Start(t).Client, newWeightedCount(1), func(d delivery, _ int) ([]dcb.Event, bool) {
		return newEvents(fmt.Sprint(d.At.Day(), d.At.AddDate(0, 6, 0).Unix(), d.Items == nil, d.Notes == nil), nil), true
	})
	_, err := handle.DecideWithKey(t.Context(), "delivery", original)
	require.NoError(t, err)
	for name, other := range map[string]delivery{
		"offset":   {At: original.At.In(time.FixedZone("", 7200))},
		"location": {At: original.At.In(loadLocation(t, "Europe/Lisbon"))},
		"slice":    {At: original.At, Items: []string{}},
		"map":      {At: original.At, Notes: map[string]string{}},
	} {
		_, err := handle.DecideWithKey(t.Context(), "delivery", other)
		require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.GetCode(err), name)
	}
	_, err = handle.DecideWithKey(t.Context(), "delivery", delivery{At: original.At.In(time.FixedZone("", -3600))})
	require.NoError(t, err, "a command with the same events is a repetition")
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
