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
	Receipt       dcb.Receipt
}

// ComputeContentDigest returns the digest that events would have without their metadata.
func ComputeContentDigest(hasher Hasher, events []dcb.Event) uint64 {
	events = slices.Clone(events)
	for index := range events {
		events[index].Metadata = nil
	}
	return hasher.HashEvents(AppendEvents(nil, events))
}
