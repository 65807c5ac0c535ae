package replica

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// newMembershipTest returns a test for whether one of partitions stores a record,
// judged by its key and tags. The test reuses a buffer, so it serves one goroutine.
func newMembershipTest(hasher protocol.Hasher, partitions protocol.PartitionSet) func(protocol.Record) (bool, error) {
	var header protocol.EventHeader
	isTagStored := func(tag string) bool { return partitions.Contains(hasher.GetPartition(hasher.HashTag(tag))) }
	return func(record protocol.Record) (bool, error) {
		kind := record.GetKind()
		if kind == protocol.KeyEntry {
			entry, err := record.DecodeKeyEntry()
			return err == nil && partitions.Contains(hasher.GetPartition(entry.Key)), err
		}
		reader, err := record.Open()
		if err != nil {
			return false, err
		}
		isStored := kind == protocol.WholeRecord && partitions.Contains(hasher.GetPartition(hasher.HashKey(reader.Key)))
		for remainingCount := reader.EventCount; remainingCount > 0 && !isStored; remainingCount-- {
			event, _, err := reader.ReadEvent()
			if err == nil {
				err = event.DecodeHeader(&header)
			}
			if err != nil {
				return false, err
			}
			isStored = slices.ContainsFunc(header.Tags, isTagStored)
		}
		return isStored, nil
	}
}
