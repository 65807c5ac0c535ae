package protocol

import "github.com/wildgate/tagstore/dcb"

// Code implements Codable.
func (m *PrepareBatch) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Lease.Code(c)
	CodeSlice(c, &m.Records, (*PreparedRecord).Code)
}

// Code implements Codable.
func (r *PreparedRecord) Code(c *Codec) {
	c.ID(&r.Sequence)
	CodeBytes(c, &r.Record)
}

// Code implements Codable.
func (m *PrepareReply) Code(c *Codec) {
	c.Fixed64(&m.ID)
	CodeUint(c, &m.Status)
	c.Uvarint(&m.Incarnation)
	m.Ready.Code(c)
}

// Code implements Codable.
func (l *Lookup) Code(c *Codec) {
	c.ID(&l.ID)
	CodeUint(c, &l.Kind)
	l.Partition.Code(c)
	l.Key.Code(c)
	l.Item.Code(c)
	c.Uvarint(&l.After)
	c.Uvarint(&l.Through)
	c.Position(&l.MinApplied)
	CodeUint(c, &l.MaxEvents)
	CodeUint(c, &l.MaxBytes)
	c.Bool(&l.StrictMaxBytes, &l.Summarizes)
	CodeUint(c, &l.MaxPostings)
	CodeOptional(c, &l.Group, codeGroup)
}

func codeGroup(group *dcb.Group, c *Codec) {
	CodeString(c, &group.TagPrefix)
	CodeUint(c, &group.MemberCount)
	CodeUint(c, &group.MemberIndex)
}

// Code implements Codable.
func (m *LookupBatch) Code(c *Codec) {
	CodeSlice(c, &m.Lookups, (*Lookup).Code)
}

// Code implements Codable.
func (r *LookupResult) Code(c *Codec) {
	c.ID(&r.ID)
	CodeUint(c, &r.Status)
	c.Position(&r.Covered)
	c.Uvarint(&r.Position)
	c.Uvarint(&r.Digest)
	r.Total.Code(c)
	c.Uvarint(&r.PostingCount)
	CodeUint(c, &r.NextEventBytes)
	codeSlabSlice(c, &r.Events, &c.slabs.storedEvents, (*StoredEvent).Code)
	CodeOptional(c, &r.Summary, (*RecordSummary).Code)
}

// Code implements Codable.
func (e *StoredEvent) Code(c *Codec) {
	c.Position(&e.Position)
	c.Timestamp(&e.Timestamp)
	CodeBytes(c, &e.Event)
	CodeUint(c, &e.IndexInAppend)
	c.Bool(&e.MayContinueAppend)
}

// Code implements Codable.
func (m *LookupReply) Code(c *Codec) {
	CodeSlice(c, &m.Results, (*LookupResult).Code)
	c.Bool(&m.IsLongRead)
}
