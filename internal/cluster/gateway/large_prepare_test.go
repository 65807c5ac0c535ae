package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestRefusalOfALargeRecordSparesTheSmallOnesOfItsEpoch(t *testing.T) {
	const largeDataBytes = 64 << 10
	h := newHarness(t)
	results := make([]outcome[dcb.AppendResult], 3)
	var calls []backend.AppendCall
	for index, dataBytes := range []int{1, largeDataBytes, 1} {
		request := newRequest("", "x")
		request.Events[0].Data = make([]byte, dataBytes)
		calls = append(calls, backend.AppendCall{Request: request, Done: results[index].recordResult})
	}
	h.backend.SubmitAppends(calls)
	h.gateway.Flush()
	for _, sent := range machinetest.TakeMessages[*protocol.PrepareBatch](h.env) {
		if slices.ContainsFunc(sent.Message.Records, func(prepared protocol.PreparedRecord) bool { return len(prepared.Record) > largeDataBytes }) {
			h.deliverMessage(sent.To.Node, &protocol.PrepareReply{ID: sent.Message.ID, Status: protocol.PrepareOverloaded})
		}
	}
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(results[1].err))
	require.NoError(t, results[0].err)
	require.NoError(t, results[2].err)
}
