package index

import (
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// ApplyRecord indexes a committed record that is stored at address in the log and
// whose first event has position. Records are applied in position order; one
// at or below GetLastPosition is ignored. A malformed record changes nothing
// and returns a DamageError. The index does not retain record.
func (x *Index) ApplyRecord(position uint64, timestamp int64, address uint64, record protocol.Record) error {
	if position <= x.GetLastPosition() {
		return nil
	}
	location := RecordLocation{Position: position, Timestamp: timestamp, Address: address, Length: uint32(len(record))}
	if err := x.parser.parseRecord(&x.config, record); err != nil {
		return newRecordDamage(location, err)
	}
	x.applyParsed(location, &x.parser.parsedRecord, x.parser.tags)
	return nil
}

func newRecordDamage(location RecordLocation, cause error) error {
	return &DamageError{InLog: true, Position: location.Position, Address: location.Address, Length: location.Length, Cause: cause}
}

// applyParsed indexes a record. tags are those of parsed that belong to the partition.
func (x *Index) applyParsed(location RecordLocation, parsed *parsedRecord, tags []parsedTag) {
	active, isHome := x.active, parsed.home == x.config.Partition
	location.Hash = parsed.hash
	active.records, active.logEnd = append(active.records, location), max(active.logEnd, location.Address+uint64(location.Length))
	active.volume.addVolume(RecordVolume{RecordCount: 1, ByteCount: uint64(location.Length)})
	if len(tags) >= minReservedPostings {
		active.reservePostings(len(tags))
	}
	if parsed.keyPartition == x.config.Partition {
		active.addKey(parsed.key, location.Position, parsed.digest)
	}
	for index := 0; index < len(parsed.events) && (isHome || len(tags) > 0); index++ {
		if !isHome {
			index = int(tags[0].eventIndex)
		}
		event := &parsed.events[index]
		posting := memtablePosting{
			recordIndex: uint32(len(active.records) - 1), eventIndex: uint16(index), isLast: index == len(parsed.events)-1,
			offset: uint32(event.offset), length: uint32(event.length), hash: event.hash, quantity: newRunningQuantity(event.quantity),
		}
		for ; len(tags) > 0 && int(tags[0].eventIndex) == index; tags = tags[1:] {
			posting.signature = tags[0].signature
			active.addPosting(tags[0].fingerprint, event.eventType, &posting)
		}
		if isHome {
			posting.signature = uint32(event.slots)
			active.addHomePosting(posting)
			active.addPosting(typedHomeTag, event.eventType, &posting)
		}
	}
	active.through = location.Position + uint64(parsed.eventCount) - 1
	active.reserveCapacity(x.config.MemtableBytes)
}

// parsedRecord is what a partition indexes of a record, besides its tags.
type parsedRecord struct {
	// keyPartition is noPartition for a split record, and home for a key entry.
	keyPartition, home protocol.PartitionID
	// key and digest are set only for keyPartition.
	key        protocol.Fingerprint
	digest     uint64
	eventCount int
	hash       ContentHash
	// events is empty for a key entry.
	events []parsedEvent
}

const noPartition protocol.PartitionID = protocol.MaxPartitionCount

// recordParser extracts what one partition indexes of a record. Its buffers
// are reused, so parsing does not allocate.
type recordParser struct {
	// isShared makes the parser extract what any partition indexes.
	isShared bool

	parsedRecord
	// tags holds the tags that belong to the partition, event by event.
	tags []parsedTag

	header protocol.EventHeader
	// eventTags holds all tags of the event being parsed.
	eventTags []protocol.Fingerprint
	// typeName is the latest hashed type, and typeFingerprint its hash under
	// typeHasher. A pooled parser may serve several clusters in one process.
	typeHasher      protocol.Hasher
	typeName        []byte
	typeFingerprint protocol.Fingerprint
}

type parsedTag struct {
	fingerprint protocol.Fingerprint
	signature   uint32
	eventIndex  int32
}

type parsedEvent struct {
	eventType      protocol.Fingerprint
	quantity       int64
	offset, length int
	slots          groupSlots
	hash           ContentHash
}

func (p *recordParser) parseRecord(config *Config, record protocol.Record) error {
	p.events, p.tags, p.hash = p.events[:0], p.tags[:0], HashRecord(record)
	kind := record.GetKind()
	if kind == protocol.KeyEntry {
		entry, err := record.DecodeKeyEntry()
		p.keyPartition, p.home = config.Hasher.GetPartition(entry.Key), noPartition
		p.key, p.digest, p.eventCount = entry.Key, entry.Digest, int(entry.EventCount)
		return err
	}
	reader, err := record.Open()
	if err != nil {
		return err
	}
	if p.eventCount = reader.EventCount; kind == protocol.SplitRecord {
		p.keyPartition, p.home = noPartition, record.GetHome()
	} else {
		p.key = config.Hasher.HashKey(reader.Key)
		p.keyPartition = config.Hasher.GetPartition(p.key)
		if p.home = p.keyPartition; p.isShared || p.keyPartition == config.Partition {
			p.digest = reader.ComputeDigest(config.Hasher)
		}
	}
	for range reader.EventCount {
		if err := p.parseEvent(config, &reader); err != nil {
			return err
		}
	}
	return nil
}

func (p *recordParser) parseEvent(config *Config, reader *protocol.RecordReader) error {
	event, offset, err := reader.ReadEvent()
	if err != nil {
		return err
	}
	if err := event.DecodeHeader(&p.header); err != nil {
		return err
	}
	if p.typeHasher != config.Hasher || string(p.typeName) != p.header.Type {
		p.typeHasher, p.typeName = config.Hasher, append(p.typeName[:0], p.header.Type...)
		p.typeFingerprint = config.Hasher.HashType(p.header.Type)
	}
	p.eventTags = hashTags(p.eventTags, config.Hasher, p.header.Tags)
	for index, tag := range p.eventTags {
		if p.isShared || config.Hasher.GetPartition(tag) == config.Partition {
			signature := computeSignature(p.eventTags[:index]) | computeSignature(p.eventTags[index+1:])
			p.tags = append(p.tags, parsedTag{fingerprint: tag, signature: uint32(signature), eventIndex: int32(len(p.events))})
		}
	}
	parsed := parsedEvent{eventType: p.typeFingerprint, quantity: p.header.Quantity, offset: offset, length: len(event), hash: hashEvent(event)}
	if p.isShared || p.home == config.Partition {
		parsed.slots = computeGroupSlots(p.header.Tags)
	}
	p.events = append(p.events, parsed)
	// The header's strings would keep the record's whole network frame alive.
	p.header.Type = ""
	clear(p.header.Tags)
	return nil
}

// hashTags returns the fingerprints of names, reusing buffer.
func hashTags(buffer []protocol.Fingerprint, hasher protocol.Hasher, names []string) []protocol.Fingerprint {
	buffer = buffer[:0]
	for _, name := range names {
		buffer = append(buffer, hasher.HashTag(name))
	}
	return buffer
}
