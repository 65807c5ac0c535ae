package protocol

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// Record is the canonical encoding of one append. An import derives keys from it, which stores keep:
//
//	record    = bytes(key) [extension] uvarint(event count) bytes(event)...
//	extension = 0x00 version(0x01) fixed64(command hash) bytes(result)
//	bytes(x)  = uvarint(len(x)) x
//
// The event count is never 0, so the extension, which holds the receipt, is unambiguous.
type Record []byte

// EncodedEvent is one event of a Record or of a chunk. It has its own checksum:
//
//	event = crc32c(rest) bytes(type) uvarint(tag count) bytes(tag)... varint(quantity)
//	        uvarint(metadata count) (bytes(name) bytes(value))... data
//
// Tags and metadata names are sorted and distinct. An erased event has the complement of its checksum, so the mark takes no space.
// Only a reply has the mark for dcb.Event.Ordinary: the quantity 0 in two bytes, which earlier releases read as 0. No digest covers it.
type EncodedEvent []byte

// ErrCorruptRecord reports a malformed encoding or a checksum mismatch.
var ErrCorruptRecord = errors.New("record is malformed or fails its checksum")

const (
	checksumBytes    = 4
	extensionVersion = 1
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// EncodeRecord encodes an append without a receipt.
func EncodeRecord(key string, events []dcb.Event) Record {
	return EncodeRecordWithReceipt(key, events, dcb.Receipt{})
}

// EncodeRecordWithReceipt encodes an append.
func EncodeRecordWithReceipt(key string, events []dcb.Event, receipt dcb.Receipt) Record {
	record := appendString(nil, key)
	if !receipt.IsZero() {
		record = appendReceipt(append(record, 0, extensionVersion), receipt)
	}
	return AppendEvents(record, events)
}

// AppendEvents appends the part of a record that starts with the event count.
func AppendEvents(buffer []byte, events []dcb.Event) []byte {
	// Most events have a length prefix of two bytes, and are then not moved.
	const reservedBytes = 2
	buffer = binary.AppendUvarint(buffer, uint64(len(events)))
	for index := range events {
		start := len(buffer)
		buffer = appendEvent(append(buffer, make([]byte, reservedBytes)...), &events[index])
		var scratch [binary.MaxVarintLen64]byte
		if prefix := binary.AppendUvarint(scratch[:0], uint64(len(buffer)-start-reservedBytes)); len(prefix) == reservedBytes {
			buffer[start], buffer[start+1] = prefix[0], prefix[1]
		} else {
			buffer = slices.Replace(buffer, start, start+reservedBytes, prefix...)
		}
	}
	return buffer
}

func appendReceipt(buffer []byte, receipt dcb.Receipt) []byte {
	return appendString(binary.LittleEndian.AppendUint64(buffer, receipt.CommandHash), viewString(receipt.Result))
}

func (r *fieldReader) readReceipt() dcb.Receipt {
	receipt := dcb.Receipt{CommandHash: r.readFixed64()}
	if result := r.readBytes(); len(result) > 0 {
		receipt.Result = result
	}
	return receipt
}

func appendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func appendEvent(buffer []byte, event *dcb.Event) []byte {
	return appendMarkedEvent(buffer, event, false)
}

func appendMarkedEvent(buffer []byte, event *dcb.Event, isOrdinary bool) []byte {
	start := len(buffer)
	buffer = appendString(append(buffer, 0, 0, 0, 0), event.Type)
	var inlineNames [8]string
	tags := append(inlineNames[:0], event.Tags...)
	slices.Sort(tags)
	tags = slices.Compact(tags)
	buffer = binary.AppendUvarint(buffer, uint64(len(tags)))
	for _, tag := range tags {
		buffer = appendString(buffer, tag)
	}
	if isOrdinary {
		buffer = append(buffer, 0x80)
	}
	buffer = binary.AppendVarint(buffer, event.GetQuantity())
	buffer = binary.AppendUvarint(buffer, uint64(len(event.Metadata)))
	if len(event.Metadata) > 0 {
		names := slices.AppendSeq(inlineNames[:0], maps.Keys(event.Metadata))
		slices.Sort(names)
		for _, name := range names {
			buffer = appendString(appendString(buffer, name), event.Metadata[name])
		}
	}
	buffer = append(buffer, event.Data...)
	checksum := crc32.Checksum(buffer[start+checksumBytes:], castagnoliTable)
	if event.Erased {
		checksum = ^checksum
	}
	binary.LittleEndian.PutUint32(buffer[start:], checksum)
	return buffer
}

// HashEvents returns the digest of what AppendEvents has appended. Blocks and indexes on disk hold it.
func (h Hasher) HashEvents(encoded []byte) uint64 { return h.hashValue(domainDigest, encoded).Low }

// EventHeader holds the indexed fields of an event. Its strings alias the encoding.
type EventHeader struct {
	Type     string
	Tags     []string
	Quantity int64
	IsErased bool
	// IsOrdinary is dcb.Event.Ordinary.
	IsOrdinary bool
}

func (e EncodedEvent) compareChecksum() (isIntact, isErased bool) {
	if len(e) <= checksumBytes {
		return false, false
	}
	stored, computed := binary.LittleEndian.Uint32(e), crc32.Checksum(e[checksumBytes:], castagnoliTable)
	return stored == computed || stored == ^computed, stored != computed
}

// DecodeHeader verifies the event and fills header, reusing header.Tags.
func (e EncodedEvent) DecodeHeader(header *EventHeader) error {
	if e.readHeader(header).failed {
		return ErrCorruptRecord
	}
	return nil
}

func (e EncodedEvent) readHeader(header *EventHeader) fieldReader {
	var isIntact bool
	if isIntact, header.IsErased = e.compareChecksum(); !isIntact {
		return fieldReader{failed: true}
	}
	fields := fieldReader{data: e[checksumBytes:]}
	header.Type = viewString(fields.readBytes())
	tagCount := fields.readLength()
	header.Tags = slices.Grow(header.Tags[:0], tagCount)
	for range tagCount {
		header.Tags = append(header.Tags, viewString(fields.readBytes()))
	}
	quantityOffset := fields.offset
	header.Quantity = fields.readVarint()
	header.IsOrdinary = header.Quantity == 0 && fields.offset > quantityOffset+1
	return fields
}

// EstimateDecodedBytes returns the memory of the decoded event, with its encoding. It does not verify the event.
func (e EncodedEvent) EstimateDecodedBytes() int {
	fields := fieldReader{data: e[min(checksumBytes, len(e)):]}
	fields.readBytes()
	tagCount := fields.readLength()
	for range tagCount {
		fields.readBytes()
	}
	fields.readVarint()
	return memory.EstimateDecodedBytes(len(e), tagCount, fields.readLength())
}

// Decode verifies and decodes the event. The result aliases the encoding.
func (e EncodedEvent) Decode() (dcb.Event, error) { return new(EventDecoder).DecodeEvent(e) }

// EventDecoder decodes the events of one page, whose tags and quantities share
// allocations. Its zero value is ready to use.
type EventDecoder struct {
	header     EventHeader
	tags       []string
	quantities []int64
}

// maxDecoderSlabLength bounds the doubling of an EventDecoder's allocations.
const maxDecoderSlabLength = 1024

// copyToSlab returns a copy of values in slab, which it replaces when that is full.
func copyToSlab[Value any](slab *[]Value, values ...Value) []Value {
	if cap(*slab)-len(*slab) < len(values) {
		*slab = make([]Value, 0, max(len(values), min(2*cap(*slab), maxDecoderSlabLength)))
	}
	*slab = append(*slab, values...)
	return slices.Clip((*slab)[len(*slab)-len(values):])
}

// DecodeEvent verifies and decodes encoded. The result aliases the encoding.
func (d *EventDecoder) DecodeEvent(encoded EncodedEvent) (dcb.Event, error) {
	fields := encoded.readHeader(&d.header)
	event := dcb.Event{Type: d.header.Type, Erased: d.header.IsErased, Ordinary: d.header.IsOrdinary}
	if len(d.header.Tags) > 0 {
		event.Tags = copyToSlab(&d.tags, d.header.Tags...)
	}
	if d.header.Quantity != 1 {
		event.Quantity = &copyToSlab(&d.quantities, d.header.Quantity)[0]
	}
	if entryCount := fields.readLength(); entryCount > 0 {
		event.Metadata = make(map[string]string, min(entryCount, dcb.MaxMetadataEntries))
		for range entryCount {
			name := viewString(fields.readBytes())
			event.Metadata[name] = viewString(fields.readBytes())
		}
	}
	if fields.failed {
		return dcb.Event{}, ErrCorruptRecord
	}
	if len(fields.getRest()) > 0 {
		event.Data = fields.getRest()
	}
	return event, nil
}
