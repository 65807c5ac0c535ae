package decide_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

type greeting struct {
	Person, Text, TraceID string
	Quantity              int64
}

// newGreetingDecider puts the data of the person's last "Named" event into its own.
func newGreetingDecider(hasTotal bool) decide.Decider[greeting, string] {
	name := decide.NewFold(func(_ string, event *dcb.Event) string { return string(event.Data) }, "Named")
	return decide.Decider[greeting, string]{
		Name: "greet",
		Query: func(command greeting) []decide.Item {
			if hasTotal {
				return []decide.Item{name.Select(command.Person), decide.NewTotal("Greeted").Select(command.Person)}
			}
			return []decide.Item{name.Select(command.Person)}
		},
		Decide: func(command greeting, states []decide.State) ([]dcb.Event, string, error) {
			return []dcb.Event{{
				Type: "Greeted", Tags: []string{command.Person}, Data: []byte(command.Text + name.Get(states[0])),
				Metadata: map[string]string{"trace": command.TraceID}, Quantity: &command.Quantity,
			}}, "greeted", nil
		},
	}
}

func TestRepeatedKeyAfterErasure(t *testing.T) {
	const isRepeated dcb.Code = ""
	original := greeting{Person: "ada", Text: "hello", TraceID: "1"}
	for name, test := range map[string]struct {
		erasedTypes  []string
		command      greeting
		expectedCode dcb.Code
	}{
		"same command":                  {[]string{"Greeted"}, original, isRepeated},
		"other trace ID":                {[]string{"Greeted"}, greeting{Person: "ada", Text: "hello"}, isRepeated},
		"other data":                    {[]string{"Greeted"}, greeting{Person: "ada", Text: "bye"}, dcb.CodeIdempotencyKeyReused},
		"other tag":                     {[]string{"Greeted", "Named"}, greeting{Person: "grace", Text: "hello"}, dcb.CodeIdempotencyKeyReused},
		"invalid query":                 {[]string{"Greeted"}, greeting{}, dcb.CodeIdempotencyKeyReused},
		"same command, erased fold":     {[]string{"Greeted", "Named"}, original, dcb.CodeOutcomeUnknown},
		"other data, erased fold":       {[]string{"Greeted", "Named"}, greeting{Person: "ada", Text: "bye"}, dcb.CodeOutcomeUnknown},
		"other quantity, erased fold":   {[]string{"Greeted", "Named"}, greeting{Person: "ada", Text: "hello", Quantity: 2}, dcb.CodeOutcomeUnknown},
		"other trace, only fold erased": {[]string{"Named"}, greeting{Person: "ada", Text: "hello"}, dcb.CodeOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			store, ctx := tagstoretest.Start(t).Client, t.Context()
			_, err := store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "Named", Tags: []string{"ada"}, Data: []byte("Ada")}}})
			require.NoError(t, err)
			_, err = decide.RunCommand(ctx, store, newGreetingDecider(false), "key", original)
			require.NoError(t, err)
			_, err = store.Erase(ctx, dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Types: test.erasedTypes}}}, Confirm: true})
			require.NoError(t, err)

			checkAnswer := func(outcome decide.Outcome[string], err error) {
				t.Helper()
				require.EqualValues(t, 2, outcome.FirstPosition)
				require.Empty(t, outcome.Result)
				if test.expectedCode == isRepeated {
					require.ErrorIs(t, err, decide.ErrResultUnavailable)
				} else {
					require.NotErrorIs(t, err, decide.ErrResultUnavailable)
					require.Equal(t, test.expectedCode, dcb.GetCode(err), err)
				}
			}
			checkAnswer(decide.RunCommand(ctx, store, newGreetingDecider(false), "key", test.command))
			for _, hasTotal := range []bool{false, true} {
				handle, err := decide.Register(store, newGreetingDecider(hasTotal), decide.Options{})
				require.NoError(t, err)
				t.Cleanup(handle.Close)
				checkAnswer(handle.DecideWithKey(ctx, "key", test.command))
			}
		})
	}
}

func TestErasureBeforeTheCommitHidesNoReusedKey(t *testing.T) {
	store, ctx := tagstoretest.Start(t).Client, t.Context()
	_, err := store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "Named", Tags: []string{"ada"}, Data: []byte("Ada")}}})
	require.NoError(t, err)
	_, err = store.Erase(ctx, dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"ada"}}}}, Confirm: true})
	require.NoError(t, err)
	_, err = decide.RunCommand(ctx, store, newGreetingDecider(false), "key", greeting{Person: "ada", Text: "hello"})
	require.NoError(t, err)
	_, err = decide.RunCommand(ctx, store, newGreetingDecider(false), "key", greeting{Person: "ada", Text: "bye"})
	require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.GetCode(err), err)
}
