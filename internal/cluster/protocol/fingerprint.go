package protocol

import (
	"unsafe"

	"github.com/dchest/siphash"
)

// Fingerprint is a keyed 128-bit hash of a tag, a type or an idempotency key.
// The three kinds are hashed under different keys, so one table can hold all.
type Fingerprint struct{ High, Low uint64 }

// Hasher computes the fingerprints and partitions of one cluster. Its fields
// are fixed when the cluster is created. It is safe for concurrent use.
type Hasher struct {
	Secret         [2]uint64
	PartitionCount uint16
}

const (
	domainTag = iota
	domainType
	domainKey
	domainDigest
)

func (h Hasher) hashValue(domain uint64, value []byte) Fingerprint {
	high, low := siphash.Hash128(h.Secret[0]+domain, h.Secret[1], value)
	return Fingerprint{High: high, Low: low}
}

// HashTag returns the fingerprint of tag.
func (h Hasher) HashTag(tag string) Fingerprint { return h.hashValue(domainTag, viewBytes(tag)) }

// HashType returns the fingerprint of eventType.
func (h Hasher) HashType(eventType string) Fingerprint {
	return h.hashValue(domainType, viewBytes(eventType))
}

// HashKey returns the fingerprint of an idempotency key.
func (h Hasher) HashKey(key string) Fingerprint { return h.hashValue(domainKey, viewBytes(key)) }

// GetPartition returns the partition of a tag or key. It depends on High
// only, so Low stays uniform within a partition and suits hash tables.
func (h Hasher) GetPartition(fingerprint Fingerprint) PartitionID {
	return PartitionID(fingerprint.High % uint64(h.PartitionCount))
}

// viewBytes aliases the bytes of value, which the caller must not modify.
func viewBytes(value string) []byte { return unsafe.Slice(unsafe.StringData(value), len(value)) }

// viewString aliases value, which must never be modified afterwards.
func viewString(value []byte) string { return unsafe.String(unsafe.SliceData(value), len(value)) }
