package dcb

import (
	"errors"
	"fmt"
	"time"
)

// Code classifies an error. Every code except CodeOutcomeUnknown guarantees
// that the call did not commit.
type Code string

// The error codes.
const (
	CodeConflict             Code = "conflict"
	CodeLimitExceeded        Code = "limit_exceeded"
	CodeDependencyFailed     Code = "dependency_failed"
	CodeIdempotencyKeyReused Code = "idempotency_key_reused"
	CodeFenced               Code = "fenced"
	CodeInvalidArgument      Code = "invalid_argument"
	CodeOverloaded           Code = "overloaded"
	CodeUnavailable          Code = "unavailable"
	CodeUnauthenticated      Code = "unauthenticated"
	CodePermissionDenied     Code = "permission_denied"
	CodeOutcomeUnknown       Code = "outcome_unknown"
	// CodeClusterChanged means that the node belongs to another cluster than the
	// caller's positions do, for example after a restore from a backup.
	CodeClusterChanged Code = "cluster_changed"
	// CodeReadOnly is the answer of a standby, and of a source that a standby has replaced, to a call that needs the latest events.
	CodeReadOnly Code = "read_only"
	// CodeDeciderFailed is a panic or exception in a decider or fold. A repetition of the command fails again.
	CodeDeciderFailed Code = "decider_failed"
)

// Error is a failure reported by the store.
type Error struct {
	Code    Code
	Message string
	// Position is a conflicting event's position for CodeConflict, and the
	// original append's first position for CodeIdempotencyKeyReused, which
	// also sets LastPosition. For CodeDeciderFailed it is that of a stored event on which a Go fold panicked.
	Position, LastPosition uint64
	// Receipt is that of the original append, for CodeIdempotencyKeyReused in the answer to a worker's command.
	Receipt *Receipt
	// FenceToken lets a later call use the key, for CodeConflict, CodeLimitExceeded and CodeFenced.
	FenceToken FenceToken `json:",omitzero"`
	// FenceAge is a lower bound of the time since the key was fenced, for CodeFenced.
	FenceAge time.Duration
	// IsFenceAssumed is set for CodeFenced if the sequencer remembers no refusal of another call
	// with the key since the token. FenceAge is then that of the refusals that it has forgotten.
	// It is also set for the refusal of an earlier leader, which may be much older than FenceAge.
	IsFenceAssumed bool `json:",omitzero"`
	// HasEqualCallID is set for CodeFenced if FenceAge disregards a later refusal, because it had the CallID of the request.
	// That may have been another call, so the call must not continue. It is never set for a request with a CallScope.
	HasEqualCallID bool `json:",omitzero"`
	// RetryAfter is the suggested delay for CodeOverloaded and CodeConflict.
	RetryAfter time.Duration
	// ItemIndex is an item of the condition that the event at Position matches, for CodeConflict.
	ItemIndex int
	// LimitIndex and Total describe CodeLimitExceeded. Total includes the
	// refused append's own events.
	LimitIndex int
	Total      Total
	// Totals is set for the CodeLimitExceeded of a provisional append or a check. It has the total of each limit without the append's
	// own events, at Position. That was the head during the call, and the key was unused and the condition held there.
	Totals []Total `json:",omitempty"`
	// HasFencedKey is set with Totals if the failure has fenced the key because of Limit.FencesKey,
	// and with CodeUnavailable if the append has AppendRequest.IsNewKey and may succeed with another key.
	HasFencedKey bool `json:",omitzero"`
	// IsPartitionDown is set with CodeUnavailable or CodeOutcomeUnknown if the call needs a partition that is
	// known to have no quorum, because its replicas are down or have full disks. Other calls may succeed meanwhile.
	IsPartitionDown bool `json:",omitzero"`
	// TooLarge marks a CodeInvalidArgument caused by a byte size limit.
	TooLarge bool
	// Missed is the first page of the events that the condition matches. It is
	// set, on a best-effort basis, for AppendRequest.ReturnMissedEvents.
	Missed *ReadPage
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Errorf returns an Error with code and a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of err: "" for nil, and CodeOutcomeUnknown for an
// error that does not wrap an Error.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	if storeError, ok := errors.AsType[*Error](err); ok {
		return storeError.Code
	}
	return CodeOutcomeUnknown
}

// ConvertError returns the Error that a non-nil err wraps, or else one with
// CodeOutcomeUnknown and the message of err.
func ConvertError(err error) *Error {
	if storeError, ok := errors.AsType[*Error](err); ok {
		return storeError
	}
	return &Error{Code: CodeOutcomeUnknown, Message: err.Error()}
}

// IsTransient reports whether the code describes the state of the cluster and
// not the request, so that an unchanged resend can succeed.
func (c Code) IsTransient() bool {
	return c == CodeOverloaded || c == CodeUnavailable || c == CodeOutcomeUnknown
}
