package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// readRecordingLane reports the BarePosition of each read.
type readRecordingLane struct {
	*apitest.Lane
	barePositions chan uint64
}

func (l readRecordingLane) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		l.barePositions <- call.BarePosition
	}
	l.Lane.SubmitReads(calls)
}

// A caller folds the missed events into its state, so they must not follow a position of a lost history.
func TestReadOfMissedEventsHasTheBarePositionOfItsAppend(t *testing.T) {
	store := new(apitest.Store)
	_, err := store.Append(apitest.NewAppend(3, "seat"))
	require.NoError(t, err)
	lane := readRecordingLane{store.NewLane(), make(chan uint64, 1)}
	connected := apitest.Connect(t, client.Config{}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
	request := apitest.NewAppend(1, "seat")
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"seat"}}}}, After: 2}
	request.ReturnMissedEvents = true
	_, err = connected.Append(t.Context(), *request)
	require.NotNil(t, dcb.ConvertError(err).Missed)
	require.EqualValues(t, 2, <-lane.barePositions)
}
