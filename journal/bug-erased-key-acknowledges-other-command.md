# An erased key acknowledged any command

**Found by** an independent tester (a model).

**Symptom.** After an erasure, another command under the same key was reported as committed, and nothing was stored. All three clients and workers did so.
A related lead proved true: once an earlier event of its fold was erased, a retry with a new trace ID got `idempotency_key_reused`.

**Cause.** An erasure removes the command hash, and the clients took a missing hash for a matching one. The store still has a keyed digest of the events.

**Fix.** An erased receipt takes the path of a receipt with another hash: the command is replayed on the log before the commit, and the store compares the events.
A replay proves a difference only if it has seen the states of the commit. So after a difference the client reads the command's folds from the commit on, and looks for the tombstone of an earlier event.

| Replay | Later erasure in a fold | Answer |
|---|---|---|
| Equal events | Any | Duplicate |
| Other events, or none | No | `idempotency_key_reused` |
| Equal types, tags, quantities and [remaining data](bug-replay-ignores-intact-data.md), and the commit is erased | Yes | Duplicate. The store compares erased events in the same way after a restore |
| Anything else | Yes | `outcome_unknown` with the positions, and a message that names the cause |

**Options that were rejected.**

- The replay alone. The existing tests of all three clients repeat a command whose event has data from an erased fold, and would have got `idempotency_key_reused`.
- Counting any erased event in a fold as a reason for doubt. One old erasure would make every reuse of a key on that item unknown for good.
- Keeping a keyed command hash through the erasure. It would be exact, but needs a new row format, helps no key that is already erased, and backups may hold no digest.

**What remains.** In the third row, a command that differs only in erased data is acknowledged. In the last one the information no longer exists.
A command whose rule has changed since its commit was erased gets `idempotency_key_reused`, as a plain append in a new form does.

**Tests.** `TestRepeatedKeyAfterErasure`, `erasure.test.ts` (caller and worker), `test_erased_key_acknowledges_only_its_command`.

**Cost.** No new request for a first call or an intact receipt with the same hash. A repeated erased key costs a replay. A reused key costs one more read of the folds' events after its commit.
