package protocol

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// RequestList holds the commit requests of a batch, in their wire format. Every request of the cluster passes through
// the leader. It decodes each distinct shape once, and for a request overwrites only the fields that vary.
//
//	list   = uvarint(length of rows) (row | run)... (key:16 digest:8 callID:4)... tag:16...
//	row    = uvarint(flags) slot:1 [shape] [fields that flags name] list(partition) varint(quantity)... guard...
//	shape  = flags list(type list(tag index)) list(flags list(type) list(tag index))
//	type   = 0 | 1 fingerprint:16
//	guard  = flags count quantity [fields that flags name]
//
// A row omits what it shares with the previous row, and a guard the bounds that it shares with that guard
// in the previous row of its shape. A tag index counts from the request's first tag, and type 0 repeats the previous type.
type RequestList struct {
	Count   uint32
	Encoded []byte
}

// The flags of a row. The first seven take one byte.
const (
	requestDependsOnPrevious = 1 << iota
	requestHasDependencies
	requestHasKeyChecked
	requestHasFenceToken
	requestHasWriter
	requestHasCallScope
	requestHasSequence
	requestHasShape
	requestHasLockState
	requestHasFollows
	requestIsRun
)

// The flags of a shape.
const (
	shapeFencesRefusal = 1 << iota
	shapeEndsHold
	shapeIsFence
	shapeIsProvisional
	shapeIsOutOfTurn
	shapeHasGeneratedKey
)

// The flags of a guard in a shape.
const (
	guardIsLimit = 1 << iota
	guardAllowsUnderflow
	guardAllowsOverflow
	guardFencesKey
)

// The flags of a guard in a row. They follow the width codes of the count and the quantity of its base, which have two bits each.
const (
	guardHasChecked = 16 << iota
	guardHasMaxCount
	guardHasLimitBounds
	guardHasWideBase
)

const (
	// identityBytes covers the key, the digest and the call ID.
	identityBytes = fingerprintBytes + 8 + 4
	// minRequestBytes adds the flags, the slot and the partition count.
	minRequestBytes = identityBytes + 3
	shapeSlotCount  = 32
	writerSlotCount = 64
	// maxSearchedTags bounds the tags of a request among which the writer looks for a repeated one.
	maxSearchedTags = 16
)

// The width of a base field is known before it is loaded, so reading it needs no branch.
var (
	fieldWidths = [4]int{0, 1, 3, 8}
	fieldMasks  = [4]uint64{0, 1<<8 - 1, 1<<24 - 1, 1<<64 - 1}
	// widthCodes is indexed by the number of significant bytes.
	widthCodes = [9]uint64{0, 1, 2, 2, 3, 3, 3, 3, 3}
)

// Code implements Codable. A RequestReader validates the requests.
func (l *RequestList) Code(c *Codec) {
	CodeUint(c, &l.Count)
	CodeBytes(c, &l.Encoded)
	c.Require(int(l.Count) <= len(l.Encoded)/minRequestBytes)
}

// RequestWriter builds a RequestList. The zero value is ready to use.
type RequestWriter struct {
	writerContext
	rows, identities []byte
	tags             []Fingerprint
	shapes           [shapeSlotCount]writtenShape
	run              runWriter
	// The other fields belong to the current request.
	hasRepeatedEventTag bool
	shape               []byte
	firstTagIndex       int
	previousType        Fingerprint
}

// writerContext is what the writer remembers of the earlier requests of a list.
type writerContext struct {
	rowContext
	writers    [writerSlotCount]Writer
	shapeCount int
}

// rowContext has the fields of the previous row.
type rowContext struct {
	sequence, keyChecked, checked, callScope uint64
	fenceToken                               dcb.FenceToken
	writer                                   Writer
}

type writtenShape struct {
	encoded []byte
	guards  []guardBounds
}

type guardBounds struct {
	maxCount, minCount       uint64
	minQuantity, maxQuantity int64
}

// EncodeRequests returns requests as a list.
func EncodeRequests(requests ...CommitRequest) RequestList {
	var w RequestWriter
	for index := range requests {
		w.AddRequest(&requests[index])
	}
	return w.TakeList()
}

// TakeList returns the requests that were added since the last call.
func (w *RequestWriter) TakeList() RequestList {
	if w.closeRun(); len(w.rows) == 0 {
		return RequestList{}
	}
	output := make([]byte, 0, binary.MaxVarintLen32+len(w.rows)+len(w.identities)+len(w.tags)*fingerprintBytes)
	output = append(append(binary.AppendUvarint(output, uint64(len(w.rows))), w.rows...), w.identities...)
	for _, tag := range w.tags {
		output = appendLiteral(output, tag)
	}
	count := len(w.identities) / identityBytes
	w.writerContext, w.rows, w.identities, w.tags = writerContext{}, w.rows[:0], w.identities[:0], w.tags[:0]
	return RequestList{uint32(count), output}
}

func getFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// appendDelta codes value as its difference from base, and makes it the base.
func appendDelta(output []byte, value uint64, base *uint64) []byte {
	output = binary.AppendVarint(output, int64(value-*base))
	*base = value
	return output
}

// AddRequest does not retain r.
func (w *RequestWriter) AddRequest(r *CommitRequest) {
	w.identities = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(appendLiteral(w.identities, r.Key), r.Digest), r.CallID)
	w.encodeShape(r)
	slot, isNew := w.findShapeSlot(len(r.Guards))
	if !isNew && w.addToRun(r, slot) {
		return
	}
	w.closeRun()
	output := binary.AppendUvarint(w.appendHeader(w.rows, r, slot, isNew), uint64(len(r.Partitions)))
	for _, partition := range r.Partitions {
		output = binary.AppendUvarint(output, uint64(partition))
	}
	for index := range r.Events {
		output = binary.AppendVarint(output, r.Events[index].Quantity)
	}
	for index := range r.Guards {
		output = w.appendGuard(output, &r.Guards[index], &w.shapes[slot].guards[index])
	}
	w.rows = output
}

// encodeShape sets w.shape, and adds the tags of r to their column.
func (w *RequestWriter) encodeShape(r *CommitRequest) {
	w.firstTagIndex, w.previousType = len(w.tags), Fingerprint{}
	flags := getFlag(shapeFencesRefusal, r.FencesRefusal) | getFlag(shapeEndsHold, r.EndsHold) | getFlag(shapeIsFence, r.IsFence) |
		getFlag(shapeIsProvisional, r.IsProvisional) | getFlag(shapeIsOutOfTurn, r.IsOutOfTurn) | getFlag(shapeHasGeneratedKey, r.HasGeneratedKey)
	output := binary.AppendUvarint(append(w.shape[:0], byte(flags)), uint64(len(r.Events)))
	for index := range r.Events {
		output = w.appendTagIndexes(w.appendType(output, r.Events[index].Type), r.Events[index].Tags)
	}
	w.hasRepeatedEventTag = len(r.Events) == 1 && len(w.tags)-w.firstTagIndex < len(r.Events[0].Tags)
	output = binary.AppendUvarint(output, uint64(len(r.Guards)))
	for index := range r.Guards {
		g := &r.Guards[index]
		flags = getFlag(guardIsLimit, g.IsLimit) | getFlag(guardAllowsUnderflow, g.AllowsUnderflow) | getFlag(guardAllowsOverflow, g.AllowsOverflow) |
			getFlag(guardFencesKey, g.FencesKey)
		output = binary.AppendUvarint(append(output, byte(flags)), uint64(len(g.Item.Types)))
		for _, eventType := range g.Item.Types {
			output = w.appendType(output, eventType)
		}
		output = w.appendTagIndexes(output, g.Item.Tags)
	}
	w.shape = output
}

func (w *RequestWriter) appendType(output []byte, eventType Fingerprint) []byte {
	if eventType == w.previousType {
		return append(output, 0)
	}
	w.previousType = eventType
	return appendLiteral(append(output, 1), eventType)
}

func (w *RequestWriter) appendTagIndexes(output []byte, tags []Fingerprint) []byte {
	output = binary.AppendUvarint(output, uint64(len(tags)))
	for _, tag := range tags {
		known := w.tags[w.firstTagIndex:]
		index := slices.Index(known[:min(len(known), maxSearchedTags)], tag)
		if index < 0 {
			index, w.tags = len(known), append(w.tags, tag)
		}
		output = binary.AppendUvarint(output, uint64(index))
	}
	return output
}

// findShapeSlot returns the slot of w.shape. A new shape replaces the oldest.
func (w *RequestWriter) findShapeSlot(guardCount int) (slot int, isNew bool) {
	for slot := range min(w.shapeCount, shapeSlotCount) {
		if bytes.Equal(w.shapes[slot].encoded, w.shape) {
			return slot, false
		}
	}
	slot = w.shapeCount % shapeSlotCount
	w.shapeCount++
	shape := &w.shapes[slot]
	if len(shape.encoded) > maxRetainedElements {
		*shape = writtenShape{}
	}
	shape.encoded, shape.guards = append(shape.encoded[:0], w.shape...), append(shape.guards[:0], make([]guardBounds, guardCount)...)
	return slot, true
}

