package api

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
)

// The generated decoder and the conversion to package dcb allocate about 35
// times for a conditional append. decodeSmallAppend allocates once. It accepts
// only fields in the order of their numbers, as encoders write them, and leaves
// everything else, including all errors, to the generated decoder.

// smallAppend is a request with room for its usual lists.
type smallAppend struct {
	request    dcb.AppendRequest
	condition  dcb.AppendCondition
	chain      dcb.ChainLink
	quantities [4]int64
	limits     [3]dcb.Limit
	events     [1]dcb.Event
	items      [3]dcb.QueryItem
	names      [10]string
	integers   [10]uint64
	// metadata has the maps of the first events, which are reused.
	metadata [2]map[string]string
}

// appendDecoder reads the fields of event_store.proto by their numbers, all below 16.
type appendDecoder struct {
	// data[offset:end] is the unread part of the current message. Decoded values alias it.
	data        []byte
	offset, end int
	// hasFailed is set if a message had a field that was not read.
	hasFailed bool
	// The decoded lists and quantities are consecutive parts of these slices.
	names      []string
	integers   []uint64
	quantities []int64
}

// smallCall is a PipelineCall whose content is a small append or check, or neither.
type smallCall struct {
	id, deadlineMilliseconds uint64
	content                  []byte
	traceParent              string
	isAppend, isCheck        bool
}

func splitSmallCall(encoded []byte) (call smallCall) {
	d := appendDecoder{data: encoded, end: len(encoded)}
	call.id, _ = d.readVarint(1)
	call.content, call.isAppend = d.readBytes(2)
	// Released clients set this reserved field in every call.
	d.readVarint(8)
	if call.deadlineMilliseconds, _ = d.readVarint(9); !call.isAppend {
		call.content, call.isCheck = d.readBytes(10)
	}
	if traceParent, isSet := d.readString(11); isSet {
		call.traceParent = copySampledParent(traceParent)
	}
	if !d.isComplete() || len(encoded) > maxUncountedBytes {
		return smallCall{}
	}
	return call
}

// decodeSmallAppend decodes a PipelineCall into call. It returns a nil request unless the
// call is an append. It does not retain encoded.
func decodeSmallAppend(encoded []byte, call *pipelineCall) (request *dcb.AppendRequest) {
	parts := splitSmallCall(encoded)
	if !parts.isAppend || !call.appendMemory.decodeAppend(bytes.Clone(parts.content)) {
		return nil
	}
	call.result.Id, call.deadlineMilliseconds, call.traceParent = parts.id, parts.deadlineMilliseconds, parts.traceParent
	return &call.appendMemory.request
}

func (memory *smallAppend) newDecoder(content []byte) appendDecoder {
	return appendDecoder{data: content, end: len(content), names: memory.names[:0], integers: memory.integers[:0], quantities: memory.quantities[:0]}
}

// decodeCheck is decodeAppend for a CheckRequest.
func (memory *smallAppend) decodeCheck(content []byte, request *dcb.CheckRequest) (isDecoded bool) {
	d := memory.newDecoder(content)
	*request = dcb.CheckRequest{}
	d.readMessage(1, func() { request.Condition = d.readCondition(memory) })
	request.Limits = d.readLimits(2, memory)
	request.IdempotencyKey, _ = d.readString(3)
	requestCallID, _ := d.readVarint(4)
	request.CallID = uint32(requestCallID)
	request.CallScope, _ = d.readVarint(5)
	return d.isComplete()
}

