package protocol

import (
	"math"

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
	CodeSlice(c, &m.Requests, (*CommitRequest).Code)
	CodeSlice(c, &m.Restored, (*RestoredAppend).Code)
}

// Code implements Codable.
func (r *CommitRequest) Code(c *Codec) {
	c.ID(&r.Sequence)
	codeSlabSlice(c, &r.Partitions, &c.slabs.partitions, (*PartitionID).Code)
	r.Key.codeLiteral(c)
	c.Fixed64(&r.Digest)
	c.Position(&r.KeyChecked)
	hasToken, hasLockState := !r.FenceToken.IsZero(), r.WaitCount != 0 || r.Generation != 0
	hasNewWriter := !c.decoding && r.Writer != c.previous.writer
	c.Bool(&hasToken, &r.IsFence, &r.EndsHold, &hasLockState, &hasNewWriter, &r.FencesRefusal)
	r.Writer.codeIfNew(c, hasNewWriter)
	if hasLockState {
		CodeUint(c, &r.WaitCount)
		c.Uvarint(&r.Generation)
	}
	if hasToken {
		CodeFenceToken(&r.FenceToken, c)
	}
	codeSlabSlice(c, &r.DependsOn, &c.slabs.sequences, func(sequence *uint64, c *Codec) { c.ID(sequence) })
	codeSlabSlice(c, &r.Events, &c.slabs.events, (*EventSummary).Code)
	codeSlabSlice(c, &r.Guards, &c.slabs.guards, (*Guard).Code)
}

// Code implements Codable.
func (e *EventSummary) Code(c *Codec) {
	e.Type.Code(c)
	codeSlabSlice(c, &e.Tags, &c.slabs.fingerprints, (*Fingerprint).Code)
	c.Varint(&e.Quantity)
	c.recentItem.Tags = e.Tags
}

// Code implements Codable.
func (item *Item) Code(c *Codec) {
	codeFingerprints(c, &item.Types, c.recentItem.Types)
	codeFingerprints(c, &item.Tags, c.recentItem.Tags)
	c.recentItem.Types = item.Types
}

// Code implements Codable.
func (g *Guard) Code(c *Codec) {
	g.Item.Code(c)
	c.Position(&g.Checked)
	defaults := getGuardDefaults(g.IsLimit)
	hasBase, hasMaxCount := g.Base != Total{}, g.MaxCount != defaults.maxCount
	hasMinimum, hasMaximum := g.MinQuantity != defaults.minQuantity, g.MaxQuantity != defaults.maxQuantity
	c.Bool(&g.IsLimit, &hasBase, &hasMaxCount, &hasMinimum, &hasMaximum)
	if c.decoding {
		defaults = getGuardDefaults(g.IsLimit)
		g.MaxCount, g.MinQuantity, g.MaxQuantity = defaults.maxCount, defaults.minQuantity, defaults.maxQuantity
	}
	if hasBase {
		g.Base.Code(c)
	}
	if hasMaxCount {
		c.Uvarint(&g.MaxCount)
	}
	if hasMinimum {
		c.Varint(&g.MinQuantity)
	}
	if hasMaximum {
		c.Varint(&g.MaxQuantity)
	}
}

// Code implements Codable.
func (m *VerdictBatch) Code(c *Codec) {
	m.Lease.Code(c)
	c.Uvarint(&m.Number)
	CodeSlice(c, &m.Verdicts, CodeVerdict)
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

// guardDefaults are the bounds that a guard's encoding omits.
type guardDefaults struct {
	maxCount                 uint64
	minQuantity, maxQuantity int64
}

func getGuardDefaults(isLimit bool) guardDefaults {
	if isLimit {
		return guardDefaults{maxCount: math.MaxUint64, minQuantity: math.MinInt64, maxQuantity: math.MaxInt64}
	}
	return guardDefaults{}
}

// CodeVerdict codes v. It is not a method because Verdict has a field named Code.
func CodeVerdict(v *Verdict, c *Codec) {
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
