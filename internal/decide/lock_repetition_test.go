package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestExpiredLockRequestIsRepeatedWithoutARelease(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
	expireRequest := func() {
		request := takeRequest[*Acquisition](h)
		h.time += dcb.LockRequestTimeout
		h.flushAll()
		request.Err = &dcb.Error{Code: dcb.CodeUnavailable}
		h.completeRequest(request)
	}
	for range maxLockRepetitionCount {
		expireRequest()
		require.Len(t, h.requests, 1)
	}
	expireRequest()
	takeRequest[*Release](h)
}

func TestLongChainThatWaitsForItsLockReadsAndRefusesNewCommands(t *testing.T) {
	h := newHarness(t)
	h.assumeOverload()
	h.config.StateCodec = nil
	h.loadShow()
	h.submitSale(unlimited, "show")
	h.failAppend(takeRequest[*Append](h), dcb.CodeConflict)
	takeRequest[*Acquisition](h)
	h.time += maxQueueDelay
	for range minWindowSize {
		require.NoError(t, h.submitSale(unlimited, "show").Answer.Err)
	}
	h.time += maintenanceInterval
	require.Equal(t, ErrOverloaded, h.submitSale(unlimited, "show").Answer.Err)
	takeRequest[*Read](h)
}
