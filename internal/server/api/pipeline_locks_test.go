package api_test

import (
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

// lockLane records the lock calls that reach it.
type lockLane struct {
	*apitest.Lane
	calls chan backend.LockCall
}

func (l lockLane) SubmitLocks(calls []backend.LockCall) {
	for _, call := range calls {
		l.calls <- call
	}
	l.Lane.SubmitLocks(calls)
}

func TestLocksRequireReadAndAppendAndEndWithTheirStream(t *testing.T) {
	tokens := []api.Token{
		{Name: "reader", Secret: "reader", Rights: api.RightRead},
		{Name: "writer", Secret: "writer", Rights: api.RightAppend},
		{Name: "shop", Secret: "shop", Rights: api.RightRead | api.RightAppend},
		{Name: "admin", Secret: "admin", Rights: api.RightAdmin},
	}
	lane := lockLane{new(apitest.Store).NewLane(), make(chan backend.LockCall, 16)}
	server := apitest.StartServer(t, lane, api.Config{Tokens: tokens})
	callers := map[backend.Caller]bool{}
	for index, token := range tokens {
		c, errs := apitest.Connect(t, client.Config{Token: token.Secret}, server.GRPCAddress), make(chan error, 1)
		c.AcquireLockAsync(t.Context(), &dcb.LockRequest{ChainID: 1, Name: dcb.LockName{Tag: "show"}}, func(_ dcb.LockGrant, err error) { errs <- err })
		if index < 2 {
			require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(<-errs))
			continue
		}
		require.NoError(t, <-errs)
		holder := (<-lane.calls).Client
		callers[holder.Caller] = true
		require.NoError(t, c.Close())
		require.Equal(t, backend.LockCall{Client: holder}, <-lane.calls)
	}
	require.Len(t, callers, 2)
}

// queuingLane grants no lock, and reports the releases that reach it.
type queuingLane struct {
	*apitest.Lane
	releases chan *dcb.LockRelease
}

func (l queuingLane) SubmitLocks(calls []backend.LockCall) {
	for _, call := range calls {
		if call.Release != nil {
			l.releases <- call.Release
		}
	}
}

func TestReleaseIsReadBehindMoreLockRequestsThanMemoryAllows(t *testing.T) {
	lane := queuingLane{new(apitest.Store).NewLane(), make(chan *dcb.LockRelease, 1)}
	c := apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{Memory: memory.NewPlan(64<<20, memory.Roles{})}).GRPCAddress)
	const requestCount = 5000
	name, errs := dcb.LockName{Tag: "show"}, make(chan error, requestCount)
	for chainID := range uint64(requestCount) {
		c.AcquireLockAsync(t.Context(), &dcb.LockRequest{ChainID: chainID + 1, Name: name}, func(_ dcb.LockGrant, err error) { errs <- err })
	}
	c.ReleaseLock(&dcb.LockRelease{ChainID: 1, Name: name})
	select {
	case <-lane.releases:
	case <-time.After(10 * time.Second):
		require.FailNow(t, "the stream paused before the release")
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(<-errs))
}
