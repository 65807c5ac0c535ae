package lane

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// answerIntactKey answers the requests with which the lane learns that no tombstone follows the append at position.
func (h *harness) answerIntactKey(position uint64) {
	h.answerHeads(position)
	for _, sent := range machinetest.TakeMessages[*protocol.EventRequest](h.env) {
		h.deliverMessage(sent.To.Node, &protocol.EventReply{ID: sent.Message.ID, KeyPosition: position, NextEventBytes: protocol.KeyFollowsAllTombstones})
	}
}

func TestOnlyARetryOfAnErasedAppendCommitsAPurge(t *testing.T) {
	const keyCount = 12
	c := startCluster(t, 1, 5, Config{})
	gateway := c.gateways[0].backend
	newAppend := func(index int) *dcb.AppendRequest {
		return &dcb.AppendRequest{IdempotencyKey: fmt.Sprint(index), Events: []dcb.Event{{Type: "Personal", Tags: []string{fmt.Sprint("tag:", index)}, Data: []byte("name")}}}
	}
	var all []*dcb.AppendRequest
	for index := range keyCount {
		all = append(all, newAppend(index))
		runCall(c, gateway.SubmitAppends, newAppend(index))
	}
	lookupCount := 0
	c.filterPacket = func(sent *packet) bool {
		if reply, isReply := sent.message.(*protocol.EventReply); isReply && reply.KeyPosition != 0 {
			lookupCount++
		}
		return true
	}
	// resend reports whether the answers follow a purge.
	resend := func(expected dcb.Code, requests ...*dcb.AppendRequest) bool {
		heads := &c.gateways[0].lane.reader.heads
		previous := heads.purgeVersion
		var retries []*outcome[dcb.AppendResult]
		for _, request := range requests {
			retries = append(retries, startCall(c, gateway.SubmitAppends, backend.AppendCall{Request: request}))
		}
		for _, retry := range retries {
			result, err := retry.awaitAnswer(c)
			require.Equal(t, expected, dcb.GetCode(err))
			require.Equal(t, err == nil, result.Duplicate)
		}
		return heads.purgeVersion != previous
	}
	require.False(t, resend("", all...))
	require.Less(t, lookupCount, keyCount/2, "duplicates that follow all tombstones share a lookup")

	// The tombstone commits through another gateway, so this lane's known head precedes it.
	runCall(c, c.gateways[1].backend.SubmitAppends, &dcb.AppendRequest{Events: []dcb.Event{dcb.NewTombstone(&c.readLog()[1])}})
	require.True(t, resend("", all...))
	require.False(t, resend("", newAppend(0), newAppend(2)))
	withMetadata, withOtherData := newAppend(1), newAppend(1)
	withMetadata.Events[0].Metadata, withOtherData.Events[0].Data = map[string]string{"trace": "2"}, []byte("Name")
	require.True(t, resend("", withMetadata))
	require.True(t, resend(dcb.CodeIdempotencyKeyReused, withOtherData))
}

// The API passes these errors to a scoped token, for which the append may be hidden.
func TestFailedLookupOfAKeyNamesNoPosition(t *testing.T) {
	const position = 777
	withoutReceipt := func(request *protocol.EventRequest) *protocol.EventReply {
		if request.Key == nil {
			return new(protocol.EventReply)
		}
		return &protocol.EventReply{KeyPosition: position}
	}
	for name, buildReply := range map[string]func(*protocol.EventRequest) *protocol.EventReply{
		"missing key":    func(*protocol.EventRequest) *protocol.EventReply { return new(protocol.EventReply) },
		"missing events": withoutReceipt,
		"invalid header": func(*protocol.EventRequest) *protocol.EventReply {
			return &protocol.EventReply{KeyPosition: position, Events: []protocol.EventLocation{{Position: position}}}
		},
	} {
		h := newHarness(t)
		result := h.submitAppend(h.newRequestOn(0))
		h.acknowledgePrepares("a", "b", "c")
		h.answerChecks(initialHead)
		h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Code: protocol.VerdictKeyReused, Position: position})
		h.answerHeads(initialHead)
		for range 2 {
			for _, sent := range machinetest.TakeMessages[*protocol.EventRequest](h.env) {
				reply := buildReply(sent.Message)
				reply.ID = sent.Message.ID
				h.deliverMessage(sent.To.Node, reply)
			}
		}
		require.ErrorContains(t, result.err, "append", name)
		require.NotContains(t, result.err.Error(), fmt.Sprint(position), name)
	}
}
