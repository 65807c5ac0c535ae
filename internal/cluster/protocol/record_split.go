package protocol

import "encoding/binary"

// An append is stored in one of two layouts. In the first, the partitions of its
// tags and of its key all store the whole record, and the key's partition is the
// home. In the second, which data format 3 added, the key's partition stores only
// a key entry, and the tags' partitions store a split record, which names the home:
//
//	split record = 0x00 0x00 0x02 fixed16(home) record
//	key entry    = 0x00 0x00 0x03 fixed128(key) fixed64(digest) uvarint(event count) flags
//	               [fixed64(content digest)] [fixed64(command hash) bytes(result)]
//
// No whole record starts like these. The key's partition of a split record holds
// none of its tags, so all replicas of a partition store the same bytes.

// RecordKind is the form in which a partition stores an append. The values are stored.
type RecordKind uint8

// The record kinds.
const (
	WholeRecord RecordKind = 0
	SplitRecord RecordKind = 2
	KeyEntry    RecordKind = 3
)

const (
	kindPrefixBytes = 3
	// SplitPrefixBytes is what a split record adds to the whole one.
	SplitPrefixBytes = kindPrefixBytes + 2
	// maxKeyEntryBytes excludes the result.
	maxKeyEntryBytes = kindPrefixBytes + 16 + 8 + binary.MaxVarintLen32 + 1 + 8 + 8 + binary.MaxVarintLen32
)

// The flags of a key entry name its optional fields.
const (
	flagContentDigest = 1 << iota
	flagReceipt
)

// GetKind does not verify r.
func (r Record) GetKind() RecordKind {
	if len(r) < SplitPrefixBytes || r[0] != 0 || r[1] != 0 || RecordKind(r[2]) != SplitRecord && RecordKind(r[2]) != KeyEntry {
		return WholeRecord
	}
	return RecordKind(r[2])
}

// GetWhole returns the whole record inside a split record, and any other record unchanged.
func (r Record) GetWhole() Record {
	if r.GetKind() == SplitRecord {
		return r[SplitPrefixBytes:]
	}
	return r
}

// GetHome returns the home of a split record.
func (r Record) GetHome() PartitionID {
	return PartitionID(binary.LittleEndian.Uint16(r[kindPrefixBytes:]))
}

// SplittableRecord is a whole record after room for the prefix of a split record.
type SplittableRecord []byte

// GetWhole returns the whole record, which aliases s.
func (s SplittableRecord) GetWhole() Record { return Record(s[SplitPrefixBytes:]) }

// Split returns the split record, which aliases s. It may be called once.
func (s SplittableRecord) Split(home PartitionID) Record {
	s[kindPrefixBytes-1] = byte(SplitRecord)
	binary.LittleEndian.PutUint16(s[kindPrefixBytes:], uint16(home))
	return Record(s)
}

// KeyEntryFields is all that a key's partition needs to answer for the key.
type KeyEntryFields struct {
	Key Fingerprint
	// Digest is RecordReader.ComputeDigest of the record.
	Digest uint64
	RecordSummary
}

// Encode returns the key entry.
func (f *KeyEntryFields) Encode() Record {
	entry := append(make([]byte, 0, maxKeyEntryBytes+len(f.Receipt.Result)), 0, 0, byte(KeyEntry))
	for _, word := range [...]uint64{f.Key.High, f.Key.Low, f.Digest} {
		entry = binary.LittleEndian.AppendUint64(entry, word)
	}
	entry = append(binary.AppendUvarint(entry, uint64(f.EventCount)), 0)
	flagsOffset := len(entry) - 1
	if f.ContentDigest != f.Digest {
		entry[flagsOffset] |= flagContentDigest
		entry = binary.LittleEndian.AppendUint64(entry, f.ContentDigest)
	}
	if !f.Receipt.IsZero() {
		entry[flagsOffset] |= flagReceipt
		entry = appendReceipt(entry, f.Receipt)
	}
	return entry
}

// DecodeKeyEntry requires that the kind of r is KeyEntry. The receipt aliases r.
func (r Record) DecodeKeyEntry() (decoded KeyEntryFields, err error) {
	fields := fieldReader{data: r, offset: kindPrefixBytes}
	decoded.Key = Fingerprint{High: fields.readFixed64(), Low: fields.readFixed64()}
	decoded.Digest = fields.readFixed64()
	eventCount, flags := fields.readUvarint(), fields.readByte()
	decoded.EventCount, decoded.ContentDigest = uint32(eventCount), decoded.Digest
	if flags&flagContentDigest != 0 {
		decoded.ContentDigest = fields.readFixed64()
	}
	if flags&flagReceipt != 0 {
		decoded.Receipt = fields.readReceipt()
	}
	if fields.failed || len(fields.getRest()) > 0 || eventCount == 0 || eventCount != uint64(decoded.EventCount) {
		return KeyEntryFields{}, ErrCorruptRecord
	}
	return decoded, nil
}

// RecordScope tells which of the partitions of an append a record serves. The zero value serves all.
type RecordScope struct {
	Kind RecordKind
	// KeyPartition is 0 for a whole record.
	KeyPartition PartitionID
}

// GetScope returns the scope of r, which it does not verify.
func (r Record) GetScope(hasher Hasher) RecordScope {
	switch kind := r.GetKind(); kind {
	case SplitRecord:
		fields := fieldReader{data: r, offset: SplitPrefixBytes}
		return RecordScope{Kind: kind, KeyPartition: hasher.GetPartition(hasher.hashValue(domainKey, fields.readBytes()))}
	case KeyEntry:
		fields := fieldReader{data: r, offset: kindPrefixBytes}
		return RecordScope{Kind: kind, KeyPartition: hasher.GetPartition(Fingerprint{High: fields.readFixed64()})}
	default:
		return RecordScope{}
	}
}

// Includes reports whether the record is the one that partition stores, given that it stores the append.
func (s RecordScope) Includes(partition PartitionID) bool {
	return s.Kind == WholeRecord || (s.Kind == KeyEntry) == (partition == s.KeyPartition)
}

// Code implements Codable.
func (s *RecordScope) Code(c *Codec) {
	CodeUint(c, &s.Kind)
	s.KeyPartition.Code(c)
}
