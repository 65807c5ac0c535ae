package decide_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestStatusCountsAFailedQuery(t *testing.T) {
	t.Parallel()
	c := tagstoretest.Start(t).Client
	handle, err := decide.Register(c, decide.Decider[string, bool]{
		Name:   "sell",
		Query:  func(string) []decide.Item { panic("the show is unknown") },
		Decide: func(string, []decide.State) ([]dcb.Event, bool, error) { return nil, false, nil },
	}, decide.Options{})
	require.NoError(t, err)
	defer handle.Close()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := handle.Decide(t.Context(), "")
		require.Error(collector, err)
		status, err := c.Status(t.Context())
		require.NoError(collector, err)
		require.Len(collector, status.Deciders, 1)
		require.Positive(collector, status.Deciders[0].FailedPerSecond)
	}, testTimeout, 100*time.Millisecond)
}
