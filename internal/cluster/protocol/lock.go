package protocol

import (
	"slices"
	"time"
)

// This file holds the messages of the lock queue; see package contention. Any of
// them may be lost, repeated or reordered.

const (
	// MaxWaitCount is the CommitRequest.WaitCount from which a request ignores locks.
	MaxWaitCount = 4
	// LockWaitTimeout is the time after which a gateway gives up a LockAcquireForRetry, and lets an append ignore locks.
	LockWaitTimeout = time.Second
	// HandoffTimeout bounds the wait for the verdict on the attempt that a release has named.
	// It ends shortly before a gateway would fail the dependent append as unavailable.
	HandoffTimeout = 2750 * time.Millisecond
	// MaxLockMessageBytes ends a LockBatch or LockNotices after the element that reaches it.
	MaxLockMessageBytes = 1 << 20
	// lockElementBytes and fingerprintBytes estimate an encoding.
	lockElementBytes, fingerprintBytes = 64, 16
)

// Writer identifies the sender of an append or of a lock request.
type Writer struct {
	// Token is a hash of the name of the sender's token.
	Token uint64
	// Chain is the chain ID, or 0 outside a chain.
	Chain uint64
}

// LockBatch carries the lock operations of one lease, in order.
type LockBatch struct {
	Lease      LeaseID
	Operations []LockOperation
}

// LockOperationKind selects the meaning of a LockOperation.
type LockOperationKind uint8

// The kinds of lock operations.
const (
	// LockAcquire queues claim ID of the chain Writer for the lock Name, which Item.Types
	// restricts. Position is the request's After. A repetition keeps its queue index.
	LockAcquire LockOperationKind = iota
	// LockAcquireForRetry queues claim ID for a plain writer whose condition failed on Item.
	// With AwaitsVerdict, it does not join the hold of another writer, and is granted after the earlier appends have committed.
	LockAcquireForRetry
	// LockRelease ends claim ID on the lock Name. If Sequence is not 0, that attempt is
	// undecided, and Note is the state after it. Otherwise Note is the state at Position.
	// With a Writer, it also ends a hold that the same chain has under another lease.
	LockRelease
	// LockAbandon states that the attempt with Sequence, which has waited or which a release or a reclaim named, has failed.
	LockAbandon
	// LockReclaim tells a new leader that claim ID, which has the fields of a LockAcquire, holds the lock Name.
	// If Sequence is not 0, the claim has ended, and the lock drains until that attempt commits or is abandoned.
	LockReclaim
	// LockReportConflict states that the writer of retry claim ID has conflicted on Item after Position.
	// If it has lost the last exclusive hold to another writer, it gets the next one.
	LockReportConflict
	// LockMoveAttempt states that the append of the attempt with Sequence, which a release or a reclaim named, now has the sequence Position.
	LockMoveAttempt
	// LockWithdrawRetry ends retry claim ID on Item, whose writer has not returned.
	LockWithdrawRetry
)

// LockOperation has the fields that its kind defines.
type LockOperation struct {
	Kind LockOperationKind
	// ID identifies a claim within its lease.
	ID         uint64
	Name       Fingerprint
	Item       Item
	Writer     Writer
	Position   uint64
	Sequence   uint64
	NoteFormat uint64
	Note       []byte
	// AcceptsHandoff and AwaitsVerdict are as in dcb.LockRequest.
	AcceptsHandoff, AwaitsVerdict bool
	// IsInSet keeps the claim from overtaking any other, so that sets have the same order in all queues.
	IsInSet bool
}

// EstimateBytes returns roughly the size of the encoding.
func (o *LockOperation) EstimateBytes() int {
	return lockElementBytes + fingerprintBytes*(len(o.Item.Types)+len(o.Item.Tags)) + len(o.Note)
}

// LockNotices carries the notices for one lease. They do not wait for a log entry.
type LockNotices struct {
	Lease LeaseID
	// Generation is that of VerdictBatch.
	Generation uint64
	Notices    []LockNotice
}

// LockNoticeKind selects the meaning of a LockNotice.
type LockNoticeKind uint8