// decodeAppend replaces memory.request, which then aliases content.
func (memory *smallAppend) decodeAppend(content []byte) (isDecoded bool) {
	d, request := memory.newDecoder(content), &memory.request
	*request = dcb.AppendRequest{}
	events := memory.events[:0]
	for d.readMessage(1, func() { events = append(events, d.readEvent(memory, len(events))) }) {
		request.Events = events
	}
	d.readMessage(2, func() { request.Condition = d.readCondition(memory) })
	request.Limits = d.readLimits(3, memory)
	request.IdempotencyKey, _ = d.readString(4)
	returnMissedEvents, _ := d.readVarint(5)
	request.ReturnMissedEvents = returnMissedEvents != 0
	request.Receipt.Result, _ = d.readBytes(7)
	request.Receipt.CommandHash = d.readFixed64(8)
	d.readMessage(9, func() {
		request.FenceToken.Position, _ = d.readVarint(1)
		request.FenceToken.LogIndex, _ = d.readVarint(2)
	})
	isNewKey, _ := d.readVarint(10)
	request.IsNewKey = isNewKey != 0
	request.CallScope, _ = d.readVarint(11)
	isProvisional, _ := d.readVarint(12)
	request.IsProvisional = isProvisional != 0
	requestCallID, _ := d.readVarint(15)
	request.CallID = uint32(requestCallID)
	return d.isComplete()
}

func (d *appendDecoder) readEvent(memory *smallAppend, index int) (event dcb.Event) {
	event.Type, _ = d.readString(1)
	event.Tags = d.readStrings(2)
	event.Data, _ = d.readBytes(3)
	if d.hasField(4, protowire.BytesType) {
		event.Metadata = memory.takeMetadata(index)
		for d.readMessage(4, func() {
			name, _ := d.readString(1)
			event.Metadata[name], _ = d.readString(2)
		}) {
			continue
		}
	}
	event.Quantity = d.readQuantity(5)
	return event
}

// takeMetadata returns an empty map for the event at index.
func (memory *smallAppend) takeMetadata(index int) map[string]string {
	if index >= len(memory.metadata) {
		return map[string]string{}
	}
	if clear(memory.metadata[index]); memory.metadata[index] == nil {
		memory.metadata[index] = map[string]string{}
	}
	return memory.metadata[index]
}

func (d *appendDecoder) readItem() dcb.QueryItem {
	return dcb.QueryItem{Types: d.readStrings(1), Tags: d.readStrings(2)}
}

func (d *appendDecoder) readLimits(number protowire.Number, memory *smallAppend) (limits []dcb.Limit) {
	if !d.hasField(number, protowire.BytesType) {
		return nil
	}
	limits = memory.limits[:0]
	readLimit := func() {
		limits = append(limits, dcb.Limit{})
		limit := &limits[len(limits)-1]
		hasItem := d.readMessage(1, func() { limit.Item.Types, limit.Item.Tags = d.readStrings(1), d.readStrings(2) })
		d.hasFailed = d.hasFailed || !hasItem
		limit.After, _ = d.readVarint(2)
		limit.MaxCount, limit.MaxQuantity, limit.MinQuantity = d.readCount(3), d.readQuantity(4), d.readQuantity(5)
		limit.ClusterID, _ = d.readString(6)
		limit.MinCount = d.readCount(7)
		fencesKey, _ := d.readVarint(8)
		limit.FencesKey = fencesKey != 0
	}
	for d.readMessage(number, readLimit) {
		continue
	}
	return limits
}

func (d *appendDecoder) readCount(number protowire.Number) *uint64 {
	count, found := d.readVarint(number)
	if !found {
		return nil
	}
	d.integers = append(d.integers, count)
	return &d.integers[len(d.integers)-1]
}

func (d *appendDecoder) readQuantity(number protowire.Number) *int64 {
	quantity, found := d.readVarint(number)
	if !found {
		return nil
	}
	d.quantities = append(d.quantities, protowire.DecodeZigZag(quantity))
	return &d.quantities[len(d.quantities)-1]
}

func (d *appendDecoder) readCondition(memory *smallAppend) *dcb.AppendCondition {
	condition, items := &memory.condition, memory.items[:0]
	*condition = dcb.AppendCondition{}
	hasQuery := d.readMessage(1, func() {
		for d.readMessage(1, func() { items = append(items, d.readItem()) }) {
			condition.FailIfEventsMatch.Items = items
		}
		includesErasures, _ := d.readVarint(2)
		condition.FailIfEventsMatch.IncludesErasures = includesErasures != 0
	})
	d.hasFailed = d.hasFailed || !hasQuery
	condition.After, _ = d.readVarint(2)
	condition.ItemAfter = d.readPackedVarints(3)
	d.readMessage(4, func() {
		chain := &memory.chain
		chain.ID = d.readFixed64(1)
		chain.Index, _ = d.readVarint(2)
		chain.DependsOn, chain.SeenCounts = d.readPackedVarints(3), d.readPackedVarints(4)
		chain.HandoffIDs = d.readPackedVarints(5)
		chain.Follows, _ = d.readVarint(6)
		condition.Chain = chain
	})
	condition.ClusterID, _ = d.readString(5)
	return condition
}

