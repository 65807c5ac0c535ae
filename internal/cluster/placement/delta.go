package placement

import (
	"reflect"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func computeDelta(base, next *protocol.ClusterMap) *protocol.MapDelta {
	delta := &protocol.MapDelta{BaseVersion: base.Version, Version: next.Version, ClusterVersion: next.ClusterVersion, PurgeVersion: next.PurgeVersion, Voters: next.Voters, Restore: next.Restore}
	if len(next.TokenBindings) != len(base.TokenBindings) {
		delta.TokenBindings = base.TokenBindings.ListUnbound(next.TokenBindings)
	}
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if previous := base.FindNode(node.ID); previous == nil || *previous != *node {
			delta.Nodes = append(delta.Nodes, *node)
		}
	}
	for index := range base.Nodes {
		if id := base.Nodes[index].ID; next.FindNode(id) == nil {
			delta.Removed = append(delta.Removed, id)
		}
	}
	for index := range next.Partitions {
		if !reflect.DeepEqual(&base.Partitions[index], &next.Partitions[index]) {
			delta.Partitions = append(delta.Partitions, protocol.ChangedPartition{ID: protocol.PartitionID(index), Placement: next.Partitions[index]})
		}
	}
	return delta
}

// ApplyDelta returns the map that delta leads to, or nil if delta does not
// start from base. It never modifies base, which may be nil.
func ApplyDelta(base *protocol.ClusterMap, delta *protocol.MapDelta) *protocol.ClusterMap {
	if base == nil || base.Version != delta.BaseVersion {
		return nil
	}
	next := cloneMap(base, delta.Version)
	next.ClusterVersion, next.PurgeVersion, next.Voters, next.Restore = delta.ClusterVersion, delta.PurgeVersion, delta.Voters, delta.Restore
	next.TokenBindings = base.TokenBindings.AddBindings(delta.TokenBindings)
	for index := range delta.Nodes {
		putNode(next, delta.Nodes[index])
	}
	for _, id := range delta.Removed {
		deleteNode(next, id)
	}
	for _, changed := range delta.Partitions {
		if int(changed.ID) >= len(next.Partitions) {
			return nil
		}
		next.Partitions[changed.ID] = changed.Placement
	}
	return next
}
