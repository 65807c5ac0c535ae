package index

import (
	"github.com/wildgate/tagstore/internal/protocol"
)

// Apply indexes a committed record that is stored at address in the log and
// whose first event has position. Records are applied in position order; one
// at or below GetLastPosition is ignored. A malformed record changes nothing
// and returns a DamageError. The index does not retain record.
func (x *Index) Apply(position uint64, timestamp int64, address uint64, record protocol.Record) error {
	if position <= x.GetLastPosition() {
		return nil
	}
	parser, active := &x.parser, x.active
	if err := parser.parseRecord(&x.config, record); err != nil {
		return &DamageError{InLog: true, Position: position, Address: address, Length: uint32(len(record)), Cause: err}
	}
	posting := row{
		postingPosition: position, postingTimestamp: uint64(timestamp),
		postingAddress: address, postingLength: uint64(len(record)),
	}
	active.addPosting(recordsTag, protocol.Fingerprint{}, &posting)
	if parser.isHome {
		active.addKey(parser.key, position, parser.digest)
	}
	for index := range parser.events {
		event := &parser.events[index]
		posting[postingPosition] = position + uint64(index)
		posting[postingAddress], posting[postingLength] = address+uint64(event.offset), uint64(event.length)
		posting[postingQuantityLow], posting[postingQuantityHigh] = uint64(event.quantity), uint64(event.quantity>>63)
		for _, tag := range parser.tags[event.tagStart:event.tagEnd] {
			posting[postingSignature] = tag.signature
			active.addPosting(tag.fingerprint, event.eventType, &posting)
		}
		if parser.isHome {
			posting[postingSignature] = 0
			active.addPosting(homeTag, protocol.Fingerprint{}, &posting)
			active.addPosting(typedHomeTag, event.eventType, &posting)
		}
	}
	active.through = posting[postingPosition]
	active.reserveCapacity(x.config.MemtableBytes)
	return nil
}

// recordParser extracts what one partition indexes of a record. Its buffers
// are reused, so parsing does not allocate.
type recordParser struct {
	key    protocol.Fingerprint
	isHome bool
	// digest is set only if isHome is.
	digest uint64
	events []parsedEvent
	// tags holds the tags that belong to the partition, event by event.
	tags []parsedTag

	header protocol.EventHeader
	// eventTags holds all tags of the event being parsed.
	eventTags []protocol.Fingerprint
	// typeName is the latest hashed type, and typeFingerprint its hash.
	typeName        []byte
	typeFingerprint protocol.Fingerprint
}

type parsedTag struct {
	fingerprint protocol.Fingerprint
	signature   uint64
}

type parsedEvent struct {
	eventType        protocol.Fingerprint
	quantity         int64
	offset, length   int
	tagStart, tagEnd int
}

func (p *recordParser) parseRecord(config *Config, record protocol.Record) error {
	reader, err := record.Open()
	if err != nil {
		return err
	}
	p.key = config.Hasher.HashKey(reader.Key)
	p.isHome = config.Hasher.GetPartition(p.key) == config.Partition
	if p.isHome {
		p.digest = reader.ComputeDigest(config.Hasher)
	}
	p.events, p.tags = p.events[:0], p.tags[:0]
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
	if p.typeName == nil || string(p.typeName) != p.header.Type {
		p.typeName = append(p.typeName[:0], p.header.Type...)
		p.typeFingerprint = config.Hasher.HashType(p.header.Type)
	}
	tagStart := len(p.tags)
	p.eventTags = hashTags(p.eventTags, config.Hasher, p.header.Tags)
	for index, tag := range p.eventTags {
		if config.Hasher.GetPartition(tag) == config.Partition {
			signature := computeSignature(p.eventTags[:index]) | computeSignature(p.eventTags[index+1:])
			p.tags = append(p.tags, parsedTag{fingerprint: tag, signature: signature})
		}
	}
	p.events = append(p.events, parsedEvent{
		eventType: p.typeFingerprint, quantity: p.header.Quantity,
		offset: offset, length: len(event), tagStart: tagStart, tagEnd: len(p.tags),
	})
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
