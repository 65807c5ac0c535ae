package blockstore

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// mergeDelay follows the creation of a group. It lets the blocks commit that lanes have built under an earlier map.
const mergeDelay = 250 * time.Millisecond

// groupTable creates, splits, merges and removes the node's groups.
type groupTable struct {
	*node
	directory *directory
	indexer   *indexer
}

// listHosts returns the nodes that hold data of a partition, with the learner last.
func listHosts(placement *protocol.Partition) []protocol.NodeID {
	hosts := append(slices.Sorted(slices.Values(placement.Replicas)), placement.Outgoing, placement.Learner)
	return slices.DeleteFunc(hosts, func(id protocol.NodeID) bool { return id == "" })
}

// findAssignedPartitions returns those whose data the map places on the node, and the subset in whose quorum it is.
func (n *node) findAssignedPartitions() (hosted, replicas protocol.PartitionSet) {
	self := n.env.Address().Node
	for index := range n.view.Map.Partitions {
		placement := &n.view.Map.Partitions[index]
		isReplica := slices.Contains(placement.Replicas, self)
		if isReplica {
			replicas.Add(protocol.PartitionID(index))
		}
		if isReplica || placement.Learner == self || placement.Outgoing == self {
			hosted.Add(protocol.PartitionID(index))
		}
	}
	return hosted, replicas
}

// reconcileGroups makes the hosted partitions and their roles those of the map. A partition that arrives continues where the directory has it.
func (t *groupTable) reconcileGroups() {
	hosted, replicas := t.findAssignedPartitions()
	added := subtractSets(hosted, t.hosted)
	t.hosted = hosted
	t.removeUnhostedPartitions()
	for added != nil {
		var aligned protocol.PartitionSet
		position := t.directory.partitions[listPartitions(added)[0]].logged
		for id := range iteratePartitions(added) {
			if t.directory.partitions[id].logged == position {
				aligned.Add(id)
			}
		}
		// An earlier start may have acknowledged any block of the log.
		t.addGroup(&group{required: t.getStartPosition(), retainedEnd: t.log.GetEnd(), feed: feedCursor{listed: position}}, aligned, position)
		added = subtractSets(added, aligned)
	}
	for _, g := range slices.Clone(t.groups) {
		t.splitGroup(g, replicas)
	}
	for _, g := range t.groups {
		wasReplica := g.isReplica
		if g.isReplica = isSubset(g.partitions, replicas); g.isReplica && !wasReplica {
			for id := range iteratePartitions(g.partitions) {
				g.required = max(g.required, t.view.Map.Partitions[id].SwapPosition)
			}
			g.isCaughtUp, g.mergeAt = false, t.env.Now()+mergeDelay
		}
	}
}

func (t *groupTable) removeUnhostedPartitions() {
	t.directory.purgeLaggingPartitions()
	t.directory.retainPartitions(t.hosted)
	t.sizeCounter.retainPartitions(t.hosted)
	t.groups = slices.DeleteFunc(t.groups, func(g *group) bool {
		if !isSubset(g.partitions, t.hosted) {
			t.env.Probe("blockstore.partition_retired")
			g.partitions, g.fetch = intersectSets(g.partitions, t.hosted), nil
			g.feed = g.feed.selectPartitions(g.partitions, g.getApplied())
		}
		return g.partitions == nil
	})
	if t.indexer.index != nil {
		t.indexer.dropUnhostedPartitions()
	}
}

func (t *groupTable) addGroup(g *group, partitions protocol.PartitionSet, applied uint64) {
	g.partitions, g.chain, g.fetch, g.mergeAt = partitions, t.directory.openChain(partitions, applied, maxPosition), nil, t.env.Now()+mergeDelay
	g.isStalled = false
	t.recordProgress(g)
	t.groups = append(t.groups, g)
	t.env.ScheduleFlush(t.env.Now())
}

func (t *groupTable) removeGroup(removed *group) {
	t.groups = slices.DeleteFunc(t.groups, func(g *group) bool { return g == removed })
}

// splitGroup replaces g with its parts inside and outside of partitions. It reports false, and does nothing, if one of them is empty.
func (t *groupTable) splitGroup(g *group, partitions protocol.PartitionSet) bool {
	if !hasIntersection(g.partitions, partitions) || isSubset(g.partitions, partitions) {
		return false
	}
	t.env.Probe("blockstore.group_split")
	t.removeGroup(g)
	for _, part := range []protocol.PartitionSet{intersectSets(g.partitions, partitions), subtractSets(g.partitions, partitions)} {
		added := *g
		added.feed = g.feed.selectPartitions(part, g.getApplied())
		t.addGroup(&added, part, g.getApplied())
	}
	return true
}

// canMerge reports whether a and b should become one group once they have the same applied position.
func (t *groupTable) canMerge(a, b *group) bool {
	return a.isReplica == b.isReplica && a.isCaughtUp && b.isCaughtUp && !a.isStalled && !b.isStalled && t.env.Now() >= max(a.mergeAt, b.mergeAt)
}

// mergeGroups requires that a and b have the same applied position.
func (t *groupTable) mergeGroups(a, b *group) {
	t.env.Probe("blockstore.groups_merged")
	t.removeGroup(a)
	t.removeGroup(b)
	merged := *a
	if merged.feed, merged.retainedEnd = (feedCursor{listed: a.getApplied()}), max(a.retainedEnd, b.retainedEnd); b.fences.Index > a.fences.Index {
		// Each has applied the position of its fences, and so the other one has too.
		merged.fences = b.fences
	}
	t.addGroup(&merged, uniteSets(a.partitions, b.partitions), a.getApplied())
	merged.mergeAt = 0
}
