package protocol

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxRetainedElements bounds each buffer that is kept after a large request.
	maxRetainedElements = 1 << 12
	// maxPeekedTags keeps the cache lines that a caller of PeekNames loads within the L1 cache.
	maxPeekedTags = 256
)

// RequestReader decodes a RequestList into one CommitRequest that it reuses. The zero value is ready to use.
type RequestReader struct {
	readerContext
	shapes       [shapeSlotCount]requestShape
	dependencies []uint64
	partitions   []PartitionID
	run          RequestRun
	chainRows    ChainRows
	// chainRowBuffer backs chainRows, after a row with the context before them.
	chainRowBuffer [1 + MaxChainRowCount]ChainRow
	// copied holds the latest request that was decoded from a run or a ChainRow.
	copied struct {
		request    CommitRequest
		guards     []Guard
		partitions []PartitionID
	}
}

// readerContext is the state of one list.
type readerContext struct {
	requestContext
	// input has the columns after rowsEnd too, so that 8 bytes can be loaded at any offset of a row.
	input           requestBytes
	offset, rowsEnd int
	// identities and tags are the unread parts of the columns, of which PeekNames has returned all but unpeekedTagCount.
	identities       []Identity
	tags             []EncodedName
	unpeekedTagCount int
	// definedSlots has a bit for each shape of this list.
	definedSlots uint32
	writers      [writerSlotCount]Writer
}

// requestContext is the previous row outside a run. request holds what a row may omit.
type requestContext struct {
	request       CommitRequest
	checked       uint64
	shape         *requestShape
	previousFlags uint64
}

// requestShape has the events and guards of the latest request with one shape.
type requestShape struct {
	flags  byte
	events []EventSummary
	guards []Guard
	// types and tags back those. tagIndexes has the source of each tag among the request's tagCount tags of the column.
	types, tags []Fingerprint
	tagIndexes  []int
	tagCount    int
	// The definition of the shape is input[start:end].
	start, end int
	// chainGuards belongs to ExpandChainRow. The bounds of guards are the context of the next row.
	chainGuards []Guard
}

// Decode returns the requests of l, up to a malformed one.
func (l RequestList) Decode() (requests []CommitRequest) {
	r := new(RequestReader)
	r.Reset(l)
	for next := r.ReadRequest(); next != nil; next = r.ReadRequest() {
		requests = append(requests, next.cloneRequest())
	}
	return requests
}

// cloneElements returns nil for no elements.
func cloneElements[T any](elements []T) []T { return append([]T(nil), elements...) }

func (r *CommitRequest) cloneRequest() CommitRequest {
	clone := *r
	clone.Partitions, clone.DependsOn, clone.Events, clone.Guards = cloneElements(r.Partitions), cloneElements(r.DependsOn), cloneElements(r.Events), cloneElements(r.Guards)
	for index, event := range r.Events {
		clone.Events[index].Tags = cloneElements(event.Tags)
	}
	for index, guard := range r.Guards {
		clone.Guards[index].Item = Item{cloneElements(guard.Item.Types), cloneElements(guard.Item.Tags)}
	}
	return clone
}

// Reset starts to read list.
func (r *RequestReader) Reset(list RequestList) {
	for slots := r.definedSlots; slots != 0; slots &= slots - 1 {
		r.run.shapes[bits.TrailingZeros32(slots)], r.chainRows.shapes[bits.TrailingZeros32(slots)] = RunShape{}, ChainShape{}
	}
	r.readerContext, r.run.Summaries = readerContext{}, nil
	input := requestBytes(list.Encoded)
	rowBytes, offset := input.readUvarint(0)
	rowsEnd := offset + input.limitCount(rowBytes)
	if identitiesEnd := rowsEnd + int(list.Count)*identityBytes; identitiesEnd <= len(input) {
		r.input, r.offset, r.rowsEnd, r.identities, r.tags = input, offset, rowsEnd, viewColumn[Identity](input[rowsEnd:identitiesEnd]), viewColumn[EncodedName](input[identitiesEnd:])
		r.unpeekedTagCount = len(r.tags)
	}
}

