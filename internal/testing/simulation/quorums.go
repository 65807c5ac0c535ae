package simulation

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file holds the observer's checks of acknowledgments and quorums.

type prepareID struct {
	gateway protocol.Address
	replica protocol.NodeID
	id      uint64
}

// preparedPart is what one request asks a replica to store of an attempt.
type preparedPart struct {
	attempt *attempt
	part    *storedRow
}

// acknowledgment is a replica's claim that it has stored part, and counts toward the quorums of ready.
type acknowledgment struct {
	node        protocol.NodeID
	incarnation uint64
	ready       protocol.PartitionSet
	part        *storedRow
}

// observeAcknowledgments records the reply sent for each attempt of the request with id.
func (c *cluster) observeAcknowledgments(sent envelope, id, incarnation uint64, ready protocol.PartitionSet) {
	for _, prepared := range c.observer.prepares[prepareID{sent.to.WithRouter(""), sent.from.Node, id}] {
		prepared.attempt.acknowledgments = append(prepared.attempt.acknowledgments, acknowledgment{sent.from.Node, incarnation, slices.Clone(ready), prepared.part})
	}
}

// checkMajorityDurability requires, for each partition, a majority of replicas
// that acknowledged its part of committed in their current incarnation and have it in the
// synced bytes of their disk. Only an injected loss of data excuses the latter.
func (c *cluster) checkMajorityDurability(committed *attempt) {
	clusterMap := c.observer.maps[committed.mapVersion]
	for _, partition := range committed.partitions {
		replicas := clusterMap.Partitions[partition].Replicas
		missingCount := len(replicas)/2 + 1
		for _, id := range replicas {
			isValid := func(a acknowledgment) bool {
				return a.node == id && a.incarnation == clusterMap.FindNode(id).Incarnation && a.ready.Contains(partition) && c.isStoredBy(committed, a.part, partition)
			}
			if n := c.findNode(id); missingCount > 0 && slices.ContainsFunc(committed.acknowledgments, isValid) &&
				(c.settings.trustsAcknowledgments || n.mayHaveLostDataSince(committed.preparedAt) || c.holdsDurably(n, committed, partition)) {
				missingCount--
			}
		}
		if missingCount > 0 {
			c.reportViolation("attempt %v committed at position %d, but no majority of %v, the replicas of partition %d, acknowledged and stored it",
				committed.id, committed.position, replicas, partition)
		}
	}
}

// hasDurableFile reports whether isMatch holds for the synced bytes of a file. It starts with the file of the previous match.
func (n *node) hasDurableFile(isMatch func(name string, stored []byte) bool) bool {
	return n.disk.HasDurableFile(func(name string, stored []byte) bool { return name == n.lastRecordFile && isMatch(name, stored) }) ||
		n.disk.HasDurableFile(func(name string, stored []byte) bool {
			n.lastRecordFile = name
			return isMatch(name, stored)
		})
}

// decodedFile caches the log segment, if any, that a file with the bytes stored holds.
type decodedFile struct {
	stored, segment []byte
	content         segmentContent
}

func (c *cluster) decodeFile(n *node, name string, stored []byte) decodedFile {
	if cached := n.decodedFiles[name]; !bytes.Equal(cached.stored, stored) {
		// A copy keeps the disk's faults out of the check. MemFS does not fail.
		config := recordlog.Config{FS: vfs.NewMem(), Salt: blockstore.GetLogSalt(c.observer.latestMap.Hasher, n.info.ID)}
		file, _ := config.FS.Create(name, vfs.WriteCategoryUnspecified)
		_, _ = file.WriteAt(stored, 0)
		segment, _ := recordlog.ReadSegmentFile(config, name)
		if n.decodedFiles == nil {
			n.decodedFiles = map[string]decodedFile{}
		}
		n.decodedFiles[name] = decodedFile{bytes.Clone(stored), segment, parseSegment(c.observer.latestMap.Hasher, segment)}
	}
	return n.decodedFiles[name]
}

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
