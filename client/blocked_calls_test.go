package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// sessionModel is a client with one session, whose gateway is the test. It needs a bubble of package synctest.
type sessionModel struct {
	*Client
	t       *testing.T
	session *session
}

func newSessionModel(t *testing.T) *sessionModel {
	m := &sessionModel{t: t, Client: &Client{
		ctx: t.Context(), config: Config{RetryTimeout: 10 * time.Second}, delayed: map[*call]struct{}{}, sessions: map[*session]struct{}{},
	}}
	m.replaceSession()
	return m
}

func (m *sessionModel) replaceSession() {
	m.session = &session{connection: new(connection), channel: new(channel), pending: pendingTable{}, window: appendWindow{size: 30_000}}
	m.session.ctx, m.session.cancel = context.WithCancelCause(m.ctx)
	m.current, m.sessions[m.session] = m.session, struct{}{}
}

func (m *sessionModel) submitCheck(ctx context.Context, done func(error)) *call {
	started := &call{ctx: ctx, sends: resend.Call{IsCheck: true}, done: countCallback(func(_ dcb.CountResult, err error) { done(err) })}
	require.NoError(m.t, m.admitCall(started, &tagstorev1.PipelineCall{}))
	return started
}

// exchangeBatch sends one batch, and answers it after roundTrip with the errors of getFailure.
func (m *sessionModel) exchangeBatch(roundTrip time.Duration, getFailure func(*call) *dcb.Error) {
	var response tagstorev1.PipelineResponse
	m.updateCalls(func(completed *completions) {
		m.takeBatch(m.session, completed)
		for _, sent := range slices.SortedFunc(m.session.pending.iterateCalls, compareCallIDs) {
			result := &tagstorev1.PipelineResult{Id: sent.id, Count: new(tagstorev1.CountResponse)}
			if failure := getFailure(sent); failure != nil {
				result.Error = tagstorev1.FromError(failure)
			}
			response.Results = append(response.Results, result)
		}
	})
	time.Sleep(roundTrip)
	m.session.channel.readCount.Add(1)
	m.updateCalls(func(completed *completions) { m.handleResponse(m.session, &response, completed) })
}

func TestCallsForADownPartitionDelayNoOthers(t *testing.T) {
	for name, refusal := range map[string]*dcb.Error{
		"current gateway":  {Code: dcb.CodeUnavailable, IsPartitionDown: true},
		"released gateway": {Code: dcb.CodeUnavailable, Message: "partition 3 has no quorum: too many of its replicas are down"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runPartitionOutage(t, refusal) })
		})
	}
}

func runPartitionOutage(t *testing.T, refusal *dcb.Error) {
	const roundTrip, roundCount, blockedPerRound = 20 * time.Millisecond, 200, 100
	m := newSessionModel(t)
	go m.runTimeouts()
	var blockedCount atomic.Int64
	blockedContext, sendCount := context.WithValue(t.Context(), resend.BlockedCountKey{}, &blockedCount), 0
	for round := range roundCount {
		for range blockedPerRound {
			m.submitCheck(blockedContext, func(err error) { require.NoError(t, err) })
		}
		if round%50 == 49 {
			startTime := time.Now()
			m.submitCheck(t.Context(), func(err error) {
				require.NoError(t, err)
				require.LessOrEqual(t, time.Since(startTime), 3*roundTrip)
			})
		}
		m.exchangeBatch(roundTrip, func(sent *call) *dcb.Error {
			if sent.ctx != blockedContext {
				return nil
			}
			sendCount++
			return refusal
		})
	}
	require.InEpsilon(t, roundCount*blockedPerRound, blockedCount.Load(), 0.01)
	require.LessOrEqual(t, sendCount, roundCount*blockedPerRound+int(roundCount*roundTrip/tickInterval)*blockedResendsPerTick)
	for range 2 * resend.MaxRetryDelay / roundTrip {
		m.exchangeBatch(roundTrip, func(*call) *dcb.Error { return nil })
	}
	require.Zero(t, blockedCount.Load(), "all calls finish soon after the recovery")
}

func TestRefusalsThatBlockCallsKeepTheRateLimit(t *testing.T) {
	getRateLimit := func(failure *dcb.Error) (rateLimit int) {
		synctest.Test(t, func(t *testing.T) {
			const roundTrip, tickCount, callsPerTick = 20 * time.Millisecond, 20, minWindowSize
			m := newSessionModel(t)
			for range tickCount {
				for range callsPerTick {
					m.submitCheck(t.Context(), func(error) {})
				}
				m.exchangeBatch(roundTrip, func(*call) *dcb.Error { return failure })
				m.updateCalls(func(*completions) {
					m.session.window.recordTick()
					rateLimit = m.session.window.rateLimit
				})
			}
		})
		return rateLimit
	}
	expected := getRateLimit(nil)
	require.Greater(t, expected, 2*minWindowSize)
	require.GreaterOrEqual(t, getRateLimit(&dcb.Error{Code: dcb.CodeUnavailable, IsPartitionDown: true}), expected)
}