// PeekNames returns the identities of count requests after the next skippedCount, and about the tags that they name.
func (r *RequestReader) PeekNames(skippedCount, count int) ([]Identity, []EncodedName) {
	end := min(skippedCount+count, len(r.identities))
	if end <= skippedCount {
		return nil, nil
	}
	const extraTagCount = 4
	start := max(len(r.tags)-r.unpeekedTagCount, 0)
	tagCount := min(max(min(len(r.tags)*end/len(r.identities)+extraTagCount, len(r.tags))-start, 0), maxPeekedTags)
	r.unpeekedTagCount = len(r.tags) - start - tagCount
	return r.identities[skippedCount:end], r.tags[start : start+tagCount]
}

func readLiteral(input []byte) Fingerprint {
	return Fingerprint{Low: binary.LittleEndian.Uint64(input[8:fingerprintBytes]), High: binary.LittleEndian.Uint64(input)}
}

// ReadRequest returns the next request, which is valid until the next call and must not be changed.
// It returns nil from the end of the list on, or from a malformed request on.
func (r *RequestReader) ReadRequest() *CommitRequest {
	if len(r.identities) == 0 {
		return nil
	}
	input, request := r.input, &r.request
	flags, offset := input.readUvarint(r.offset)
	if len(r.run.Summaries) > 0 || flags&requestIsRun != 0 {
		if r.PeekRun() == nil {
			r.identities = nil
			return nil
		}
		return r.readRunRequest()
	}
	request.Sequence++
	slot, offset := input.readByte(offset)
	shape := &r.shapes[slot%shapeSlotCount]
	if flags|r.previousFlags != 0 || shape != r.shape {
		offset = r.readHeader(flags, slot%shapeSlotCount, offset)
	}
	if offset > r.rowsEnd || shape.tagCount > len(r.tags) {
		r.identities = nil
		return nil
	}
	shape.copyNames(request, &r.identities[0], r.tags)
	count, offset := input.readUvarint(offset)
	if count > uint64(cap(r.partitions)) {
		r.partitions = make([]PartitionID, input.limitCount(count))
	}
	partitions := r.partitions[:min(count, uint64(cap(r.partitions)))]
	for index := range partitions {
		var partition uint64
		partition, offset = input.readUvarint(offset)
		partitions[index] = PartitionID(min(partition, MaxPartitionCount))
	}
	for index := range shape.events {
		shape.events[index].Quantity, offset = input.readVarint(offset)
	}
	if r.offset = r.readGuards(shape.guards, offset); r.offset > r.rowsEnd {
		r.identities = nil
		return nil
	}
	request.Partitions, r.identities, r.tags = partitions, r.identities[1:], r.tags[shape.tagCount:]
	return request
}

// copyNames copies identity to request, and the tags from the start of column to s.
func (s *requestShape) copyNames(request *CommitRequest, identity *Identity, column []EncodedName) {
	request.Key, request.Digest, request.CallID = identity.GetKey(), identity.GetDigest(), binary.LittleEndian.Uint32(identity[fingerprintBytes+8:])
	tags := s.tags[:len(s.tagIndexes)]
	for index, source := range s.tagIndexes {
		tags[index] = column[source].Decode()
	}
}

func (r *RequestReader) readGuards(guards []Guard, offset int) int {
	input := r.input
	for index := range guards {
		// That covers the flags and two loads. The identity of a request is longer.
		const maxFixedBytes = 1 + 8 + 8
		if offset+maxFixedBytes > len(input) {
			return len(input) + 1
		}
		g, fields := &guards[index], (*[maxFixedBytes]byte)(input[offset:])
		flags := fields[0]
		countWidth := fieldWidths[flags&3]
		zigzag := binary.LittleEndian.Uint64(fields[1+min(uint(countWidth), 8):]) & fieldMasks[flags>>2&3]
		quantity := int64(zigzag>>1) ^ -int64(zigzag&1)
		g.Base = Total{binary.LittleEndian.Uint64(fields[1:]) & fieldMasks[flags&3], uint64(quantity), quantity >> 63}
		if offset += 1 + countWidth + fieldWidths[flags>>2&3]; flags >= guardHasChecked {
			offset = r.readGuardChanges(g, flags, offset)
		}
		g.Checked = r.checked
	}
	return offset
}

