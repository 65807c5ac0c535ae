package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestSuccessorWithoutTheStorageRoleIsAwaitedOnlyWithoutAMajority(t *testing.T) {
	f := newFixture(t, newTestMap(t, 4, 4, 4, 1))
	partition := &f.clusterMap.Partitions[0]
	partition.SwapPosition = 10
	f.clusterMap.FindNode(partition.Replicas[2]).Roles = protocol.RoleGateway
	for _, id := range partition.Replicas[:2] {
		require.False(t, f.controller.planner.canRelease(f.clusterMap, 0))
		f.reportProgress(*f.clusterMap.FindNode(id), partition.SwapPosition)
	}
	require.True(t, f.controller.planner.canRelease(f.clusterMap, 0))
}
