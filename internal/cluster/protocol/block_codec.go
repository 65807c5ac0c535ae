package protocol

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// codeFingerprintColumn codes column without a search for repetitions.
func codeFingerprintColumn(c *Codec, column *[]format.Fingerprint) {
	if !c.decoding {
		c.appendUvarint(uint64(len(*column) * format.FingerprintBytes))
		c.output = format.AppendFingerprints(c.output, *column...)
	} else if data := c.input.readBytes(); len(data) > 0 {
		c.Require(len(data)%format.FingerprintBytes == 0)
		*column = format.DecodeFingerprints(nil, data)
	}
}

// Code implements Codable.
func (m *EpochRequest) Code(c *Codec) {
	c.Uvarint(&m.ID)
	CodeBytes(c, &m.Block)
	c.Uvarint(&m.QuorumID)
	c.Uvarint(&m.MinApplied)
	c.Uvarint(&m.Through)
	c.Bool(&m.IsLong)
	m.Homes.Code(c)
	codeFingerprintColumn(c, &m.Keys)
	CodeSlice(c, &m.Totals, (*TotalLookup).Code)
	codeFingerprintColumn(c, &m.Names)
}

// Code implements Codable.
func (l *TotalLookup) Code(c *Codec) {
	c.Position(&l.After)
	CodeUint(c, &l.TagCount)
	CodeUint(c, &l.TypeCount)
	c.Bool(&l.MayDecline)
}

// Code implements Codable.
func (m *EpochReply) Code(c *Codec) {
	c.Uvarint(&m.ID)
	hasStalled := m.StallLevel != 0
	if c.Bool(&m.HasAcknowledgment, &m.HasResults, &m.IsUnavailable, &hasStalled); hasStalled {
		c.codeByte(&m.StallLevel)
	}
	CodeUint(c, &m.Status)
	c.Uvarint(&m.Incarnation)
	m.Ready.Code(c)
	c.Uvarint(&m.Covered)
	CodeSlice(c, &m.UsedKeys, (*UsedKey).Code)
	CodeSlice(c, &m.Totals, (*TotalResult).Code)
}

// Code implements Codable.
func (k *UsedKey) Code(c *Codec) {
	CodeUint(c, &k.Index)
	c.Uvarint(&k.Position)
	c.Fixed64(&k.Digest)
}

// Code implements Codable.
func (r *TotalResult) Code(c *Codec) {
	(*Total)(&r.Total).Code(c)
	c.Uvarint(&r.Position)
	c.Uvarint(&r.Resume)
	c.Bool(&r.IsDeclined)
}

// Code implements Codable.
func (m *EventRequest) Code(c *Codec) {
	c.Uvarint(&m.ID)
	c.Position(&m.Through)
	c.Position(&m.After)
	c.Uvarint(&m.MinApplied)
	c.Bool(&m.IsBackward, &m.MayDecline, &m.IsStrict, &m.SelectsAppends)
	CodeUint(c, &m.MaxEvents)
	CodeUint(c, &m.MaxBytes)
	codeFingerprintColumn(c, &m.Types)
	codeFingerprintColumn(c, &m.Tags)
	m.Homes.Code(c)
	CodeOptional(c, &m.Group, codeGroup)
	CodeOptional(c, &m.Key, func(key *format.Fingerprint, c *Codec) { (*Fingerprint)(key).Code(c) })
}

// Code implements Codable.
func (m *EventReply) Code(c *Codec) {
	c.Uvarint(&m.ID)
	CodeUint(c, &m.Status)
	c.Position(&m.Covered)
	CodeUint(c, &m.NextEventBytes)
	hasStalled := m.StallLevel != 0
	if c.Bool(&m.IsLongRead, &hasStalled); hasStalled {
		c.codeByte(&m.StallLevel)
	}
	CodeSlice(c, &m.Chunks, func(chunk *format.Chunk, c *Codec) { CodeBytes(c, chunk) })
	CodeSlice(c, &m.Events, (*EventLocation).Code)
	c.Uvarint(&m.KeyPosition)
	c.Uvarint(&m.KeyDigest)
}

// Code implements Codable.
func (l *EventLocation) Code(c *Codec) {
	c.Position(&l.Position)
	c.Timestamp(&l.Timestamp)
	CodeUint(c, &l.Chunk)
	c.codeByte(&l.Item)
}

// Code implements Codable.
func (m *SpanRequest) Code(c *Codec) {
	c.Fixed64(&m.ID)
	c.Position(&m.After)
	c.Position(&m.Through)
	c.Position(&m.Limit)
	m.Partitions.Code(c)
	CodeUint(c, &m.MaxBytes)
	c.Bool(&m.IsCopy, &m.IsComparison)
	m.Commits.Code(c)
	c.Position(&m.MinApplied)
	c.Position(&m.HeldFrom)
	c.Uvarint(&m.PurgeVersion)
	if c.GetVersion() >= ClusterVersion7 {
		m.Fetched.Code(c)
	}
}

// Code implements Codable.
func (m *SpanReply) Code(c *Codec) {
	c.Fixed64(&m.ID)
	c.Position(&m.After)
	c.Position(&m.Covered)
	CodeSlice(c, &m.Blocks, func(block *format.Block, c *Codec) { CodeBytes(c, block) })
	m.Commits.Code(c)
	CodeUint(c, &m.Load)
	c.Bool(&m.IsLacking)
}

func codeGroup(group *dcb.Group, c *Codec) {
	CodeString(c, &group.TagPrefix)
	CodeUint(c, &group.MemberCount)
	CodeUint(c, &group.MemberIndex)
}