func (r *RequestReader) readGuardChanges(g *Guard, flags byte, offset int) int {
	input := r.input
	if flags&guardHasChecked != 0 {
		offset = input.readDelta(&r.checked, offset)
	}
	if flags&guardHasMaxCount != 0 {
		offset = input.readDelta(&g.MaxCount, offset)
	}
	if flags&guardHasLimitBounds != 0 {
		var minimum, maximum uint64
		minimum, offset = input.readUvarint(offset)
		maximum, offset = input.readUvarint(offset)
		g.MinCount, offset = input.readUvarint(offset)
		g.MinQuantity, g.MaxQuantity = decodeBound(minimum), decodeBound(maximum)
	}
	if flags&guardHasWideBase != 0 {
		var excess int64
		excess, offset = input.readVarint(offset)
		g.Base.QuantityHigh += excess
	}
	return offset
}

// readHeader reads what a row changes, and resets the fields that only the previous row had.
func (r *RequestReader) readHeader(flags uint64, slot byte, offset int) int {
	input, request, shape := r.input, &r.request, &r.shapes[slot]
	if flags&requestHasShape != 0 {
		offset = r.defineShape(slot, offset)
	}
	if r.definedSlots&(1<<slot) == 0 {
		return len(input) + 1
	}
	if shape != r.shape {
		r.shape = shape
		shape.copyFields(request)
	}
	previousSequence := request.Sequence - 1
	if r.previousFlags = flags; flags&requestHasSequence != 0 {
		offset = input.readDelta(&request.Sequence, offset)
	}
	switch request.DependsOn = r.dependencies[:0]; {
	case flags&requestDependsOnPrevious != 0:
		request.DependsOn = append(request.DependsOn, previousSequence)
	case flags&requestHasDependencies != 0:
		var count uint64
		count, offset = input.readUvarint(offset)
		for range input.limitCount(count) {
			var distance int64
			distance, offset = input.readVarint(offset)
			request.DependsOn = append(request.DependsOn, request.Sequence-uint64(distance))
		}
	}
	if r.dependencies, request.Follows = request.DependsOn, 0; flags&requestHasFollows != 0 {
		var distance int64
		distance, offset = input.readVarint(offset)
		request.Follows = request.Sequence - uint64(distance)
	}
	if flags&requestHasKeyChecked != 0 {
		offset = input.readDelta(&request.KeyChecked, offset)
	}
	if flags&requestHasFenceToken != 0 {
		offset = input.readDelta(&request.FenceToken.LogIndex, input.readDelta(&request.FenceToken.Position, offset))
	}
	if flags&requestHasCallScope != 0 {
		offset = input.readDelta(&request.CallScope, offset)
	}
	if flags&requestHasWriter != 0 {
		request.Writer, offset = r.readWriter(offset)
	}
	if request.WaitCount, request.Generation, request.HandoffPosition = 0, 0, 0; flags&requestHasLockState != 0 {
		request.WaitCount, offset = input.readByte(offset)
		request.Generation, offset = input.readUvarint(offset)
		request.HandoffPosition, offset = input.readUvarint(offset)
	}
	return offset
}

func (r *RequestReader) readWriter(offset int) (Writer, int) {
	slot, offset := r.input.readByte(offset)
	if slot >= writerSlotCount {
		var literal Fingerprint
		literal, offset = r.input.readFingerprint(offset)
		r.writers[slot%writerSlotCount] = Writer{Token: literal.High, Chain: literal.Low}
	}
	return r.writers[slot%writerSlotCount], offset
}

// defineShape reads the shape at offset into slot, unless ReadChainRows has done so and then left the row.
func (r *RequestReader) defineShape(slot byte, offset int) int {
	shape := &r.shapes[slot]
	if r.definedSlots&(1<<slot) == 0 || shape.start != offset {
		end := shape.readShape(r.input, offset)
		shape.start, shape.end, r.shape, r.definedSlots = offset, end, nil, r.definedSlots|1<<slot
		if r.run.shapes[slot], r.chainRows.shapes[slot] = (RunShape{}), (ChainShape{}); end <= r.rowsEnd {
			r.run.shapes[slot], r.chainRows.shapes[slot] = shape.getRunShape(), shape.getChainShape()
		}
	}
	return shape.end
}

