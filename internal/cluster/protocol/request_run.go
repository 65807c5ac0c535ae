package protocol

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/wildgate/tagstore/dcb"
)

// This file has the runs of a RequestList. A run is a sequence of plain appends, for which the gateway has done the part of
// the check that needs no state of the leader. The leader commits most of them from columns of fixed width, without decoding them.
//
//	run    = uvarint(requestIsRun) uvarint(count) header summary:12... commit:8... row...
//	header = uvarint(each field of RunBounds) uvarint(previous sequence) uvarint(token base)
//
// The rows omit what the columns have. They define no shape and no writer, and leave the context of the list unchanged, so a reader can skip them.

const (
	// MaxRunLength bounds the requests of a run, so that the cache lines of their names fit into the L1 cache.
	MaxRunLength = 64
	// A request of a run has up to MaxRunTags distinct tags and MaxRunGuards guards.
	MaxRunTags, MaxRunGuards = 8, 4
	// A PackedCommit has packedPartitionCount partitions of partitionBits, and then the difference of its sequence.
	packedPartitionCount, partitionBits = 5, 10
	sequenceBits                        = 64 - packedPartitionCount*partitionBits
	// summaryFieldBits is the width of the quantity, and of the offset of the fence token.
	summaryFieldBits = 24
	// summaryHasFenceToken follows the slot.
	summaryHasFenceToken = shapeSlotCount
	// unboundedMargin is the code of an absent guard.
	unboundedMargin = math.MaxInt8
)

// RunBounds cover all requests of a run.
type RunBounds struct {
	// MinChecked and MaxChecked cover the keys and the guards.
	MinChecked, MaxChecked, MinSequence, MaxPartition uint64
	MaxToken                                          dcb.FenceToken
}

// runHeader has the bases of the relative fields of a run.
type runHeader struct {
	RunBounds
	// PreviousSequence is that before the first of the commits.
	PreviousSequence uint64
	tokenBase        uint64
}

func (h *runHeader) listFields() [8]*uint64 {
	return [...]*uint64{&h.MinChecked, &h.MaxChecked, &h.MinSequence, &h.MaxPartition, &h.MaxToken.Position, &h.MaxToken.LogIndex, &h.PreviousSequence, &h.tokenBase}
}

// RequestRun is the unread part of a run. Each request stores one event, is no part of a
// chain or of a wait for a lock, and has only guards that admit their bases.
type RequestRun struct {
	runHeader
	// Summaries, Commits and Identities have the same indexes. Tags starts with those of the first request.
	Summaries  []RequestSummary
	Commits    []PackedCommit
	Identities []Identity
	Tags       []EncodedName
	shapes     [shapeSlotCount]RunShape
}

// RunShape is what the requests of a run share with others.
type RunShape struct {
	EventType Fingerprint
	// GuardTags has a byte per guard, with a bit for each of the request's tags that its item has.
	GuardTags uint32
	// The event has the first EventTagCount of the request's TagCount tags.
	EventTagCount, TagCount uint8
	// IsValid is false in a malformed list.
	IsValid bool
	// HasTaglessGuard is set if the item of any guard has no tags.
	HasTaglessGuard bool
}

// GetShape returns that of summary.
func (r *RequestRun) GetShape(summary *RequestSummary) *RunShape {
	return &r.shapes[summary[4]%shapeSlotCount]
}

// GetTokenPosition returns the position of the fence token of summary, if it has one.
func (r *RequestRun) GetTokenPosition(summary *RequestSummary) (position uint64, hasToken bool) {
	return r.tokenBase + uint64(int32(binary.LittleEndian.Uint32(summary[8:]))>>8), summary[4]&summaryHasFenceToken != 0
}

// RequestSummary is margin:1 * MaxRunGuards, slot:1, quantity:3, length of the row:1 and token:3.
//
// The weight of an event is its absolute quantity, but at least 1. The margin of a guard is the total weight
// of further matches that it certainly admits. Its code is its bit length, so it admits every weight with a lower one.
type RequestSummary [12]byte

// GetMargins returns the code of each guard's margin as a byte below 128.
func (s *RequestSummary) GetMargins() uint32 { return binary.LittleEndian.Uint32(s[:]) }

