package projection

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestPausedInstanceWaitsUntilTheTakeoverTimeout(t *testing.T) {
	store := apitest.Connect(t, client.Config{}, apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{}).GRPCAddress)
	running := pass{store: store, Projection: Projection{Name: "copier"}}
	var wait takeoverWait
	latest, err := running.joinDivision(t.Context(), false, &wait)
	require.NoError(t, err)
	require.NoError(t, commitPause(t.Context(), store, &latest))

	_, err = running.joinDivision(t.Context(), false, &wait)
	require.ErrorIs(t, err, errTakeoverPending)
	wait.startTime = time.Now().Add(-initialTakeoverTimeout)
	_, err = running.joinDivision(t.Context(), false, &wait)
	require.NoError(t, err)
}
