package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

type appendTimes struct{ receivedAt, submittedAt time.Time }

// timingLane records the times of each append.
type timingLane struct {
	backend.Backend
	times chan appendTimes
}

func (l timingLane) SubmitAppends(calls []backend.AppendCall) {
	now := time.Now()
	for _, call := range calls {
		l.times <- appendTimes{call.ReceivedAt, now}
	}
	l.Backend.SubmitAppends(calls)
}

func TestAppendBeginsBeforeItsWaitForCredit(t *testing.T) {
	const lineCount = 12
	lane := timingLane{new(apitest.Store).NewLane(), make(chan appendTimes, lineCount)}
	server, startTime := apitest.StartServer(t, lane, api.Config{Memory: memory.NewPlan(128<<20, memory.Roles{})}), time.Now()
	line := `{"append":{"events":[{"type":"T","data":"` + strings.Repeat("x", 1<<19) + `"}]}}` + "\n"
	require.Len(t, sendBatch(t, server.URL, strings.Repeat(line, lineCount)), lineCount)
	first := <-lane.times
	require.WithinRange(t, first.receivedAt, startTime, first.submittedAt)
	for range lineCount - 1 {
		require.Equal(t, first.receivedAt, (<-lane.times).receivedAt)
	}

	status, _ := sendRequest(t, server.URL+"/v1/append", minimalAppend)
	require.Equal(t, http.StatusOK, status)
	_, err := apitest.Connect(t, client.Config{}, server.GRPCAddress).Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "T"}}})
	require.NoError(t, err)
	for range 2 {
		times := <-lane.times
		require.WithinRange(t, times.receivedAt, startTime, times.submittedAt)
	}
}
