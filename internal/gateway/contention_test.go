package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/protocol"
)

func TestContendedItemGetsARetryDelayAndAQuarterOfTheQuota(t *testing.T) {
	h := newHarness(t)
	refused := h.submitAppend(newConditionalRequest("hot", 900))
	h.acknowledgePrepares("a", "b")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: 950})
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(refused.err))
	require.Positive(t, dcb.ConvertError(refused.err).RetryAfter)

	submitLargeAppend := func(tag string) error {
		request := newConditionalRequest(tag, 950)
		request.Events[0].Data = make([]byte, dcb.MaxEventDataBytes)
		return h.submitAppend(request).err
	}
	require.NoError(t, submitLargeAppend("hot"))
	appendWeight := h.gateway.appendQuota.used.Load()
	var err error
	for err == nil {
		err = submitLargeAppend("hot")
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(err))
	require.InDelta(t, quotaBytes/4, h.gateway.appendQuota.used.Load(), float64(appendWeight))
	require.NoError(t, submitLargeAppend("other"))
}
