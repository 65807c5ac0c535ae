package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestCommandsForADownPartitionAreCountedAsBlocked(t *testing.T) {
	lane, total := new(apitest.Store).NewLane(), NewTotal("Sold")
	lane.Append = func(*dcb.AppendRequest) (dcb.AppendResult, error) {
		return dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeUnavailable, IsPartitionDown: true}
	}
	c := apitest.Connect(t, client.Config{RetryTimeout: time.Hour}, apitest.StartServer(t, lane, api.Config{}).GRPCAddress)
	handle, err := Register(c, Decider[string, bool]{
		Name: "sell", Version: "1",
		Query: func(show string) []Item { return []Item{total.Select(show)} },
		Decide: func(show string, _ []State) ([]dcb.Event, bool, error) {
			return []dcb.Event{{Type: "Sold", Tags: []string{show}}}, true, nil
		},
	}, Options{})
	require.NoError(t, err)
	for _, show := range []string{"a", "b", "c"} {
		handle.DecideAsync(t.Context(), "", show, func(Outcome[bool], error) {})
	}
	require.Eventually(t, func() bool { return handle.driver.BlockedCount.Load() == 3 }, time.Minute, time.Millisecond)
	c.Close()
	handle.Close()
	require.Zero(t, handle.driver.BlockedCount.Load())
}
