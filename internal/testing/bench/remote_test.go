package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

func TestWorkerThatTrustsPeersRunsUntilOtherMachinesStopCommitting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitDuration = 3 * time.Second
		b := Benchmark{Plan: &workload.Plan{Parameters: workload.Parameters{TrustsPeers: true}}, StartAt: time.Now()}
		b.Target.GetHead = func(context.Context) (uint64, error) { return uint64(min(time.Since(b.StartAt), commitDuration)), nil }
		sink := b.delayClosing(t.Context(), func(*record.Message) error { return nil })
		require.NoError(t, sink(&record.Message{}))
		require.Zero(t, time.Since(b.StartAt))
		require.NoError(t, sink(&record.Message{Summary: &record.Summary{}}))
		require.GreaterOrEqual(t, time.Since(b.StartAt), commitDuration+stableHeadDuration)
	})
}
