package protocol

import (
	"github.com/wildgate/tagstore/dcb"
)

// Code implements Codable.
func (id *LeaseID) Code(c *Codec) {
	CodeDelta(c, id, &c.previous.lease)
}

// Code implements Codable.
func (id *AttemptID) Code(c *Codec) {
	id.Lease.Code(c)
	c.ID(&id.Sequence)
}

// Code implements Codable.
func (t *Total) Code(c *Codec) {
	// excess is 0 whenever the sum fits in 64 bits.
	quantity := int64(t.QuantityLow)
	excess := t.QuantityHigh - quantity>>63
	c.Uvarint(&t.Count)
	c.Varint(&quantity)
	c.Varint(&excess)
	if c.decoding {
		t.QuantityLow, t.QuantityHigh = uint64(quantity), excess+quantity>>63
	}
}

// Code implements Codable.
func (m *NotLeader) Code(c *Codec) {
	m.Leader.Code(c)
}

// Code implements Codable.
func (m *LeaseRequest) Code(c *Codec) {
	c.Fixed64(&m.Nonce)
}

// Code implements Codable.
func (m *LeaseGrant) Code(c *Codec) {
	c.Fixed64(&m.Nonce)
	m.Lease.Code(c)
	c.Position(&m.Head)
}

// Code implements Codable.
func (m *LeaseExpired) Code(c *Codec) {
	m.Lease.Code(c)
}

// Code implements Codable.
func (m *CommitBatch) Code(c *Codec) {
	m.Lease.Code(c)
	c.Uvarint(&m.Number)
	c.Uvarint(&m.BatchWatermark)
	c.ID(&m.Watermark)
	c.Uvarint(&m.MapVersion)
	c.Uvarint(&m.Generation)
	m.Requests.Code(c)
	CodeSlice(c, &m.Restored, (*RestoredAppend).Code)
}

// Code implements Codable.
func (item *Item) Code(c *Codec) {
	codeSlabSlice(c, &item.Types, &c.slabs.fingerprints, (*Fingerprint).Code)
	codeSlabSlice(c, &item.Tags, &c.slabs.fingerprints, (*Fingerprint).Code)
}

// Code implements Codable.
func (m *VerdictBatch) Code(c *Codec) {
	m.Lease.Code(c)
	c.Uvarint(&m.Number)
	CodeVerdicts(&m.Verdicts, c)
	c.Position(&m.Head)
	c.Uvarint(&m.LogIndex)
	c.Position(&m.WindowStart)
	c.Uvarint(&m.Generation)
	CodeOptional(c, &m.Map, (*ClusterMap).Code)
}

// Code implements Codable.
func (m *HeadRequest) Code(c *Codec) {
	c.ID(&m.ID)
}

// Code implements Codable.
func (m *HeadReply) Code(c *Codec) {
	c.ID(&m.ID)
	c.Position(&m.Head)
	m.Restore.Code(c)
}

// maxVerdictRun keeps the length of a run in one byte, and bounds the memory that a short input claims.
const maxVerdictRun = 127

// CodeVerdicts codes each verdict after the length of the run before it, in which each position follows the previous one.
func CodeVerdicts(list *[]Verdict, c *Codec) {
	count := uint64(len(*list))
	if c.Uvarint(&count); c.decoding && count > 0 {
		if c.Require(count <= uint64(len(c.input.getRest()))*maxVerdictRun); c.input.failed {
			return
		}
		*list = make([]Verdict, count)
	}
	verdicts, position := *list, uint64(0)
	for len(verdicts) > 0 {
		run, maxRun := uint64(0), uint64(min(len(verdicts), maxVerdictRun))
		for !c.decoding && run < maxRun && verdicts[run] == (Verdict{Position: position + run + 1}) {
			run++
		}
		if c.Uvarint(&run); run > maxRun {
			c.Require(false)
			return
		}
		for offset := uint64(0); c.decoding && offset < run; offset++ {
			verdicts[offset].Position = position + offset + 1
		}
		if verdicts = verdicts[run:]; len(verdicts) > 0 {
			codeVerdict(&verdicts[0], c)
			position, verdicts = verdicts[0].Position, verdicts[1:]
		}
	}
}

// codeVerdict codes v. It is not a method because Verdict has a field named Code.
func codeVerdict(v *Verdict, c *Codec) {
	CodeUint(c, &v.Code)
	hasPosition, hasGuard := v.Position != 0, v.GuardIndex != 0 || v.Total != Total{}
	hasLogIndex, hasFenceAge := v.LogIndex != 0, v.FenceAge != 0
	c.Bool(&hasPosition, &hasGuard, &hasLogIndex, &hasFenceAge)
	if hasFenceAge {
		c.Varint((*int64)(&v.FenceAge))
	}
	if hasLogIndex {
		c.Uvarint(&v.LogIndex)
	}
	if hasPosition {
		c.Position(&v.Position)
	}
	if hasGuard {
		CodeUint(c, &v.GuardIndex)
		v.Total.Code(c)
	}
}

// CodeFenceToken codes token.
func CodeFenceToken(token *dcb.FenceToken, c *Codec) {
	c.Position(&token.Position)
	c.Uvarint(&token.LogIndex)
}
