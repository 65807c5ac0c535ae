package client_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// subscribeUntilCaughtUp returns the positions of the events, and the last cursor.
func subscribeUntilCaughtUp(t *testing.T, store *client.Client, request dcb.SubscribeRequest) (positions []uint64, cursor string, err error) {
	for update, err := range store.Subscribe(t.Context(), request) {
		for _, event := range update.Events {
			positions = append(positions, event.Position)
		}
		if err != nil || update.CaughtUp {
			return positions, update.Cursor, err
		}
	}
	return nil, "", t.Context().Err()
}

func TestCursorIsRefusedIfAChangedQueryWouldSkipAnEvent(t *testing.T) {
	store := tagstoretest.Start(t).Client
	appendEvents := func(events ...dcb.Event) {
		_, err := store.Append(t.Context(), dcb.AppendRequest{Events: events})
		require.NoError(t, err)
	}
	selectItem := func(types string, tags ...string) dcb.Query {
		return dcb.Query{Items: []dcb.QueryItem{{Types: strings.Fields(types), Tags: tags}}}
	}
	show, manyTypes := []string{"show", "seat"}, "Sold"
	for index := range 40 {
		manyTypes += fmt.Sprint(" Unused", index)
	}
	appendEvents(dcb.Event{Type: "Refunded", Tags: show}, dcb.Event{Type: "Sold"}, dcb.Event{Type: "Sold", Tags: show})
	cases := []struct {
		previous, next dcb.Query
		// skippedPosition is 0 if the cursor must be accepted.
		skippedPosition int
		cursor          string
	}{
		{previous: selectItem("Sold", "show"), next: selectItem("Sold Refunded", "show"), skippedPosition: 1},
		{previous: selectItem("Sold", "show"), next: selectItem("Sold"), skippedPosition: 2},
		{previous: selectItem("Sold", "show"), next: selectItem("", "show"), skippedPosition: 1},
		{previous: selectItem("Sold", "show"), skippedPosition: 1},
		{previous: selectItem(manyTypes), next: selectItem(manyTypes + " Refunded"), skippedPosition: 1},
		{previous: selectItem(manyTypes), next: selectItem(manyTypes)},
		{previous: selectItem("Sold", "show"), next: selectItem("Later Sold", "show")},
		{previous: selectItem("Sold Refunded", "show", "seat"), next: selectItem("Sold", "seat", "show")},
		{previous: selectItem("", "show"), next: selectItem("Sold", "show", "seat")},
		{next: selectItem("Sold")},
	}
	for index := range cases {
		var err error
		_, cases[index].cursor, err = subscribeUntilCaughtUp(t, store, dcb.SubscribeRequest{Query: cases[index].previous})
		require.NoError(t, err)
	}
	appendEvents(dcb.Event{Type: "Sold", Tags: show}, dcb.Event{Type: "Later"})
	for index, test := range cases {
		if test.skippedPosition != 0 {
			_, _, err := subscribeUntilCaughtUp(t, store, dcb.SubscribeRequest{Query: test.next, Cursor: test.cursor})
			require.ErrorContains(t, err, fmt.Sprintf("may have skipped the event at position %d,", test.skippedPosition), index)
			require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err))
			test.cursor = regexp.MustCompile(`~[\w-]+`).ReplaceAllString(test.cursor, "")
		}
		positions, _, err := subscribeUntilCaughtUp(t, store, dcb.SubscribeRequest{Query: test.next, Cursor: test.cursor})
		require.NoError(t, err, index)
		require.EqualValues(t, 4, positions[0], index)
	}
}

func TestResizedGroupChecksItsChangedQuery(t *testing.T) {
	store, tags := tagstoretest.Start(t).Client, []string{"show:1"}
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Refunded", Tags: tags}, {Type: "Sold", Tags: tags}}})
	require.NoError(t, err)
	runMembers := func(memberCount uint32, cursor string, types ...string) (joined string, refusalCount int) {
		var cursors []string
		for index := range memberCount {
			group := &dcb.Group{TagPrefix: "show:", MemberCount: memberCount, MemberIndex: index}
			_, reached, err := subscribeUntilCaughtUp(t, store, dcb.SubscribeRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Types: types}}}, Group: group, Cursor: cursor})
			if cursors = append(cursors, reached); err != nil {
				require.ErrorContains(t, err, "may have skipped the event at position 1")
				refusalCount++
			}
		}
		return strings.Join(cursors, ","), refusalCount
	}
	joined, _ := runMembers(2, "", "Sold")
	joined, refusalCount := runMembers(3, joined, "Sold", "Later")
	require.Zero(t, refusalCount)
	_, refusalCount = runMembers(4, joined, "Sold", "Refunded")
	require.Equal(t, 1, refusalCount, "only the refund's member has skipped it")
}
