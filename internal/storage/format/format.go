// Package format defines the block, in which a gateway sends the appends of one epoch to a storage
// node, and which that node logs without a change other than TrimTags.
// Integers are little endian, or varints where named so.
//
//	block   = version(1) length of columns(4) crc32c of columns(4) columns chunk... [tag(16)... crc32c of tags(4)]
//	columns = lease, partition bitmap, types, chunk table, rows
//	chunk   = crc32c of the rest(4) length of body(4) length of the decoded items(4) version(1) body
//
// The columns and the tags hold all that a node indexes, as fingerprints. Names, data and results are only in the
// chunks, as opaque items. No checksum of the columns covers a chunk, and an item is addressed by its
// ordinal, so a chunk can be rewritten with shorter items without a change to the columns or the index.
package format

import (
	"errors"
	"hash/crc32"
	"math/bits"
)

// ErrCorrupt reports a malformed encoding or a checksum mismatch.
var ErrCorrupt = errors.New("block is malformed or fails its checksum")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Fingerprint is a keyed 128-bit hash of a tag, a type or an idempotency key.
type Fingerprint struct{ High, Low uint64 }

// FingerprintBytes is the length of an encoded Fingerprint.
const FingerprintBytes = 16

// Total is an event count and a 128-bit two's complement sum of quantities.
type Total struct {
	Count        uint64
	QuantityLow  uint64
	QuantityHigh int64
}

// NewTotal returns the total of one event with quantity.
func NewTotal(quantity int64) Total {
	return Total{Count: 1, QuantityLow: uint64(quantity), QuantityHigh: quantity >> 63}
}

// Add returns t + other.
func (t Total) Add(other Total) Total {
	low, carry := bits.Add64(t.QuantityLow, other.QuantityLow, 0)
	return Total{t.Count + other.Count, low, t.QuantityHigh + other.QuantityHigh + int64(carry)}
}

// Subtract returns t - other.
func (t Total) Subtract(other Total) Total {
	low, borrow := bits.Sub64(t.QuantityLow, other.QuantityLow, 0)
	return Total{t.Count - other.Count, low, t.QuantityHigh - other.QuantityHigh - int64(borrow)}
}
