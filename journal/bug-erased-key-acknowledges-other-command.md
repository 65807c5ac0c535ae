# An erased key acknowledged any command

**Found by** an independent tester (a model).

**Symptom.** After an erasure, another command under the same key was reported as committed, and nothing was stored. All three clients and workers did so.
A related lead proved true: once an earlier event of its fold was erased, a retry with a new trace ID got `idempotency_key_reused`.

**Cause.** An erasure removes the command hash, and the clients took a missing hash for a matching one. The store still has a keyed digest of the events.

**Fix.** An erased receipt takes the path of a receipt with another hash: the command is replayed on the log before the commit, and the store compares the events.
A replay proves a difference only if it has seen the states of the commit. So after a difference the client reads the command's folds before the commit, and looks for an erased event whose tombstone is not among them.

| Replay | Such an event | Answer |
|---|---|---|
| Equal events | Any | Duplicate |
| Equal events, but the store has only a copy of the erased commit | Any | `outcome_unknown` with the positions |
| Other events, or none | No | `idempotency_key_reused` |
| Other events, or none | Yes | `outcome_unknown` with the positions, and a message that names the cause |

**Wrong guesses.**

- That the clients could compare what an erasure leaves. If the commit was erased too, equal types, tags and quantities counted as a duplicate. That [ignored intact data](bug-replay-ignores-intact-data.md),
  then took the JSON value 1.1 for the stored bytes `1.10`, and always acknowledged a command that differs only in erased data. Two such commands leave the clients the same inputs, so the comparison is deleted.
- That a later erasure has a tombstone after the commit. `restore --through` can keep the erased event and drop the tombstone, and the retry with a new trace ID got `idempotency_key_reused` again.
- That the store's answer always proves equality. After a restore, an import or a standby's copy it has [no digest of the erased data](bug-retry-confirms-erased-data.md#a-copy-has-a-and-c). A key lookup now says so with `erasedCopy`.

**Options that were rejected.**

- Counting any erased event in a fold as a reason for doubt. One old erasure would make every reuse of a key on that item unknown for good.
- Keeping a keyed command hash through the erasure. It would be exact, but needs a new row format, helps no key that is already erased, and confirms guesses of the command.

A command whose rule has changed since its commit was erased gets `idempotency_key_reused`, as a plain append in a new form does.

**Tests.** `TestRepeatedKeyAfterErasure`, `TestErasureBeforeTheCommitHidesNoReusedKey`, `TestFoldThatIsErasedWithoutATombstoneProvesNoOtherCommand`, `TestRestoredErasedCommitAcknowledgesNoCommand`, `restore.test.ts`, `erasure.test.ts` (caller and worker), `test_erasure.py`.

**Cost.** The same command gets `outcome_unknown` too, if its receipt is erased and its events have data from an erased fold, or the commit was copied as erased. No new request for a first call or an intact receipt with the same hash.
A repeated erased key costs a replay, and a reused key a second read of the folds before its commit.
