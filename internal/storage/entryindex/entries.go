package entryindex

import "github.com/wildgate/tagstore/internal/storage/format"

// Fingerprint names a key, a tag or a type. The partition of a key or a tag is High modulo the partition count.
type Fingerprint = format.Fingerprint

// MaxEventTags bounds Event.Tags.
const MaxEventTags = 256

// Key is the entry of a committed idempotency key.
type Key struct {
	Key Fingerprint
	KeyResult
}

// KeyResult describes the append that used a key. Position is 0 for an unused key.
type KeyResult struct {
	Position, Digest uint64
	// Locator is opaque to the index. It takes less space if it grows with Position.
	Locator uint64
}

// Event is a committed event. It gets one posting in the partition of each of its tags, and one in Home.
type Event struct {
	Match
	// Home is the partition that lists the event under its GetHomeTag.
	Home     int
	Type     Fingerprint
	Quantity int64
	// Tags are all tags of the event, also those of other partitions. They are distinct, and at most MaxEventTags.
	Tags []Fingerprint
}

// homeTagLow is arbitrary. Fingerprints are keyed hashes, so no caller can choose a tag that has it.
const homeTagLow = 0x486f6d6554616731

// GetHomeTag returns the name under which partition lists the events whose Home it is. A query with it has no other tag.
func GetHomeTag(partition int) Fingerprint {
	return Fingerprint{High: uint64(partition), Low: homeTagLow}
}

// Match locates an event.
type Match struct {
	Position  uint64
	Timestamp int64
	// Locator is opaque to the index. It takes less space if it grows with Position.
	Locator uint64
}

// Query selects the events above After that have all of Tags, and one of Types if there are any.
// The partition of Tags[0] answers it. That tag should be the rarest. Both lists have distinct elements.
type Query struct {
	Tags, Types []Fingerprint
	After       uint64
	// MaxPostings, unless 0, bounds the work for several tags, after which a result is partial. It also lets a total of one tag,
	// other than a home, stop after Config.MaxScanPostings. With MayDecline, a scan that reaches it is declined, and so may be
	// a total that is not of a home.
	MaxPostings int32
	MayDecline  bool
}

func (q *Query) isOfHome() bool { return q.Tags[0].Low == homeTagLow }

// TotalResult describes the events that a query selects.
type TotalResult struct {
	Total format.Total
	// Position is that of the latest event, or 0.
	Position uint64
}

func (t *TotalResult) addEvent(position uint64, quantity int64) {
	t.addResult(TotalResult{format.NewTotal(quantity), position})
}

func (t *TotalResult) addResult(other TotalResult) {
	t.Total, t.Position = t.Total.Add(other.Total), max(t.Position, other.Position)
}

// ScanQuery asks for the first MaxCount events of Query at or below Through, or for the last ones if IsBackward is set.
type ScanQuery struct {
	Query
	Through    uint64
	MaxCount   int
	IsBackward bool
}
