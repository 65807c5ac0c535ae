package gateway

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file chooses what each partition stores of an append. Either layout is
// correct under any map; the map only decides which one takes fewer bytes.

// storedForms holds the encodings of an append.
type storedForms struct {
	encoded       protocol.SplittableRecord
	contentDigest uint64
	// hasTagOnKeyPartition is set if the key's partition needs the events for a tag.
	hasTagOnKeyPartition bool
	// record is nil until the first prepare, and then never changes.
	record protocol.Record
	// keyEntry is nil unless record is split. keyIndex is then the index of the key's participant.
	keyEntry protocol.Record
	keyIndex int
	isLarge  bool
}

// recordParts is a set of the encodings in storedForms.
type recordParts uint8

const (
	partRecord recordParts = 1 << iota
	partKeyEntry
)

// chooseLayout splits the record of a if some node would store it only for its key.
func (t *topology) chooseLayout(a *appendOperation) {
	stored := &a.stored
	keyPartition := t.clusterMap.Hasher.GetPartition(a.commit.Key)
	home := keyPartition
	stored.record = stored.encoded.GetWhole()
	if t.hasKeyOnlyReplica(a, keyPartition) {
		entry := (&protocol.KeyEntryFields{Key: a.commit.Key, Digest: a.commit.Digest, RecordSummary: protocol.RecordSummary{
			EventCount: uint32(len(a.commit.Events)), ContentDigest: stored.contentDigest, Receipt: a.call.Request.Receipt,
		}}).Encode()
		// Replicas tell the two apart by their lengths.
		if len(entry) < len(stored.record) {
			home = t.homes.chooseHome(a.commit.Partitions, keyPartition)
			stored.record, stored.keyEntry, stored.keyIndex = stored.encoded.Split(home), entry, slices.Index(a.participants, keyPartition)
		}
	}
	stored.isLarge = stored.record.IsLarge()
	t.homes.recordHome(home, t)
}

// hasKeyOnlyReplica reports whether a has tags, and a replica of keyPartition hosts the partition of none.
func (t *topology) hasKeyOnlyReplica(a *appendOperation, keyPartition protocol.PartitionID) bool {
	isKeyOnly := func(p *peer) bool {
		return !slices.ContainsFunc(a.commit.Partitions, func(partition protocol.PartitionID) bool {
			return partition != keyPartition && slices.Contains(t.replicas[partition], p)
		})
	}
	return len(a.commit.Partitions) > 1 && !a.stored.hasTagOnKeyPartition && slices.ContainsFunc(t.replicas[keyPartition], isKeyOnly)
}

// getNeededPart returns what the participant at index stores. It is empty for the partition of a guard.
func (a *appendOperation) getNeededPart(index int) recordParts {
	switch {
	case index >= len(a.commit.Partitions):
		return 0
	case a.stored.keyEntry != nil && index == a.stored.keyIndex:
		return partKeyEntry
	default:
		return partRecord
	}
}

// getPartsForPeer returns what p needs for the participant at index and for the
// later ones. Storing partitions come first, so one delivery serves them all.
func (t *topology) getPartsForPeer(a *appendOperation, p *peer, index int) recordParts {
	parts := a.getNeededPart(index)
	for later := index + 1; a.stored.keyEntry != nil && later < len(a.commit.Partitions); later++ {
		if part := a.getNeededPart(later); parts&part == 0 && slices.Contains(t.replicas[a.participants[later]], p) {
			parts |= part
		}
	}
	return parts
}
