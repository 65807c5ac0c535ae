package decide_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// newUncheckedDecider accepts every command.
func newUncheckedDecider[Result any](result Result) decide.Decider[string, Result] {
	eventCount := newWeightedCount(1)
	return decide.Decider[string, Result]{
		Name:   "unchecked",
		Query:  func(string) []decide.Item { return []decide.Item{eventCount.Select("item")} },
		Decide: func(string, []decide.State) ([]dcb.Event, Result, error) { return newEvents("", nil), result, nil },
	}
}

func TestSlowPathIsCountedAndLoggedOnce(t *testing.T) {
	type private struct{ fee int }
	var log bytes.Buffer
	handle, err := decide.Register(tagstoretest.Start(t).Client, newUncheckedDecider(private{1}), decide.Options{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	require.NoError(t, err)
	for range 3 {
		_, err := handle.Decide(t.Context(), "")
		require.NoError(t, err)
	}
	handle.Close()
	require.Equal(t, decide.Stats{UnencodedResultCount: 3}, handle.Stats())
	require.Equal(t, 1, strings.Count(log.String(), "decide_test.private"))
}

func TestLimitStopsAWrongRule(t *testing.T) {
	c, decider := tagstoretest.Start(t).Client, newUncheckedDecider(true)
	decider.Limits = func(string) []dcb.Limit {
		return []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"item"}}, MaxCount: new(uint64(2))}}
	}
	handle, err := decide.Register(c, decider, decide.Options{})
	require.NoError(t, err)
	defer handle.Close()
	for _, step := range []struct {
		key          string
		expectedCode dcb.Code
	}{{"a", ""}, {"", ""}, {"", dcb.CodeLimitExceeded}, {"b", dcb.CodeLimitExceeded}, {"a", ""}} {
		outcome, err := handle.DecideWithKey(t.Context(), step.key, "")
		require.Equal(t, step.expectedCode, dcb.GetCode(err), err)
		require.Equal(t, err == nil, outcome.Committed)
	}
	head, err := c.Head(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, head)
}
