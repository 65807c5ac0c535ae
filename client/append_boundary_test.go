package client_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestUpdatesAndPagesHaveWholeAppends(t *testing.T) {
	store := tagstoretest.Start(t)
	// appendEnds has the last position of the append of each position.
	appendEnds := []uint64{0}
	for _, eventCount := range slices.Concat([]int{1, 3, 900, 900, dcb.MaxAppendEvents}, slices.Repeat([]int{3, 301}, 6)) {
		events := make([]dcb.Event, eventCount)
		for index := range events {
			events[index] = dcb.Event{Type: "Sold", Tags: []string{fmt.Sprint("seat:", index%8)}, Data: make([]byte, dcb.MaxAppendBytes/dcb.MaxAppendEvents)}
		}
		result, err := store.Client.Append(t.Context(), dcb.AppendRequest{Events: events})
		require.NoError(t, err)
		appendEnds = append(appendEnds, slices.Repeat([]uint64{result.LastPosition}, eventCount)...)
	}
	newChecker := func(t *testing.T) func([]dcb.SequencedEvent) {
		previousEnd := uint64(0)
		t.Cleanup(func() { require.NotZero(t, previousEnd) })
		return func(events []dcb.SequencedEvent) {
			for index, event := range events {
				require.Equal(t, index > 0 && !dcb.EndsAppend(events, index-1), appendEnds[event.Position] == previousEnd, "position %d", event.Position)
				previousEnd = appendEnds[event.Position]
			}
		}
	}
	for name, request := range map[string]dcb.SubscribeRequest{
		"all":   {},
		"tags":  {Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"seat:0"}}, {Tags: []string{"seat:1"}}, {Tags: []string{"seat:5"}}}}},
		"group": {Group: &dcb.Group{TagPrefix: "seat:", MemberCount: 2, MemberIndex: 0}},
	} {
		t.Run("subscription/"+name, func(t *testing.T) {
			checkEvents := newChecker(t)
			for update, err := range store.Client.Subscribe(t.Context(), request) {
				require.NoError(t, err)
				if checkEvents(update.Events); update.CaughtUp {
					break
				}
			}
		})
		t.Run("read/"+name, func(t *testing.T) {
			for _, backwards := range []bool{false, true} {
				checkEvents := newChecker(t)
				for page, err := range store.Client.ReadPages(t.Context(), dcb.ReadRequest{Query: request.Query, Group: request.Group, Backwards: backwards}) {
					require.NoError(t, err)
					checkEvents(page.Events)
				}
			}
		})
	}
	t.Run("limit", func(t *testing.T) {
		for limit, expectedCount := range map[uint64]int{1: 0, 3: 2, 4: 0} {
			page, err := store.Client.Read(t.Context(), dcb.ReadRequest{Limit: limit})
			require.NoError(t, err)
			require.Equal(t, expectedCount, page.PartialEventCount, "limit %d", limit)
		}
	})
	t.Run("server-sent events resumed inside an append", func(t *testing.T) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+store.HTTPAddress+"/v1/subscribe", nil)
		require.NoError(t, err)
		request.Header.Set("Last-Event-ID", store.Client.NewCursor(2))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		position := uint64(2)
		for lines := bufio.NewScanner(response.Body); lines.Scan() && lines.Text() != "event: caught-up"; {
			if data, found := strings.CutPrefix(lines.Text(), "data: "); found && strings.Contains(data, `"type"`) {
				var event struct {
					Position   uint64
					EndsAppend bool
				}
				require.NoError(t, json.Unmarshal([]byte(data), &event))
				position++
				require.Equal(t, position, event.Position)
				require.Equal(t, appendEnds[position] == position, event.EndsAppend, "position %d", position)
			}
		}
		require.EqualValues(t, len(appendEnds)-1, position)
	})
}
