# Commands and results are values

**Problem.** The engine runs a command later than the call, several times, and perhaps in another process. At `51206d2` it tried to keep the meaning of any Go object across that:
a cloner with three policies for pointers, a test for package-level addresses, a lock that lent the caller's memory to the engine, and a hasher that took the application's mutexes.
Each repair had led to another bug (`bug-decide-async-*.md`, `bug-decide-command-hash-*.md`), and two had no fix under the old manual: an address under `DecideAsync`, and a canceled call that waits for its rule.

## Pointers

| Option | Result |
|---|---|
| Share every target | Exact only while the caller waits. A canceled or asynchronous call needs the lock again. Not built |
| Copy every target | A deterministic rule with `command.Tier == gold` changes its answer without an error. Not built |
| Refuse pointers unless a `Codec` is set, and copy through that codec | My first plan. But a released program may have a `ResultCodec` that omits a field, and its first answer would then lose that field silently. The hash of the decoded command would also differ from the stored one |
| **Refuse pointers at `Register`, unless `CopiesPointers` declares that only targets count** | Chosen. No answer changes without an error, the upgrade is one line, and the hash is that of `51206d2`. Such commands can now be forwarded too |

The copy is a round trip through the binary codec that already carried forwarded commands, so there is no second definition of content. Within a process, the codec passes errors, locations,
interned handles and dynamic types by reference, as constants. A type that an assignment copies, such as the benchmark's purchase, skips it.

## Equality

The hash must stay, since receipts hold it. It takes a time as its instant and an empty slice as nil. [Four attempts](bug-decide-command-hash-ignores-zone.md) to refine it broke retries whose command had passed through JSON.
So that is now the definition of equal commands. Normalizing commands before the rule sees them would make the definition unobservable, but changes the events of programs that use a zone.

## The comparisons of rules

Under `TrustsPeers`, both ends decided a sample of commands on the initial states, and the origin decided every answer again on the owner's states. Neither could prove the rules equal, folds were never compared,
and the second came after the commit. They are deleted; `51206d2` has them. Equal rules are now the application's declaration. The owner still computes the items itself, because it needs them.

Checking that the default depends on no declaration found one exception. A result without a stored form and without a hash, such as a `*time.Location`, was confirmed by the hash of the code, so a process with another
setting returned its own result for a repeated key. Every result now has a hash of its content (`TestUnstoredResultOfAnotherSettingIsNotReturned`).

## Workers

A worker without `acceptsRepeatedSlots` got a separate slot for each repetition of an item. Sending it the repeated slot anyway is not exact: it folds twice, and its reply need not show that. So such a command now fails, with the upgrade step.
A worker may also answer that it has no copy of a state, as a Go fold without a clone function does.

## Cost

`bench onsale --trust-peers --hot-share 1 --rate 30000 --duration 6s --processes 8` on three nodes, alternating with `51206d2`. The 32 cores had a load of 39 to 53 from other work, and the new binary also had the contract for states.

| | Purchases/s | p99 ms | Client µs per commit | Server µs per commit |
|---|---|---|---|---|
| `51206d2` | 29,205; 29,394; 29,431 | 17; 24; 36 | 67; 69; 67 | 127; 120; 114 |
| Values | 29,286; 29,314; 29,365 | 66; 18; 18 | 61; 71; 73 | 104; 137; 146 |

The differences are within the noise; I had expected the deleted second run of each command to show. The copy of a command with two strings, a slice of two tags and a time takes 0.87 µs and 136 bytes, and took 1.02 µs and 728 bytes.
