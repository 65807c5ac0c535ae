package peerhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutFollowsMeanAndDeviation(t *testing.T) {
	var steady, varying Latency
	for i := range 200 {
		steady.RecordLatency(10 * time.Millisecond)
		varying.RecordLatency(time.Duration(5+i%2*10) * time.Millisecond)
	}
	require.InEpsilon(t, 10*time.Millisecond, steady.GetTimeout(0, time.Second), 0.01)
	require.InEpsilon(t, 31*time.Millisecond, varying.GetTimeout(0, time.Second), 0.05)
	require.Equal(t, time.Second, varying.GetTimeout(time.Second, time.Minute))
	require.Equal(t, time.Millisecond, varying.GetTimeout(0, time.Millisecond))
}

func TestBackoffDoublesWithoutOverflow(t *testing.T) {
	var backoff Backoff
	for i := range 100 {
		require.Equal(t, min(3*time.Second<<min(i, 10), time.Minute), backoff.IncreaseDelay(3*time.Second, time.Minute))
	}
}

func TestAvoidanceGrowsOnlyWithRepeatedFailures(t *testing.T) {
	var health Health
	for _, step := range []struct{ now, expectedEnd time.Duration }{{0, 10}, {1, 11}, {12, 32}, {33, 68}, {200, 210}} {
		health.RecordFailure(step.now, 10, 35)
		require.True(t, health.IsAvoided(step.expectedEnd-1), step)
		require.False(t, health.IsAvoided(step.expectedEnd), step)
	}
}

func TestRetriesAreAShareOfRequestsAfterABurst(t *testing.T) {
	var budget RetryBudget
	countRetries := func() (retryCount int) {
		for budget.AdmitRetry() {
			retryCount++
		}
		return retryCount
	}
	budget.RecordRequests(1000)
	require.Equal(t, maxRetryBurst, countRetries())
	budget.RecordRequests(3 * requestsPerRetry)
	require.Equal(t, 3, countRetries())
}