// GetQuantity returns that of the event.
func (s *RequestSummary) GetQuantity() int64 {
	return int64(int32(binary.LittleEndian.Uint32(s[4:])) >> 8)
}

func (s *RequestSummary) getRowBytes() int { return int(s[8]) }

// PackedCommit has the partitions and the sequence of a request. Every value is well-formed, so the leader logs it as it is.
type PackedCommit [8]byte

// GetSequenceDifference returns the difference from the previous sequence.
func (c *PackedCommit) GetSequenceDifference() uint64 {
	return uint64(int64(binary.LittleEndian.Uint64(c[:])) >> (64 - sequenceBits))
}

// AllPartitions iterates over the partitions in ascending order. The first field that does not ascend ends them.
func (c *PackedCommit) AllPartitions(yield func(PartitionID) bool) {
	fields, previous := binary.LittleEndian.Uint64(c[:])%(1<<(64-sequenceBits)), -1
	for ; int(fields%(1<<partitionBits)) > previous && yield(PartitionID(fields%(1<<partitionBits))); fields >>= partitionBits {
		previous = int(fields % (1 << partitionBits))
	}
}

// ViewCommits aliases the whole commits of encoded.
func ViewCommits(encoded []byte) []PackedCommit { return viewColumn[PackedCommit](encoded) }

// AppendCommits is the inverse of ViewCommits.
func AppendCommits(output []byte, commits []PackedCommit) []byte {
	return append(output, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(commits))), len(commits)*len(PackedCommit{}))...)
}

// Identity is the key, the digest and the call ID of a request.
type Identity [identityBytes]byte

// GetKey returns CommitRequest.Key.
func (i *Identity) GetKey() Fingerprint { return (*EncodedName)(i[:]).Decode() }

// GetDigest returns CommitRequest.Digest.
func (i *Identity) GetDigest() uint64 { return binary.LittleEndian.Uint64(i[fingerprintBytes:]) }

// EncodedName is a Fingerprint in a column.
type EncodedName [fingerprintBytes]byte

// Decode returns the fingerprint.
func (n *EncodedName) Decode() Fingerprint {
	return Fingerprint{High: binary.LittleEndian.Uint64(n[:]), Low: binary.LittleEndian.Uint64(n[8:])}
}

// viewColumn aliases the whole elements of encoded. Their fields then need no bounds checks.
func viewColumn[T RequestSummary | PackedCommit | Identity | EncodedName](encoded []byte) []T {
	var element T
	if len(encoded) < len(element) {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&encoded[0])), len(encoded)/len(element))
}

// getMargin returns false if g does not admit its base, or if that overflows int64.
func (g *Guard) getMargin() (margin uint64, hasMargin bool) {
	base, fits := g.Base.Narrow()
	if margin = g.MaxCount - base.Count; !g.IsLimit {
		return margin, base.Count <= g.MaxCount
	}
	return min(margin, uint64(g.MaxQuantity-base.Quantity), uint64(base.Quantity-g.MinQuantity)), fits && g.Admits(g.Base)
}

func fitsSigned(value uint64, bitCount int) bool { return (value+1<<(bitCount-1))>>bitCount == 0 }

// summarizeRequest returns the margins and the packed partitions of r, if it can be in a run.
func summarizeRequest(r *CommitRequest) (margins uint32, partitions uint64, isPlain bool) {
	if r.Writer.Chain != 0 || len(r.DependsOn) > 0 || r.Follows != 0 || r.Generation != 0 || r.EndsHold || r.WaitCount > 0 || r.IsFence ||
		len(r.Events) != 1 || r.Events[0].Type.IsErasureType() || !fitsSigned(uint64(r.Events[0].Quantity), summaryFieldBits) ||
		len(r.Guards) > MaxRunGuards || len(r.Partitions) == 0 || len(r.Partitions) > packedPartitionCount {
		return 0, 0, false
	}
	for index, partition := range r.Partitions {
		if partition >= MaxPartitionCount || index > 0 && partition <= r.Partitions[index-1] {
			return 0, 0, false
		}
		partitions |= uint64(partition) << (index * partitionBits)
	}
	margins = unboundedMargin * 0x01010101
	for index := range r.Guards {
		margin, hasMargin := r.Guards[index].getMargin()
		if !hasMargin {
			return 0, 0, false
		}
		margins ^= uint32(unboundedMargin^bits.Len64(margin)) << (8 * index)
	}
	return margins, partitions, true
}

