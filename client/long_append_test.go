package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// longCheckLane refuses each pipelined append for its long checks.
type longCheckLane struct{ backend.Backend }

func (l longCheckLane) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		if call.IsPipelined {
			call.Done(dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeUnavailable, Message: resend.LongChecksMessage})
		} else {
			go l.Backend.SubmitAppends([]backend.AppendCall{call})
		}
	}
}

func TestAppendWithLongChecksIsResentAsAUnaryCall(t *testing.T) {
	var store apitest.Store
	c := apitest.Connect(t, client.Config{}, apitest.StartServer(t, longCheckLane{store.NewLane()}, api.Config{}).GRPCAddress)
	request := dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold"}}, Condition: &dcb.AppendCondition{}}
	result, err := c.Append(t.Context(), request)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.LastPosition)
	_, err = c.Append(t.Context(), request)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))
}

// barePositionLane reports the BarePosition of each append.
type barePositionLane struct {
	backend.Backend
	barePositions chan uint64
}

func (l barePositionLane) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		l.barePositions <- call.BarePosition
	}
	l.Backend.SubmitAppends(calls)
}

// A restore may end during the first send, and only BarePosition then refuses a position of the lost history.
func TestUnaryAppendKeepsTheHistoryOfItsPosition(t *testing.T) {
	for clusterID, expected := range map[string]uint64{"": 5, "00000000000000a1": 0} {
		lane := barePositionLane{new(apitest.Store).NewLane(), make(chan uint64, 1)}
		server := apitest.StartServer(t, longCheckLane{lane}, api.Config{GetStatus: func() dcb.Status { return dcb.Status{ClusterID: "00000000000000a1"} }})
		request := apitest.NewAppend(1)
		request.Condition = &dcb.AppendCondition{After: 5}
		_, err := apitest.Connect(t, client.Config{ClusterID: clusterID}, server.GRPCAddress).Append(t.Context(), *request)
		require.NoError(t, err)
		require.Equal(t, expected, <-lane.barePositions)
	}
}

func TestInterruptedUnaryAppendHasAnUnknownOutcome(t *testing.T) {
	for name, interrupt := range map[string]func(*apitest.Server, context.CancelFunc){
		"cancellation": func(_ *apitest.Server, cancel context.CancelFunc) { cancel() },
		"crash":        func(server *apitest.Server, _ context.CancelFunc) { server.GRPCServer().Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var server atomic.Pointer[apitest.Server]
			lane := new(apitest.Store).NewLane()
			lane.Append = func(*dcb.AppendRequest) (dcb.AppendResult, error) {
				interrupt(server.Load(), cancel)
				<-t.Context().Done()
				return dcb.AppendResult{}, nil
			}
			server.Store(apitest.StartServer(t, longCheckLane{lane}, api.Config{}))
			_, err := apitest.Connect(t, client.Config{RetryTimeout: 3 * time.Second}, server.Load().GRPCAddress).Append(ctx, *newKeyedAppend())
			require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err))
		})
	}
}

// delayedLane submits appends after delay.
type delayedLane struct {
	backend.Backend
	delay time.Duration
}

func (l delayedLane) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		time.AfterFunc(l.delay, func() { l.Backend.SubmitAppends([]backend.AppendCall{call}) })
	}
}

func TestNoUnaryAppendIsSentAfterRetryTimeout(t *testing.T) {
	const retryTimeout = 200 * time.Millisecond
	var store apitest.Store
	server := apitest.StartServer(t, delayedLane{longCheckLane{store.NewLane()}, retryTimeout}, api.Config{})
	_, err := apitest.Connect(t, client.Config{RetryTimeout: retryTimeout}, server.GRPCAddress).Append(t.Context(), *apitest.NewAppend(1))
	require.Error(t, err)
	require.Empty(t, store.GetEvents())
}
