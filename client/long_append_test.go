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
	"github.com/wildgate/tagstore/internal/runtime/resend"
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
