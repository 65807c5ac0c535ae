package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSenderPausesOnlyAfterSmallBatchesToASlowStore(t *testing.T) {
	require.Zero(t, getSendPause(1, 2*time.Millisecond))
	require.Equal(t, 2*time.Millisecond, getSendPause(1, 16*time.Millisecond))
	require.Equal(t, maxSendPause, getSendPause(1, time.Minute))
	require.Zero(t, getSendPause(largeBatchBytes, time.Minute))
}
