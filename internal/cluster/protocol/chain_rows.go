package protocol

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/wildgate/tagstore/dcb"
)

// This file reads the rows that are typical of chains, many at a time and into a compact form. The leader then knows
// all memory that a request needs some requests ahead, and commits most of them without building a CommitRequest.

const (
	// MaxChainRowCount bounds the result of ReadChainRows, so that it fits into the L1 cache.
	MaxChainRowCount = 128
	// A ChainRow has up to MaxChainRowGuards guards, and maxChainRowDependencies dependencies.
	MaxChainRowGuards, maxChainRowDependencies = 6, 2
)

// ChainRow is a request with at most one event, whose guards are conditions with tags and an empty base. Its numbers
// differ from those of the previous row by less than 2^27, so in a large store the first row of a list is none.
type ChainRow struct {
	Sequence, KeyChecked uint64
	FenceToken           dcb.FenceToken
	Writer               Writer
	callScope            uint64
	// MinChecked and MaxChecked cover the key and the guards.
	MinChecked, MaxChecked uint64
	Quantity               int64
	// partitions are as in a PackedCommit.
	partitions uint64
	// TagOffset is the index of the first tag in ChainRows.Tags.
	TagOffset       uint32
	MaxPartition    uint16
	slot            uint8
	dependencyCount uint8
	dependencies    [maxChainRowDependencies]uint64
	// Follows, Generation, handoffPosition and WaitCount are as in CommitRequest.
	Follows, Generation, handoffPosition uint64
	WaitCount                            uint8
	// Guards has ChainShape.GuardCount valid elements.
	Guards [MaxChainRowGuards]ChainGuard
}

// ChainGuard has the fields of a Guard that differ between the rows of a shape.
type ChainGuard struct{ Checked, MaxCount uint64 }

// ChainShape is what a ChainRow shares with others.
type ChainShape struct {
	EventType Fingerprint
	// The event has the first EventTagCount of the request's TagCount tags.
	EventTagCount, TagCount, GuardCount uint8
	// GuardTags has, for each guard, a bit for each of the request's tags that its item has.
	GuardTags [MaxChainRowGuards]uint8
	// ErasureGuards has a bit for each guard that matches only tombstones, and OtherGuards for each other one.
	ErasureGuards, OtherGuards uint8
	// IsAppend is set if the request has one event, which is no tombstone, and is no fence.
	IsAppend, EndsHold bool
	isValid            bool
}

// ChainRows are consecutive requests. Rows and Identities have the same indexes.
type ChainRows struct {
	Rows       []ChainRow
	Identities []Identity
	Tags       []EncodedName
	shapes     [shapeSlotCount]ChainShape
}

// GetShape returns that of row.
func (c *ChainRows) GetShape(row *ChainRow) *ChainShape { return &c.shapes[row.slot%shapeSlotCount] }

// GetEventTags returns those of the event of row.
func (c *ChainRows) GetEventTags(row *ChainRow) []EncodedName {
	return c.Tags[row.TagOffset:][:c.GetShape(row).EventTagCount]
}

// GetFirstGuardTag returns a tag of the first guard of row, which must exist.
func (c *ChainRows) GetFirstGuardTag(row *ChainRow) Fingerprint {
	return c.Tags[int(row.TagOffset)+bits.TrailingZeros8(c.GetShape(row).GuardTags[0])].Decode()
}

// GetDependencies returns CommitRequest.DependsOn.
func (r *ChainRow) GetDependencies() []uint64 { return r.dependencies[:r.dependencyCount] }

// PackCommit returns false if the sequence of r is too far from previousSequence.
func (r *ChainRow) PackCommit(previousSequence uint64) (commit PackedCommit, fits bool) {
	difference := r.Sequence - previousSequence
	binary.LittleEndian.PutUint64(commit[:], r.partitions|difference<<(64-sequenceBits))
	return commit, fitsSigned(difference, sequenceBits)
}

