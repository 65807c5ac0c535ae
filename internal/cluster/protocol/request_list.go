package protocol

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// RequestList holds the commit requests of a batch, in their wire format. Every request of the
// cluster passes through the leader, which decodes a few at a time into memory that stays in its cache.
//
//	request = flags [fields that flags name] key:16 digest:8 list(partition) list(event) list(guard)
//	event   = name(type) list(name(tag)) varint(quantity)
//	guard   = flags [list(name(type))] (range | list(name(tag))) varint(checked) [fields that flags name]
//	name    = slot:1 | 0xff fingerprint:16
//
// A request omits what it shares with the previous one, and a guard what it shares with the guard
// at its index there. So consecutive members of a chain, and equal limits, cost little more than their names.
type RequestList struct {
	Count   uint32
	Encoded []byte
}

// The flags of a request. The first seven take one byte.
const (
	requestDependsOnPrevious = 1 << iota
	requestHasDependencies
	requestHasKeyChecked
	requestHasFenceToken
	requestHasWriter
	requestHasCallID
	requestFencesRefusal
	requestHasSequence
	requestEndsHold
	requestIsFence
	requestHasLockState
	requestHasFollows
	requestIsProvisional
	requestHasCallScope
	requestIsOutOfTurn
	requestHasGeneratedKey
)

// The flags of a guard.
const (
	guardIsLimit = 1 << iota
	guardHasTypes
	guardHasTagRange
	guardHasBase
	guardHasMaxCount
	guardHasLimitBounds
	guardAllowsUnderflow
	guardAllowsOverflow
)

const (
	// minRequestBytes covers the flags, the key, the digest and three lengths.
	minRequestBytes = 28
	// guardContextCount guards of a request have a predecessor of their own. Later ones share these.
	guardContextCount = 4
	// A tag range has its start and length in the halves of one byte.
	tagRangeBase = 16
)

// Code implements Codable. A RequestReader validates the requests.
func (l *RequestList) Code(c *Codec) {
	CodeUint(c, &l.Count)
	CodeBytes(c, &l.Encoded)
	c.Require(int(l.Count) <= len(l.Encoded)/minRequestBytes)
}

// requestContext is what the writer and the reader both remember of the earlier requests.
type requestContext struct {
	sequence, keyChecked uint64
	callScope            uint64
	fenceToken           dcb.FenceToken
	writer               Writer
	guards               [guardContextCount]guardContext
	names                [fingerprintSlotCount + 1]Fingerprint
}

type guardContext struct {
	types                       []Fingerprint
	checked, maxCount, minCount uint64
	minQuantity, maxQuantity    int64
}

