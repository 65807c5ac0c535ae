package protocol

import (
	"encoding/binary"
	"slices"
)

// maxRetainedElements bounds each buffer that a RequestReader keeps after a large batch.
const maxRetainedElements = 1 << 12

// RequestReader decodes a RequestList in groups, and reuses their memory. The zero value is ready to use.
type RequestReader struct {
	input       requestBytes
	offset      int
	unreadCount int
	requestContext

	requests   []CommitRequest
	sequences  []uint64
	partitions []PartitionID
	events     []EventSummary
	guardSlab  []Guard
	tags       []Fingerprint
	// types lasts for the whole list, since a guard may repeat those of an earlier group.
	types []Fingerprint
}

// Decode returns the requests of l, up to a malformed one.
func (l RequestList) Decode() []CommitRequest {
	var r RequestReader
	r.Reset(l)
	return r.ReadGroup(int(l.Count))
}

// Reset starts to read list.
func (r *RequestReader) Reset(list RequestList) {
	if max(cap(r.sequences), cap(r.events), cap(r.guardSlab), cap(r.tags), cap(r.types)) > maxRetainedElements {
		*r = RequestReader{}
	}
	r.input, r.offset, r.unreadCount, r.requestContext, r.types = list.Encoded, 0, int(list.Count), requestContext{}, r.types[:0]
}

// ReadGroup returns the next requests, at most maxCount, which are valid until
// the next call. It returns none at the end of the list, or at a malformed request.
func (r *RequestReader) ReadGroup(maxCount int) []CommitRequest {
	r.requests, r.sequences, r.partitions = r.requests[:0], r.sequences[:0], r.partitions[:0]
	r.events, r.guardSlab, r.tags = r.events[:0], r.guardSlab[:0], r.tags[:0]
	group := extendSlab(&r.requests, min(maxCount, r.unreadCount))
	r.unreadCount -= len(group)
	for index := range group {
		if r.offset = r.readRequest(&group[index], r.offset); r.offset > len(r.input) {
			r.unreadCount = 0
			return group[:index]
		}
	}
	return group
}

// extendSlab returns count further elements of slab, which the caller must overwrite, or nil for none.
func extendSlab[T any](slab *[]T, count int) []T {
	if count == 0 {
		return nil
	}
	start := len(*slab)
	if count > cap(*slab)-start {
		*slab = slices.Grow(*slab, count)
	}
	*slab = (*slab)[:start+count]
	return (*slab)[start : start+count : start+count]
}

// requestBytes is read at an offset that each call passes on, so that it stays in a
// register, unlike that of a fieldReader. After a malformed field it is beyond the end.
type requestBytes []byte

func (b requestBytes) readByte(offset int) (byte, int) {
	if uint(offset) < uint(len(b)) {
		return b[offset], offset + 1
	}
	return 0, len(b) + 1
}

func (b requestBytes) readUvarint(offset int) (value uint64, _ int) {
	for shift := 0; uint(offset) < uint(len(b)); shift += 7 {
		part := b[offset]
		offset++
		if value |= uint64(part&0x7f) << (shift & 63); part < 0x80 {
			return value, offset
		}
	}
	return 0, len(b) + 1
}

func (b requestBytes) readVarint(offset int) (int64, int) {
	value, offset := b.readUvarint(offset)
	return int64(value>>1) ^ -int64(value&1), offset
}

func (b requestBytes) readDelta(base *uint64, offset int) int {
	value, offset := b.readUvarint(offset)
	*base += value>>1 ^ -(value & 1)
	return offset
}

// limitCount bounds the memory that a malformed count claims. Reading that many elements then fails.
func (b requestBytes) limitCount(count uint64) int { return int(min(count, uint64(len(b)))) }

func (b requestBytes) readFixed32(offset int) (uint32, int) {
	if offset+4 > len(b) {
		return 0, len(b) + 1
	}
	return binary.LittleEndian.Uint32(b[offset : offset+4]), offset + 4
}

func (b requestBytes) readFixed64(offset int) (uint64, int) {
	if offset+8 > len(b) {
		return 0, len(b) + 1
	}
	return binary.LittleEndian.Uint64(b[offset : offset+8]), offset + 8
}

func (r *RequestReader) readRequest(request *CommitRequest, offset int) int {
	input := r.input
	offset = r.readHeader(request, offset)
	request.Key.High, offset = input.readFixed64(offset)
	request.Key.Low, offset = input.readFixed64(offset)
	request.Digest, offset = input.readFixed64(offset)
	count, offset := input.readUvarint(offset)
	request.Partitions = extendSlab(&r.partitions, input.limitCount(count))
	for index := range request.Partitions {
		var partition uint64
		partition, offset = input.readUvarint(offset)
		request.Partitions[index] = PartitionID(min(partition, MaxPartitionCount))
	}
	var lastTags []Fingerprint
	count, offset = input.readUvarint(offset)
	request.Events = extendSlab(&r.events, input.limitCount(count))
	for index := range request.Events {
		event := &request.Events[index]
		offset = r.readName(&event.Type, offset)
		lastTags, offset = r.readNames(&r.tags, offset)
		event.Quantity, offset = input.readVarint(offset)
		event.Tags = lastTags
	}
	count, offset = input.readUvarint(offset)
	request.Guards = extendSlab(&r.guardSlab, input.limitCount(count))
	for index := range request.Guards {
		offset = r.readGuard(&request.Guards[index], &r.guards[index%guardContextCount], lastTags, offset)
	}
	return offset
}