// isComplete reports whether all fields of the current message, and of those in it, were read.
func (d *appendDecoder) isComplete() bool { return !d.hasFailed && d.offset == d.end }

// hasField reports whether the next field has number and wireType, and at least one further byte.
func (d *appendDecoder) hasField(number protowire.Number, wireType protowire.Type) bool {
	return d.offset+1 < d.end && d.data[d.offset] == byte(number)<<3|byte(wireType)
}

// consumeVarint consumes the tag for which hasField holds, and the varint after it.
func (d *appendDecoder) consumeVarint() uint64 {
	value, length := uint64(d.data[d.offset+1]), 1
	if value >= 0x80 {
		if value, length = protowire.ConsumeVarint(d.data[d.offset+1 : d.end]); length < 0 {
			d.hasFailed, d.offset = true, d.end
			return 0
		}
	}
	d.offset += 1 + length
	return value
}

// consumeLength is consumeVarint for the length of a field's content.
func (d *appendDecoder) consumeLength() int {
	length := d.consumeVarint()
	if length > uint64(d.end-d.offset) {
		d.hasFailed, d.offset = true, d.end
		return 0
	}
	return int(length)
}

func (d *appendDecoder) readVarint(number protowire.Number) (uint64, bool) {
	if d.hasField(number, protowire.VarintType) {
		return d.consumeVarint(), true
	}
	return 0, false
}

func (d *appendDecoder) readFixed64(number protowire.Number) uint64 {
	if !d.hasField(number, protowire.Fixed64Type) || d.end-d.offset <= protowire.SizeFixed64() {
		return 0
	}
	d.offset += 1 + protowire.SizeFixed64()
	return binary.LittleEndian.Uint64(d.data[d.offset-protowire.SizeFixed64():])
}

func (d *appendDecoder) readBytes(number protowire.Number) ([]byte, bool) {
	if !d.hasField(number, protowire.BytesType) {
		return nil, false
	}
	length := d.consumeLength()
	d.offset += length
	return d.data[d.offset-length : d.offset : d.offset], true
}

func (d *appendDecoder) readString(number protowire.Number) (string, bool) {
	content, found := d.readBytes(number)
	return unsafe.String(unsafe.SliceData(content), len(content)), found
}

func (d *appendDecoder) readMessage(number protowire.Number, readFields func()) bool {
	if !d.hasField(number, protowire.BytesType) {
		return false
	}
	length, end := d.consumeLength(), d.end
	d.end = d.offset + length
	readFields()
	d.hasFailed, d.offset, d.end = !d.isComplete(), d.end, end
	return true
}

func (d *appendDecoder) readStrings(number protowire.Number) []string {
	start := len(d.names)
	for d.hasField(number, protowire.BytesType) {
		length := d.consumeLength()
		d.names = append(d.names, unsafe.String(unsafe.SliceData(d.data[d.offset:]), length))
		d.offset += length
	}
	if start == len(d.names) {
		return nil
	}
	return d.names[start:len(d.names):len(d.names)]
}

func (d *appendDecoder) readPackedVarints(number protowire.Number) (values []uint64) {
	start := len(d.integers)
	for content, _ := d.readBytes(number); len(content) > 0; {
		value, length := protowire.ConsumeVarint(content)
		if length < 0 {
			d.hasFailed = true
			return nil
		}
		d.integers, content = append(d.integers, value), content[length:]
		values = d.integers[start:len(d.integers):len(d.integers)]
	}
	return values
}
