package protocol

import (
	"bytes"
	"encoding/binary"

	"github.com/wildgate/tagstore/dcb"
)

// RecordSummary is what a repeated idempotency key needs of the record that holds it.
type RecordSummary struct {
	EventCount uint32
	// ContentDigest is the keyed hash of the events without their metadata.
	ContentDigest uint64
	Receipt       dcb.Receipt
}

// Summarize verifies the events of r. The summary does not alias r.
func (r Record) Summarize(hasher Hasher) (*RecordSummary, error) {
	reader, err := r.Open()
	if err != nil {
		return nil, err
	}
	var header EventHeader
	var hashes []byte
	for range reader.EventCount {
		event, _, err := reader.ReadEvent()
		if err != nil {
			return nil, err
		}
		fields := event.readHeader(&header)
		headerBytes := fields.offset
		for range 2 * fields.readLength() {
			fields.readBytes()
		}
		if fields.failed {
			return nil, ErrCorruptRecord
		}
		for _, part := range [][]byte{fields.data[:headerBytes], fields.getRest()} {
			hashes = binary.LittleEndian.AppendUint64(hashes, hasher.hashValue(domainDigest, part).Low)
		}
	}
	return &RecordSummary{
		EventCount: uint32(reader.EventCount), ContentDigest: hasher.hashValue(domainDigest, hashes).Low,
		Receipt: dcb.Receipt{Result: bytes.Clone(reader.Receipt.Result), CommandHash: reader.Receipt.CommandHash},
	}, nil
}

// Code implements Codable.
func (s *RecordSummary) Code(c *Codec) {
	CodeUint(c, &s.EventCount)
	c.Fixed64(&s.ContentDigest)
	c.Fixed64(&s.Receipt.CommandHash)
	CodeBytes(c, &s.Receipt.Result)
}