func (w *RequestWriter) appendHeader(output []byte, r *CommitRequest, slot int, isNewShape bool) []byte {
	dependsOnPrevious := len(r.DependsOn) == 1 && r.DependsOn[0] == w.sequence
	flags := getFlag(requestDependsOnPrevious, dependsOnPrevious) | getFlag(requestHasDependencies, len(r.DependsOn) > 0 && !dependsOnPrevious) |
		getFlag(requestHasKeyChecked, r.KeyChecked != w.keyChecked) | getFlag(requestHasFenceToken, r.FenceToken != w.fenceToken) |
		getFlag(requestHasWriter, r.Writer != w.writer) | getFlag(requestHasSequence, r.Sequence != w.sequence+1) |
		getFlag(requestHasLockState, r.WaitCount != 0 || r.Generation|r.HandoffPosition != 0) | getFlag(requestHasShape, isNewShape) |
		getFlag(requestHasFollows, r.Follows != 0) | getFlag(requestHasCallScope, r.CallScope != w.callScope)
	if output = append(binary.AppendUvarint(output, flags), byte(slot)); isNewShape {
		output = append(output, w.shape...)
	}
	if flags&requestHasSequence != 0 {
		output = binary.AppendVarint(output, int64(r.Sequence-w.sequence-1))
	}
	if w.sequence = r.Sequence; flags&requestHasDependencies != 0 {
		output = binary.AppendUvarint(output, uint64(len(r.DependsOn)))
		for _, dependency := range r.DependsOn {
			output = binary.AppendVarint(output, int64(r.Sequence-dependency))
		}
	}
	if flags&requestHasFollows != 0 {
		output = binary.AppendVarint(output, int64(r.Sequence-r.Follows))
	}
	if flags&requestHasKeyChecked != 0 {
		output = appendDelta(output, r.KeyChecked, &w.keyChecked)
	}
	if flags&requestHasFenceToken != 0 {
		output = appendDelta(appendDelta(output, r.FenceToken.Position, &w.fenceToken.Position), r.FenceToken.LogIndex, &w.fenceToken.LogIndex)
	}
	if flags&requestHasCallScope != 0 {
		output = appendDelta(output, r.CallScope, &w.callScope)
	}
	if flags&requestHasWriter != 0 {
		output = w.appendWriter(output, r.Writer)
	}
	if flags&requestHasLockState != 0 {
		output = binary.AppendUvarint(binary.AppendUvarint(append(output, r.WaitCount), r.Generation), r.HandoffPosition)
	}
	return output
}

func getWriterSlot(writer Writer) byte { return byte((writer.Token ^ writer.Chain) % writerSlotCount) }

// appendWriter codes a slot, or that slot plus writerSlotCount and its new content.
func (w *RequestWriter) appendWriter(output []byte, writer Writer) []byte {
	slot := getWriterSlot(writer)
	if w.writer = writer; w.writers[slot] == writer {
		return append(output, slot)
	}
	w.writers[slot] = writer
	return appendLiteral(append(output, slot+writerSlotCount), Fingerprint{writer.Token, writer.Chain})
}

func (w *RequestWriter) appendGuard(output []byte, g *Guard, previous *guardBounds) []byte {
	quantity := int64(g.Base.QuantityLow)
	zigzag, excess := uint64(quantity<<1^quantity>>63), g.Base.QuantityHigh-quantity>>63
	countCode, quantityCode := widthCodes[(bits.Len64(g.Base.Count)+7)/8], widthCodes[(bits.Len64(zigzag)+7)/8]
	flags := countCode | quantityCode<<2 | getFlag(guardHasChecked, g.Checked != w.checked) | getFlag(guardHasMaxCount, g.MaxCount != previous.maxCount) |
		getFlag(guardHasLimitBounds, g.MinQuantity != previous.minQuantity || g.MaxQuantity != previous.maxQuantity || g.MinCount != previous.minCount) |
		getFlag(guardHasWideBase, excess != 0)
	output = appendField(appendField(append(output, byte(flags)), g.Base.Count, countCode), zigzag, quantityCode)
	if flags&guardHasChecked != 0 {
		output = appendDelta(output, g.Checked, &w.checked)
	}
	if flags&guardHasMaxCount != 0 {
		output = appendDelta(output, g.MaxCount, &previous.maxCount)
	}
	if flags&guardHasLimitBounds != 0 {
		output = binary.AppendUvarint(binary.AppendUvarint(output, encodeBound(g.MinQuantity)), encodeBound(g.MaxQuantity))
		output = binary.AppendUvarint(output, g.MinCount)
		previous.minQuantity, previous.maxQuantity, previous.minCount = g.MinQuantity, g.MaxQuantity, g.MinCount
	}
	if flags&guardHasWideBase != 0 {
		output = binary.AppendVarint(output, excess)
	}
	return output
}

func appendField(output []byte, value, widthCode uint64) []byte {
	return binary.LittleEndian.AppendUint64(output, value)[:len(output)+fieldWidths[widthCode]]
}

// encodeBound gives the shortest codes to math.MaxInt64 and math.MinInt64, which stand for no bound.
func encodeBound(bound int64) uint64 { return uint64(bound<<1^bound>>63) + 2 }

func decodeBound(code uint64) int64 { return int64((code-2)>>1) ^ -int64(code&1) }

func appendLiteral(output []byte, name Fingerprint) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, name.High), name.Low)
}
