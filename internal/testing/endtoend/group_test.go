package endtoend

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

func TestGroupMembersReceiveExactlyTheirParts(t *testing.T) {
	t.Parallel()
	started := startStandalone(t, newStandaloneConfig(t))
	store := connectClient(t, client.Config{Endpoints: []string{started.Info().GRPCAddress}})
	var log []dcb.Event
	for batch := range 12 {
		events := make([]dcb.Event, 3000)
		for index := range events {
			tags := []string{formatName("row", index%2), formatName("tier", index%3), formatName("show", batch+index%50), formatName("show", index%7)}
			events[index] = dcb.Event{Type: formatName("T", index%5), Tags: tags[:1+index%4], Data: make([]byte, index%400)}
		}
		_, err := store.Append(t.Context(), dcb.AppendRequest{Events: events})
		require.NoError(t, err)
		log = append(log, events...)
	}
	queries := []dcb.Query{{}, newTagQuery("row:0", "tier:1"), {Items: []dcb.QueryItem{{Tags: []string{"row:0", "tier:1"}}, {Types: []string{"T:2"}}}}}
	for _, query := range queries {
		for index := range uint32(3) {
			checkMember(t, store, log, query, &dcb.Group{TagPrefix: "show:", MemberCount: 3, MemberIndex: index})
		}
		checkMember(t, store, log, query, &dcb.Group{TagPrefix: "missing:", MemberCount: 100, MemberIndex: 99})
	}
}

func checkMember(t *testing.T, store *client.Client, log []dcb.Event, query dcb.Query, member *dcb.Group) {
	expected := []uint64{}
	for index := range log {
		if query.Matches(&log[index]) && member.FindMember(log[index].Tags) == member.MemberIndex {
			expected = append(expected, uint64(index+1))
		}
	}
	appendPositions := func(positions []uint64, events []dcb.SequencedEvent) []uint64 {
		for _, event := range events {
			positions = append(positions, event.Position)
		}
		return positions
	}
	delivered := []uint64{}
	for update, err := range store.Subscribe(t.Context(), client.SubscribeRequest{Query: query, Group: member}) {
		require.NoError(t, err)
		if delivered = appendPositions(delivered, update.Events); update.CaughtUp {
			require.EqualValues(t, len(log), update.Position)
			break
		}
	}
	require.Equal(t, expected, delivered)

	const limit = 1000
	page, err := store.Read(t.Context(), dcb.ReadRequest{Query: query, Group: member, Backwards: true, Limit: limit})
	require.NoError(t, err)
	slices.Reverse(expected)
	require.Equal(t, expected[:min(len(expected), limit)], appendPositions([]uint64{}, page.Events))
}
