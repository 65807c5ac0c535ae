package projection_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// divisions grow, shrink, change the prefix, drop the group and repeat an earlier one.
var divisions = [][]*dcb.Group{listMembers("show:", 2), listMembers("show:", 3), listMembers("seat:", 4), {nil}, listMembers("show:", 2)}

func listMembers(tagPrefix string, count uint32) (members []*dcb.Group) {
	for index := range count {
		members = append(members, &dcb.Group{TagPrefix: tagPrefix, MemberCount: count, MemberIndex: index})
	}
	return members
}

// appendTaggedInputs appends events for every member of divisions.
func appendTaggedInputs(t *testing.T, store *client.Client) dcb.AppendResult {
	events := make([]dcb.Event, 60)
	for index := range events {
		events[index] = dcb.Event{Type: "Input", Tags: []string{fmt.Sprint("show:", index%20), fmt.Sprint("seat:", index%13)}}
	}
	result, err := store.Append(t.Context(), dcb.AppendRequest{Events: events})
	require.NoError(t, err)
	return result
}

// requireOneCopyPerInput waits until the checkpoint of each input's member has passed it.
func requireOneCopyPerInput(t *testing.T, store *client.Client, members []*dcb.Group) {
	inputs, err := store.Read(t.Context(), dcb.ReadRequest{Query: selectType("Input")})
	require.NoError(t, err)
	var expected, copied []string
	lastPositions := map[uint32]uint64{}
	for _, input := range inputs.Events {
		expected = append(expected, strconv.FormatUint(input.Position, 10))
		lastPositions[members[0].FindMember(input.Tags)] = input.Position
	}
	for index, last := range lastPositions {
		require.Eventually(t, func() bool {
			position, err := projection.GetMemberCheckpoint(t.Context(), store, "copier", members[index])
			return err == nil && position >= last
		}, time.Minute, time.Millisecond)
	}
	outputs, err := store.Read(t.Context(), dcb.ReadRequest{Query: selectType("Output")})
	require.NoError(t, err)
	for _, output := range outputs.Events {
		copied = append(copied, string(output.Data))
	}
	require.ElementsMatch(t, expected, copied)
}

func TestResizedGroupContinuesFromUnequalCheckpoints(t *testing.T) {
	t.Parallel()
	store, errStop := tagstoretest.Start(t).Client, errors.New("stop")
	for _, members := range divisions {
		first := appendTaggedInputs(t, store).FirstPosition
		for index, member := range members {
			// Even members advance by one event, so their lag outlasts several divisions.
			callCount := 0
			definition := newCopier(1, func(event dcb.SequencedEvent) error {
				if callCount++; event.Position >= first+40 || index%2 == 0 && callCount > 1 {
					return errStop
				}
				return nil
			})
			definition.Group = member
			require.ErrorIs(t, projection.Run(t.Context(), store, definition), errStop)
		}
	}
	members := listMembers("seat:", 5)
	for _, member := range members {
		definition := newCopier(1, acceptEvent)
		definition.Group = member
		startInstance(t, store, definition)
	}
	requireOneCopyPerInput(t, store, members)
}

func TestResizeFencesRunningMembers(t *testing.T) {
	t.Parallel()
	store := tagstoretest.Start(t).Client
	appendTaggedInputs(t, store)
	var handling, replaced sync.WaitGroup
	resized := make(chan struct{})
	for _, member := range listMembers("show:", 3) {
		handling.Add(1)
		reportFirstCall := sync.OnceFunc(handling.Done)
		definition := newCopier(1, func(dcb.SequencedEvent) error {
			reportFirstCall()
			<-resized
			return nil
		})
		definition.Group = member
		replaced.Go(func() { assert.ErrorContains(t, projection.Run(t.Context(), store, definition), "memberCount 2") })
	}
	handling.Wait()
	members := listMembers("show:", 2)
	for _, member := range members {
		definition := newCopier(1, acceptEvent)
		definition.Group = member
		startInstance(t, store, definition)
	}
	requireOneCopyPerInput(t, store, members)
	close(resized)
	replaced.Wait()
	requireOneCopyPerInput(t, store, members)
}