// runWriter holds the open run of a RequestWriter.
type runWriter struct {
	header                   runHeader
	count                    int
	sequence                 uint64
	summaries, commits, rows []byte
}

// addToRun reports whether r, whose shape has slot, can be in a run. It has then been added.
func (w *RequestWriter) addToRun(r *CommitRequest, slot int) bool {
	margins, partitions, isPlain := summarizeRequest(r)
	if !isPlain || len(w.tags)-w.firstTagIndex > MaxRunTags || w.hasRepeatedEventTag || r.Writer != w.writer && r.Writer != w.writers[getWriterSlot(r.Writer)] {
		return false
	}
	run, h, hasToken := &w.run, &w.run.header, !r.FenceToken.IsZero()
	if run.count == MaxRunLength || !fitsSigned(r.Sequence-run.sequence, sequenceBits) || hasToken && !fitsSigned(r.FenceToken.Position-h.tokenBase, summaryFieldBits) {
		w.closeRun()
	}
	if run.count == 0 {
		run.sequence, *h = r.Sequence, runHeader{RunBounds{MinChecked: math.MaxUint64, MinSequence: math.MaxUint64}, r.Sequence, r.KeyChecked}
		if hasToken {
			h.tokenBase = r.FenceToken.Position
		}
	}
	h.MinChecked, h.MaxChecked, h.MinSequence = min(h.MinChecked, r.KeyChecked), max(h.MaxChecked, r.KeyChecked), min(h.MinSequence, r.Sequence)
	h.MaxPartition, h.MaxToken = max(h.MaxPartition, uint64(r.Partitions[len(r.Partitions)-1])), h.MaxToken.Max(r.FenceToken)
	start, context := len(run.rows), w.rowContext
	w.sequence, w.fenceToken.Position = r.Sequence-1, r.FenceToken.Position
	run.rows = w.appendHeader(run.rows, r, slot, false)
	for index := range r.Guards {
		guard, bounds := &r.Guards[index], w.shapes[slot].guards[index]
		run.rows, h.MinChecked, h.MaxChecked = w.appendGuard(run.rows, guard, &bounds), min(h.MinChecked, guard.Checked), max(h.MaxChecked, guard.Checked)
	}
	rowBytes := len(run.rows) - start
	if w.rowContext = context; rowBytes > math.MaxUint8 {
		run.rows = run.rows[:start]
		return false
	}
	head := uint64(slot) | getFlag(summaryHasFenceToken, hasToken) | uint64(r.Events[0].Quantity)<<8
	run.summaries = binary.LittleEndian.AppendUint64(run.summaries, uint64(margins)|head<<32)
	run.summaries = binary.LittleEndian.AppendUint32(run.summaries, uint32(rowBytes)|uint32(r.FenceToken.Position-h.tokenBase)<<8)
	run.commits = binary.LittleEndian.AppendUint64(run.commits, partitions|(r.Sequence-run.sequence)<<(64-sequenceBits))
	run.sequence, run.count = r.Sequence, run.count+1
	return true
}

// closeRun adds the open run to the rows, unless it is empty.
func (w *RequestWriter) closeRun() {
	run := &w.run
	if run.count == 0 {
		return
	}
	w.rows = binary.AppendUvarint(binary.AppendUvarint(w.rows, requestIsRun), uint64(run.count))
	for _, field := range run.header.listFields() {
		w.rows = binary.AppendUvarint(w.rows, *field)
	}
	w.rows = append(append(append(w.rows, run.summaries...), run.commits...), run.rows...)
	run.count, run.summaries, run.commits, run.rows = 0, run.summaries[:0], run.commits[:0], run.rows[:0]
}

// PeekRun returns the run from the next request on, or nil if that is in none. The result is valid until the next call of another method.
func (r *RequestReader) PeekRun() *RequestRun {
	if len(r.run.Summaries) == 0 && !r.startRun() {
		return nil
	}
	r.run.Identities, r.run.Tags = r.identities[:len(r.run.Summaries)], r.tags
	return &r.run
}

