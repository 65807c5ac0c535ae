package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSenderPausesOnlyAfterSmallBatchesToASlowStore(t *testing.T) {
	require.Zero(t, getSendPause(1, minBusyCallCount-1, 2*time.Millisecond))
	require.Equal(t, 2*time.Millisecond, getSendPause(1, minBusyCallCount-1, 16*time.Millisecond))
	require.Equal(t, maxSendPause, getSendPause(1, minBusyCallCount-1, time.Minute))
	require.Zero(t, getSendPause(largeBatchBytes, 0, time.Minute))
}

func TestBusySenderPausesLonger(t *testing.T) {
	require.Zero(t, getSendPause(1, minBusyCallCount, time.Millisecond))
	require.Equal(t, 8*time.Millisecond/busyPauseDivisor, getSendPause(1, minBusyCallCount, 8*time.Millisecond))
	require.Equal(t, maxBusyPause, getSendPause(1, minBusyCallCount, time.Minute))
	require.Zero(t, getSendPause(largeBatchBytes, minBusyCallCount, time.Minute))
}
