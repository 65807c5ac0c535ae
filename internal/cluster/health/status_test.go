package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// buildHealthyCluster returns the nodes a to d, with two partitions, and their reports.
func buildHealthyCluster() (*protocol.View, reportTable) {
	clusterMap := &protocol.ClusterMap{
		Partitions: []protocol.Partition{{Replicas: []protocol.NodeID{"a", "b", "c"}}, {Replicas: []protocol.NodeID{"b", "c", "d"}}},
		Voters:     []protocol.Voter{{Node: "a"}, {Node: "b"}, {Node: "c"}},
	}
	reports, both := reportTable{}, protocol.PartitionSet{0b11}
	for _, id := range []protocol.NodeID{"a", "b", "c", "d"} {
		info := protocol.NodeInfo{ID: id, Roles: protocol.RoleSequencer | protocol.RoleStorage | protocol.RoleGateway}
		clusterMap.Nodes = append(clusterMap.Nodes, protocol.Node{NodeInfo: info, Incarnation: 5})
		reports[id] = &protocol.HealthReport{Node: id, Incarnation: 5, Leader: "a", IsReady: true, Writable: both, Current: both}
	}
	return &protocol.View{Map: clusterMap, Leader: "a"}, reports
}

// keepGateways leaves that role to the last count nodes.
func keepGateways(clusterMap *protocol.ClusterMap, count int) {
	for index := range len(clusterMap.Nodes) - count {
		clusterMap.Nodes[index].Roles &^= protocol.RoleGateway
	}
}

func TestClusterWithOneGatewayIsNotRedundant(t *testing.T) {
	view, reports := buildHealthyCluster()
	keepGateways(view.Map, 1)
	status := BuildStatus("a", view, reports)
	require.Equal(t, dcb.HealthHealthy, status.Health)
	require.False(t, status.Redundant)
}

func TestStatusNamesEachProblem(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*protocol.ClusterMap, reportTable)
		expected dcb.Health
		problem  string
	}{
		"no change": {func(*protocol.ClusterMap, reportTable) {}, dcb.HealthHealthy, "[]"},
		"down node": {func(m *protocol.ClusterMap, r reportTable) {
			m.Nodes[3].Down = true
			delete(r, "d")
		}, dcb.HealthDegraded, "Nodes [d] send no heartbeats"},
		"no quorum": {func(_ *protocol.ClusterMap, r reportTable) {
			r["c"].Writable, r["d"].Writable = nil, nil
		}, dcb.HealthUnavailable, "Partitions [1] have no quorum"},
		"report of a replaced process": {func(m *protocol.ClusterMap, _ reportTable) { m.Nodes[1].Incarnation++ }, dcb.HealthDegraded, "Nodes [b] did not answer"},
		"replica added after its report": {func(_ *protocol.ClusterMap, r reportTable) {
			r["d"].Current = nil
		}, dcb.HealthDegraded, "Partitions [1] have a replica that is not current"},
		"third voter is a learner": {func(m *protocol.ClusterMap, _ reportTable) { m.Voters[2].Learner = true }, dcb.HealthDegraded, "does not yet tolerate"},
		"third replica is a learner": {func(m *protocol.ClusterMap, _ reportTable) {
			m.Partitions[0] = protocol.Partition{Replicas: []protocol.NodeID{"a", "b"}, Learner: "c"}
		}, dcb.HealthDegraded, "does not yet tolerate"},
		"warning of a peer": {func(_ *protocol.ClusterMap, r reportTable) {
			r["c"].Problems = []protocol.HealthProblem{{Description: "its disk is full"}}
		}, dcb.HealthDegraded, "Node c: its disk is full"},
		"one complete index": {func(_ *protocol.ClusterMap, r reportTable) {
			r["a"].Unindexed, r["b"].Unindexed = r["a"].Writable, r["b"].Writable
			r["a"].Problems = []protocol.HealthProblem{{Description: "catching up"}}
		}, dcb.HealthDegraded, "Node a: catching up"},
		"no complete index": {func(_ *protocol.ClusterMap, r reportTable) {
			r["a"].Unindexed, r["b"].Unindexed, r["c"].Unindexed = r["a"].Writable, r["b"].Writable, r["c"].Writable
		}, dcb.HealthUnavailable, "Partitions [0] have no quorum, or no replica with a complete index"},
		"no gateway": {func(m *protocol.ClusterMap, _ reportTable) { keepGateways(m, 0) }, dcb.HealthUnavailable, "No node has the gateway role"},
		"only gateway is down": {func(m *protocol.ClusterMap, r reportTable) {
			keepGateways(m, 1)
			delete(r, "d")
		}, dcb.HealthUnavailable, "None of the gateways [d] answers"},
		"only gateway has no leader": {func(m *protocol.ClusterMap, r reportTable) {
			keepGateways(m, 1)
			r["d"].Leader = ""
		}, dcb.HealthUnavailable, "None of the gateways [d] answers"},
		"pings of the only gateway are late": {func(m *protocol.ClusterMap, r reportTable) {
			keepGateways(m, 1)
			r["d"].UnreachablePeers = []protocol.NodeID{"a", "b", "c"}
		}, dcb.HealthDegraded, "cannot exchange messages"},
		"probes of the only gateway fail": {func(m *protocol.ClusterMap, r reportTable) {
			keepGateways(m, 1)
			r["d"].Problems = []protocol.HealthProblem{{Description: StorageCutProblem}}
		}, dcb.HealthUnavailable, "None of the gateways [d] answers"},
		"read-only source": {func(m *protocol.ClusterMap, _ reportTable) { m.Restore.SuccessorID = "b2" }, dcb.HealthUnavailable, "cancel-promotion"},
		"no own report":    {func(_ *protocol.ClusterMap, r reportTable) { delete(r, "a") }, dcb.HealthUnavailable, "unavailable through node a"},
	} {
		t.Run(name, func(t *testing.T) {
			view, reports := buildHealthyCluster()
			test.change(view.Map, reports)
			status := BuildStatus("a", view, reports)
			require.Equal(t, test.expected, status.Health)
			require.Equal(t, test.expected == dcb.HealthHealthy, status.Redundant)
			require.Contains(t, fmt.Sprint(status.Problems), test.problem)
		})
	}
}

// The report of a gateway does not tell a cut from a slow link, unless its probes fail for every partition.
func TestKnownBugStatusIsDegradedWhileNoGatewayReachesAQuorum(t *testing.T) {
	for _, isDown := range []bool{true, false} {
		view, reports := buildHealthyCluster()
		keepGateways(view.Map, 1)
		reports["d"].UnreachablePeers = []protocol.NodeID{"a", "b"}
		if isDown {
			view.Map.Nodes[1].Down, reports["d"].UnreachablePeers = true, []protocol.NodeID{"a"}
			delete(reports, "b")
		}
		var checkError error
		if health := BuildStatus("a", view, reports).Health; health != dcb.HealthUnavailable {
			checkError = fmt.Errorf("health is %s", health)
		}
		knownbug.Expect(t, "health is degraded", checkError)
	}
}

func TestProblemsOfManyNodesAreSummarized(t *testing.T) {
	var nodes []protocol.NodeID
	reports := reportTable{}
	for index := range 3000 {
		id := protocol.NodeID(fmt.Sprint("n", index))
		nodes, reports[id] = append(nodes, id), &protocol.HealthReport{Problems: []protocol.HealthProblem{{Description: "it is behind"}}}
	}
	problems := listNodeProblems(nodes, reports)
	require.Len(t, problems, maxDetailedNodeCount+1)
	require.Contains(t, problems[maxDetailedNodeCount].Description, "and 2968 more")
}
