package projection_test

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// A member of the sixth release refuses a pause as invalid data. See journal/bug-group-never-takes-over.md.
func TestKnownBugPauseFollowsAConcurrentSplitOfAnEarlierRelease(t *testing.T) {
	var store apitest.Store
	definition := newCopier(1, acceptEvent)
	definition.Group = listMembers("show:", 1)[0]
	tags := []string{"tagstore.projection:" + definition.Name}
	newCheckpointWriter := func(data string) func() {
		return sync.OnceFunc(func() {
			_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: projection.CheckpointType, Tags: tags, Data: []byte(data)}}})
			assert.NoError(t, err)
		})
	}
	commitUngroupedCheckpoint := newCheckpointWriter(`{"position":1}`)
	commitReleasedSplit := newCheckpointWriter(`{"split":{"tagPrefix":"show:","memberCount":1,"after":1}}`)
	lane := store.NewLane()
	lane.Append = func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
		if data := request.Events[len(request.Events)-1].Data; bytes.Contains(data, []byte(`"split"`)) {
			commitUngroupedCheckpoint()
		} else if bytes.Contains(data, []byte(`"isPause"`)) {
			commitReleasedSplit()
		}
		return store.Append(request)
	}
	member := apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
	_, err := member.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Unrelated"}}})
	require.NoError(t, err)
	position := appendInputs(t, member, 1)
	startInstance(t, member, definition)
	require.Eventually(t, func() bool {
		actual, err := projection.GetMemberCheckpoint(t.Context(), member, definition.Name, definition.Group)
		return err == nil && actual >= position
	}, time.Minute, time.Millisecond)

	page, checkError := member.Read(t.Context(), dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: tags}}}, Backwards: true, Limit: 1})
	if checkError == nil && bytes.Contains(page.Events[0].Data, []byte(`"isPause"`)) {
		checkError = errors.New("the projection's last checkpoint is a pause")
	}
	knownbug.Expect(t, "last checkpoint is a pause", checkError)
}