func (r *RequestReader) readHeader(request *CommitRequest, offset int) int {
	input, previousSequence := r.input, r.sequence
	flags, offset := input.readUvarint(offset)
	if flags&requestHasSequence != 0 {
		offset = input.readDelta(&r.sequence, offset)
	} else {
		r.sequence++
	}
	switch request.DependsOn = nil; {
	case flags&requestDependsOnPrevious != 0:
		request.DependsOn = extendSlab(&r.sequences, 1)
		request.DependsOn[0] = previousSequence
	case flags&requestHasDependencies != 0:
		var count uint64
		count, offset = input.readUvarint(offset)
		request.DependsOn = extendSlab(&r.sequences, input.limitCount(count))
		for index := range request.DependsOn {
			var distance int64
			distance, offset = input.readVarint(offset)
			request.DependsOn[index] = r.sequence - uint64(distance)
		}
	}
	if request.Follows = 0; flags&requestHasFollows != 0 {
		var distance int64
		distance, offset = input.readVarint(offset)
		request.Follows = r.sequence - uint64(distance)
	}
	if flags&requestHasKeyChecked != 0 {
		offset = input.readDelta(&r.keyChecked, offset)
	}
	if flags&requestHasFenceToken != 0 {
		offset = input.readDelta(&r.fenceToken.LogIndex, input.readDelta(&r.fenceToken.Position, offset))
	}
	if request.CallID = 0; flags&requestHasCallID != 0 {
		request.CallID, offset = input.readFixed32(offset)
	}
	if flags&requestHasCallScope != 0 {
		offset = input.readDelta(&r.callScope, offset)
	}
	if flags&requestHasWriter != 0 {
		var name Fingerprint
		offset = r.readName(&name, offset)
		r.writer = Writer{Token: name.High ^ name.Low, Chain: name.High}
	}
	if request.WaitCount, request.Generation, request.HandoffPosition = 0, 0, 0; flags&requestHasLockState != 0 {
		request.WaitCount, offset = input.readByte(offset)
		request.Generation, offset = input.readUvarint(offset)
		request.HandoffPosition, offset = input.readUvarint(offset)
	}
	request.Sequence, request.KeyChecked, request.FenceToken, request.Writer = r.sequence, r.keyChecked, r.fenceToken, r.writer
	request.FencesRefusal, request.EndsHold, request.IsFence = flags&requestFencesRefusal != 0, flags&requestEndsHold != 0, flags&requestIsFence != 0
	request.CallScope, request.HasGeneratedKey, request.IsOutOfTurn = r.callScope, flags&requestHasGeneratedKey != 0, flags&requestIsOutOfTurn != 0
	request.IsProvisional = flags&requestIsProvisional != 0
	return offset
}

func (r *RequestReader) readGuard(g *Guard, previous *guardContext, eventTags []Fingerprint, offset int) int {
	input := r.input
	flags, offset := input.readByte(offset)
	if flags&guardHasTypes != 0 {
		previous.types, offset = r.readNames(&r.types, offset)
	}
	var tagRange byte
	if flags&guardHasTagRange == 0 {
		g.Item.Tags, offset = r.readNames(&r.tags, offset)
	} else if tagRange, offset = input.readByte(offset); int(tagRange/tagRangeBase+tagRange%tagRangeBase) <= len(eventTags) {
		g.Item.Tags = eventTags[tagRange/tagRangeBase:][:tagRange%tagRangeBase]
	} else {
		return len(input) + 1
	}
	offset = input.readDelta(&previous.checked, offset)
	if g.Base = (Total{}); flags&guardHasBase != 0 {
		g.Base.Count, offset = input.readUvarint(offset)
		g.Base.QuantityHigh, offset = input.readVarint(input.readDelta(&g.Base.QuantityLow, offset))
		g.Base.QuantityHigh += int64(g.Base.QuantityLow) >> 63
	}
	if flags&guardHasMaxCount != 0 {
		offset = input.readDelta(&previous.maxCount, offset)
	}
	if flags&guardHasLimitBounds != 0 {
		var minimum, maximum uint64
		minimum, offset = input.readUvarint(offset)
		maximum, offset = input.readUvarint(offset)
		previous.minCount, offset = input.readUvarint(offset)
		previous.minQuantity, previous.maxQuantity = decodeBound(minimum), decodeBound(maximum)
	}
	g.Item.Types, g.Checked, g.MaxCount, g.IsLimit = previous.types, previous.checked, previous.maxCount, flags&guardIsLimit != 0
	g.MinQuantity, g.MaxQuantity, g.MinCount = previous.minQuantity, previous.maxQuantity, previous.minCount
	g.AllowsUnderflow, g.AllowsOverflow = flags&guardAllowsUnderflow != 0, flags&guardAllowsOverflow != 0
	return offset
}

func (r *RequestReader) readName(name *Fingerprint, offset int) int {
	slot, offset := r.input.readByte(offset)
	if slot != fingerprintSlotCount {
		*name = r.names[slot]
		return offset
	}
	high, offset := r.input.readFixed64(offset)
	low, offset := r.input.readFixed64(offset)
	literal := Fingerprint{high, low}
	*name, r.names[getNameSlot(literal)] = literal, literal
	return offset
}

func (r *RequestReader) readNames(slab *[]Fingerprint, offset int) ([]Fingerprint, int) {
	count, offset := r.input.readUvarint(offset)
	names := extendSlab(slab, r.input.limitCount(count))
	for index := range names {
		offset = r.readName(&names[index], offset)
	}
	return names, offset
}
