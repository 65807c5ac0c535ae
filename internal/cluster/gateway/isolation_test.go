package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaneIsIsolatedOnlyWhileNoNodeAnswers(t *testing.T) {
	h := newHarnessOn(t, "gateway")
	h.submitAppend(newRequest("", "x"))
	for range 4 * isolationRoundCount {
		h.acknowledgePrepares("b", "c")
		h.advanceTime(sweepInterval)
		require.False(t, h.gateway.Status().IsIsolated, "only the leader is silent")
	}
	h.advanceTime(heartbeatInterval + leaderTimeout + isolationRoundCount*sweepInterval)
	require.True(t, h.gateway.Status().IsIsolated)
	h.acknowledgePrepares("c")
	require.False(t, h.gateway.Status().IsIsolated)
}
