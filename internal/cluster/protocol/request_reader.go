package protocol

import (
	"encoding/binary"
	"slices"
)

// maxRetainedElements bounds each buffer that a RequestReader keeps after a large batch.
const maxRetainedElements = 1 << 12

// RequestReader decodes a RequestList in groups, and reuses their memory. The zero value is ready to use.
type RequestReader struct {
	fieldReader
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
	r.fieldReader, r.unreadCount, r.requestContext, r.types = fieldReader{data: list.Encoded}, int(list.Count), requestContext{}, r.types[:0]
}

// ReadGroup returns the next requests, at most maxCount, which are valid until
// the next call. It returns none at the end of the list, or at a malformed request.
func (r *RequestReader) ReadGroup(maxCount int) []CommitRequest {
	r.requests, r.sequences, r.partitions = r.requests[:0], r.sequences[:0], r.partitions[:0]
	r.events, r.guardSlab, r.tags = r.events[:0], r.guardSlab[:0], r.tags[:0]
	group := extendSlab(&r.requests, min(maxCount, r.unreadCount))
	r.unreadCount -= len(group)
	for index := range group {
		if r.readRequest(&group[index]); r.failed {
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

// readCount is readLength for lists that nearly always have fewer than 128 elements.
func (r *RequestReader) readCount() int {
	if offset := uint(r.offset); offset < uint(len(r.data)) && r.data[offset] < 0x80 {
		r.offset++
		return int(r.data[offset])
	}
	return r.readLength()
}

func (r *RequestReader) readDelta(base *uint64) { *base += uint64(r.readVarint()) }

func (r *RequestReader) readRequest(request *CommitRequest) {
	r.readHeader(request)
	request.Key, request.Digest = r.readLiteral(), r.readFixed64()
	request.Partitions = extendSlab(&r.partitions, r.readCount())
	for index := range request.Partitions {
		request.Partitions[index] = PartitionID(min(r.readUvarint(), MaxPartitionCount))
	}
	var lastTags []Fingerprint
	request.Events = extendSlab(&r.events, r.readCount())
	for index := range request.Events {
		event := &request.Events[index]
		event.Type, lastTags = r.readName(), r.readNames(&r.tags)
		event.Tags, event.Quantity = lastTags, r.readVarint()
	}
	request.Guards = extendSlab(&r.guardSlab, r.readCount())
	for index := range request.Guards {
		r.readGuard(&request.Guards[index], &r.guards[index%guardContextCount], lastTags)
	}
}

func (r *RequestReader) readHeader(request *CommitRequest) {
	flags, previousSequence := r.readUvarint(), r.sequence
	if flags&requestHasSequence != 0 {
		r.readDelta(&r.sequence)
	} else {
		r.sequence++
	}
	switch request.DependsOn = nil; {
	case flags&requestDependsOnPrevious != 0:
		request.DependsOn = extendSlab(&r.sequences, 1)
		request.DependsOn[0] = previousSequence
	case flags&requestHasDependencies != 0:
		request.DependsOn = extendSlab(&r.sequences, r.readCount())
		for index := range request.DependsOn {
			request.DependsOn[index] = r.sequence - uint64(r.readVarint())
		}
	}
	if flags&requestHasKeyChecked != 0 {
		r.readDelta(&r.keyChecked)
	}
	if flags&requestHasFenceToken != 0 {
		r.readDelta(&r.fenceToken.Position)
		r.readDelta(&r.fenceToken.LogIndex)
	}
	if flags&requestHasWriter != 0 {
		name := r.readName()
		r.writer = Writer{Token: name.High ^ name.Low, Chain: name.High}
	}
	if request.WaitCount, request.Generation = 0, 0; flags&requestHasLockState != 0 {
		request.WaitCount, request.Generation = r.readByte(), r.readUvarint()
	}
	request.Sequence, request.KeyChecked, request.FenceToken, request.Writer = r.sequence, r.keyChecked, r.fenceToken, r.writer
	request.FencesRefusal, request.EndsHold, request.IsFence = flags&requestFencesRefusal != 0, flags&requestEndsHold != 0, flags&requestIsFence != 0
}

func (r *RequestReader) readGuard(g *Guard, previous *guardContext, eventTags []Fingerprint) {
	flags := r.readByte()
	if flags&guardHasTypes != 0 {
		previous.types = r.readNames(&r.types)
	}
	if flags&guardHasTagRange == 0 {
		g.Item.Tags = r.readNames(&r.tags)
	} else if packed := int(r.readByte()); packed/tagRangeBase+packed%tagRangeBase <= len(eventTags) {
		g.Item.Tags = eventTags[packed/tagRangeBase:][:packed%tagRangeBase]
	} else {
		r.markFailed()
	}
	r.readDelta(&previous.checked)
	if g.Base = (Total{}); flags&guardHasBase != 0 {
		count, quantity := r.readUvarint(), r.readVarint()
		g.Base = Total{count, uint64(quantity), r.readVarint() + quantity>>63}
	}
	if flags&guardHasMaxCount != 0 {
		r.readDelta(&previous.maxCount)
	}
	if flags&guardHasQuantities != 0 {
		previous.minQuantity, previous.maxQuantity = decodeBound(r.readUvarint()), decodeBound(r.readUvarint())
	}
	g.Item.Types, g.Checked, g.MaxCount, g.IsLimit = previous.types, previous.checked, previous.maxCount, flags&guardIsLimit != 0
	g.MinQuantity, g.MaxQuantity = previous.minQuantity, previous.maxQuantity
}

func (r *RequestReader) readLiteral() Fingerprint {
	rest := r.getRest()
	if len(rest) < fingerprintBytes {
		r.markFailed()
		return Fingerprint{}
	}
	r.offset += fingerprintBytes
	return Fingerprint{binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:])}
}

func (r *RequestReader) readName() Fingerprint {
	if slot := r.readByte(); slot != fingerprintSlotCount {
		return r.names[slot]
	}
	name := r.readLiteral()
	r.names[getNameSlot(name)] = name
	return name
}

func (r *RequestReader) readNames(slab *[]Fingerprint) []Fingerprint {
	names := extendSlab(slab, r.readCount())
	for index := range names {
		names[index] = r.readName()
	}
	return names
}
