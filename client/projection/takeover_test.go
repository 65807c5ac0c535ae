package projection_test

import (
	"bytes"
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
)

// connectToStore runs beforeSplit before each append of a split by the returned client.
func connectToStore(t *testing.T, store *apitest.Store, beforeSplit func()) *client.Client {
	lane := store.NewLane()
	lane.Append = func(request *dcb.AppendRequest) (dcb.AppendResult, error) {
		if bytes.Contains(request.Events[len(request.Events)-1].Data, []byte(`"split"`)) {
			beforeSplit()
		}
		return store.Append(request)
	}
	return apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
}

func TestGroupTakesOverFromABusyProjectionWithoutAGroup(t *testing.T) {
	var store apitest.Store
	running := connectToStore(t, &store, func() {})
	handled := make(chan struct{}, 100)
	result := make(chan error, 1)
	go func() {
		result <- projection.Run(t.Context(), running, newCopier(1, func(dcb.SequencedEvent) error {
			handled <- struct{}{}
			return nil
		}))
	}()
	// The running instance handles an event within each round trip of the member, and commits it unless it is paused.
	member := connectToStore(t, &store, func() {
		events := store.GetEvents()
		isPaused := len(events) > 0 && bytes.Contains(events[len(events)-1].Data, []byte("isPause"))
		position := appendInputs(t, running, 1)
		if <-handled; !isPaused {
			waitForCheckpoint(t, running, position)
		}
	})
	definition := newCopier(1, acceptEvent)
	definition.Group = listMembers("show:", 1)[0]
	startInstance(t, member, definition)
	select {
	case err := <-result:
		require.ErrorContains(t, err, "now runs as a group")
	case <-time.After(time.Minute):
		require.Fail(t, "the group has not taken over")
	}
	position := appendInputs(t, running, 1)
	require.Eventually(t, func() bool {
		actual, err := projection.GetMemberCheckpoint(t.Context(), running, definition.Name, definition.Group)
		return err == nil && actual >= position
	}, time.Minute, time.Millisecond)
	requireCopies(t, running, 1)
}

func TestQueryThatIsRefusedAfterItsSplitStopsNoRunningInstance(t *testing.T) {
	for _, runningGroup := range []*dcb.Group{nil, listMembers("customer:", 1)[0]} {
		var store apitest.Store
		running, definition := connectToStore(t, &store, func() {}), newCopier(1, acceptEvent)
		definition.Group = runningGroup
		startInstance(t, running, definition)
		handleNewInput := func() {
			position := appendInputs(t, running, 1)
			assert.Eventually(t, func() bool {
				actual, err := projection.GetMemberCheckpoint(t.Context(), running, "copier", runningGroup)
				return err == nil && actual >= position
			}, time.Minute, time.Millisecond)
		}
		handleNewInput()
		// The running instance passes a newly matching event after the first check, and notices the split before it is resolved.
		splitCount := 0
		var mutex sync.Mutex
		deployed := connectToStore(t, &store, func() {
			mutex.Lock()
			defer mutex.Unlock()
			if splitCount++; splitCount == 1 {
				_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: "Passed"}}})
				assert.NoError(t, err)
				handleNewInput()
			} else {
				appendInputs(t, running, 1)
				time.Sleep(400 * time.Millisecond)
			}
		})
		definition.Group, definition.Query = listMembers("show:", 1)[0], dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Input", "Passed"}}}}
		require.ErrorContains(t, projection.Run(t.Context(), deployed, definition), "the query has changed")
		handleNewInput()
		requireCopies(t, running, 1)
	}
}

func TestNoPauseFollowsTheSplitOfAnEarlierRelease(t *testing.T) {
	var store apitest.Store
	definition := newCopier(1, acceptEvent)
	definition.Group = listMembers("show:", 1)[0]
	tags := []string{"tagstore.projection:" + definition.Name}
	// Such a split has no quantity, so the limit of the pause passes.
	member := connectToStore(t, &store, sync.OnceFunc(func() {
		split := []byte(`{"split":{"tagPrefix":"show:","memberCount":1}}`)
		_, err := store.Append(&dcb.AppendRequest{Events: []dcb.Event{{Type: projection.CheckpointType, Tags: tags, Data: split}}})
		assert.NoError(t, err)
	}))
	startInstance(t, member, definition)
	position := appendInputs(t, member, 1)
	require.Eventually(t, func() bool {
		actual, err := projection.GetMemberCheckpoint(t.Context(), member, definition.Name, definition.Group)
		return err == nil && actual >= position
	}, time.Minute, time.Millisecond)
	page, err := member.Read(t.Context(), dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: tags}}}})
	require.NoError(t, err)
	require.Equal(t, 1, len(page.Events), "checkpoints under the projection's own tag")
	requireCopies(t, member, 1)
}
