package index

import (
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Reserved tags let one structure, the posting list, serve every kind of
// lookup. A real tag's fingerprint equals one with probability 2^-128.
var (
	// recordsTag lists every record of the partition, under the zero type.
	recordsTag = protocol.Fingerprint{Low: 1}
	// homeTag lists the events whose home is the partition, under the zero type.
	homeTag = protocol.Fingerprint{Low: 2}
	// typedHomeTag lists the same events under their own types.
	typedHomeTag = protocol.Fingerprint{Low: 3}
)

// positionRange is the range (after, through].
type positionRange struct{ after, through uint64 }

func (r positionRange) containsPosition(position uint64) bool {
	return r.after < position && position <= r.through
}

func (r positionRange) overlapsRange(other positionRange) bool {
	return max(r.after, other.after) < min(r.through, other.through)
}

func (r positionRange) getRange() positionRange { return r }

// maxColumns is the column count of the widest table.
const maxColumns = 7

// row is one entry of a table. Unused columns are zero.
type row [maxColumns]uint64

// Columns of a posting: the location of one event, or of one record. The
// quantity is the 128-bit sum over its list, up to and including the posting.
// Under a real tag, the signature covers the event's other tags. Under homeTag
// and typedHomeTag it holds the event's groupSlots. The ContentHash lies above either, and above that the bounds of the append.
const (
	postingPosition = iota
	postingTimestamp
	postingAddress
	postingLength
	postingQuantityLow
	postingQuantityHigh
	postingSignature
)

// Columns of a term: a tag and a type, with the rows and the last position of
// their posting list. That position is 0 in runs of format version 1.
const (
	termTagHigh = iota
	termTagLow
	termTypeHigh
	termTypeLow
	termStart
	termCount
	termLastPosition
)

// Columns of an idempotency key.
const (
	keyHigh = iota
	keyLow
	keyPosition
	keyDigest
)

// sortColumns is the number of leading columns that order terms and keys.
const sortColumns = 4

// compareRows orders terms, or keys.
func compareRows(left, right *row) int {
	for column := range sortColumns {
		if left[column] < right[column] {
			return -1
		}
		if left[column] > right[column] {
			return 1
		}
	}
	return 0
}

// getFingerprint returns the tag of a term, or the fingerprint of a key.
func (r *row) getFingerprint() protocol.Fingerprint {
	return protocol.Fingerprint{High: r[termTagHigh], Low: r[termTagLow]}
}

// getType returns the type of a term.
func (r *row) getType() protocol.Fingerprint {
	return protocol.Fingerprint{High: r[termTypeHigh], Low: r[termTypeLow]}
}

func newTerm(tag, eventType protocol.Fingerprint) row {
	return row{termTagHigh: tag.High, termTagLow: tag.Low, termTypeHigh: eventType.High, termTypeLow: eventType.Low}
}

// getQuantity returns the running quantity of a posting, with a count of 0.
func (r *row) getQuantity() protocol.Total {
	return protocol.Total{QuantityLow: r[postingQuantityLow], QuantityHigh: int64(r[postingQuantityHigh])}
}

// addQuantity adds the quantity of total to the running quantity of a posting.
func (r *row) addQuantity(total protocol.Total) {
	sum := r.getQuantity().Add(total)
	r[postingQuantityLow], r[postingQuantityHigh] = sum.QuantityLow, uint64(sum.QuantityHigh)
}

// postingList is the range [start, end) of a segment's posting numbers. The
// positions in it increase.
type postingList struct {
	start, end int
	// lastPosition, unless it is 0, is that of the last posting.
	lastPosition uint64
}

// getList returns the posting list of a term.
func (r *row) getList() postingList {
	return postingList{start: int(r[termStart]), end: int(r[termStart] + r[termCount]), lastPosition: r[termLastPosition]}
}

// segment is a run or a memtable.
type segment interface {
	getRange() positionRange
	findKey(key protocol.Fingerprint) (entry row, found bool)
	findList(tag, eventType protocol.Fingerprint) (list postingList, found bool)
	// appendLists appends the list of each type that occurs with tag.
	appendLists(lists []postingList, tag protocol.Fingerprint) []postingList
	// searchAfter returns the number of the first posting of list after
	// position, or list.end.
	searchAfter(list postingList, position uint64) int
	getPosting(number int) row
	// findRecordPosition returns the first position of the record that holds the event at position.
	findRecordPosition(position uint64) uint64
}
