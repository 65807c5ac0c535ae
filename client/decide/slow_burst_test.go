package decide_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// A full batch would outlast the deadline of all its commands.
func TestFirstCommandsOfASlowBurstCommit(t *testing.T) {
	const commandCount = 1000
	eventCount := decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	handle := registerRule(t, tagstoretest.Start(t).Client, eventCount, func(int, int) ([]dcb.Event, bool) {
		time.Sleep(400 * time.Millisecond)
		return newEvents("sold", nil), true
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	callErrors := make(chan error, commandCount)
	for index := range commandCount {
		handle.DecideAsync(ctx, "", index, func(_ decide.Outcome[bool], err error) { callErrors <- err })
	}
	for range 8 {
		require.NoError(t, <-callErrors)
	}
}
