package api

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
)

func TestEventsThatAreEncodedInParallelHaveTheirOwnIDs(t *testing.T) {
	start, err := cursor.Resume([]cursor.Mark{{}}, nil)
	require.NoError(t, err)
	update := dcb.Update{Events: make([]dcb.SequencedEvent, 200*partEventCount)}
	for index := range update.Events {
		update.Events[index].Position = uint64(index + 1)
	}
	response := httptest.NewRecorder()
	stream := &eventStream{writer: response, start: start, getClusterID: func() string { return "own" }}
	require.NoError(t, stream.writeUpdate(update))
	position := 0
	for line := range strings.Lines(response.Body.String()) {
		if id, isID := strings.CutPrefix(line, "id: "); isID {
			position++
			require.Equal(t, fmt.Sprintf("%d@own\n", position), id)
		}
	}
	require.Len(t, update.Events, position)
}
