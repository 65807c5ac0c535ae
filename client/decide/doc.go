// Package decide runs read-decide-append loops that stay fast on contended tags. docs/decisions.md introduces it.
//
// The application describes its rules as a [Decider]. A rule that compares a [Total] usually takes one round trip from
// the caller's goroutine. For a [Fold], the package caches states, pipelines appends in chains, and coordinates with the
// other processes that registered the same decider. The store checks every answer, so no result depends on a cache or
// on that coordination. A query with both runs in the caller too, until its folds conflict repeatedly.
//
// # Commands and results
//
// Commands and results are values, and each run of a rule gets a copy.
//
//   - Numbers, strings, time.Time, netip.Addr and decimal types are copied, and so are structs, arrays, slices and maps
//     of values, to 100 levels and with their unexported fields.
//   - Errors, *time.Location and unique.Handle are constants: they keep their identity, and nobody may modify them.
//   - [Register] refuses pointers, unless Decider.CopiesPointers is set, and functions, channels and the types of
//     package sync. Refer to such an object by an ID.
//   - The content of an interface is checked at each call, which fails with dcb.CodeInvalidArgument.
//
// Two commands are equal if their content is. A time counts as its instant, an empty slice or map as nil, and neither
// zero fields nor the order of fields count. If a time zone or emptiness matters, give it a field.
//
// # Repeated keys
//
// A repetition of a committed key has Outcome.Committed and the original positions, also if the query or a fold now fails.
//
//   - An equal command gets the stored result. So does another command that gives the same events on the original
//     state, apart from their metadata.
//   - Any other command gets dcb.CodeIdempotencyKeyReused, and the stored result if that decodes.
//   - A stored result that does not decode, as after a field was renamed or removed, gives [ErrResultUnavailable]. That
//     has dcb.CodeOutcomeUnknown, because the commit may be that of the same call.
//   - A result that exceeded 64 KiB or could not be encoded is computed again. If the current code gives other events or
//     another result, the error is [ErrResultUnavailable].
//   - A key without a command hash, as from a plain append, succeeds if the query does and the events are the same.
//
// Without Decider.ResultCodec, a result is stored as JSON, followed by the locations of its times. The decoded result has
// the same content, but its pointers and locations are new objects, and omitempty makes an empty slice nil.
//
// # Limits
//
// A registered decider holds 131,072 unanswered commands, and further ones get dcb.CodeOverloaded. In a sustained
// overload, one with totals or Options.TrustsPeers refuses the excess at once, whatever its items. It admits as many
// commands as keep most answers near their usual latency.
//
// A command with totals gets dcb.CodeOverloaded after 32 runs, and dcb.CodeDeciderFailed for a million comparisons of
// one total in a run. It gets dcb.CodeInvalidArgument if a compared quantity exceeds 64 bits, or if it has over 1,024
// compared totals and limits. Once one of its appends has failed a guard, its key is fenced before it gets
// dcb.CodeOverloaded for one of these limits, and any other failure is dcb.CodeOutcomeUnknown.
//
// These limits apply to folds:
//
//   - New commands get dcb.CodeOverloaded while the oldest of their owner, or of their hot item, has been queued for 1 s.
//     An item that has reached 1,024 commands in a process, and falls behind, admits about what it answers in 1 s.
//     Neither applies during an outage of the store, nor afterwards for its duration, at most 10 s. At an owner, both apply
//     only once the queue has grown for up to 2 s, or for 10 s if the owner has recently served that rate.
//   - Without Options.TrustsPeers, a command gets dcb.CodeOverloaded after about 4 s of waiting for another process's lock,
//     not counting an outage or the read of a long history. README.md lists the loads under which answers take longer.
//   - Concurrent calls with one key run in sequence. Those that have waited 1 s behind its refusals get
//     dcb.CodeOverloaded, except the first of them.
//   - A lock passes through the waiting processes in sequence. One that needs over 500 ms for a batch of decisions loses
//     the lock and repeats them, so with Options.TrustsPeers its commands can wait for tens of seconds after a burst.
//   - If an item's chain fails many times a second, as by exceeded limits, racing keys, writes to unselected items or other
//     writers, its commands are not served in arrival order, and under overload one can reach its deadline.
//   - If a fold panics on a stored event, every command on that item fails until the fold is fixed.
//
// A context's deadline travels with its command, so an owner does not start a command that nobody waits for.
// Processes with different local time zones exchange no commands or states.
package decide
