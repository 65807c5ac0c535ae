package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/tagstoretest"
)

// After a change of the tag prefix, each member's cursor repeats the marks of all previous members that it has not passed.
func TestJoinedCursorsOfASecondResizeAreAccepted(t *testing.T) {
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), *apitest.NewAppend(3, "show:1"))
	require.NoError(t, err)
	// The joined text exceeds a gRPC message.
	firstPrefix := strings.Repeat("a", dcb.MaxNameBytes)
	var previous []cursor.Mark
	for index := range uint32(dcb.MaxGroupMembers) {
		previous = append(previous, cursor.Mark{Position: 2, Member: &dcb.Group{TagPrefix: firstPrefix, MemberCount: dcb.MaxGroupMembers, MemberIndex: index}})
	}
	var cursors []string
	for index := range uint32(dcb.MaxGroupMembers) {
		own := cursor.Mark{Position: 1, Member: &dcb.Group{TagPrefix: "show:", MemberCount: dcb.MaxGroupMembers, MemberIndex: index}}
		cursors = append(cursors, cursor.Cursor{ClusterID: store.ClusterID(), Marks: append([]cursor.Mark{own}, previous...)}.String())
	}
	joined := strings.Join(cursors, ",")
	parsed, err := cursor.Parse(joined)
	require.NoError(t, err, "a program without a client library sends the text as it is")
	require.Len(t, parsed.Marks, 2*dcb.MaxGroupMembers)
	for update, err := range store.Subscribe(t.Context(), dcb.SubscribeRequest{Cursor: joined}) {
		require.NoError(t, err)
		require.Len(t, update.Events, 1)
		require.EqualValues(t, 3, update.Events[0].Position)
		break
	}
}
