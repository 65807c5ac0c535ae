package localcluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreallocationRequiresMemoryForAllNodes(t *testing.T) {
	for _, test := range []struct {
		nodeCount               int
		availableGiB            int64
		isRequested, isExpected bool
	}{
		{nodeCount: 3, availableGiB: 120, isRequested: true, isExpected: true},
		{nodeCount: 3, availableGiB: 120},
		{nodeCount: 3, availableGiB: 14, isRequested: true},
		{nodeCount: 100, availableGiB: 120, isRequested: true},
	} {
		cluster := Cluster{config: Config{PreallocateMemory: test.isRequested}}
		cluster.config.limitPreallocation(test.nodeCount, test.availableGiB<<30)
		isEnabled := !slices.Contains(cluster.buildCommand(&member{}), "--preallocate-memory=false")
		require.Equal(t, test.isExpected, isEnabled, "%+v", test)
	}
}
