package client_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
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
	for index := range 128 {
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

func selectTypes(types ...string) dcb.Query { return dcb.Query{Items: []dcb.QueryItem{{Types: types}}} }

func TestCursorIsAcceptedIfAChangedQuerySkipsNoEvent(t *testing.T) {
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Refunded"}, {Type: "Sold", Tags: []string{"a", "b", "c"}}}})
	require.NoError(t, err)
	sold, manyTypes := selectTypes("Sold"), []string{"Sold"}
	for index := range 126 {
		manyTypes = append(manyTypes, fmt.Sprint("Unused", index))
	}
	for name, test := range map[string]struct {
		first dcb.SubscribeRequest
		next  dcb.Query
	}{
		"DeliveredByAnotherItem": {dcb.SubscribeRequest{Query: sold}, dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Sold"}}, {Tags: []string{"a"}}}}},
		"FurtherTag":             {dcb.SubscribeRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"a", "b"}}}}}, dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"a", "b", "c"}}}}},
		"ManyTypes":              {dcb.SubscribeRequest{Query: selectTypes(manyTypes...)}, selectTypes(append(manyTypes, "Later")...)},
		"StartedFromNow":         {dcb.SubscribeRequest{Query: sold, FromNow: true}, selectTypes("Sold", "Refunded")},
		"StartedAtAPosition":     {dcb.SubscribeRequest{Query: sold, Cursor: store.NewCursor(1)}, dcb.Query{}},
	} {
		_, cursor, err := subscribeUntilCaughtUp(t, store, test.first)
		require.NoError(t, err, name)
		_, cursor, err = subscribeUntilCaughtUp(t, store, dcb.SubscribeRequest{Query: test.first.Query, Cursor: cursor})
		require.NoError(t, err, name)
		_, _, err = subscribeUntilCaughtUp(t, store, dcb.SubscribeRequest{Query: test.next, Cursor: cursor})
		assert.NoError(t, err, name)
	}
}

func TestResizedMemberKeepsTheSignaturesOfOtherMarks(t *testing.T) {
	store := tagstoretest.Start(t).Client
	// The slot of the tag, modulo 6, selects its member among 2 and among 3.
	findTags := func(remainder uint8) []string {
		for number := 0; ; number++ {
			if tag := fmt.Sprint("show:", number); dcb.HashGroupTag(tag)%6 == remainder {
				return []string{tag}
			}
		}
	}
	newRequest := func(memberCount, index uint32, cursor string, types ...string) dcb.SubscribeRequest {
		return dcb.SubscribeRequest{Query: selectTypes(types...), Cursor: cursor, Group: &dcb.Group{TagPrefix: "show:", MemberCount: memberCount, MemberIndex: index}}
	}
	_, behind, err := subscribeUntilCaughtUp(t, store, newRequest(2, 0, "", "Sold"))
	require.NoError(t, err)
	_, err = store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: findTags(0)}, {Type: "Refunded", Tags: findTags(1)}}})
	require.NoError(t, err)
	_, ahead, err := subscribeUntilCaughtUp(t, store, newRequest(2, 1, "", "Sold"))
	require.NoError(t, err)
	// An event stream has a cursor at each event, here before the mark of the member that was ahead.
	parsed, err := cursor.Parse(behind + "," + ahead)
	require.NoError(t, err)
	wider := newRequest(3, 0, behind+","+ahead, "Sold", "Refunded")
	_, reached, err := subscribeUntilCaughtUp(t, store, wider)
	require.NoError(t, err)
	own, err := cursor.Parse(reached)
	require.NoError(t, err)
	start, err := cursor.Resume(parsed.Marks, wider.Group)
	require.NoError(t, err)
	start.Query = own.Marks[0].Query

	_, _, err = subscribeUntilCaughtUp(t, store, newRequest(3, 1, behind+","+start.FormatCursor(1, store.ClusterID()), "Sold", "Refunded"))
	require.ErrorContains(t, err, "may have skipped the event at position 2")
}

// expectNeedlessRefusal subscribes with each of typeLists in turn, in a store with one Sold event. The first list delivers it.
func expectNeedlessRefusal(t *testing.T, typeLists ...[]string) {
	store, stored := tagstoretest.Start(t).Client, ""
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold"}}})
	for _, types := range typeLists {
		require.NoError(t, err)
		_, stored, err = subscribeUntilCaughtUp(t, store, dcb.SubscribeRequest{Query: selectTypes(types...), Cursor: stored})
	}
	knownbug.Expect(t, "may have skipped the event at position 1,", err)
}

func TestKnownBugCursorOfALargeQueryIsRefusedAfterAnyChange(t *testing.T) {
	types := []string{"Sold"}
	for index := range 128 {
		types = append(types, fmt.Sprint("Unused", index))
	}
	expectNeedlessRefusal(t, types, append(types, "Later"))
}

func TestKnownBugCursorIsRefusedAfterATypeIsRemovedAndAddedAgain(t *testing.T) {
	expectNeedlessRefusal(t, []string{"Sold", "Other"}, []string{"Other"}, []string{"Sold", "Other"})
}
