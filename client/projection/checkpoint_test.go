package projection_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestGetCheckpointAnswersUntilATentativeSplitIsConfirmed(t *testing.T) {
	var store apitest.Store
	running, definition := connectToStore(t, &store, func() {}), newCopier(1, acceptEvent)
	startInstance(t, running, definition)
	position := appendInputs(t, running, 1)
	waitForCheckpoint(t, running, position)
	var splitCount atomic.Int32
	checked := make(chan struct{})
	deployed := connectToStore(t, &store, func() {
		// The second split confirms the first.
		if splitCount.Add(1) == 2 {
			defer close(checked)
			actual, err := projection.GetCheckpoint(t.Context(), running, definition.Name)
			assert.NoError(t, err)
			assert.Equal(t, position, actual)
		}
	})
	definition.Group, definition.Query = listMembers("show:", 1)[0], dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Input", "Added"}}}}
	startInstance(t, deployed, definition)
	<-checked
	require.Eventually(t, func() bool {
		_, err := projection.GetCheckpoint(t.Context(), running, definition.Name)
		return dcb.GetCode(err) == dcb.CodeInvalidArgument
	}, time.Minute, time.Millisecond)
}
