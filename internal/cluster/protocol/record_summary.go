package protocol

import (
	"bytes"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// RecordSummary is what a repeated idempotency key needs of the record that holds it.
type RecordSummary struct {
	EventCount uint32
	// ContentDigest is the result of ComputeContentDigest. Key entries on disk hold it.
	ContentDigest uint64
	Receipt       dcb.Receipt
}

// Summarize verifies r, which may be of any kind. The summary does not alias r.
func (r Record) Summarize(hasher Hasher) (*RecordSummary, error) {
	summary, err := r.readSummary(hasher)
	if err != nil {
		return nil, err
	}
	summary.Receipt.Result = bytes.Clone(summary.Receipt.Result)
	return &summary, nil
}

func (r Record) readSummary(hasher Hasher) (RecordSummary, error) {
	if r.GetKind() == KeyEntry {
		entry, err := r.DecodeKeyEntry()
		return entry.RecordSummary, err
	}
	reader, err := r.Open()
	if err != nil {
		return RecordSummary{}, err
	}
	var decoder EventDecoder
	events := make([]dcb.Event, reader.EventCount)
	for index := range events {
		encoded, _, err := reader.ReadEvent()
		if err == nil {
			events[index], err = decoder.DecodeEvent(encoded)
		}
		if err != nil {
			return RecordSummary{}, err
		}
	}
	return RecordSummary{EventCount: uint32(len(events)), ContentDigest: ComputeContentDigest(hasher, events), Receipt: reader.Receipt}, nil
}

// ComputeContentDigest returns the digest that events would have without their metadata.
func ComputeContentDigest(hasher Hasher, events []dcb.Event) uint64 {
	events = slices.Clone(events)
	for index := range events {
		events[index].Metadata = nil
	}
	reader, _ := EncodeRecord("", events).Open() // It fails only without events.
	return reader.ComputeDigest(hasher)
}

// Code implements Codable.
func (s *RecordSummary) Code(c *Codec) {
	CodeUint(c, &s.EventCount)
	c.Fixed64(&s.ContentDigest)
	c.Fixed64(&s.Receipt.CommandHash)
	CodeBytes(c, &s.Receipt.Result)
	c.Bool(&s.Receipt.IsErased)
}
