package conversion

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// A log entry of kindRecord holds one append, or what the partition of its key needs of it. Data formats 1 and 2 have only whole records.
//
//	entry        = fixed64(lease) fixed64(sequence) (whole record | split record | key entry)
//	whole record = bytes(key) [0x00 0x01 receipt] uvarint(event count) bytes(event)...
//	split record = 0x00 0x00 0x02 fixed16(home) whole record
//	key entry    = 0x00 0x00 0x03 fixed128(key) fixed64(digest) uvarint(event count) flags [fixed64(content digest)] [receipt]
//	receipt      = fixed64(command hash) bytes(result)
//	bytes(x)     = uvarint(len(x)) x
//
// An event is a protocol.EncodedEvent. The home of a whole record is the partition of its key.
const (
	attemptBytes = 16

	splitRecordPrefix = "\x00\x00\x02"
	keyEntryPrefix    = "\x00\x00\x03"
	receiptPrefix     = "\x00\x01"

	flagContentDigest = 1
	flagReceipt       = 2
)

var errMalformedRecord = errors.New("the record is malformed")

// record is a parsed entry, which it aliases. Its events are nil if that is a key entry.
type record struct {
	attempt protocol.AttemptID
	key     protocol.Fingerprint
	keyName []byte
	digest  uint64
	summary protocol.RecordSummary
	home    protocol.PartitionID
	events  []event
}

type event struct {
	encoded   protocol.EncodedEvent
	eventType format.Fingerprint
	quantity  int64
	tags      []format.Fingerprint
}

// fieldReader consumes the fields of an entry. After a malformed one it returns zero values.
type fieldReader struct {
	data      []byte
	hasFailed bool
}

func (r *fieldReader) skipPrefix(prefix string) (isPresent bool) {
	if isPresent = len(r.data) >= len(prefix) && string(r.data[:len(prefix)]) == prefix; isPresent {
		r.data = r.data[len(prefix):]
	}
	return isPresent
}

func (r *fieldReader) readFixed(byteCount int) uint64 {
	var word [8]byte
	copy(word[:], r.takeBytes(uint64(byteCount)))
	return binary.LittleEndian.Uint64(word[:])
}

func (r *fieldReader) readUvarint() uint64 {
	value, length := binary.Uvarint(r.data)
	r.hasFailed = r.hasFailed || length <= 0
	r.data = r.data[max(length, 0):]
	return value
}

func (r *fieldReader) takeBytes(length uint64) (taken []byte) {
	if r.hasFailed = r.hasFailed || length > uint64(len(r.data)); !r.hasFailed && length > 0 {
		taken, r.data = r.data[:length], r.data[length:]
	}
	return taken
}

func (r *fieldReader) readReceipt() dcb.Receipt {
	return dcb.Receipt{CommandHash: r.readFixed(8), Result: r.takeBytes(r.readUvarint())}
}

func decodeAttempt(entry []byte) protocol.AttemptID {
	fields := fieldReader{data: entry}
	return protocol.AttemptID{Lease: protocol.LeaseID(fields.readFixed(8)), Sequence: fields.readFixed(8)}
}

// recordParser keeps the memory of its results.
type recordParser struct {
	hasher  protocol.Hasher
	decoder protocol.EventDecoder
	decoded []dcb.Event
	events  []event
	tags    []format.Fingerprint
}

func (p *recordParser) parseRecord(entry []byte) (record, error) {
	fields, parsed := fieldReader{data: entry}, record{attempt: decodeAttempt(entry)}
	var err error
	if fields.takeBytes(attemptBytes); fields.skipPrefix(keyEntryPrefix) {
		parsed.readKeyEntry(&fields)
	} else {
		err = p.readWholeRecord(&parsed, &fields)
	}
	if err == nil && (fields.hasFailed || len(fields.data) > 0 || parsed.summary.EventCount == 0 || parsed.attempt.Sequence == 0) {
		err = errMalformedRecord
	}
	return parsed, err
}

func (r *record) readKeyEntry(fields *fieldReader) {
	r.key, r.digest = protocol.Fingerprint{High: fields.readFixed(8), Low: fields.readFixed(8)}, fields.readFixed(8)
	r.summary = protocol.RecordSummary{EventCount: uint32(fields.readUvarint()), ContentDigest: r.digest}
	flags := fields.readFixed(1)
	if flags&flagContentDigest != 0 {
		r.summary.ContentDigest = fields.readFixed(8)
	}
	if flags&flagReceipt != 0 {
		r.summary.Receipt = fields.readReceipt()
	}
}

// readWholeRecord also takes a split record, from which it derives all that the key entry has.
func (p *recordParser) readWholeRecord(parsed *record, fields *fieldReader) error {
	isSplit := fields.skipPrefix(splitRecordPrefix)
	if isSplit {
		parsed.home = protocol.PartitionID(fields.readFixed(2))
	}
	parsed.keyName = fields.takeBytes(fields.readUvarint())
	if parsed.key = p.hasher.HashKey(string(parsed.keyName)); !isSplit {
		parsed.home = p.hasher.GetPartition(parsed.key)
	}
	if fields.skipPrefix(receiptPrefix) {
		parsed.summary.Receipt = fields.readReceipt()
	}
	parsed.digest, p.decoded = p.hasher.HashEvents(fields.data), p.decoded[:0]
	firstEvent := len(p.events)
	for range fields.readUvarint() {
		encoded := protocol.EncodedEvent(fields.takeBytes(fields.readUvarint()))
		decoded, err := p.decoder.DecodeEvent(encoded)
		if err != nil {
			return err
		}
		firstTag := len(p.tags)
		for _, tag := range decoded.Tags {
			p.tags = append(p.tags, format.Fingerprint(p.hasher.HashTag(tag)))
		}
		p.decoded = append(p.decoded, decoded)
		p.events = append(p.events, event{encoded, format.Fingerprint(p.hasher.HashType(decoded.Type)), decoded.GetQuantity(), p.tags[firstTag:]})
	}
	parsed.events, parsed.summary.EventCount, parsed.summary.ContentDigest = p.events[firstEvent:], uint32(len(p.decoded)), parsed.digest
	if slices.ContainsFunc(p.decoded, func(decoded dcb.Event) bool { return len(decoded.Metadata) > 0 }) {
		parsed.summary.ContentDigest = protocol.ComputeContentDigest(p.hasher, p.decoded)
	}
	return nil
}
