package localcluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreallocationRequiresMemoryForAllNodes(t *testing.T) {
	for _, test := range []struct {
		nodeCount               int
		availableGiB, memoryGiB int64
		isExpected              bool
	}{
		{nodeCount: 3, availableGiB: 120, memoryGiB: 2, isExpected: true},
		{nodeCount: 3, availableGiB: 120},
		{nodeCount: 3, availableGiB: 14, memoryGiB: 2},
		{nodeCount: 3, availableGiB: 120, memoryGiB: 16},
		{nodeCount: 100, availableGiB: 120, memoryGiB: 2},
	} {
		cluster := Cluster{config: Config{PreallocatedNodeBytes: test.memoryGiB << 30}}
		cluster.config.limitPreallocation(test.nodeCount, test.availableGiB<<30)
		isEnabled := !slices.Contains(cluster.buildCommand(&member{}), "--preallocate-memory=false")
		require.Equal(t, test.isExpected, isEnabled, "%+v", test)
	}
}
