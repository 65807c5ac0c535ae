package replica

import (
	"encoding/binary"
	"math"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// formatVersion covers the log's entries and the checkpoint. It is a part of
// the name of the store's directory.
const formatVersion = 1

// The kinds of log entries.
const (
	// kindRecord is lease(8) sequence(8) record, of any protocol.RecordKind, whether prepared or transferred.
	kindRecord recordlog.Kind = 1
	// kindApplied is an appliedEntry.
	kindApplied recordlog.Kind = 2
)

const attemptBytes = 16

// meanRecordCount is the number of recent records that dominate recordStore.meanRecordBytes.
const meanRecordCount = 16

// location is the address and length of a record's own bytes in the log. The
// zero value means that the node does not have the record.
type location struct {
	address uint64
	length  uint32
	// summarySlot is where recordStore.summaries may hold the record's summary.
	summarySlot uint32
	// hash is set only in the location of an applied record.
	hash index.ContentHash
	// scope is unset in the location of an applied record.
	scope protocol.RecordScope
	// isLarge is protocol.Record.IsLarge. It is not stored, so it is set only by newLocation.
	isLarge bool
	// shortRecordWeight is the result of weighShortRecord for a large record, and likewise not stored.
	shortRecordWeight uint16
}

func getLocation(record index.RecordLocation) location {
	return location{address: record.Address, length: record.Length, hash: record.Hash}
}

func newLocation(entryAddress uint64, record protocol.Record, hasher protocol.Hasher) location {
	stored := location{
		address: entryAddress + recordlog.HeaderBytes + attemptBytes, length: uint32(len(record)),
		scope: record.GetScope(hasher), isLarge: record.IsLarge(),
	}
	if stored.isLarge {
		stored.shortRecordWeight = weighShortRecord(record)
	}
	return stored
}

func (l location) isMissing() bool { return l.address == 0 }

// servesPartition reports whether l holds what the partition id stores of the append.
func (l location) servesPartition(id protocol.PartitionID) bool {
	return !l.isMissing() && l.scope.Includes(id)
}

// getEntry returns the address and the payload length of the record's log entry.
func (l location) getEntry() (address uint64, payloadLength int) {
	return l.address - attemptBytes - recordlog.HeaderBytes, attemptBytes + int(l.length)
}

func encodeAttempt(attempt protocol.AttemptID) (encoded [attemptBytes]byte) {
	binary.LittleEndian.PutUint64(encoded[:], uint64(attempt.Lease))
	binary.LittleEndian.PutUint64(encoded[8:], attempt.Sequence)
	return encoded
}

func decodeAttempt(payload []byte) protocol.AttemptID {
	return protocol.AttemptID{
		Lease:    protocol.LeaseID(binary.LittleEndian.Uint64(payload)),
		Sequence: binary.LittleEndian.Uint64(payload[8:]),
	}
}

// appliedRange states that records are all of a partition's records in
// (previous, through]. That stays true for ever, so replay may use any range
// whose previous its index has reached, whatever was lost or rebuilt since.
type appliedRange struct {
	partition protocol.PartitionID
	// previous is the last position of the partition's preceding record, or 0.
	previous uint64
	through  uint64
	records  []index.RecordLocation
}

// Code implements protocol.Codable.
func (a *appliedRange) Code(c *protocol.Codec) {
	a.partition.Code(c)
	c.Position(&a.previous)
	var previousAddress uint64
	protocol.CodeSlice(c, &a.records, func(record *index.RecordLocation, c *protocol.Codec) {
		c.Position(&record.Position)
		c.Timestamp(&record.Timestamp)
		protocol.CodeDelta(c, &record.Address, &previousAddress)
		protocol.CodeUint(c, &record.Length)
	})
	c.Position(&a.through)
}

// appliedBatch is the progress of all partitions since the previous batch.
type appliedBatch []appliedRange

// Code implements protocol.Codable.
func (b *appliedBatch) Code(c *protocol.Codec) { protocol.CodeSlice(c, b, (*appliedRange).Code) }

type appliedEntry struct {
	batch        appliedBatch
	reached      protocol.HistoryPoint
	reachedSpan  protocol.LeaderSpan
	earlierSpans protocol.LeaderSpans
}

// Code implements protocol.Codable.
func (e *appliedEntry) Code(c *protocol.Codec) {
	e.batch.Code(c)
	codeReachedPoint(&e.reached, e.batch, c)
	codeReached(&e.reachedSpan, c)
	codeReached(&e.earlierSpans, c)
}

// codeReachedPoint derives the point from applied before data format 3. Its time is then unknown, and contradicts nothing.
func codeReachedPoint(reached *protocol.HistoryPoint, applied appliedBatch, c *protocol.Codec) {
	if !c.IsExhausted() {
		reached.Code(c)
		return
	}
	for _, progress := range applied {
		*reached = protocol.HistoryPoint{Position: max(reached.Position, progress.through), Timestamp: math.MaxInt64}
	}
}

// codeReached codes a field of an applied entry or a checkpoint, which data format 3 or 5 added.
func codeReached(reached protocol.Codable, c *protocol.Codec) {
	if !c.IsExhausted() {
		reached.Code(c)
	}
}

// checkpoint holds what a restart needs from the log below replayFrom, beyond
// what the indexes have flushed.
type checkpoint struct {
	replayFrom uint64
	logEnd     uint64
	// applied has no records; it carries the positions of idle partitions.
	applied appliedBatch
	// pinned records are not applied yet. Listing them lets replayFrom advance
	// past a stuck partition or a stalled gateway.
	pinned       []pinnedRecord
	reached      protocol.HistoryPoint
	reachedSpan  protocol.LeaderSpan
	earlierSpans protocol.LeaderSpans
	segments     segmentInventory
}

// segmentInventory is zero before data format 5.
type segmentInventory struct {
	// sizes includes all segments below checkpoint.logEnd.
	sizes []recordlog.SegmentSize
	// needsCheck is set if an index may refer to lost bytes, which sizes may omit.
	needsCheck bool
}

// Code implements protocol.Codable.
func (s *segmentInventory) Code(c *protocol.Codec) {
	var previousBase uint64
	protocol.CodeSlice(c, &s.sizes, func(size *recordlog.SegmentSize, c *protocol.Codec) {
		protocol.CodeDelta(c, &size.Base, &previousBase)
		for _, field := range []*int64{&size.FileBytes, &size.PatchBytes, &size.NonzeroEnd, &size.LossCount} {
			c.Varint(field)
		}
	})
	c.Bool(&s.needsCheck)
}

type pinnedRecord struct {
	attempt  protocol.AttemptID
	location location
}

// Code implements protocol.Codable.
func (k *checkpoint) Code(c *protocol.Codec) {
	c.Uvarint(&k.replayFrom)
	c.Uvarint(&k.logEnd)
	k.applied.Code(c)
	protocol.CodeSlice(c, &k.pinned, func(record *pinnedRecord, c *protocol.Codec) {
		record.attempt.Code(c)
		c.Uvarint(&record.location.address)
		protocol.CodeUint(c, &record.location.length)
	})
	codeReachedPoint(&k.reached, k.applied, c)
	// Before data format 3, all records were whole.
	if !c.IsExhausted() {
		for index := range k.pinned {
			k.pinned[index].location.scope.Code(c)
		}
	}
	codeReached(&k.reachedSpan, c)
	codeReached(&k.earlierSpans, c)
	codeReached(&k.segments, c)
}
