package protocol

// This file holds the messages between replicas. Any node that hosts the
// partition answers, whether it is ready, recovering, a learner or outgoing.

// FetchRequest asks for the records of Commits, sorted by position. The peer
// finds each one by attempt among its prepared records, or else by position.
type FetchRequest struct {
	ID        uint64
	Partition PartitionID
	Commits   []Commit
	// MaxRecordBytes, unless 0, is the length above which a record defers the reply.
	MaxRecordBytes uint32
	// ConfirmationCount is the number of deferred fetches that the sender has repeated to this peer. The reply returns it.
	ConfirmationCount uint64
	// IsComparison asks for a hash in place of each record. The reply then has all of Commits that the peer stores.
	IsComparison bool
}

// CopyRequest asks for the applied records of Partitions whose first position is in (After, Through].
type CopyRequest struct {
	ID             uint64
	Partitions     []PartitionID
	After, Through uint64
	// Omitted holds partitions that other peers supply for the same range. A record
	// that one of them stores is listed, but is not in TransferReply.Records.
	Omitted PartitionSet
	// IsOverdue is set if the copy is too slow to reach the head. The peer then does not delay it for its lookups.
	IsOverdue bool
	// MaxRecordBytes is as in FetchRequest.
	MaxRecordBytes uint32
	// IsComparison asks for a hash in place of each record, for one partition. A peer that is damaged or has
	// applied nothing beyond After abstains: its reply covers no position, and refuses nothing.
	IsComparison bool
}

// TransferReply answers a FetchRequest or a CopyRequest, up to a size bound.
type TransferReply struct {
	ID uint64
	// Records is sorted by position, and holds each record once. In a copy, a split
	// record and its key entry may share a position. The key entry is the shorter one.
	Records []CommittedRecord
	// DeferredBytes, unless 0, is the length of a record above the request's MaxRecordBytes. The reply then has no records.
	DeferredBytes uint32

	// Partition is that of a FetchRequest. Durable is the sender's durable applied
	// position in it, or 0 if the sender knows its replica to be damaged.
	Partition PartitionID
	Durable   uint64
	// ConfirmationCount is that of the FetchRequest.
	ConfirmationCount uint64

	// Copy is nil in the reply to a FetchRequest.
	Copy *CopyResult
}

// CopyResult describes the range that the reply to a CopyRequest covers.
type CopyResult struct {
	// Refused lists the partitions for which the sender can cover no position.
	// Unless it is empty, the reply holds nothing else.
	Refused []PartitionID
	// Positions holds, for each of CopyRequest.Partitions, the first positions of
	// all its records in (After, Covered], in ascending order.
	Positions [][]uint64
	Covered   uint64
	// IsLogSlow reports that the sender's prepares wait longer than usual for its disk.
	IsLogSlow bool
}

// CommittedRecord is a record with its commit.
type CommittedRecord struct {
	Commit Commit
	Record Record
}

// Code implements Codable.
func (m *FetchRequest) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Partition.Code(c)
	CodeSlice(c, &m.Commits, (*Commit).Code)
	c.Bool(&m.IsComparison)
	CodeUint(c, &m.MaxRecordBytes)
	c.Uvarint(&m.ConfirmationCount)
}

// Code implements Codable.
func (m *CopyRequest) Code(c *Codec) {
	c.Fixed64(&m.ID)
	CodeSlice(c, &m.Partitions, (*PartitionID).Code)
	c.Position(&m.After)
	c.Position(&m.Through)
	m.Omitted.Code(c)
	c.Bool(&m.IsOverdue)
	c.Bool(&m.IsComparison)
	CodeUint(c, &m.MaxRecordBytes)
}

// Code implements Codable.
func (m *TransferReply) Code(c *Codec) {
	c.Fixed64(&m.ID)
	CodeSlice(c, &m.Records, (*CommittedRecord).Code)
	CodeUint(c, &m.DeferredBytes)
	m.Partition.Code(c)
	c.Position(&m.Durable)
	c.Uvarint(&m.ConfirmationCount)
	CodeOptional(c, &m.Copy, (*CopyResult).Code)
}

// Code implements Codable.
func (m *CopyResult) Code(c *Codec) {
	CodeSlice(c, &m.Refused, (*PartitionID).Code)
	CodeSlice(c, &m.Positions, func(positions *[]uint64, c *Codec) {
		CodeSlice(c, positions, func(position *uint64, c *Codec) { c.Position(position) })
	})
	c.Position(&m.Covered)
	c.Bool(&m.IsLogSlow)
}

// Code implements Codable.
func (r *CommittedRecord) Code(c *Codec) {
	r.Commit.Code(c)
	CodeBytes(c, &r.Record)
}
