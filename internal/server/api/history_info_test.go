package api_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestClientKnowsTheClusterIDWithItsFirstResult(t *testing.T) {
	const clusterID = "00000000000000c1"
	var hasJoined atomic.Bool
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{
		// The cached routing stays that of a node that has not joined.
		GetRouting: func() dcb.Status { return dcb.Status{} },
		GetStatus: func() dcb.Status {
			if hasJoined.Load() {
				return dcb.Status{ClusterID: clusterID}
			}
			return dcb.Status{}
		},
	})
	store := apitest.Connect(t, client.Config{}, server.GRPCAddress)
	require.Empty(t, store.ClusterID())
	hasJoined.Store(true)
	head, err := store.Head(t.Context())
	require.NoError(t, err)
	require.Equal(t, "0@"+clusterID, store.NewCursor(head))
}
