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
	m.Verdicts.Code(c)
	c.Bool(&m.AcceptsFrequentFrames)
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
	c.Uvarint(&m.PurgeVersion)
}

// maxVerdictRun keeps the length of a run in one byte, and bounds the memory that a short input claims.
const maxVerdictRun = 127

// Code codes each verdict after the length of the run before it.
func (l *VerdictList) Code(c *Codec) {
	count := uint64(l.count)
	c.Uvarint(&count)
	c.Require(count <= uint64(len(c.input.getRest()))*maxVerdictRun)
	for index, runIndex := uint64(0), 0; index < count && (!c.decoding || !c.input.failed); index++ {
		maxLength := min(count-index, maxVerdictRun)
		length := maxLength
		if runIndex < len(l.runs) {
			length = min(length, uint64(l.runs[runIndex].index)-index)
		}
		c.Uvarint(&length)
		c.Require(length <= maxLength)
		if index += length; index >= count {
			break
		}
		var verdict Verdict
		if !c.decoding {
			verdict = l.Get(int(index))
		}
		if codeVerdict(&verdict, c); c.decoding {
			l.count = int(index)
			l.Add(&verdict)
		}
		if runIndex < len(l.runs) && l.runs[runIndex].index == int(index) {
			runIndex++
		}
	}
	if c.decoding {
		l.count = int(count)
	}
}

// codeVerdict codes v. It is not a method because Verdict has a field named Code.
func codeVerdict(v *Verdict, c *Codec) {
	CodeUint(c, &v.Code)
	hasPosition, hasGuard := v.Position != 0, v.GuardIndex != 0 || v.Total != Total{}
	hasLogIndex, hasFenceAge, hasTotals := v.LogIndex != 0, v.FenceAge != 0, len(v.Totals) > 0
	c.Bool(&hasPosition, &hasGuard, &hasLogIndex, &hasFenceAge, &v.IsFenceAssumed, &v.HasEqualCallID, &hasTotals, &v.HasFencedKey)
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
	if hasTotals {
		CodeSlice(c, &v.Totals, (*Total).Code)
	}
}

// CodeFenceToken codes token.
func CodeFenceToken(token *dcb.FenceToken, c *Codec) {
	c.Position(&token.Position)
	c.Uvarint(&token.LogIndex)
}
