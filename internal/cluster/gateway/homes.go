package gateway

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// homeRoundLength is the number of appends after which a homeBalancer classifies the partitions, and halves its counts.
	homeRoundLength = 4096
	// A node is loaded if it stores more than maxLoadPercent of the records of the mean node.
	maxLoadPercent = 125
	// A partition is also loaded if its fastest replica takes more than maxLatencyFactor times as long as the median node.
	maxLatencyFactor = 2
)

// homeBalancer spreads the work of a record's home: two more postings per event, and every read without
// tags. It is the only part of a replica's load that can move without copying data.
type homeBalancer struct {
	// recordCounts and homeCounts hold, for each partition, the lane's recent appends with a tag, and with their home, on it.
	recordCounts, homeCounts [protocol.MaxPartitionCount]uint32
	// isLoaded is set for the partitions of loaded nodes, such as those of a hot tag, and for
	// those whose replicas do the lookups of a missing one.
	isLoaded    [protocol.MaxPartitionCount]bool
	appendCount int
}

// chooseHome returns the best of partitions other than keyPartition.
func (b *homeBalancer) chooseHome(partitions []protocol.PartitionID, keyPartition protocol.PartitionID) protocol.PartitionID {
	home := keyPartition
	for _, partition := range partitions {
		if partition == keyPartition {
			continue
		}
		if b.recordCounts[partition]++; home == keyPartition || b.isBetterHome(partition, home) {
			home = partition
		}
	}
	return home
}

func (b *homeBalancer) isBetterHome(candidate, current protocol.PartitionID) bool {
	if b.isLoaded[candidate] != b.isLoaded[current] {
		return b.isLoaded[current]
	}
	return b.homeCounts[candidate] < b.homeCounts[current]
}

// recordHome counts an append of either layout.
func (b *homeBalancer) recordHome(home protocol.PartitionID, t *topology) {
	b.homeCounts[home]++
	if b.appendCount++; b.appendCount%homeRoundLength != 0 {
		return
	}
	loads, totalLoad := map[*peer]int{}, 0
	for partition, nodes := range t.replicas {
		for _, node := range nodes {
			loads[node] += int(b.recordCounts[partition])
			totalLoad += int(b.recordCounts[partition])
		}
	}
	for partition, nodes := range t.replicas {
		b.isLoaded[partition] = nodes[0].GetLatency() > maxLatencyFactor*t.medianLatency || slices.ContainsFunc(nodes, func(node *peer) bool {
			return loads[node]*len(loads)*100 > totalLoad*maxLoadPercent || node.down || node.discardsUntil != 0
		})
		b.recordCounts[partition] /= 2
		b.homeCounts[partition] /= 2
	}
}
