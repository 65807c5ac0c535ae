package connlimit

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// countStreamsOfSecondToken returns how many streams a token gets after another has opened all that it can.
func countStreamsOfSecondToken(plan *memory.Plan) int {
	const streamCost = 40 << 10
	pool := credit.NewFixedPool("streams", plan.Streams)
	countStreams := func(token string) (streamCount int) {
		for account := pool.OpenAccount(&credit.Client{Token: token}); account.Charge(streamCost) == nil; {
			streamCount++
		}
		return streamCount
	}
	countStreams("first")
	return countStreams("second")
}

// See journal/bug-one-token-takes-reserved-capacity.md.
func TestKnownBugIdleConnectionsOfOneTokenLeaveOthersFewStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newPlan := func() *memory.Plan { return memory.NewPlan(2<<30, memory.Roles{HasStorage: true, HasSequencer: true}) }
		plan := newPlan()
		limiter := New(Config{MaxCount: 1 << 20, AnonymousMemory: plan.AnonymousConnections, AuthenticatedMemory: plan.Connections, UsesTLS: true})
		for range limiter.GetStatistics().MaxAuthenticatedCount {
			require.NoError(t, acceptConnection(t, limiter).Authenticate(t.Context()))
		}
		var checkError error
		if actual, baseline := countStreamsOfSecondToken(plan), countStreamsOfSecondToken(newPlan()); actual < baseline/2 {
			checkError = fmt.Errorf("the second token has too few streams: %d beside %d idle connections, and %d without them",
				actual, limiter.GetStatistics().AuthenticatedCount, baseline)
		}
		knownbug.Expect(t, "the second token has too few streams", checkError)
	})
}
