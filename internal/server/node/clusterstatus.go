package node

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxListedCount bounds the nodes or partitions that one problem names.
const maxListedCount = 16

func describeNodes(clusterMap *protocol.ClusterMap, leader protocol.NodeID) []dcb.NodeStatus {
	preferred := placement.ChoosePreferredGateways(clusterMap, leader)
	nodes := make([]dcb.NodeStatus, len(clusterMap.Nodes))
	for index, node := range clusterMap.Nodes {
		nodes[index] = dcb.NodeStatus{
			PeerAddress:      string(node.ID),
			GRPCAddress:      node.GRPCAddress,
			HTTPAddress:      node.HTTPAddress,
			Zone:             node.Zone,
			Machine:          node.Machine,
			Roles:            formatRoles(node.Roles),
			Alive:            !node.Down,
			Voter:            slices.ContainsFunc(clusterMap.Voters, func(voter protocol.Voter) bool { return voter.Node == node.ID && !voter.Learner }),
			Draining:         node.Draining,
			PreferredGateway: slices.Contains(preferred, node.ID),
		}
	}
	return nodes
}

func describePartitions(clusterMap *protocol.ClusterMap) []dcb.PartitionStatus {
	partitions := make([]dcb.PartitionStatus, len(clusterMap.Partitions))
	for index, partition := range clusterMap.Partitions {
		status := dcb.PartitionStatus{Partition: index, Learner: string(partition.Learner)}
		for _, id := range partition.Replicas {
			status.Replicas = append(status.Replicas, string(id))
			if node := clusterMap.FindNode(id); node != nil && !node.Down {
				status.AliveCount++
			}
		}
		partitions[index] = status
	}
	return partitions
}

// listClusterProblems returns the faults that the map shows. view may be nil.
func listClusterProblems(view *protocol.View) (problems []dcb.Problem) {
	if view == nil {
		return nil
	}
	var unavailablePartitions []int
	for _, partition := range describePartitions(view.Map) {
		if partition.AliveCount <= len(partition.Replicas)/2 {
			unavailablePartitions = append(unavailablePartitions, partition.Partition)
		}
	}
	if len(unavailablePartitions) > 0 {
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("Partitions %s have no quorum, so appends to them are refused.", formatList(unavailablePartitions)),
			Action:      "Restart their nodes with the data directories intact.",
		})
	}
	var downNodes []protocol.NodeID
	for _, node := range view.Map.Nodes {
		if node.Down {
			downNodes = append(downNodes, node.ID)
		}
	}
	if len(downNodes) > 0 {
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("Nodes %s send no heartbeats.", formatList(downNodes)),
			Action:      "Restart them or repair the network. If one is permanently lost, start a replacement and run `tagstore drain` on the lost node.",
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
