package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxListedCount bounds the nodes or partitions that one problem names.
	maxListedCount = 16
	// maxDetailedNodeCount bounds the nodes whose problems a status lists one by one.
	maxDetailedNodeCount = 16

	awaitMovesAction = "Keep all nodes running while the cluster moves its votes and replicas. If nothing moves, free disk space in the other zones or machines."
)

// listClusterProblems returns the problems that no single report states.
func listClusterProblems(clusterMap *protocol.ClusterMap, status *dcb.Status, avoidableSinglePoints []string) (problems []dcb.Problem) {
	addProblem := func(description, action string) {
		problems = append(problems, dcb.Problem{Description: description, Action: action})
	}
	if status.Leader == "" {
		addProblem(fmt.Sprintf("The cluster is unavailable through node %s: no sequencer leader commits its requests.", status.Node),
			fmt.Sprintf("Resolve the problems of the voters %v and of that node.", clusterMap.ListVotingNodes()))
	}
	if unavailable := listPartitions(status, dcb.HealthUnavailable); len(unavailable) > 0 {
		addProblem(fmt.Sprintf("Partitions %s have no quorum, or no replica with a complete index, so appends to them are refused.", formatList(unavailable)),
			"Resolve the problems of their nodes, and restart those that are down, with the data directories intact.")
	}
	var down, unknown []protocol.NodeID
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.Down {
			down = append(down, node.ID)
		} else if status.Nodes[index].State == dcb.NodeUnknown {
			unknown = append(unknown, node.ID)
		}
	}
	if len(down) > 0 {
		addProblem(fmt.Sprintf("Nodes %s send no heartbeats.", formatList(down)),
			"Restart them or repair the network. If one is permanently lost, start a replacement and run `tagstore drain` on the lost node.")
	}
	if len(unknown) > 0 {
		addProblem(fmt.Sprintf("Nodes %s did not answer node %s, so their state is unknown.", formatList(unknown), status.Node),
			"Check that they run and are reachable. Stop no other node until they answer.")
	}
	if isGainingRedundancy(clusterMap) {
		addProblem("The cluster is still adding voters or replicas, and does not yet tolerate the loss of a node.", "Keep all nodes running, and resolve their problems if they have any.")
	} else if len(avoidableSinglePoints) > 0 {
		addProblem(fmt.Sprintf("The cluster has the nodes to tolerate the loss of %s, but does not yet.",
			strings.Join(avoidableSinglePoints[:min(len(avoidableSinglePoints), maxListedCount)], " or ")), awaitMovesAction)
	}
	// A report that was built under an older map may omit a partition without stating a problem.
	if degraded := listPartitions(status, dcb.HealthDegraded); len(degraded) > 0 && len(problems) == 0 {
		addProblem(fmt.Sprintf("Partitions %s have a replica that is not current.", formatList(degraded)), "Keep their other replicas running.")
	}
	return problems
}

// describeMissingGateway takes the nodes with that role, of which none can serve.
func describeMissingGateway(gateways []protocol.NodeID) dcb.Problem {
	if len(gateways) == 0 {
		return dcb.Problem{Description: "No node has the gateway role, so all calls are refused.", Action: "Start a node whose `roles` include gateway."}
	}
	return dcb.Problem{
		Description: fmt.Sprintf("None of the gateways %s answers and reaches both the leader and the storage nodes, so calls fail.", formatList(gateways)),
		Action:      "Restart or reconnect one of them, or start a node whose `roles` include gateway.",
	}
}

func describeSuccessor(clusterID string) dcb.Problem {
	return dcb.Problem{
		Description: fmt.Sprintf("The cluster refuses all appends, because cluster %s takes over from it.", clusterID),
		Action: "Point the clients at that cluster. If its promotion was interrupted, repeat `tagstore standby promote`, " +
			"or make this cluster writable again with `tagstore standby cancel-promotion`.",
	}
}

// isGainingRedundancy reports whether the cluster has the nodes to tolerate the loss of one, but does not yet.
func isGainingRedundancy(clusterMap *protocol.ClusterMap) bool {
	hasEnoughNodes := func(role protocol.Roles) bool {
		count := 0
		for index := range clusterMap.Nodes {
			if node := &clusterMap.Nodes[index]; node.Roles&role != 0 && !node.Draining {
				count++
			}
		}
		return count >= minRedundantCount
	}
	return !isRedundant(clusterMap) && hasEnoughNodes(protocol.RoleSequencer) && hasEnoughNodes(protocol.RoleStorage)
}

// listNodeProblems returns the problems of nodes, in that order, each with the name of its node.
func listNodeProblems(nodes []protocol.NodeID, reports reportTable) (problems []dcb.Problem) {
	var affected, omitted []protocol.NodeID
	for _, id := range nodes {
		found := listReportProblems(reports[id], reports)
		if len(found) == 0 {
			continue
		}
		if affected = append(affected, id); len(affected) > maxDetailedNodeCount {
			omitted = append(omitted, id)
			continue
		}
		for _, problem := range found {
			problems = append(problems, dcb.Problem{Node: string(id), Description: fmt.Sprintf("Node %s: %s", id, problem.Description), Action: problem.Action})
		}
	}
	if len(omitted) > 0 {
		problems = append(problems, dcb.Problem{Description: fmt.Sprintf("Nodes %s have problems too.", formatList(omitted)), Action: "See the status of each."})
	}
	return problems
}

// listReportProblems adds the problems that depend on other nodes' reports. report may be nil.
func listReportProblems(report *protocol.HealthReport, reports reportTable) []protocol.HealthProblem {
	if report == nil {
		return []protocol.HealthProblem{{Description: "its health check did not finish", Action: "check its processor load"}}
	}
	problems := slices.Clip(report.Problems)
	// A peer without a report has a problem of its own.
	if peers := slices.DeleteFunc(slices.Clone(report.UnreachablePeers), func(id protocol.NodeID) bool { return reports[id] == nil }); len(peers) > 0 {
		problems = append(problems, protocol.HealthProblem{
			Description: fmt.Sprintf("it cannot exchange messages with the running nodes %v", peers),
			Action:      "repair the network between them before you stop any node",
		})
	}
	return problems
}

func formatList[Element any](elements []Element) string {
	if len(elements) > maxListedCount {
		return fmt.Sprintf("%v and %d more", elements[:maxListedCount], len(elements)-maxListedCount)
	}
	return fmt.Sprint(elements)
}
