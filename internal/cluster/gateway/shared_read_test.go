package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func newStoredEvent(t *testing.T, position uint64, tag string) protocol.StoredEvent {
	reader, err := protocol.EncodeRecord("key", newRequest("", tag).Events).Open()
	require.NoError(t, err)
	event, _, err := reader.ReadEvent()
	require.NoError(t, err)
	return protocol.StoredEvent{Position: position, Event: event}
}

func TestOnlyIdenticalReadsShareALookup(t *testing.T) {
	for name, change := range map[string]func(*dcb.ReadRequest){
		"identical": nil,
		"head":      func(r *dcb.ReadRequest) { r.Head-- },
		"after":     func(r *dcb.ReadRequest) { r.After = 1 },
		"itemAfter": func(r *dcb.ReadRequest) { r.ItemAfter = []uint64{runningReadSlotCount} },
		"before":    func(r *dcb.ReadRequest) { r.Before = 600 },
		"backwards": func(r *dcb.ReadRequest) { r.Backwards = true },
		"limit":     func(r *dcb.ReadRequest) { r.Limit = 5 },
		"group":     func(r *dcb.ReadRequest) { r.Group = &dcb.Group{TagPrefix: "x", MemberCount: 2} },
		"types":     func(r *dcb.ReadRequest) { r.Query.Items = []dcb.QueryItem{{Types: []string{"T"}, Tags: []string{"x"}}} },
	} {
		h := newHarness(t)
		request, expectedLookupCount := dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"x"}}}}, Head: initialHead}, 1
		first := h.submitRead(request)
		if change != nil {
			change(&request)
			expectedLookupCount++
		}
		second := h.submitRead(request)
		require.Equal(t, expectedLookupCount, h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
			return protocol.LookupResult{Covered: lookup.Through, Events: []protocol.StoredEvent{newStoredEvent(t, 500, "x")}}
		}), name)
		require.Equal(t, first.result.Events, second.result.Events, name)
		require.NotSame(t, &first.result.Events[0], &second.result.Events[0], name)
		require.Zero(t, h.gateway.operationCount, name)
		require.Zero(t, h.gateway.runningReads, name)
	}
}
