package protocol

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// RecordSummary is what a repeated idempotency key needs of the append that holds it.
type RecordSummary struct {
	EventCount uint32
	// ContentDigest is the result of ComputeContentDigest. Row headers on disk hold it.
	ContentDigest uint64
	// ErasedEvents is the result of MarkErasedEvents. Only a restore or an import sets it, and ContentDigest then lacks the data of those events.
	ErasedEvents []byte
	Receipt      dcb.Receipt
}

// MarkErasedEvents returns a bitmap of the indexes of the erased events, or nil if there is none.
func MarkErasedEvents(events []dcb.Event) (bitmap []byte) {
	for index := range events {
		if events[index].Erased {
			bitmap = append(bitmap, make([]byte, index/8+1-len(bitmap))...)
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return bitmap
}

// ComputeErasedDigest returns the content digest that encoded, a result of AppendEvents, has once the events in bitmap are erased.
func ComputeErasedDigest(hasher Hasher, encoded, bitmap []byte) (digest uint64, err error) {
	var decoder EventDecoder
	fields := fieldReader{data: encoded}
	events := make([]dcb.Event, fields.readLength())
	for index := range events {
		if events[index], err = decoder.DecodeEvent(fields.readBytes()); err != nil {
			return 0, err
		}
		if index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0 {
			events[index].Data, events[index].Erased = nil, true
		}
	}
	return ComputeContentDigest(hasher, events), nil
}

// ComputeContentDigest returns the digest that events would have without their metadata.
func ComputeContentDigest(hasher Hasher, events []dcb.Event) uint64 {
	events = slices.Clone(events)
	for index := range events {
		events[index].Metadata = nil
	}
	return hasher.HashEvents(AppendEvents(nil, events))
}
