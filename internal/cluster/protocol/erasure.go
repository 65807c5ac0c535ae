package protocol

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// A tombstone is indexed under names that derive from those of the erased event, and that no string has. So it changes no
// total and fails no condition, while the item with the derived names matches exactly the tombstones of an item's events.

// erasureTagMask keeps Fingerprint.High, and so the partition. It is stored in blocks and indexes.
const erasureTagMask = 0x9e3779b97f4a7c15

// DeriveErasureTag returns the name of the tag f in a tombstone. It is its own inverse.
func (f Fingerprint) DeriveErasureTag() Fingerprint {
	return Fingerprint{f.High, f.Low ^ erasureTagMask}
}

// DeriveErasureType returns the name of the type f in a tombstone.
func (f Fingerprint) DeriveErasureType() Fingerprint {
	return Fingerprint{format.ErasureTypeHigh, f.Low ^ erasureTagMask}
}

// IsErasureType reports whether f is a result of DeriveErasureType.
func (f Fingerprint) IsErasureType() bool { return format.Fingerprint(f).IsErasureType() }

// MatchesOnlyTombstones reports whether i has types, and all of them are erasure types.
func (i *Item) MatchesOnlyTombstones() bool {
	return len(i.Types) > 0 && !slices.ContainsFunc(i.Types, func(eventType Fingerprint) bool { return !eventType.IsErasureType() })
}

// EraseEvent returns an EncodedEvent without its data and metadata, which is no longer than encoded.
func EraseEvent(encoded []byte) ([]byte, error) {
	event, err := EncodedEvent(encoded).Decode()
	if err != nil {
		return nil, err
	}
	event.Data, event.Metadata, event.Erased = nil, nil, true
	return appendMarkedEvent(nil, &event, event.Ordinary), nil
}

// HasErasureType reports whether the name of e's type is dcb.ErasureType. Only the columns of its block tell whether it is a tombstone.
func (e EncodedEvent) HasErasureType() bool {
	const end = checksumBytes + 1 + len(dcb.ErasureType)
	return len(e) > end && int(e[checksumBytes]) == len(dcb.ErasureType) && string(e[checksumBytes+1:end]) == dcb.ErasureType
}

// MarkOrdinaryEvent takes an EncodedEvent with HasErasureType that is no tombstone, and returns its form for a reply.
func MarkOrdinaryEvent(encoded []byte) ([]byte, error) {
	event, err := EncodedEvent(encoded).Decode()
	if err != nil {
		return nil, err
	}
	return appendMarkedEvent(nil, &event, event.GetQuantity() == 0), nil
}

// IsErased reports whether e is an intact erased event.
func (e EncodedEvent) IsErased() bool {
	isIntact, isErased := e.compareChecksum()
	return isIntact && isErased
}

// PurgeRequest asks the leader to make every storage node remove the attempts that never committed, as a tombstone does.
// The sender learns the outcome from a HeadReply.
type PurgeRequest struct {
	// ExpectedVersion must equal ClusterMap.PurgeVersion, so a delayed or repeated request is void.
	ExpectedVersion uint64
}

// Code implements Codable.
func (m *PurgeRequest) Code(c *Codec) { c.Uvarint(&m.ExpectedVersion) }