// The kinds of lock notices.
const (
	// NoticeGranted gives the lock Name to claim ID. ChangedAt, Position, Note and
	// NotePosition are committed facts, as in dcb.LockGrant.
	NoticeGranted LockNoticeKind = iota
	// NoticeHandedOff gives the lock Name to claim ID with a Note that describes the state
	// after an uncommitted attempt. If NotePosition is 0, a NoticeHandoffDecided follows.
	NoticeHandedOff
	// NoticeHandoffDecided gives the NotePosition for claim ID, or 0 if the attempt failed.
	// As in NoticeHandedOff, only a leader of the same generation may rely on it.
	NoticeHandoffDecided
	// NoticeYield asks claim ID to release the lock Name.
	NoticeYield
	// NoticeRetryGranted answers the LockAcquireForRetry with ID.
	NoticeRetryGranted
	// NoticeResubmit ends the wait of the attempt whose sequence is ID.
	NoticeResubmit
	// NoticeRetryQueued tells the LockAcquireForRetry with ID, which lacks AwaitsVerdict, that it waits behind other plain writers.
	NoticeRetryQueued
)

// LockNotice has the fields that its kind defines.
type LockNotice struct {
	Kind                LockNoticeKind
	ID                  uint64
	Name                Fingerprint
	ChangedAt, Position uint64
	Note                []byte
	NotePosition        uint64
	// HandoffNumber connects a NoticeHandedOff and its NoticeHandoffDecided.
	HandoffNumber uint64
	// IsContended is set in a grant if another writer waits for the lock. In
	// NoticeRetryGranted it is set if the claim had to wait for another writer.
	IsContended bool
}

// EstimateBytes returns roughly the size of the encoding.
func (n *LockNotice) EstimateBytes() int { return lockElementBytes + len(n.Note) }

// Code implements Codable. A writer that equals the previous one takes one byte.
func (w *Writer) Code(c *Codec) {
	isNew := !c.decoding && *w != c.previous.writer
	c.Bool(&isNew)
	w.codeIfNew(c, isNew)
}

func (w *Writer) codeIfNew(c *Codec, isNew bool) {
	if isNew {
		c.Uvarint(&w.Token)
		c.Uvarint(&w.Chain)
		c.previous.writer = *w
	} else if c.decoding {
		*w = c.previous.writer
	}
}

// Code implements Codable.
func (m *LockBatch) Code(c *Codec) {
	m.Lease.Code(c)
	lastRequest := new(LockOperation)
	CodeSlice(c, &m.Operations, func(o *LockOperation, c *Codec) {
		if o.codeAfter(c, lastRequest) {
			lastRequest = o
		}
	})
}

func (o *LockOperation) hasRequesterOf(other *LockOperation) bool {
	return o.Writer == other.Writer && o.NoteFormat == other.NoteFormat && slices.Equal(o.Item.Types, other.Item.Types) && slices.Equal(o.Item.Tags, other.Item.Tags)
}

// codeAfter reports whether it coded Item, Writer and NoteFormat. It omits them if they
// are zero, as in a release, or those of previous, as in the requests of one chain.
func (o *LockOperation) codeAfter(c *Codec, previous *LockOperation) bool {
	isRepeated := !c.decoding && o.hasRequesterOf(previous)
	isNew := !c.decoding && !isRepeated && !o.hasRequesterOf(&LockOperation{})
	c.Bool(&o.AcceptsHandoff, &o.AwaitsVerdict, &o.IsInSet, &isRepeated, &isNew)
	CodeUint(c, &o.Kind)
	c.ID(&o.ID)
	o.Name.Code(c)
	c.Uvarint(&o.Position)
	c.Uvarint(&o.Sequence)
	CodeBytes(c, &o.Note)
	if isNew {
		o.Item.Code(c)
		o.Writer.Code(c)
		c.Uvarint(&o.NoteFormat)
	} else if isRepeated && c.decoding {
		o.Item, o.Writer, o.NoteFormat = previous.Item, previous.Writer, previous.NoteFormat
	}
	return isNew
}

// Code implements Codable.
func (m *LockNotices) Code(c *Codec) {
	m.Lease.Code(c)
	c.Uvarint(&m.Generation)
	CodeSlice(c, &m.Notices, (*LockNotice).Code)
}

// Code implements Codable.
func (n *LockNotice) Code(c *Codec) {
	CodeUint(c, &n.Kind)
	c.ID(&n.ID)
	n.Name.Code(c)
	c.Position(&n.ChangedAt)
	c.Position(&n.Position)
	CodeBytes(c, &n.Note)
	c.Position(&n.NotePosition)
	c.Uvarint(&n.HandoffNumber)
	c.Bool(&n.IsContended)
}
