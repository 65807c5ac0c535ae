package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestAdviceForALaggingNodeCoversCausesThatWaitingDoesNotEnd(t *testing.T) {
	for expected, replicas := range map[string][]protocol.NodeID{"restore a backup": {"a"}, "`roles`": {"a", "b", "c"}} {
		report := &protocol.HealthReport{Node: "a", Head: 10}
		clusterMap := &protocol.ClusterMap{Partitions: []protocol.Partition{{Replicas: replicas}}}
		(&evidence{snapshot: &Snapshot{}}).evaluateReplica(report, clusterMap, time.Second)
		require.Len(t, report.Problems, 1)
		require.Contains(t, report.Problems[0].Action, expected)
	}
}

func TestWarningsOfEverySourceAreReportedAndLeaveTheNodeReady(t *testing.T) {
	snapshot := &Snapshot{Warnings: []dcb.Problem{{Description: "node"}}}
	snapshot.Sequencer.Warnings = []dcb.Problem{{Description: "sequencer"}}
	snapshot.Replica.Warnings = []dcb.Problem{{Description: "replica"}}
	snapshot.Membership.View = &protocol.View{Map: &protocol.ClusterMap{}, Incarnation: 1}
	report := (&evidence{snapshot: snapshot, barrier: &protocol.Barrier{}}).buildReport("a", time.Second)
	require.ElementsMatch(t, []protocol.HealthProblem{{Description: "node"}, {Description: "sequencer"}, {Description: "replica"}}, report.Problems)
	require.True(t, report.IsReady)
}

func TestReportHasTheRefusalsOfBlocksAndLookups(t *testing.T) {
	snapshot, report := &Snapshot{}, &protocol.HealthReport{Node: "a"}
	snapshot.Replica.RefusesBlocks = true
	snapshot.Replica.Partitions = map[protocol.PartitionID]blockstore.PartitionHealth{0: {IsAcknowledging: true}, 1: {IsAcknowledging: true, RefusesLookups: true}}
	own := protocol.Partition{Replicas: []protocol.NodeID{"a"}}
	(&evidence{snapshot: snapshot}).evaluateReplica(report, &protocol.ClusterMap{Partitions: []protocol.Partition{own, own}}, time.Second)
	require.Empty(t, report.Writable)
	require.Equal(t, protocol.PartitionSet{0b10}, report.Unindexed)
}
