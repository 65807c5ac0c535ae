package protocol

// Code implements Codable.
func (m *FeedRequest) Code(c *Codec) {
	c.Fixed64(&m.ID)
	c.Position(&m.After)
	m.Partitions.Code(c)
	c.Bool(&m.IncludeFences)
	m.Reached.Code(c)
	m.ReachedSpan.Code(c)
}

// Code implements Codable.
func (s *LeaderSpan) Code(c *Codec) {
	c.Uvarint(&s.Start)
	c.Fixed64(&s.Nonce)
}

// Code implements Codable.
func (s *LeaderSpans) Code(c *Codec) { CodeSlice(c, s, (*LeaderSpan).Code) }

// Code implements Codable.
func (p *HistoryPoint) Code(c *Codec) {
	c.Position(&p.Position)
	c.Timestamp(&p.Timestamp)
}

// Code implements Codable.
func (m *FeedFrame) Code(c *Codec) {
	c.Fixed64(&m.ID)
	c.Position(&m.From)
	c.Position(&m.To)
	c.Position(&m.Head)
	c.Timestamp(&m.Timestamp)
	m.Span.Code(c)
	m.EarlierSpans.Code(c)
	c.Bool(&m.IsDivergent)
	m.Leader.Code(c)
	CodeSlice(c, &m.Partitions, (*PartitionFeed).Code)
	CodeOptional(c, &m.Fences, (*LeaseFences).Code)
}

// Code implements Codable.
func (f *PartitionFeed) Code(c *Codec) {
	f.Partition.Code(c)
	c.Uvarint(&f.Trimmed)
	f.Commits.Code(c)
}

// Code implements Codable.
func (m *Commit) Code(c *Codec) {
	m.Attempt.Code(c)
	c.Position(&m.Position)
	c.Timestamp(&m.Timestamp)
}

// Code implements Codable.
func (f *LeaseFences) Code(c *Codec) {
	c.Uvarint(&f.Index)
	c.Uvarint(&f.MapVersion)
	CodeSlice(c, &f.Leases, (*LeaseFence).Code)
}

// Code implements Codable.
func (f *LeaseFence) Code(c *Codec) {
	f.Lease.Code(c)
	c.Uvarint(&f.Watermark)
}

// Code implements Codable.
func (m *ProgressReport) Code(c *Codec) {
	c.Uvarint(&m.Incarnation)
	c.Uvarint(&m.MapVersion)
	c.Bool(&m.DiskFull)
	c.Varint(&m.SpareBytes)
	CodeSlice(c, &m.Partitions, (*PartitionProgress).Code)
}

// Code implements Codable.
func (p *PartitionProgress) Code(c *Codec) {
	p.Partition.Code(c)
	c.Position(&p.Durable)
	c.Varint(&p.Bytes)
	c.Varint(&p.CopyBytes)
}
