package protocol

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// This file holds the messages between a gateway and the sequencer.

// NotLeader answers a request that reached a node that does not lead.
type NotLeader struct {
	// Leader is empty when no leader is known.
	Leader NodeID
}

// LeaseRequest asks for a gateway lease. Repeating a Nonce returns the same
// lease while that lease is live.
type LeaseRequest struct{ Nonce uint64 }

// LeaseGrant answers a LeaseRequest once its log entry has committed.
type LeaseGrant struct {
	Nonce uint64
	Lease LeaseID
	Head  uint64
}

// LeaseExpired answers a CommitBatch whose lease's expiry has committed. The
// outcome of every unanswered batch of that lease is unknown.
type LeaseExpired struct{ Lease LeaseID }

// CommitBatch asks for verdicts on Requests, in order. A batch is decided
// once: a resend returns the recorded verdicts. With Number 0 and no requests
// it is a heartbeat, which renews the lease, advances the watermarks, and is
// answered by a VerdictBatch with Number 0.
type CommitBatch struct {
	Lease LeaseID
	// Number counts from 1 per lease. Batches are decided in arrival order.
	Number uint64
	// BatchWatermark states that the gateway holds the verdicts of all batches
	// with a lower number. The sequencer forgets and thereafter ignores those.
	BatchWatermark uint64
	// Watermark fences every attempt with a lower sequence.
	Watermark uint64
	// MapVersion is the map under which the gateway counted the quorums.
	MapVersion uint64
	// Generation is that of the latest leader to which the gateway has sent a LockReclaim for each of its locks.
	Generation uint64
	Requests   RequestList
	// Restored extends the requests at the same indexes. It is empty except in a restore.
	Restored []RestoredAppend
}

// CommitRequest describes one attempt, without payloads.
type CommitRequest struct {
	Sequence uint64
	// Partitions store the record, sorted. It is empty when the gateway wrote
	// nothing because it expects a refusal. Such a request never commits: if
	// it passes every check, its verdict is VerdictRetry.
	Partitions []PartitionID
	Key        Fingerprint
	// Digest identifies the events with their metadata.
	Digest uint64
	// KeyChecked is the position up to which a partition did not find Key.
	KeyChecked uint64
	// FenceToken is that of the append, or zero.
	FenceToken dcb.FenceToken
	// CallScope and CallID are as in dcb.AppendRequest.
	CallScope uint64
	CallID    uint32
	// IsFence marks a request without events. If Key is unused, it is fenced, and the verdict is VerdictKeyFenced.
	// A chain member, or a request with guards, is fenced only if it also passes the checks of an append, and then gets VerdictCommitted.
	IsFence bool
	// FencesRefusal fences Key if the verdict is VerdictGuardFailed.
	FencesRefusal bool
	// IsProvisional asks for Verdict.Totals if a limit fails.
	IsProvisional bool
	// HasGeneratedKey is set for a chain member whose gateway counts an append with Key as its own commit.
	HasGeneratedKey bool
	// EndsHold is set if a LockRelease names this attempt.
	EndsHold bool
	// IsOutOfTurn is set for a plain append whose writer has just used a hold of its lock. It cannot use the hold of another.
	IsOutOfTurn bool
	// WaitCount is the number of times that the append got VerdictWait.
	WaitCount uint8
	Writer    Writer
	// If Generation is not 0, a guard starts at HandoffPosition, which that leader had assigned but not
	// committed. Another leader commits the request only if that assignment has committed.
	Generation, HandoffPosition uint64
	// DependsOn lists sequences of the same lease that must have committed.
	DependsOn []uint64
	// Follows, unless 0, is a sequence of the same lease that must have committed or been refused for good. Otherwise the verdict is VerdictRetry.
	Follows uint64
	Events  []EventSummary
	Guards  []Guard
}

// EventSummary is what the sequencer needs to match one event.
type EventSummary struct {
	Type     Fingerprint
	Tags     []Fingerprint
	Quantity int64
}

// Item is a query item as fingerprints, without repetitions. An item with
// neither types nor tags matches every event.
type Item struct {
	Types []Fingerprint
	Tags  []Fingerprint
}