// startRun reports whether a well-formed run starts at the offset, and then reads its columns.
func (r *RequestReader) startRun() bool {
	input, run := r.input, &r.run
	flags, offset := input.readUvarint(r.offset)
	if flags != requestIsRun {
		return false
	}
	count, offset := input.readUvarint(offset)
	for _, field := range run.listFields() {
		*field, offset = input.readUvarint(offset)
	}
	commitsOffset := offset + int(min(count, MaxRunLength))*len(RequestSummary{})
	rowsOffset := commitsOffset + int(min(count, MaxRunLength))*len(PackedCommit{})
	if count == 0 || count > uint64(min(MaxRunLength, len(r.identities))) || rowsOffset > r.rowsEnd {
		r.identities = nil
		return false
	}
	run.Summaries, run.Commits, r.offset = viewColumn[RequestSummary](input[offset:commitsOffset]), ViewCommits(input[commitsOffset:rowsOffset]), rowsOffset
	return true
}

// SkipRequests passes the next count requests of the run.
func (r *RequestReader) SkipRequests(count int) {
	run := &r.run
	summaries, commits, offset, tagCount, sequence := run.Summaries[:count], run.Commits[:count], r.offset, 0, run.PreviousSequence
	for index := range summaries {
		summary := &summaries[index]
		offset, tagCount, sequence = offset+summary.getRowBytes(), tagCount+int(run.GetShape(summary).TagCount), sequence+commits[index].GetSequenceDifference()
	}
	run.Summaries, run.Commits, run.PreviousSequence = run.Summaries[count:], run.Commits[count:], sequence
	r.offset, r.identities, r.tags = offset, r.identities[count:], r.tags[min(tagCount, len(r.tags)):]
}

// readRunRequest decodes the next request of the run into a copy of the context and of its shape.
func (r *RequestReader) readRunRequest() *CommitRequest {
	run, copied := &r.run, &r.copied
	summary, commit, slot := &run.Summaries[0], &run.Commits[0], run.Summaries[0][4]%shapeSlotCount
	shape, context := &r.shapes[slot], r.requestContext
	tokenPosition, hasToken := run.GetTokenPosition(summary)
	flags, offset := r.input.readUvarint(r.offset)
	if !run.shapes[slot].IsValid || flags&requestHasShape != 0 || shape.tagCount > len(r.tags) {
		r.identities, run.Summaries = nil, nil
		return nil
	}
	shape.copyNames(&r.request, &r.identities[0], r.tags)
	offset = r.readHeader(flags, slot, offset+1)
	copied.guards, copied.partitions, shape.events[0].Quantity = append(copied.guards[:0], shape.guards...), copied.partitions[:0], summary.GetQuantity()
	offset = r.readGuards(copied.guards, offset)
	for partition := range commit.AllPartitions {
		copied.partitions = append(copied.partitions, partition)
	}
	request := &copied.request
	*request, r.requestContext = r.request, context
	request.Guards, request.Partitions, request.FenceToken.Position = copied.guards, copied.partitions, tokenPosition*getFlag(1, hasToken)
	if r.SkipRequests(1); offset != r.offset || offset > r.rowsEnd {
		r.identities, run.Summaries = nil, nil
		return nil
	}
	request.Sequence = run.PreviousSequence
	return request
}

// getRunShape returns an invalid one if no request with s can be in a run.
func (s *requestShape) getRunShape() RunShape {
	if len(s.events) != 1 || len(s.guards) > MaxRunGuards || s.tagCount > MaxRunTags || len(s.events[0].Tags) > s.tagCount {
		return RunShape{}
	}
	shape := RunShape{EventType: s.events[0].Type, EventTagCount: uint8(len(s.events[0].Tags)), TagCount: uint8(s.tagCount), IsValid: true}
	rest := s.tagIndexes[shape.EventTagCount:]
	for index := range s.guards {
		length := len(s.guards[index].Item.Tags)
		for _, tagIndex := range rest[:length] {
			shape.GuardTags |= 1 << (8*index + tagIndex)
		}
		rest, shape.HasTaglessGuard = rest[length:], shape.HasTaglessGuard || length == 0
	}
	return shape
}
