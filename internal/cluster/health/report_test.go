package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestAdviceForALaggingNodeCoversCausesThatWaitingDoesNotEnd(t *testing.T) {
	for expected, replicas := range map[string][]protocol.NodeID{"restore a backup": {"a"}, "`roles`": {"a", "b", "c"}} {
		report := &protocol.HealthReport{Node: "a", Head: 10}
		clusterMap := &protocol.ClusterMap{Partitions: []protocol.Partition{{Replicas: replicas}}}
		(&evidence{snapshot: &Snapshot{}}).judgeReplica(report, clusterMap, time.Second)
		require.Len(t, report.Problems, 1)
		require.Contains(t, report.Problems[0].Action, expected)
	}
}
