package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestCommandsWithoutAQuorumLeaveHalfOfAWorkersPermits(t *testing.T) {
	const workerPermitCount = 2048
	h := newHarness(t)
	h.config.HasRemoteHost = true
	h.loadShow()
	h.submitSale(unlimited, "show")
	h.failAppend(takeRequest[*Append](h), dcb.CodeUnavailable)
	for range workerPermitCount {
		h.submitSale(unlimited, "show")
		for _, lookup := range takeRequests[*Lookup](h) {
			lookup.Err = &dcb.Error{Code: dcb.CodeUnavailable}
			h.completeRequest(lookup)
		}
	}
	require.GreaterOrEqual(t, len(h.answered), workerPermitCount/2)
	for _, command := range h.answered {
		require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(command.Answer.Err))
	}
}