// Guard bounds the total of the events that match Item. A condition item is a
// guard with MaxCount 0, or the seen count of a chain member.
type Guard struct {
	Item Item
	// Base is the total in (after, Checked], and Checked >= after. The
	// sequencer adds the events after Checked. In a limit, Base also includes
	// the request's own events.
	Base    Total
	Checked uint64
	// MaxCount bounds the count.
	MaxCount uint64
	// IsLimit enables MinCount, MinQuantity and MaxQuantity.
	IsLimit bool
	// FencesKey is that of the dcb.Limit.
	FencesKey bool
	// AllowsUnderflow and AllowsOverflow admit a sum below and above the range of int64. They are set for an absent bound.
	AllowsUnderflow, AllowsOverflow bool
	MinQuantity                     int64
	MaxQuantity                     int64
	MinCount                        uint64
}

// VerdictCode is the decision on one CommitRequest.
type VerdictCode uint8

// The verdict codes.
const (
	// VerdictCommitted: Position is the first event's. For a request without events it is the head plus 1.
	VerdictCommitted VerdictCode = iota
	// VerdictRetry: the map is outdated or a check ends before the window. The
	// gateway may submit the same attempt in a new batch. If Position is not 0,
	// matching cost too much, and it must first check all guards up to that position.
	VerdictRetry
	// VerdictFenced: Sequence is below the lease's watermark.
	VerdictFenced
	// VerdictDuplicate and VerdictKeyReused: Position is the first position of
	// the append that holds the key. After VerdictKeyReused the digests differ,
	// possibly only because of metadata.
	VerdictDuplicate
	VerdictKeyReused
	// VerdictDependencyFailed: a sequence in DependsOn is not known to have committed.
	VerdictDependencyFailed
	// VerdictGuardFailed: guard GuardIndex is out of bounds with Total. Position
	// is the latest match after Guard.Checked, or 0 if there is none. If a limit of a provisional request
	// fails, Position is the head instead, and Totals has the total of each of its limits there.
	VerdictGuardFailed
	// VerdictBeyondHead: KeyChecked, or else Checked of guard GuardIndex, or else FenceToken, exceeds the head, Position.
	VerdictBeyondHead
	// VerdictKeyFenced: Key is unused at the head, Position, and fenced. Unless the request has IsFence, it passed
	// every other check, the token (Position, LogIndex) passes the fence, and those of other calls are at least FenceAge old.
	VerdictKeyFenced
	// VerdictWait: the request passed every check, but another writer holds a lock. The leader with the
	// generation in LogIndex will send a NoticeResubmit. The gateway may submit the same attempt at any time.
	VerdictWait
	// VerdictLeaderChanged: Key is unused, and the leader with Generation is not known to have committed HandoffPosition.
	VerdictLeaderChanged
	// VerdictRestoreMismatch: ClusterMap.Restore does not admit the request.
	VerdictRestoreMismatch
)

// Verdict is a decision with the details that its code defines.
type Verdict struct {
	Code VerdictCode
	// These flags are as in dcb.Error.
	IsFenceAssumed, HasEqualCallID, HasFencedKey bool

	Position   uint64
	GuardIndex uint32
	Total      Total
	Totals     []Total
	LogIndex   uint64
	FenceAge   time.Duration
}

// VerdictBatch answers a CommitBatch after its log entry has committed.
type VerdictBatch struct {
	Lease    LeaseID
	Number   uint64
	Verdicts VerdictList
	// Head is a committed position, and LogIndex a committed entry with that head.
	Head, LogIndex uint64
	// WindowStart is the lowest checked position that the leader accepts now.
	WindowStart uint64
	// Generation grows with every new leader, which knows no locks.
	Generation uint64
	// AcceptsFrequentFrames states that lock operations need not wait for the lane's next epoch.
	AcceptsFrequentFrames bool
	// Map is set when the batch's MapVersion caused a VerdictRetry.
	Map *ClusterMap
}

// HeadRequest asks the leader for a linearizable head.
type HeadRequest struct{ ID uint64 }

// HeadReply answers a HeadRequest.
type HeadReply struct {
	ID   uint64
	Head uint64
	// Restore and PurgeVersion are those of the map at Head.
	Restore      Restore
	PurgeVersion uint64
}
