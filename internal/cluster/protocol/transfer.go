package protocol

// This file holds the messages between replicas. Any node that hosts the
// partition answers, whether it is ready, recovering, a learner or outgoing.

// FetchRequest asks for the records of Commits, sorted by position. The peer
// finds each one by attempt among its prepared records, or else by position.
type FetchRequest struct {
	ID        uint64
	Partition PartitionID
	Commits   []Commit
}

// CopyRequest asks for all applied records of Partition in (After, Through].
type CopyRequest struct {
	ID             uint64
	Partition      PartitionID
	After, Through uint64
	// OmittedHomes are the partitions that the sender is copying. A record whose key
	// belongs to one of them, other than Partition, is listed without its bytes.
	OmittedHomes PartitionSet
}

// TransferReply answers a FetchRequest or a CopyRequest, up to a size bound.
type TransferReply struct {
	ID        uint64
	Partition PartitionID
	// Records is sorted by position.
	Records []CommittedRecord
	// Covered, for a CopyRequest, states that Records is complete in (After, Covered].
	Covered uint64
	// Durable is the sender's durable applied position, or 0 if it knows its
	// replica to be damaged.
	Durable uint64
}

// CommittedRecord is a record with its commit.
type CommittedRecord struct {
	Commit Commit
	// Record is empty if CopyRequest.OmittedHomes applies.
	Record Record
}

// Code implements Codable.
func (m *FetchRequest) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Partition.Code(c)
	CodeSlice(c, &m.Commits, (*Commit).Code)
}

// Code implements Codable.
func (m *CopyRequest) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Partition.Code(c)
	c.Position(&m.After)
	c.Position(&m.Through)
	m.OmittedHomes.Code(c)
}

// Code implements Codable.
func (m *TransferReply) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Partition.Code(c)
	CodeSlice(c, &m.Records, (*CommittedRecord).Code)
	c.Position(&m.Covered)
	c.Position(&m.Durable)
}

// Code implements Codable.
func (r *CommittedRecord) Code(c *Codec) {
	r.Commit.Code(c)
	CodeBytes(c, &r.Record)
}
