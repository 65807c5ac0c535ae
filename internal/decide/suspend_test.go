package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestSuspendedExecutorLeavesNothingAtItsGateway(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show")
	inFlight := takeRequest[*Append](h)
	h.submitSale(unlimited, "show", "promo")
	h.Suspend()
	h.submitSale(unlimited, "show")
	require.Equal(t, "promo", takeRequest[*Release](h).Request.Name.Tag)
	h.grantLock(dcb.LockGrant{})
	require.False(t, h.IsIdle())
	h.commitAppend(inFlight, 11)
	require.True(t, h.IsIdle())
	takeRequests[*Release](h)
	require.Empty(t, h.requests, "the grant crossed its cancellation")

	h.Resume()
	h.flushAll()
	require.Empty(t, getCondition(takeRequest[*Append](h)).Chain.DependsOn)
	h.takeLockRequests("promo")
}

func TestSuspendedExecutorDefersItsLockRequests(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	h.submitSale(unlimited, "show", "first", "second")
	acquisitions := takeRequests[*Acquisition](h)
	require.Len(t, acquisitions, 2)
	h.Suspend()
	for _, acquisition := range acquisitions {
		h.completeRequest(acquisition)
	}
	require.Empty(t, takeRequests[*Acquisition](h))
	require.True(t, h.IsIdle())

	h.Resume()
	h.flushAll()
	require.Len(t, takeRequests[*Acquisition](h), 2)
}
