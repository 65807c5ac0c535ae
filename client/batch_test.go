package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestSenderTakesNoCallOfARunningBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{ctx: t.Context(), config: Config{RetryTimeout: time.Minute}, current: &session{pending: pendingTable{}}}
		submitCall := func() { require.NoError(t, c.admitCall(&call{ctx: t.Context()}, &tagstorev1.PipelineCall{})) }
		sendFrame := func() (callCount int) {
			queuedCount := len(c.queue)
			c.updateCalls(func(completed *completions) { c.takeBatch(c.current, completed) })
			return queuedCount - len(c.queue)
		}
		submitCall()
		c.Batch(func() {
			submitCall()
			require.Equal(t, 1, sendFrame(), "only the call before the Batch")
			submitCall()
			require.Zero(t, sendFrame())
		})
		require.Equal(t, 2, sendFrame())

		c.Batch(func() {
			c.Batch(submitCall)
			require.Equal(t, 1, sendFrame(), "overlapping calls of Batch do not starve the sender")
			submitCall()
			time.Sleep(tickInterval)
			require.Equal(t, 1, sendFrame(), "nor does one that does not return")
		})
	})
}
