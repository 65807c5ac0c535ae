package health

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// minRedundantCount is the smallest group that keeps a majority without one member.
const minRedundantCount = 3

// reportTable holds the usable reports of a survey, by node.
type reportTable map[protocol.NodeID]*protocol.HealthReport

// BuildStatus describes the cluster from the reports that node self has
// collected. It claims nothing for a node without a report. view may be nil.
func BuildStatus(self protocol.NodeID, view *protocol.View, reports map[protocol.NodeID]*protocol.HealthReport) dcb.Status {
	status := dcb.Status{
		Node: string(self), Health: dcb.HealthUnavailable, Nodes: []dcb.NodeStatus{}, Partitions: []dcb.PartitionStatus{}, Deciders: []dcb.DeciderStatus{},
		SinglePointsOfFailure: []dcb.SinglePointOfFailure{},
	}
	if own := reports[self]; own != nil {
		status.Ready, status.Leader, status.Position = own.IsReady, string(own.Leader), own.Head
	}
	if view == nil {
		status.Problems = listNodeProblems([]protocol.NodeID{self}, reports)
		return status
	}
	status.ClusterID, status.Histories, status.Nodes = FormatClusterID(view), view.Map.Restore.GetClosedHistories(status.Position), DescribeNodes(view)
	status.ClusterVersion = int(view.Map.GetClusterVersion())
	// usable omits the report of a process that a later start has replaced.
	usable, reporters := reportTable{self: reports[self]}, []protocol.NodeID{self}
	for index := range view.Map.Nodes {
		node := &view.Map.Nodes[index]
		if report := reports[node.ID]; node.ID != self && report != nil && (report.Incarnation == 0 || report.Incarnation >= node.Incarnation) {
			usable[node.ID], reporters = report, append(reporters, node.ID)
		}
		applyReport(&status.Nodes[index], node, usable[node.ID])
	}
	status.Standby, status.SuccessorID = describeStandby(view.Map.Restore.Standby, usable), view.Map.Restore.SuccessorID
	status.Partitions = describePartitions(view.Map, usable)
	var avoidable []string
	status.SinglePointsOfFailure, avoidable = listSinglePoints(view.Map, usable)
	status.Problems = slices.Concat([]dcb.Problem{}, listClusterProblems(view.Map, &status, avoidable), listNodeProblems(reporters, usable))
	gateways := listGateways(view.Map)
	lacksGateway := status.Leader != "" && !slices.ContainsFunc(gateways, func(id protocol.NodeID) bool { return canServe(usable[id]) })
	if lacksGateway {
		status.Problems = slices.Insert(status.Problems, 0, describeMissingGateway(gateways))
	}
	if status.SuccessorID != "" {
		status.Problems = append(status.Problems, describeSuccessor(status.SuccessorID))
	}
	switch {
	case status.Leader == "" || lacksGateway || len(listPartitions(&status, dcb.HealthUnavailable)) > 0 || view.Map.Restore.IsInProgress() || status.SuccessorID != "":
	case len(status.Problems) > 0:
		status.Health = dcb.HealthDegraded
	default:
		status.Health, status.Redundant = dcb.HealthHealthy, isRedundant(view.Map) && len(gateways) > 1
	}
	addDeciders(&status, usable)
	return status
}

// describeStandby returns nil if standby is. Each reported lag is an upper bound, so the lowest counts.
func describeStandby(standby *protocol.Standby, reports reportTable) *dcb.StandbyStatus {
	if standby == nil {
		return nil
	}
	described := &dcb.StandbyStatus{SourceID: standby.SourceID, SourceEndpoints: standby.Link.Endpoints}
	for _, report := range reports {
		if report == nil || report.Standby == nil {
			continue
		}
		described.SourcePosition = max(described.SourcePosition, report.Standby.SourceHead)
		if lag := report.Standby.Lag.Seconds(); report.Standby.IsLagKnown && (described.LagSeconds == nil || lag < *described.LagSeconds) {
			described.LagSeconds = &lag
		}
	}
	return described
}

