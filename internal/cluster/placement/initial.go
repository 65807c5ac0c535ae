package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// InitialMapVersion is the version of a cluster's first map, in which no node has registered.
const InitialMapVersion = 1

const (
	// ReplicaCount is the number of replicas per partition, given enough storage nodes.
	ReplicaCount = 3
	// MaxNodeCount bounds the nodes of a cluster. Further registrations are ignored.
	MaxNodeCount = 4096
)

// CheckPartitionCount returns an error unless a cluster can have partitionCount partitions.
func CheckPartitionCount(partitionCount int) error {
	if partitionCount < 1 || partitionCount > protocol.MaxPartitionCount {
		return fmt.Errorf("partition count %d is outside 1 to %d", partitionCount, protocol.MaxPartitionCount)
	}
	return nil
}

// NewInitialMap returns version 1 of a cluster's map, in which no node has registered yet.
// preferredVoters vote unless that narrows the spread over failure domains.
func NewInitialMap(clusterID uint64, hasher protocol.Hasher, nodes []protocol.NodeInfo, preferredVoters ...protocol.NodeID) (*protocol.ClusterMap, error) {
	if err := CheckPartitionCount(int(hasher.PartitionCount)); err != nil {
		return nil, err
	}
	m := &protocol.ClusterMap{ClusterID: clusterID, Hasher: hasher, Version: InitialMapVersion}
	var roles protocol.Roles
	for _, info := range nodes {
		putNode(m, protocol.Node{NodeInfo: info})
		roles |= info.Roles
	}
	if roles&protocol.RoleSequencer == 0 || roles&protocol.RoleStorage == 0 {
		return nil, errors.New("a cluster needs a node with the sequencer role and a node with the storage role")
	}
	// A new cluster has no release to return to, so it starts at the highest version that all nodes support.
	m.ClusterVersion = slices.MinFunc(nodes, func(a, b protocol.NodeInfo) int { return cmp.Compare(a.Versions.Max, b.Versions.Max) }).Versions.Max
	if err := m.CheckRaise(m.GetClusterVersion()); err != nil {
		return nil, err
	}
	preferred := *m
	for _, id := range preferredVoters {
		preferred.Voters = append(preferred.Voters, protocol.Voter{Node: id})
	}
	for index, id := range ChooseVoters(&preferred) {
		m.Voters = append(m.Voters, protocol.Voter{Node: id, MemberID: uint64(index + 1)})
	}
	m.Partitions = make([]protocol.Partition, hasher.PartitionCount)
	// Consecutive partitions take the replica sets in turn.
	planned := planLayout(m, getHostLimits(m, nil))
	m.Partitions = m.Partitions[:0]
	for sets, round := planned.listSets(nil), 0; len(m.Partitions) < len(planned); round++ {
		for _, set := range sets {
			if round < len(set.partitions) {
				m.Partitions = append(m.Partitions, protocol.Partition{Replicas: planned[set.partitions[round]]})
			}
		}
	}
	return m, nil
}

func findNodeIndex(m *protocol.ClusterMap, id protocol.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(m.Nodes, id, func(node protocol.Node, id protocol.NodeID) int { return cmp.Compare(node.ID, id) })
}

// putNode inserts or replaces node in the unpublished map m.
func putNode(m *protocol.ClusterMap, node protocol.Node) {
	if index, found := findNodeIndex(m, node.ID); found {
		m.Nodes[index] = node
	} else {
		m.Nodes = slices.Insert(m.Nodes, index, node)
	}
}

// deleteNode removes node id from the unpublished map m.
func deleteNode(m *protocol.ClusterMap, id protocol.NodeID) {
	if index, found := findNodeIndex(m, id); found {
		m.Nodes = slices.Delete(m.Nodes, index, index+1)
	}
}

// cloneMap returns an unpublished copy of m with version. The copy shares
// Voters and each Partition.Replicas with m.
func cloneMap(m *protocol.ClusterMap, version uint64) *protocol.ClusterMap {
	next := *m
	next.Version, next.Nodes, next.Partitions = version, slices.Clone(m.Nodes), slices.Clone(m.Partitions)
	return &next
}