// copyFields gives request the flags, the events and the guards of s.
func (s *requestShape) copyFields(request *CommitRequest) {
	request.Events, request.Guards = s.events, s.guards
	request.FencesRefusal, request.EndsHold, request.IsFence = s.flags&shapeFencesRefusal != 0, s.flags&shapeEndsHold != 0, s.flags&shapeIsFence != 0
	request.IsProvisional, request.IsOutOfTurn, request.HasGeneratedKey = s.flags&shapeIsProvisional != 0, s.flags&shapeIsOutOfTurn != 0, s.flags&shapeHasGeneratedKey != 0
}

func (s *requestShape) readShape(input requestBytes, offset int) int {
	if max(cap(s.events), cap(s.guards), cap(s.types), cap(s.tags)) > maxRetainedElements {
		*s = requestShape{}
	}
	*s = requestShape{events: s.events[:0], guards: s.guards[:0], types: s.types[:0], tags: s.tags[:0], tagIndexes: s.tagIndexes[:0], chainGuards: s.chainGuards[:0]}
	var previousType Fingerprint
	var count, length uint64
	readType := func() Fingerprint {
		var isLiteral byte
		if isLiteral, offset = input.readByte(offset); isLiteral != 0 {
			previousType, offset = input.readFingerprint(offset)
		}
		return previousType
	}
	// The result has only the length, until s.tags has stopped growing.
	readTags := func() []Fingerprint {
		start := len(s.tags)
		for length, offset = input.readUvarint(offset); length > 0 && offset <= len(input); length-- {
			var index uint64
			index, offset = input.readUvarint(offset)
			source := input.limitCount(index)
			// The earlier results keep each outgrown array alive. Under the growth of append, those would have four times the final size.
			if len(s.tags) == cap(s.tags) {
				s.tags = slices.Grow(s.tags, len(s.tags)+1)
			}
			s.tags, s.tagIndexes, s.tagCount = append(s.tags, Fingerprint{}), append(s.tagIndexes, source), max(s.tagCount, source+1)
		}
		return s.tags[start:]
	}
	s.flags, offset = input.readByte(offset)
	for count, offset = input.readUvarint(offset); count > 0 && offset <= len(input); count-- {
		s.events = append(s.events, EventSummary{Type: readType(), Tags: readTags()})
	}
	for count, offset = input.readUvarint(offset); count > 0 && offset <= len(input); count-- {
		var flags byte
		flags, offset = input.readByte(offset)
		start := len(s.types)
		for length, offset = input.readUvarint(offset); length > 0 && offset <= len(input); length-- {
			s.types = append(s.types, readType())
		}
		s.guards = append(s.guards, Guard{
			Item: Item{s.types[start:], readTags()}, FencesKey: flags&guardFencesKey != 0,
			IsLimit: flags&guardIsLimit != 0, AllowsUnderflow: flags&guardAllowsUnderflow != 0, AllowsOverflow: flags&guardAllowsOverflow != 0,
		})
	}
	rest := s.tags
	for index := range s.events {
		tags := &s.events[index].Tags
		*tags, rest = rest[:len(*tags)], rest[len(*tags):]
	}
	for index := range s.guards {
		tags := &s.guards[index].Item.Tags
		*tags, rest = rest[:len(*tags)], rest[len(*tags):]
	}
	return offset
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

func (b requestBytes) readFingerprint(offset int) (Fingerprint, int) {
	if offset+fingerprintBytes > len(b) {
		return Fingerprint{}, len(b) + 1
	}
	return readLiteral(b[offset:]), offset + fingerprintBytes
}

// limitCount bounds the memory that a malformed count claims. Reading that many elements then fails.
func (b requestBytes) limitCount(count uint64) int { return int(min(count, uint64(len(b)))) }