// FormatClusterID returns dcb.Status.ClusterID.
func FormatClusterID(view *protocol.View) string {
	return view.Map.FormatHistoryID()
}

// DescribeNodes returns what the map says of each node. That may be seconds
// old, so no node is described as ready.
func DescribeNodes(view *protocol.View) []dcb.NodeStatus {
	preferred := placement.ChoosePreferredGateways(view.Map, view.Leader)
	nodes := make([]dcb.NodeStatus, len(view.Map.Nodes))
	for index, node := range view.Map.Nodes {
		versions := node.Versions.Normalize()
		nodes[index] = dcb.NodeStatus{
			PeerAddress:       string(node.ID),
			GRPCAddress:       node.GRPCAddress,
			HTTPAddress:       node.HTTPAddress,
			Zone:              node.Zone,
			Machine:           node.Machine,
			Roles:             node.Roles.ListNames(),
			Version:           node.Release,
			MinClusterVersion: int(versions.Min),
			MaxClusterVersion: int(versions.Max),
			State:             dcb.NodeUnknown,
			Alive:             !node.Down,
			Voter:             view.Map.HasVote(node.ID),
			Draining:          node.Draining,
			PreferredGateway:  slices.Contains(preferred, node.ID),
		}
	}
	return nodes
}

// applyReport completes described. report is nil if node gave none.
func applyReport(described *dcb.NodeStatus, node *protocol.Node, report *protocol.HealthReport) {
	described.Alive = report != nil
	switch {
	case report == nil && node.Down:
		described.State = dcb.NodeDown
	case report == nil:
		described.State = dcb.NodeUnknown
	case report.IsReady && !node.Down:
		described.State = dcb.NodeReady
	default:
		described.State, described.Lag = dcb.NodeNotReady, report.Lag
	}
}

func describePartitions(clusterMap *protocol.ClusterMap, reports reportTable) []dcb.PartitionStatus {
	partitions := make([]dcb.PartitionStatus, len(clusterMap.Partitions))
	for index, partition := range clusterMap.Partitions {
		status := dcb.PartitionStatus{Partition: index, Learner: string(partition.Learner), Health: dcb.HealthHealthy}
		writableCount, isIndexed := 0, false
		for _, id := range partition.Replicas {
			status.Replicas = append(status.Replicas, string(id))
			report := reports[id]
			if report == nil {
				continue
			}
			status.AliveCount++
			isIndexed = isIndexed || !report.Unindexed.Contains(protocol.PartitionID(index))
			if report.Writable.Contains(protocol.PartitionID(index)) {
				writableCount++
			}
			if report.Current.Contains(protocol.PartitionID(index)) {
				status.CurrentCount++
			}
		}
		if writableCount <= len(partition.Replicas)/2 || !isIndexed {
			status.Health = dcb.HealthUnavailable
		} else if status.CurrentCount < len(partition.Replicas) {
			status.Health = dcb.HealthDegraded
		}
		partitions[index] = status
	}
	return partitions
}

func listPartitions(status *dcb.Status, health dcb.Health) (partitions []int) {
	for _, partition := range status.Partitions {
		if partition.Health == health {
			partitions = append(partitions, partition.Partition)
		}
	}
	return partitions
}

func listGateways(clusterMap *protocol.ClusterMap) (gateways []protocol.NodeID) {
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.Roles&protocol.RoleGateway != 0 {
			gateways = append(gateways, node.ID)
		}
	}
	return gateways
}

// canServe reports whether the gateway of report, which may be nil, reaches the leader and the storage nodes.
// UnreachablePeers cannot decide that, because a ping has a shorter timeout than a call.
func canServe(report *protocol.HealthReport) bool {
	return report != nil && report.Leader != "" &&
		!slices.ContainsFunc(report.Problems, func(problem protocol.HealthProblem) bool { return problem.Description == StorageCutProblem })
}

func isRedundant(clusterMap *protocol.ClusterMap) bool {
	return len(clusterMap.ListVotingNodes()) >= minRedundantCount &&
		!slices.ContainsFunc(clusterMap.Partitions, func(partition protocol.Partition) bool { return len(partition.Replicas) < minRedundantCount })
}
