package protocol

// This file holds the messages between a busy gateway and the gateway that exchanges its frames with the storage nodes.

// ForwardRequest holds the prepare and lookup batches of one epoch, with each record once.
type ForwardRequest struct {
	// ID is repeated in the replies.
	ID      uint64
	Lease   LeaseID
	Records []PreparedRecord
	Targets []ForwardedFrame
}

// ForwardedFrame is what one storage node receives.
type ForwardedFrame struct {
	Node NodeID
	// PrepareID is the ID of the node's PrepareBatch, or 0 if it gets none.
	PrepareID uint64
	// RecordIndexes refer to ForwardRequest.Records.
	RecordIndexes []uint32
	Lookups       []Lookup
}

// ForwardReply holds some of the replies to a ForwardRequest.
type ForwardReply struct {
	ID      uint64
	Replies []ForwardedReply
}

// ForwardedReply is an unchanged reply of Node.
type ForwardedReply struct {
	Node    NodeID
	Prepare *PrepareReply
	Results []LookupResult
}

// Code implements Codable.
func (m *ForwardRequest) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Lease.Code(c)
	CodeSlice(c, &m.Records, (*PreparedRecord).Code)
	CodeSlice(c, &m.Targets, (*ForwardedFrame).Code)
}

// Code implements Codable.
func (f *ForwardedFrame) Code(c *Codec) {
	CodeString(c, &f.Node)
	c.Fixed64(&f.PrepareID)
	CodeSlice(c, &f.RecordIndexes, func(index *uint32, c *Codec) { CodeUint(c, index) })
	CodeSlice(c, &f.Lookups, (*Lookup).Code)
}

// Code implements Codable.
func (m *ForwardReply) Code(c *Codec) {
	c.Fixed64(&m.ID)
	CodeSlice(c, &m.Replies, (*ForwardedReply).Code)
}

// Code implements Codable.
func (r *ForwardedReply) Code(c *Codec) {
	CodeString(c, &r.Node)
	CodeOptional(c, &r.Prepare, (*PrepareReply).Code)
	CodeSlice(c, &r.Results, (*LookupResult).Code)
}
