package simulation

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/replica"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file holds the observer's checks of acknowledgments and quorums.

type prepareID struct {
	gateway protocol.Address
	id      uint64
}

// acknowledgment is a replica's claim that it counts toward the quorum of partition.
type acknowledgment struct {
	node        protocol.NodeID
	incarnation uint64
	partition   protocol.PartitionID
	kind        protocol.RecordKind
}

// observeAcknowledgments records reply for each record of its batch.
func (c *cluster) observeAcknowledgments(sent envelope, reply *protocol.PrepareReply) {
	for partition := range protocol.PartitionID(c.settings.partitionCount) {
		if reply.Status != protocol.PrepareStored || !reply.Ready.Contains(partition) {
			continue
		}
		for _, prepared := range c.observer.prepares[prepareID{sent.to, reply.ID}] {
			prepared.attempt.acknowledgments = append(prepared.attempt.acknowledgments, acknowledgment{sent.from.Node, reply.Incarnation, partition, prepared.record.GetKind()})
		}
	}
}

// checkMajorityDurability requires, for each partition, a majority of replicas
// that acknowledged its record or key entry in their current incarnation and have it in the
// synced bytes of their disk. Only an injected loss of data excuses the latter.
func (c *cluster) checkMajorityDurability(committed *attempt) {
	// isHolder saves searches of the disks.
	clusterMap, isHolder := c.observer.maps[committed.mapVersion], map[acknowledgment]bool{}
	for _, partition := range committed.partitions {
		replicas, record := clusterMap.Partitions[partition].Replicas, committed.getRecord(partition)
		missingCount := len(replicas)/2 + 1
		for _, id := range replicas {
			if missingCount == 0 || !slices.Contains(committed.acknowledgments, acknowledgment{id, clusterMap.FindNode(id).Incarnation, partition, record.GetKind()}) {
				continue
			}
			holder := acknowledgment{node: id, kind: record.GetKind()}
			if n := c.findNode(id); isHolder[holder] || n.mayHaveLostDataSince(committed.preparedAt) || c.holdsDurably(n, record) {
				isHolder[holder] = true
				missingCount--
			}
		}
		if missingCount > 0 {
			c.reportViolation("attempt %v committed at position %d, but no majority of %v, the replicas of partition %d, acknowledged and stored it",
				committed.id, committed.position, replicas, partition)
		}
	}
}

// holdsDurably reports whether the synced bytes of n's disk contain record, compressed or not.
func (c *cluster) holdsDurably(n *node, record protocol.Record) bool {
	hasRecord := func(name string, stored []byte) bool {
		if bytes.Contains(stored, record) {
			return true
		}
		if cached := n.decodedFiles[name]; !bytes.Equal(cached.stored, stored) {
			// A copy keeps the disk's faults out of the check. MemFS does not fail.
			config := recordlog.Config{FS: vfs.NewMem(), Salt: replica.GetLogSalt(c.observer.latestMap.Hasher)}
			file, _ := config.FS.Create(name, vfs.WriteCategoryUnspecified)
			_, _ = file.WriteAt(stored, 0)
			segment, _ := recordlog.ReadSegmentFile(config, name)
			if n.decodedFiles == nil {
				n.decodedFiles = map[string]decodedFile{}
			}
			n.decodedFiles[name] = decodedFile{bytes.Clone(stored), segment}
		}
		return bytes.Contains(n.decodedFiles[name].segment, record)
	}
	return n.disk.HasDurableFile(func(name string, stored []byte) bool { return name == n.lastRecordFile && hasRecord(name, stored) }) ||
		n.disk.HasDurableFile(func(name string, stored []byte) bool {
			n.lastRecordFile = name
			return hasRecord(name, stored)
		})
}

// decodedFile caches the segment that a file with the bytes stored holds.
type decodedFile struct{ stored, segment []byte }

// checkQuorumValidity verifies that no commit counted acknowledgments that an
// earlier restart or replica move had voided.
func (c *cluster) checkQuorumValidity() {
	commits := c.observer.listCommits()
	for _, version := range slices.Sorted(maps.Keys(c.observer.maps)) {
		clusterMap := c.observer.maps[version]
		for index, partition := range clusterMap.Partitions {
			changePosition := partition.SwapPosition
			for _, id := range partition.Replicas {
				changePosition = max(changePosition, clusterMap.FindNode(id).StartPosition)
			}
			for _, committed := range commits {
				if committed.position > changePosition && committed.mapVersion != 0 && committed.mapVersion < partition.ChangedVersion &&
					slices.Contains(committed.partitions, protocol.PartitionID(index)) {
					c.reportViolation("position %d committed under map %d, but map %d changed partition %d at position %d",
						committed.position, committed.mapVersion, partition.ChangedVersion, index, changePosition)
				}
			}
		}
	}
}
