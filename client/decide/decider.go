package decide

import (
	"log/slog"

	"github.com/wildgate/tagstore/dcb"
)

// Decider holds the rules for one command type. Query and Decide must be pure
// and fast: they may run several times per command, and with Options.TrustsPeers in any
// process with the same executable that registered the same Name and Version. Put time and
// randomness in the command. If the query has a Total, Decide, Limits and the folds run concurrently for different commands.
type Decider[Command, Result any] struct {
	Name string
	// With Options.TrustsPeers, Version must change with any configuration that the rules, folds or codecs read.
	Version string
	// Query returns the items that the decision depends on.
	Query func(command Command) []Item
	// Decide receives one state per item of Query, in order. It may modify and return them, unless
	// Options.TrustsDecide is set. Returning no events refuses the command, which writes nothing.
	Decide func(command Command, states []State) ([]dcb.Event, Result, error)
	// Limits is optional, and pure like Query. The store checks them with the command's events, as a
	// second line of defense. A command that exceeds one fails with dcb.CodeLimitExceeded and writes nothing.
	Limits func(command Command) []dcb.Limit
	// Commands and results are values, which the engine copies, so Register refuses a type with a pointer.
	// CopiesPointers declares that only the targets of their pointers count, and no code compares the addresses.
	CopiesPointers bool
	// CommandCodec and ResultCodec serialize forwarded commands and their
	// results. ResultCodec also decodes the results that earlier deploys stored
	// with idempotency keys. The defaults serve ordinary structs.
	CommandCodec Codec[Command]
	ResultCodec  Codec[Result]
}

// Outcome is the final answer to a command.
type Outcome[Result any] struct {
	Result Result
	// Committed is false for a refusal. With an error, it is true if the
	// idempotency key is known to have committed, at the positions below.
	Committed bool
	// FirstPosition and LastPosition delimit the committed events.
	FirstPosition, LastPosition uint64
	// DecidedAt is the position of the log from which Result follows:
	// FirstPosition-1, or for a refusal the head at some moment of the call.
	DecidedAt uint64
	// ExecutionCount is the number of Decider.Decide calls for the command,
	// without those of a process that was lost.
	ExecutionCount int
}

// Options tunes a registered decider. The zero value is the recommended one;
// journal/decision-engine.md gives what each mechanism gains. Set a Disable field only to
// measure that gain on another workload: answers are the same without the mechanism.
type Options struct {
	// CacheItemCount bounds the cached item states, and the estimates of totals. The default is 131,072.
	CacheItemCount int
	// CacheEventBytes bounds the memory of the events from which states without a clone function are folded anew.
	// A decision on an item whose events do not fit reads them again. The default is 64 MiB.
	CacheEventBytes int
	// TrustsPeers declares that all processes with this executable, Name, Version and token have the same rules, folds and codecs,
	// whatever settings those read. They then send the commands of a hot item to one owner, and pass states to each other. That makes an item
	// which many processes write several times faster; see journal/bug-decide-foreign-settings.md. If the declaration is false, a command can
	// commit under another process's setting. Without it, a process decides its own commands, on states that it has folded itself.
	TrustsPeers bool
	// OwnerCount bounds the processes that run contended commands with TrustsPeers; the others forward
	// theirs. The default is 16. Raise it if Decide needs more than 16 cores in
	// total. The largest value among the processes applies.
	OwnerCount int
	// TrustsDecide declares that Decider.Decide neither modifies a state, nor keeps it, nor returns a pointer or an error that refers into it. Decide then
	// gets the cached state and no copy, so a large state costs nothing per decision. If the declaration is false, answers are wrong; decidetest.CheckRules tests it.
	TrustsDecide bool
	// DisableChains makes a decision wait for the in-flight appends on its items.
	DisableChains bool
	// DisableForwarding runs every command in the process that received it, also with TrustsPeers.
	DisableForwarding bool
	// DisableTurns runs decisions without advisory locks on contended items.
	DisableTurns bool
	// DisableHandoffs takes a lock only once the previous holder's appends have committed.
	DisableHandoffs bool
	// Logger gets a warning when commands, results or states first leave the fast path, and when a hot item is first overloaded. The default is slog.Default().
	Logger *slog.Logger
	// OnConflict, if set, observes each conflict of an append of this process:
	// its condition, with the items in Query order, and the position of the
	// conflicting event. It must not block.
	OnConflict func(command any, condition *dcb.AppendCondition, position uint64)
}
