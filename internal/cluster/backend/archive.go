package backend

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// RecordRange selects the appends whose first position is in (After, Through].
type RecordRange struct{ After, Through uint64 }

// Validate refuses an empty range.
func (r RecordRange) Validate() error {
	if r.After >= r.Through {
		return dcb.Errorf(dcb.CodeInvalidArgument, "through is %d; it must exceed after, %d", r.Through, r.After)
	}
	return nil
}

// RecordPage holds, in position order, the selected appends that start at or
// before Covered.
type RecordPage struct {
	Appends []StoredAppend
	Covered uint64
}

// StoredAppend is all that a backup keeps of a committed append.
type StoredAppend struct {
	// Position is that of the first event. Timestamp is in microseconds since the Unix epoch.
	Position  uint64
	Timestamp int64
	Key       string
	Receipt   dcb.Receipt
	Events    []dcb.Event
}

// RestoreRequest is one append of an ordered bulk write.
type RestoreRequest struct {
	// Append has a key, and neither a condition nor limits.
	Append dcb.AppendRequest
	Link   dcb.ChainLink
	// Position, when not 0, is the only first position at which Append may commit.
	Position uint64
	// Timestamp, when not 0, replaces the sequencer's. It is in microseconds
	// since the Unix epoch.
	Timestamp int64
	// RestoreVersion is the version of the restore in progress, or for an import that runs beside other clients 0 or a plan ID.
	RestoreVersion uint64
	// PlanPosition is the position through which that plan knows the store; see protocol.PlanIDBit.
	PlanPosition uint64
	// AwaitsHead is set if another lane commits the position before. The append is stored at once, and its
	// commit request waits until a RestoreChangeCall of the same lane finds that position committed.
	AwaitsHead bool
}

// KeyUse describes the committed append that holds the key of a RestoreRequest.
type KeyUse struct {
	// Position is its first one, or 0 if the key is unused.
	Position uint64
	// HasSameEvents takes metadata into account, unless the append was erased before a restore.
	HasSameEvents bool
	// CommandHash is set only if the request has one.
	CommandHash uint64
}

// RestoreState is the state of the latest restore at a linearizable head.
type RestoreState struct {
	protocol.Restore
	Head uint64
	// FormerClusterIDs is the result of protocol.ClusterMap.ListFormerHistoryIDs.
	FormerClusterIDs []string
	// PurgeVersion is that of protocol.ClusterMap.
	PurgeVersion uint64
}

// PurgeOptions is the request of a PurgeCall.
type PurgeOptions struct {
	// AllowsReadOnly is set unless an operator erases, which a read-only cluster refuses.
	AllowsReadOnly bool
}

// NewRestoreInProgressError refuses a call that needs the whole history.
func NewRestoreInProgressError() *dcb.Error {
	return dcb.Errorf(dcb.CodeUnavailable, "the cluster's history is incomplete, because a restore or import has not finished")
}

// Validate returns a dcb.CodeInvalidArgument error that names the first invalid field.
func (r *RestoreRequest) Validate() error {
	switch {
	case r.Append.IdempotencyKey == "":
		return dcb.Errorf(dcb.CodeInvalidArgument, "idempotencyKey is empty; a bulk write requires one per append")
	case r.Timestamp < 0 || (r.Timestamp == 0) != (r.Position == 0):
		return dcb.Errorf(dcb.CodeInvalidArgument, "position is %d and timestamp is %d; expected both 0 or both positive", r.Position, r.Timestamp)
	case r.Position != 0 && r.RestoreVersion&protocol.PlanIDBit != 0:
		return dcb.Errorf(dcb.CodeInvalidArgument, "position is %d; expected 0, because restoreVersion is a plan ID", r.Position)
	}
	return r.Append.ValidateCopy()
}

// The calls of an Archive.
type (
	// RecordReadCall reads one page of whole appends.
	RecordReadCall = Call[RecordRange, RecordPage]
	// KeyUseCall looks up the key of an append at a linearizable head, also during a restore.
	KeyUseCall = Call[*RestoreRequest, KeyUse]
	// RestoreChangeCall applies its change, unless that is nil or void, and returns the state afterwards.
	RestoreChangeCall = Call[*protocol.RestoreChange, RestoreState]
	// PurgeCall commits a protocol.PurgeRequest.
	PurgeCall = Call[PurgeOptions, struct{}]
)

// Archive is the part of a gateway lane that serves backup, restore and erasure. The
// rules of Backend apply.
type Archive interface {
	SubmitRecordReads(calls []RecordReadCall)
	// PrepareRestores copies the appends of a restore or an import, and submit starts them. Only the calls of submit must be in the
	// order of their chain. sink gets each result with the index of its request as the ID. ctx is as Call.Context.
	PrepareRestores(ctx context.Context, requests []RestoreRequest, sink ResultSink) (submit func(), err error)
	SubmitKeyUses(calls []KeyUseCall)
	SubmitRestoreChanges(calls []RestoreChangeCall)
	SubmitPurges(calls []PurgeCall)
}
