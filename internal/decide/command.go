package decide

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// Fold describes a function that reduces events to a state. Its address is its identity within a process.
type Fold struct {
	Types []string
	// Initial is the state of an item without events. The host never modifies it.
	Initial any
	// CodeHash is equal for the folds of two processes only if they have the same source.
	CodeHash uint64
	// IsPortable is set unless the fold is known to depend on its process. Executors with a StateCodec exchange its states.
	IsPortable bool
	// HasExactEquality is set if states are comparable, and equal ones may replace each other.
	HasExactEquality bool
	// IsMutable reports whether the host may modify state in place (state.go). It is nil if the host never does.
	IsMutable func(state any) bool
	// Function belongs to the host, which evaluates a Batch with it.
	Function any
}

// Item is a query item together with its fold.
type Item struct {
	Fold *Fold
	Tags []string
	// Key is a hash of Tags that ignores their order.
	Key uint64
}

// NewItem returns the item of the events of fold that have all of tags.
func NewItem(fold *Fold, tags []string) Item {
	item := Item{Fold: fold, Tags: tags}
	for _, tag := range tags {
		item.Key += xxhash.Sum64String(tag)
	}
	return item
}

// Matches reports whether event belongs to the item.
func (item Item) Matches(event *dcb.Event) bool { return item.toQueryItem().Matches(event) }

func (item Item) toQueryItem() dcb.QueryItem {
	return dcb.QueryItem{Types: item.Fold.Types, Tags: item.Tags}
}

// IsSubsetOf reports whether every event that matches item also matches other.
func (item Item) IsSubsetOf(other Item) bool {
	types, otherTypes := item.Fold.Types, other.Fold.Types
	return containsAll(item.Tags, other.Tags) && (len(otherTypes) == 0 || len(types) > 0 && containsAll(otherTypes, types))
}

func containsAll(names, subset []string) bool {
	for _, name := range subset {
		if !slices.Contains(names, name) {
			return false
		}
	}
	return true
}

// Call is the origin of a Command. A context.Context is one.
type Call interface {
	// Err returns the reason why nobody waits for the answer any more, or nil.
	Err() error
}

// Command is one run of a command. It belongs to the executor from Submit until it is in Output.Answered.
type Command struct {
	// Value is opaque to the executor.
	Value any
	// Items is the command's query, with 1 to dcb.MaxQueryItems elements that are valid in a read.
	Items []Item
	Call  Call
	// Span is nil unless the call is traced. It is opaque to the executor.
	Span any
	// The call ends at Deadline, unless that is 0. The command reached this process at ArrivedAt, and
	// its router at RoutedAt. All three are on the clock of Executor.Flush.
	Deadline, ArrivedAt, RoutedAt time.Duration
	// AdmittedAt belongs to the driver of the caller. It is 0 unless the latency of the call counts toward an overload.
	AdmittedAt time.Duration

	// RouteIndex is the index of the item by which commands are assigned to processes.
	RouteIndex int
	// IsOwned is the hint that the other processes send the commands of that item to this one.
	IsOwned bool
	// IsForwarded is set if Call is in another member of the group.
	IsForwarded bool
	// HasGuards is set if the rule also compares totals, which are not among Items. Such a command stays in its process,
	// its runs set Run.CheckGuards, and it may get the verdict Returned.
	HasGuards bool
	// LostOwnerIDs has the last two members whose links ended before they had answered the command.
	LostOwnerIDs [2]uint64

	// Key, CallScope and CallID are as in dcb.AppendRequest. Key is not empty.
	Key       string
	CallScope uint64
	CallID    uint32
	// Hash identifies the command in the receipt of its append. It has HasResultBit.
	Hash uint64
	// FenceToken is zero only for a generated key in the caller's process, where each run takes the latest token.
	FenceToken dcb.FenceToken
	// fence and startedAt are set by BeginCall.
	fence     resend.Fence
	startedAt time.Duration
	// QueryError is set instead of Items. It is the answer unless Key has committed.
	QueryError error
	// KeyMayBeUsed is set if an earlier run with Key may have committed, or may yet.
	KeyMayBeUsed bool
	// MayHaveCommitted is set if that run is part of this call. The key is then looked up
	// first, and no error claims that nothing committed. The executor sets both fields too.
	MayHaveCommitted bool

	// Answer.ExecutionCount starts with that of earlier runs.
	Answer Answer
}

// HasResultBit is set in the command hash of a receipt that has the result.
const HasResultBit = 1

// Answer is the outcome of a Command.
type Answer struct {
	Verdict Verdict
	// Result is opaque to the executor. EncodedResult is its stored form, if there is one.
	Result        any
	EncodedResult []byte
	Err           error
	// Result follows from the log through DecidedAt. EventCount events committed directly after it.
	DecidedAt      uint64
	EventCount     int
	ExecutionCount int
	// Bit i of UnwrittenItems is set if the command committed, and is known not to have written item i.
	UnwrittenItems uint64
}

// Verdict classifies an Answer.
type Verdict uint8

// The verdicts.
const (
	// Failed has only Err, which is not the decider's. With EventCount, the key is known to have committed.
	Failed Verdict = iota
	// Committed has Result.
	Committed
	// Refused has Result, and Err if the decider returned one or a limit was exceeded.
	Refused
	// Repeated is the answer to a command that has committed before. It has EncodedResult, which another release
	// may have written, or nil if none was stored. It also has Result if a run of this call has given that encoding.
	Repeated
	// KeyReused is like Repeated, but the key has committed another command.
	KeyReused
	// TokenOutdated has an Err with dcb.CodeFenced. The host passes it to Command.RenewFenceToken.
	TokenOutdated
	// Returned leaves a command with HasGuards to its totals.Call. It has the Err of an exceeded limit, or else needs a replay.
	Returned
)

// Snapshot is a committed state that another process with the same code can start from.
type Snapshot struct {
	// Data names the item and holds its state.
	Data     []byte
	Position uint64
}
