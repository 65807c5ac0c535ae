package protocol

import "github.com/wildgate/tagstore/dcb"

// This file holds the messages between a gateway and a replica.

// PrepareBatch asks a node to store Records durably. It may be empty, when
// the node only hosts partitions that conditions refer to. Resends are harmless.
type PrepareBatch struct {
	ID      uint64
	Lease   LeaseID
	Records []PreparedRecord
}

// PreparedRecord is the record of one attempt. A node may get both its split record and its key entry.
type PreparedRecord struct {
	Sequence uint64
	Record   Record
}

// PrepareStatus is a node's answer to a whole PrepareBatch.
type PrepareStatus uint8

// The prepare statuses.
const (
	// PrepareStored: every record is durable, or is already fenced.
	PrepareStored PrepareStatus = iota
	PrepareOverloaded
	PrepareDiskFull
	// PrepareNotReady: the node has not opened its store yet, or is copying all its partitions.
	PrepareNotReady
)

// PrepareReply answers a PrepareBatch.
type PrepareReply struct {
	ID          uint64
	Status      PrepareStatus
	Incarnation uint64
	// Ready holds the partitions for which this acknowledgment counts: those
	// that the node durably holds up to its StartPosition and, if it was
	// swapped in, the partition's SwapPosition.
	Ready PartitionSet
}

// LookupKind selects what a Lookup computes.
type LookupKind uint8

// The lookup kinds.
const (
	// LookupKey finds the committed append that holds Key.
	LookupKey LookupKind = iota
	// LookupTotal sums the matching events.
	LookupTotal
	// LookupForward and LookupBackward return the matching events.
	LookupForward
	LookupBackward
	// LookupRecords is LookupForward for whole appends: those whose home is
	// Partition and whose first position is in the range. Item must be empty.
	// Each StoredEvent.Event of the result holds a Record.
	LookupRecords
)

// Lookup queries the committed history of one partition in (After, Through].
// An item with tags is served from the postings of Item.Tags[0], which belongs
// to Partition. An item without tags covers the events whose home is Partition.
type Lookup struct {
	ID        uint64
	Kind      LookupKind
	Partition PartitionID
	Key       Fingerprint
	Item      Item
	After     uint64
	// Through 0 means the replica's applied position.
	Through uint64
	// MinApplied delays the lookup until the applied position reaches it. It
	// is at least Through.
	MinApplied uint64
	// MaxEvents, when not 0, bounds the events returned. A LookupTotal that
	// has to scan may stop, with LookupPartial, once it has counted as many.
	MaxEvents uint32
	// MaxBytes stops a read after the event that reaches it.
	MaxBytes uint32
	// StrictMaxBytes stops LookupForward, LookupBackward and LookupRecords before the event or record that
	// would exceed MaxBytes instead, even if the lookup then makes no progress.
	StrictMaxBytes bool
	// Summarizes makes LookupRecords return the summary of the last record or key entry
	// that Partition stores in the range, whatever its home, and no events.
	Summarizes bool
	// MaxPostings, when not 0, applies to an item with several tags: if
	// Tags[0] has more postings in the range, the answer is LookupTooCommon.
	MaxPostings uint32
	// Group, when not nil, restricts LookupForward and LookupBackward to the events of one member.
	Group *dcb.Group
}

// LookupBatch carries independent lookups. Their results may arrive in
// several LookupReply messages, in any order.
type LookupBatch struct{ Lookups []Lookup }

// LookupStatus is the outcome of one Lookup.
type LookupStatus uint8

// The lookup statuses.
const (
	// LookupComplete covers the whole range. Covered is its upper end, which
	// may be below After when Through is 0.
	LookupComplete LookupStatus = iota
	// LookupPartial stopped at a size or work bound, having made progress. It
	// covers (After, Covered], or [Covered, Through] for LookupBackward.
	LookupPartial
	// LookupTooCommon: see Lookup.MaxPostings.
	LookupTooCommon
	// LookupUnavailable: the partition is not hosted, not caught up, damaged
	// or overloaded here. Another replica may answer.
	LookupUnavailable
)

// LookupResult answers one Lookup.
type LookupResult struct {
	ID      uint64
	Status  LookupStatus
	Covered uint64
	// Position is the first position of the append found by LookupKey, or the
	// latest match counted by LookupTotal. It is 0 when there is none.
	Position uint64
	// Digest is that of the append found by LookupKey.
	Digest uint64
	Total  Total
	// PostingCount, for an item with several tags, is the number of postings
	// of Tags[0] in the range.
	PostingCount uint64
	// NextEventBytes is the length of the event before which StrictMaxBytes stopped the lookup, or 0.
	NextEventBytes uint32
	// Events are in the direction of the read.
	Events []StoredEvent
	// Summary answers Lookup.Summarizes.
	Summary *RecordSummary
}

// StoredEvent is a committed event in its stored encoding.
type StoredEvent struct {
	Position uint64
	// Timestamp is in microseconds since the Unix epoch.
	Timestamp int64
	Event     EncodedEvent
	// IndexInAppend is as in dcb.SequencedEvent.
	IndexInAppend uint16
	// MayContinueAppend is false only for the last event of an append. An index from before data format 6 always sets it.
	MayContinueAppend bool
}

// GetAppendPosition returns the first position of the event's append.
func (e *StoredEvent) GetAppendPosition() uint64 { return e.Position - uint64(e.IndexInAppend) }

// LookupReply carries results of lookups from one gateway lane.
type LookupReply struct {
	Results []LookupResult
	// IsLongRead is set if Results has events, and only those of long lookups. It selects the sender's connection.
	IsLongRead bool
}
