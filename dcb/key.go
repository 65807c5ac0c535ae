package dcb

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Receipt is stored with an append and returned by a lookup of its idempotency
// key. The store does not interpret it, reads do not return it, and it has no
// part in telling a duplicate from a reused key.
type Receipt struct {
	// Result is the writer's answer to its own caller, at most MaxResultBytes.
	Result []byte
	// CommandHash identifies the command that caused the append, or is 0.
	CommandHash uint64
	// IsErased is set in the result of a lookup if an erasure has removed the other fields. An append ignores it.
	IsErased bool `json:",omitzero"`
}

// IsZero reports whether r has nothing to store.
func (r Receipt) IsZero() bool { return len(r.Result) == 0 && r.CommandHash == 0 }

// KeyRequest asks whether an append with IdempotencyKey has committed.
type KeyRequest struct {
	IdempotencyKey string `json:"idempotencyKey"`
	// Fence makes the answer "not committed" final for every earlier call with the key.
	Fence bool `json:"-"`
	// CallID is the AppendRequest.CallID of the call that sets the fence, or 0.
	CallID uint32 `json:"-"`
	// CallScope is that call's AppendRequest.CallScope.
	CallScope uint64 `json:"-"`
	// RequiredTags makes a lookup without Fence fail with CodeUnavailable while the gateway
	// knows that an append with the key and these tags would lack a quorum.
	RequiredTags []string `json:"-"`
}

// KeyStatus is the state of an idempotency key at some moment during a lookup.
// All fields are zero unless Committed is set.
type KeyStatus struct {
	Committed                   bool
	FirstPosition, LastPosition uint64
	Receipt                     Receipt
	// IsErasedCopy is set if a restore, an import or a standby has copied the append with erased events. A resend is not compared with their data.
	IsErasedCopy bool `json:",omitzero"`
}

// FenceToken is a moment in the sequencer's history. An append that carries one
// fails with CodeFenced if its key was fenced after that moment, or if the
// sequencer can no longer tell.
type FenceToken struct {
	// Position is the head at that moment, and LogIndex orders the moments with one head.
	Position, LogIndex uint64
}

// NewFenceToken returns the moment at which position, which must have committed, became the head.
func NewFenceToken(position uint64) FenceToken { return FenceToken{Position: position, LogIndex: 1} }

// IsZero reports whether t is the zero token.
func (t FenceToken) IsZero() bool { return t == FenceToken{} }

// Precedes reports whether t is an earlier moment than other.
func (t FenceToken) Precedes(other FenceToken) bool {
	return t.Position < other.Position || t.Position == other.Position && t.LogIndex < other.LogIndex
}

// Max returns the later of t and other.
func (t FenceToken) Max(other FenceToken) FenceToken {
	if t.Precedes(other) {
		return other
	}
	return t
}

// String returns the form that the HTTP interface uses.
func (t FenceToken) String() string { return fmt.Sprintf("%d.%d", t.Position, t.LogIndex) }

// MarshalText implements encoding.TextMarshaler.
func (t FenceToken) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It refuses the zero token.
func (t *FenceToken) UnmarshalText(text []byte) error {
	positionText, indexText, _ := strings.Cut(string(text), ".")
	var positionError, indexError error
	t.Position, positionError = strconv.ParseUint(positionText, 10, 64)
	t.LogIndex, indexError = strconv.ParseUint(indexText, 10, 64)
	if positionError != nil || indexError != nil || t.IsZero() {
		return Errorf(CodeInvalidArgument, "parameter fenceToken is %.60q; expected POSITION.INDEX, as in a heartbeat or an error", text)
	}
	return nil
}

// NewFencedError returns the error for a fence that token passes, and that is at least age old.
func NewFencedError(token FenceToken, age time.Duration) *Error {
	return &Error{
		Code: CodeFenced, FenceToken: token, FenceAge: age,
		Message: "the idempotency key may have been refused since this call began; it is unused, and a new call may use it",
	}
}

// NewKeyReusedError returns the error for a key that committed another append, at the given positions.
func NewKeyReusedError(key string, firstPosition, lastPosition uint64) *Error {
	err := Errorf(CodeIdempotencyKeyReused, "idempotency key %q has already committed, with other events, at positions %d to %d",
		key, firstPosition, lastPosition)
	err.Position, err.LastPosition = firstPosition, lastPosition
	return err
}