// RequestWriter builds a RequestList. The zero value is ready to use.
type RequestWriter struct {
	requestContext
	list RequestList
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
	list := RequestList{w.list.Count, append([]byte(nil), w.list.Encoded...)}
	w.requestContext, w.list = requestContext{}, RequestList{Encoded: w.list.Encoded[:0]}
	return list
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

// AddRequest retains the types of the guards of r until TakeList.
func (w *RequestWriter) AddRequest(r *CommitRequest) {
	output := w.appendHeader(w.list.Encoded, r)
	output = binary.LittleEndian.AppendUint64(appendLiteral(output, r.Key), r.Digest)
	output = binary.AppendUvarint(output, uint64(len(r.Partitions)))
	for _, partition := range r.Partitions {
		output = binary.AppendUvarint(output, uint64(partition))
	}
	var lastTags []Fingerprint
	output = binary.AppendUvarint(output, uint64(len(r.Events)))
	for index := range r.Events {
		event := &r.Events[index]
		output, lastTags = binary.AppendVarint(w.appendNames(w.appendName(output, event.Type), event.Tags), event.Quantity), event.Tags
	}
	output = binary.AppendUvarint(output, uint64(len(r.Guards)))
	for index := range r.Guards {
		output = w.appendGuard(output, &r.Guards[index], &w.guards[index%guardContextCount], lastTags)
	}
	w.list = RequestList{w.list.Count + 1, output}
}

func (w *RequestWriter) appendHeader(output []byte, r *CommitRequest) []byte {
	dependsOnPrevious := len(r.DependsOn) == 1 && r.DependsOn[0] == w.sequence
	flags := getFlag(requestDependsOnPrevious, dependsOnPrevious) | getFlag(requestHasDependencies, len(r.DependsOn) > 0 && !dependsOnPrevious) |
		getFlag(requestHasKeyChecked, r.KeyChecked != w.keyChecked) | getFlag(requestHasFenceToken, r.FenceToken != w.fenceToken) |
		getFlag(requestHasWriter, r.Writer != w.writer) | getFlag(requestHasSequence, r.Sequence != w.sequence+1) |
		getFlag(requestFencesRefusal, r.FencesRefusal) | getFlag(requestEndsHold, r.EndsHold) | getFlag(requestIsFence, r.IsFence) | getFlag(requestIsOutOfTurn, r.IsOutOfTurn) |
		getFlag(requestHasLockState, r.WaitCount != 0 || r.Generation|r.HandoffPosition != 0) | getFlag(requestHasCallID, r.CallID != 0) |
		getFlag(requestHasFollows, r.Follows != 0) | getFlag(requestHasGeneratedKey, r.HasGeneratedKey) | getFlag(requestHasCallScope, r.CallScope != w.callScope) |
		getFlag(requestIsProvisional, r.IsProvisional)
	output = binary.AppendUvarint(output, flags)
	if flags&requestHasSequence != 0 {
		output = appendDelta(output, r.Sequence, &w.sequence)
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
	if flags&requestHasCallID != 0 {
		output = binary.LittleEndian.AppendUint32(output, r.CallID)
	}
	if flags&requestHasCallScope != 0 {
		output = appendDelta(output, r.CallScope, &w.callScope)
	}
	if flags&requestHasWriter != 0 {
		output, w.writer = w.appendName(output, Fingerprint{r.Writer.Chain, r.Writer.Chain ^ r.Writer.Token}), r.Writer
	}
	if flags&requestHasLockState != 0 {
		output = binary.AppendUvarint(binary.AppendUvarint(append(output, r.WaitCount), r.Generation), r.HandoffPosition)
	}
	return output
}

func (w *RequestWriter) appendGuard(output []byte, g *Guard, previous *guardContext, eventTags []Fingerprint) []byte {
	start := findRange(eventTags, g.Item.Tags)
	flags := getFlag(guardIsLimit, g.IsLimit) | getFlag(guardHasTypes, !slices.Equal(g.Item.Types, previous.types)) |
		getFlag(guardHasTagRange, start >= 0 && max(start, len(g.Item.Tags)) < tagRangeBase) |
		getFlag(guardHasBase, g.Base != Total{}) | getFlag(guardHasMaxCount, g.MaxCount != previous.maxCount) |
		getFlag(guardHasLimitBounds, g.MinQuantity != previous.minQuantity || g.MaxQuantity != previous.maxQuantity || g.MinCount != previous.minCount) |
		getFlag(guardAllowsUnderflow, g.AllowsUnderflow) | getFlag(guardAllowsOverflow, g.AllowsOverflow)
	if output = append(output, byte(flags)); flags&guardHasTypes != 0 {
		output, previous.types = w.appendNames(output, g.Item.Types), g.Item.Types
	}
	if flags&guardHasTagRange != 0 {
		output = append(output, byte(start*tagRangeBase+len(g.Item.Tags)))
	} else {
		output = w.appendNames(output, g.Item.Tags)
	}
	if output = appendDelta(output, g.Checked, &previous.checked); flags&guardHasBase != 0 {
		// The last field is 0 whenever the sum fits in 64 bits.
		quantity := int64(g.Base.QuantityLow)
		output = binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(output, g.Base.Count), quantity), g.Base.QuantityHigh-quantity>>63)
	}
	if flags&guardHasMaxCount != 0 {
		output = appendDelta(output, g.MaxCount, &previous.maxCount)
	}
	if flags&guardHasLimitBounds != 0 {
		output = binary.AppendUvarint(binary.AppendUvarint(output, encodeBound(g.MinQuantity)), encodeBound(g.MaxQuantity))
		output = binary.AppendUvarint(output, g.MinCount)
		previous.minQuantity, previous.maxQuantity, previous.minCount = g.MinQuantity, g.MaxQuantity, g.MinCount
	}
	return output
}

// encodeBound gives the shortest codes to math.MaxInt64 and math.MinInt64, which stand for no bound.
func encodeBound(bound int64) uint64 { return uint64(bound<<1^bound>>63) + 2 }

func decodeBound(code uint64) int64 { return int64((code-2)>>1) ^ -int64(code&1) }

func appendLiteral(output []byte, name Fingerprint) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, name.High), name.Low)
}

// getNameSlot never returns fingerprintSlotCount, which marks a literal.
func getNameSlot(name Fingerprint) byte { return min(byte(name.Low), math.MaxUint8-1) }

func (w *RequestWriter) appendName(output []byte, name Fingerprint) []byte {
	slot := getNameSlot(name)
	if w.names[slot] == name {
		return append(output, slot)
	}
	w.names[slot] = name
	return appendLiteral(append(output, fingerprintSlotCount), name)
}

func (w *RequestWriter) appendNames(output []byte, names []Fingerprint) []byte {
	output = binary.AppendUvarint(output, uint64(len(names)))
	for _, name := range names {
		output = w.appendName(output, name)
	}
	return output
}

// findRange returns the index from which base repeats list, or -1.
func findRange(base, list []Fingerprint) int {
	if len(list) == 0 {
		return -1
	}
	index := slices.Index(base, list[0])
	if index < 0 || index+len(list) > len(base) || !slices.Equal(base[index:index+len(list)], list) {
		return -1
	}
	return index
}