// getChainShape returns an invalid one if no request with s is a ChainRow.
func (s *requestShape) getChainShape() ChainShape {
	if len(s.events) > 1 || len(s.guards) > MaxChainRowGuards || s.tagCount > MaxRunTags {
		return ChainShape{}
	}
	shape, rest := ChainShape{TagCount: uint8(s.tagCount), GuardCount: uint8(len(s.guards)), EndsHold: s.flags&shapeEndsHold != 0, isValid: true}, s.tagIndexes
	for _, event := range s.events {
		shape.EventType, shape.EventTagCount, shape.IsAppend = event.Type, uint8(len(event.Tags)), s.flags&shapeIsFence == 0 && !event.Type.IsErasureType()
		for index := range event.Tags {
			shape.isValid = shape.isValid && rest[index] == index
		}
		rest = rest[len(event.Tags):]
	}
	for index := range s.guards {
		guard := &s.guards[index]
		for _, tagIndex := range rest[:len(guard.Item.Tags)] {
			shape.GuardTags[index] |= 1 << tagIndex
		}
		if guard.Item.MatchesOnlyTombstones() {
			shape.ErasureGuards |= 1 << index
		} else {
			shape.OtherGuards |= 1 << index
		}
		rest, shape.isValid = rest[len(guard.Item.Tags):], shape.isValid && !guard.IsLimit && len(guard.Item.Tags) > 0
	}
	return shape
}

// rowBytes starts in a row. A ChainRow is shorter than 256 bytes, so the low byte of an offset indexes it without a bounds check.
type rowBytes [256 + 16]byte

// readField returns the groups of the uvarint at offset and the next offset, without a branch. If mask is 0, the field is absent.
// Otherwise mask has all bits. A field of over 4 bytes moves the offset beyond 255.
func (b *rowBytes) readField(offset, mask uint64) (groups uint32, _ uint64) {
	word := binary.LittleEndian.Uint32(b[uint8(offset):][:4])
	ends := uint64(^word&0x80808080) | 1<<39
	bitCount := uint64(bits.TrailingZeros64(ends))
	return word & uint32((ends^(ends-1))&mask), offset + (1+bitCount&32<<3)&mask + bitCount>>3&mask
}

// decodeField returns the varint with groups.
func decodeField(groups uint32) uint64 {
	groups = groups&0x007f007f | groups>>1&0x3f803f80
	return uint64(int32((groups&0x3fff|groups>>16<<14)>>1) ^ -int32(groups&1))
}

// expandFlag returns all bits if flags has the single bit flag, and otherwise 0.
func expandFlag(flags, flag uint64) uint64 { return -(flags / flag & 1) }

// ReadChainRows passes the next requests, up to one that is no ChainRow or is in a run. The result is valid until the next call of another method than ExpandChainRow.
// It calls prefetchRow for each row, so that the loads which that starts overlap with the decoding of the next.
func (r *RequestReader) ReadChainRows(prefetchRow func(rows *ChainRows, row *ChainRow, key Fingerprint)) *ChainRows {
	c, request := &r.chainRows, &r.request
	c.Rows, c.Identities, c.Tags = nil, r.identities, r.tags
	if len(r.run.Summaries) > 0 {
		return c
	}
	rows, count, tagCount := &r.chainRowBuffer, 0, 0
	previous := &rows[0]
	previous.Sequence, previous.KeyChecked, previous.FenceToken, previous.Writer, previous.callScope = request.Sequence, request.KeyChecked, request.FenceToken, request.Writer, request.CallScope
	for ; count < min(MaxChainRowCount, len(r.identities)); count++ {
		row := &rows[count+1]
		if row.TagOffset = uint32(tagCount); !r.readChainRow(row, previous, count == 0) {
			break
		}
		prefetchRow(c, row, r.identities[count].GetKey())
		previous, tagCount = row, tagCount+int(c.GetShape(row).TagCount)
	}
	if count > 0 {
		request.Sequence, request.KeyChecked, request.FenceToken, request.Writer, request.CallScope = previous.Sequence, previous.KeyChecked, previous.FenceToken, previous.Writer, previous.callScope
		c.Rows, r.identities, r.tags = rows[1:count+1], r.identities[count:], r.tags[tagCount:]
	}
	return c
}

