package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestResendsAndFollowUpsPrecedeABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &session{pending: pendingTable{}, window: appendWindow{size: minWindowSize}}
		c := &Client{ctx: t.Context(), config: Config{RetryTimeout: time.Minute}, current: s, delayed: map[*call]struct{}{}}
		submitCall := func(ctx context.Context) *call {
			started := &call{ctx: ctx, sends: resend.Call{IsCheck: true}}
			require.NoError(t, c.admitCall(started, &tagstorev1.PipelineCall{}))
			return started
		}
		// sendOneCall takes a batch while the window has one free slot.
		sendOneCall := func() *call {
			s.pending, s.window.inFlightCount = pendingTable{}, minWindowSize-1
			c.updateCalls(func(completed *completions) { c.takeBatch(s, completed) })
			sent := slices.Collect(s.pending.iterateCalls)
			require.Len(t, sent, 1)
			return sent[0]
		}
		failCall := func(failed *call, failure *dcb.Error) {
			c.updateCalls(func(completed *completions) {
				c.handleResult(failed, &tagstorev1.PipelineResult{Error: tagstorev1.FromError(failure)}, completed)
			})
			time.Sleep(resend.MaxRetryDelay)
		}
		var calls []*call
		for range 5 {
			calls = append(calls, submitCall(t.Context()))
		}
		overloaded, unavailable, withoutQuorum := sendOneCall(), sendOneCall(), sendOneCall()
		c.backlog.recordTick(len(c.queue), tickInterval)
		followUp := submitCall(context.WithValue(t.Context(), resend.FollowUpKey{}, true))
		c.blocked.recordTick()
		failCall(withoutQuorum, &dcb.Error{Code: dcb.CodeUnavailable, IsPartitionDown: true})
		failCall(unavailable, &dcb.Error{Code: dcb.CodeUnavailable})
		failCall(overloaded, &dcb.Error{Code: dcb.CodeOverloaded})
		for _, expected := range []*call{overloaded, unavailable, followUp, calls[3], calls[4], withoutQuorum} {
			require.Equal(t, expected.id, sendOneCall().id)
		}
	})
}
