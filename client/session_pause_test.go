package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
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

// timedStream reports the time of each message.
type timedStream struct {
	tagstorev1.EventStore_PipelineClient
	sendTimes chan time.Time
}

func (s timedStream) SendMsg(any) error {
	s.sendTimes <- time.Now()
	return nil
}

func TestFullBatchEndsThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream := timedStream{sendTimes: make(chan time.Time, 1)}
		s := &session{
			ctx: ctx, stream: stream, pending: pendingTable{}, window: appendWindow{inFlightCount: minBusyCallCount, latency: time.Second},
			sendSignal: make(chan struct{}, 1), fullSignal: make(chan struct{}, 1),
		}
		c := &Client{ctx: ctx, current: s}
		go c.sendCalls(s)
		measureSendDelay := func(callCount int) time.Duration {
			start := time.Now()
			c.updateCalls(func(*completions) {
				for range callCount {
					c.enqueueCall(&call{ctx: ctx, id: c.lastCallID.Add(1), encoded: []byte{0}, deadline: start.Add(time.Minute)})
				}
			})
			defer synctest.Wait()
			return (<-stream.sendTimes).Sub(start)
		}
		require.Zero(t, measureSendDelay(fullBatchCalls))
		require.Equal(t, maxBusyPause, measureSendDelay(fullBatchCalls-1))
		require.Zero(t, measureSendDelay(fullBatchCalls))
		cancel()
		time.Sleep(maxBusyPause)
	})
}
