package protocol

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// This file holds the messages to and from storage nodes.

// EpochRequest is all that one epoch of a lane needs from a storage node. Resends are harmless.
type EpochRequest struct {
	ID uint64
	// Block, unless it is empty, is stored durably. It must cover all partitions that the node hosts.
	Block format.Block
	// QuorumID, unless 0, tells a router that the lane needs only a majority of the requests with this value.
	QuorumID uint64
	// MinApplied delays the lookups until the node has applied that position.
	MinApplied uint64
	// Through, unless 0, is the position at which all totals end. It must not exceed MinApplied.
	Through uint64
	// IsLong makes the lookups wait behind others, and lets a total of several tags go much further.
	IsLong bool
	// Homes selects the events of the totals without tags.
	Homes PartitionSet
	// Homes, Keys and the first tag of each total belong to partitions that the node hosts.
	Keys   []format.Fingerprint
	Totals []TotalLookup
	// Names holds the tags, and then the types, of each of Totals.
	Names []format.Fingerprint
}

// TotalLookup sums the events after After that match an item. Its cost follows the first tag.
type TotalLookup struct {
	After               uint64
	TagCount, TypeCount uint16
	// MayDecline says that the first of several tags is only presumed to be rare.
	MayDecline bool
}

// PrepareStatus is a node's answer to the block of an EpochRequest.
type PrepareStatus uint8

// The prepare statuses.
const (
	// PrepareStored: every row is durable, or is already fenced.
	PrepareStored PrepareStatus = iota
	PrepareOverloaded
	PrepareDiskFull
	// PrepareNotReady: the node has not opened its store yet, or is copying all its partitions.
	PrepareNotReady
)

// EpochReply answers an EpochRequest. Every request gets an acknowledgment, and one with lookups also
// gets results. Both share a reply unless one of them is late.
type EpochReply struct {
	ID uint64
	// StallLevel is the share of time, in twentieths, for which the sender has recently stalled.
	// The sixth release sends tenths. It only ranks replicas, so a mixed cluster prefers that release's among those that stall.
	StallLevel uint8
	// HasAcknowledgment validates Status, Incarnation and Ready.
	HasAcknowledgment bool
	Status            PrepareStatus
	Incarnation       uint64
	// Ready holds the partitions for which this acknowledgment counts: those that the node
	// durably holds up to its StartPosition and, if it was swapped in, the partition's SwapPosition.
	Ready PartitionSet
	// HasResults validates the remaining fields. With IsUnavailable they are empty, and another replica may answer.
	HasResults, IsUnavailable bool
	// Covered is the position at which all lookups were answered. It may be below the After of a total.
	Covered uint64
	// UsedKeys is in order of Index.
	UsedKeys []UsedKey
	// Totals is parallel to EpochRequest.Totals.
	Totals []TotalResult
}

// UsedKey names the committed append that holds EpochRequest.Keys[Index].
type UsedKey struct {
	Index            uint32
	Position, Digest uint64
}

// TotalResult answers a TotalLookup. Position is that of the latest match, or 0.
type TotalResult struct {
	Total    format.Total
	Position uint64
	// Resume, unless 0, is the position above After at which a long total has stopped. A further request may continue there.
	Resume uint64
	// IsDeclined replaces the other fields: the first of several tags has too many events for a request without IsLong.
	IsDeclined bool
}

// EventRequest reads committed events in (After, Through]. It waits until the node has applied Through and MinApplied.
type EventRequest struct {
	ID uint64
	// MinApplied is the head of the call. Tombstones up to there may erase events of the range.
	MinApplied     uint64
	After, Through uint64
	IsBackward     bool
	// MaxEvents and MaxBytes, unless 0, end the reply after the append that reaches them.
	// Without tags, MaxBytes counts compressed bytes.
	MaxEvents, MaxBytes uint32
	// IsStrict lets a reply stop before the event that would exceed MaxBytes, even inside an append or without progress.
	// Without Tags it may instead, and with SelectsAppends it does, stop before an append that alone exceeds MaxBytes.
	IsStrict bool
	// Types, unless empty, selects the events with one of them.
	Types []format.Fingerprint
	// Tags, unless empty, selects the events with all of them. The node hosts the partition of the first.
	Tags []format.Fingerprint
	// MayDecline allows LookupTooCommon if the first of several Tags is not rare.
	MayDecline bool
	// Without Tags, Homes selects the rows with one of these homes, all of which the node hosts.
	Homes PartitionSet
	// Group, if set, restricts the read to the events of one member.
	Group *dcb.Group
	// SelectsAppends makes a read with only Homes return the appends whose first position is in the range. Each is whole, and
	// starts with its header item, at that position.
	SelectsAppends bool
	// Key, if set, replaces all selections: the reply names the row with that key, and its only event is that row's header item, if it has one.
	Key *format.Fingerprint
}

