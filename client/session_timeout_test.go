package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// measureSession sends the queued calls, and returns the time until the session fails. receive runs before each tick.
func (m *sessionModel) measureSession(receive func(*completions)) time.Duration {
	startTime := time.Now()
	m.updateCalls(func(completed *completions) { m.takeBatch(m.session, completed) })
	for m.session.ctx.Err() == nil {
		time.Sleep(tickInterval)
		m.updateCalls(func(completed *completions) {
			receive(completed)
			m.checkSession(m.session, time.Now(), completed)
		})
	}
	return time.Since(startTime)
}

func TestResponseTimeoutExcludesTransfers(t *testing.T) {
	for name, test := range map[string]struct {
		hasHeartbeats bool
		requestBytes  int
		expected      time.Duration
	}{
		"heartbeats":          {true, 100, responseTimeout},
		"large request":       {true, 640_000, responseTimeout + 10*time.Second},
		"incomplete response": {false, 100, time.Duration(maxTransferTicks) * tickInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := newSessionModel(t)
			m.submitCheck(t.Context(), func(error) {}).encoded = make([]byte, test.requestBytes)
			require.InEpsilon(t, test.expected, m.measureSession(func(completed *completions) {
				if m.session.channel.readCount.Add(1); test.hasHeartbeats {
					m.handleResponse(m.session, new(tagstorev1.PipelineResponse), completed)
				}
			}), 0.01, name)
		})
	}
}

func TestCallThatSilencesItsGatewayGetsMoreTimeAtEachResend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newSessionModel(t)
		m.submitCheck(t.Context(), func(error) {})
		for doublingCount := range 3 {
			require.Equal(t, maxSilentTicks*tickInterval<<doublingCount, m.measureSession(func(*completions) {}))
			m.updateCalls(func(completed *completions) { m.removeSession(m.session, completed) })
			time.Sleep(time.Second)
			m.updateCalls(func(*completions) { m.replaceSession() })
		}
	})
}