// readChainRow passes the next row if it is a ChainRow. It takes the context from previous, except for that of the guards.
func (r *RequestReader) readChainRow(row, previous *ChainRow, mayReplaceShape bool) bool {
	const allBits = ^uint64(0)
	start := r.offset
	if start+len(rowBytes{}) > len(r.input) {
		return false
	}
	b := (*rowBytes)(r.input[start:])
	flags, slot, offset := uint64(b[0]), b[1]%shapeSlotCount, uint64(2)
	if flags >= 0x80 {
		if flags, slot, offset = flags&0x7f|uint64(b[1])<<7, b[2]%shapeSlotCount, 3; flags >= requestIsRun {
			return false
		}
		if flags&requestHasShape != 0 {
			if !mayReplaceShape && r.definedSlots&(1<<slot) != 0 {
				return false
			}
			if start, offset = r.defineShape(slot, start+3), 0; start+len(rowBytes{}) > len(r.input) {
				return false
			}
			b = (*rowBytes)(r.input[start:])
		}
	}
	shape := &r.chainRows.shapes[slot]
	if !shape.isValid || int(row.TagOffset)+int(shape.TagCount) > len(r.tags) {
		return false
	}
	var field uint32
	if row.slot, row.Sequence = slot, previous.Sequence+1; flags&requestHasSequence != 0 {
		field, offset = b.readField(offset, allBits)
		row.Sequence += decodeField(field)
	}
	if mask := expandFlag(flags, requestHasDependencies); flags&requestDependsOnPrevious != 0 {
		row.dependencyCount, row.dependencies[0] = 1, previous.Sequence
	} else {
		row.dependencyCount = b[uint8(offset)] & uint8(mask)
		field, offset = b.readField(offset-mask, mask)
		if row.dependencies[0] = row.Sequence - decodeField(field); row.dependencyCount != -uint8(mask) {
			if row.dependencyCount != maxChainRowDependencies {
				return false
			}
			field, offset = b.readField(offset, allBits)
			row.dependencies[1] = row.Sequence - decodeField(field)
		}
	}
	if row.Follows = 0; flags&requestHasFollows != 0 {
		field, offset = b.readField(offset, allBits)
		row.Follows = row.Sequence - decodeField(field)
	}
	field, offset = b.readField(offset, expandFlag(flags, requestHasKeyChecked))
	row.KeyChecked = previous.KeyChecked + decodeField(field)
	if row.FenceToken.Position, row.FenceToken.LogIndex = previous.FenceToken.Position, previous.FenceToken.LogIndex; flags&requestHasFenceToken != 0 {
		field, offset = b.readField(offset, allBits)
		row.FenceToken.Position += decodeField(field)
		field, offset = b.readField(offset, allBits)
		row.FenceToken.LogIndex += decodeField(field)
	}
	row.callScope, row.Writer, row.WaitCount, row.Generation, row.handoffPosition = previous.callScope, previous.Writer, 0, 0, 0
	if flags&(requestHasCallScope|requestHasWriter|requestHasLockState) != 0 && offset <= math.MaxUint8 {
		offset = uint64(r.readRareFields(row, flags, start+int(offset)) - start)
	}
	partitionCount, partitions, lowest := uint64(b[uint8(offset)]), uint64(0), uint64(0)
	if offset++; partitionCount > packedPartitionCount || partitionCount == 0 && shape.IsAppend {
		return false
	}
	for shift := uint64(0); shift < partitionCount*partitionBits; shift += partitionBits {
		partition := uint64(b[uint8(offset)])
		if offset++; partition >= 0x80 {
			partition, offset = partition&0x7f|uint64(b[uint8(offset)])<<7, offset+1
		}
		if partition < lowest || partition >= MaxPartitionCount {
			return false
		}
		partitions, lowest = partitions|partition<<(shift%64), partition+1
	}
	row.partitions, row.MaxPartition = partitions, uint16(lowest-1)
	decoded := &r.shapes[slot]
	if len(decoded.events) > 0 {
		field, offset = b.readField(offset, allBits)
		row.Quantity = int64(decodeField(field))
	}
	checked, guards := r.checked, decoded.guards
	row.MinChecked, row.MaxChecked = row.KeyChecked, row.KeyChecked
	for index := range row.Guards[:len(guards)] {
		guardFlags, maxCount := uint64(b[uint8(offset)]), guards[index].MaxCount
		// The guard for the tombstones of an item has no fields.
		if offset++; index < len(guards)/2 || guardFlags != 0 {
			if guardFlags&^(guardHasChecked|guardHasMaxCount) != 0 {
				return false
			}
			field, offset = b.readField(offset, expandFlag(guardFlags, guardHasChecked))
			checked += decodeField(field)
			field, offset = b.readField(offset, expandFlag(guardFlags, guardHasMaxCount))
			maxCount += decodeField(field)
		}
		row.Guards[index], row.MinChecked, row.MaxChecked = ChainGuard{checked, maxCount}, min(row.MinChecked, checked), max(row.MaxChecked, checked)
	}
	if offset > math.MaxUint8 || start+int(offset) > r.rowsEnd {
		return false
	}
	for index := range row.Guards[:len(guards)] {
		guards[index].MaxCount = row.Guards[index].MaxCount
	}
	r.offset, r.checked = start+int(offset), checked
	return true
}