// LookupStatus is the outcome of an EventRequest.
type LookupStatus uint8

// The lookup statuses.
const (
	// LookupComplete covers the whole range. Covered is its upper end.
	LookupComplete LookupStatus = iota
	// LookupPartial stopped at a size or work bound. It covers (After, Covered], or [Covered, Through] in a backward read.
	LookupPartial
	// LookupTooCommon: see EventRequest.MayDecline.
	LookupTooCommon
	// LookupUnavailable: a partition is not hosted, not caught up, damaged or overloaded here. Another replica may answer.
	LookupUnavailable
)

// KeyFollowsAllTombstones says that no tombstone through Covered follows KeyPosition. Earlier releases neither send nor read it.
const KeyFollowsAllTombstones = 1

// EventReply answers an EventRequest.
type EventReply struct {
	ID uint64
	// StallLevel is that of EpochReply.
	StallLevel uint8
	// A partial reply covers at least one position, and has all matches of each
	// of its appends. Without tags it ends between two appends. With tags it may end inside one, after its last match.
	Status  LookupStatus
	Covered uint64
	// NextEventBytes, unless 0, is the size of the event or append before which IsStrict has stopped the reply.
	// For EventRequest.Key it is KeyFollowsAllTombstones or 0.
	NextEventBytes uint32
	// IsLongRead selects the sender's connection.
	IsLongRead bool
	// Chunks may hold further items.
	Chunks []format.Chunk
	// Events is in the direction of the read.
	Events []EventLocation
	// KeyPosition and KeyDigest answer EventRequest.Key. KeyPosition is 0 if the key is unused through Covered, which may exceed Through.
	KeyPosition, KeyDigest uint64
}

// EventLocation locates a committed event.
type EventLocation struct {
	Position uint64
	// Timestamp is in microseconds since the Unix epoch.
	Timestamp int64
	// Chunk is an index into EventReply.Chunks, and Item the ordinal in that chunk.
	Chunk uint32
	Item  uint8
}

// SpanRequest asks a peer for the applied appends of Partitions that start in (After, Through].
type SpanRequest struct {
	ID             uint64
	After, Through uint64
	// Limit, if it exceeds Through, allows a reply that ends with an append up to there. Otherwise Through must end one.
	Limit      uint64
	Partitions PartitionSet
	// MaxBytes, unless it is 0, ends the reply after the block that reaches it.
	MaxBytes uint32
	// IsCopy marks a request for which no append waits.
	IsCopy bool
	// IsComparison asks also for rows that the peer has not compared yet. If it lacks the range, it sends the rows of Commits that it has prepared.
	IsComparison bool
	Commits      CommitList
	// MinApplied is a position that the peer must have applied, so that it has erased what the sender has.
	MinApplied uint64
	// HeldFrom, unless it is 0, lets the reply omit the blocks of the appends in [HeldFrom, After], and send the others with all their rows.
	HeldFrom uint64
	// PurgeVersion is that of the sender's map. A peer that has not finished that purge sends only committed rows.
	PurgeVersion uint64
	// Fetched, unless it is nil, has all partitions whose replies the sender merges. The reply may then omit the events of an append
	// that another of those replies has: see partitionFilter.ownsEvents of package blockstore. It is sent from ClusterVersion7 on.
	Fetched PartitionSet
}

// NodeLoad says how much a storage node delays its acknowledgments.
type NodeLoad uint8

// The loads, in ascending order.
const (
	LoadLow NodeLoad = iota
	LoadBusy
	LoadSaturated
)

// SpanReply lists every append in (After, Covered] that the requested partitions store, except as SpanRequest.Fetched allows.
// Its blocks cover exactly those partitions.
// Covered equals After if it has none to offer.
type SpanReply struct {
	ID             uint64
	After, Covered uint64
	Blocks         []format.Block
	// Commits is in order of position. One of Blocks has the row of each.
	Commits CommitList
	// Load is the sender's, and paces a copy.
	Load NodeLoad
	// IsLacking answers a comparison whose range the peer has not applied, or cannot read.
	IsLacking bool
}