// readRareFields is the end of readHeader, for a ChainRow. A writer that it defines is defined again if the row is none.
func (r *RequestReader) readRareFields(row *ChainRow, flags uint64, offset int) int {
	input := r.input
	if flags&requestHasCallScope != 0 {
		offset = input.readDelta(&row.callScope, offset)
	}
	if flags&requestHasWriter != 0 {
		row.Writer, offset = r.readWriter(offset)
	}
	if flags&requestHasLockState != 0 {
		row.WaitCount, offset = input.readByte(offset)
		row.Generation, offset = input.readUvarint(offset)
		row.handoffPosition, offset = input.readUvarint(offset)
	}
	return offset
}

// ExpandChainRow returns the request at index of the latest ChainRows, as ReadRequest would have.
func (r *RequestReader) ExpandChainRow(index int) *CommitRequest {
	c, copied := &r.chainRows, &r.copied
	row, request := &c.Rows[index], &copied.request
	shape := &r.shapes[row.slot%shapeSlotCount]
	if len(shape.chainGuards) != len(shape.guards) {
		shape.chainGuards = append(shape.chainGuards, shape.guards...)
	}
	for guardIndex := range shape.chainGuards {
		guard := &shape.chainGuards[guardIndex]
		guard.Base, guard.Checked, guard.MaxCount = Total{}, row.Guards[guardIndex].Checked, row.Guards[guardIndex].MaxCount
	}
	copied.partitions = copied.partitions[:0]
	if commit, _ := row.PackCommit(0); row.MaxPartition < MaxPartitionCount {
		for partition := range commit.AllPartitions {
			copied.partitions = append(copied.partitions, partition)
		}
	}
	if len(shape.events) > 0 {
		shape.events[0].Quantity = row.Quantity
	}
	shape.copyFields(request)
	shape.copyNames(request, &c.Identities[index], c.Tags[row.TagOffset:])
	request.Sequence, request.KeyChecked, request.FenceToken, request.Writer, request.CallScope = row.Sequence, row.KeyChecked, row.FenceToken, row.Writer, row.callScope
	request.Follows, request.Generation, request.HandoffPosition, request.WaitCount = row.Follows, row.Generation, row.handoffPosition, row.WaitCount
	request.Partitions, request.DependsOn, request.Guards = copied.partitions, row.GetDependencies(), shape.chainGuards
	return request
}
