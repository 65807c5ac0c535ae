# A command in another zone passed as a repetition

**Found by** an independent tester (a model), from the code; confirmed by the developers.

**How it showed.** A key was repeated with the same instant in another zone, or with an empty slice for a nil one, and the decider gave other events for it. The call returned the first result,
with `Committed` and without `idempotency_key_reused`. Nothing was written twice.

**Cause.** The command hash takes a time as its instant, and an empty slice or map as nil.

**Two fixes were built and undone.** An independent tester (a model) showed that each gave `idempotency_key_reused` for the very same command after a deploy with other events, which is worse.

| Fix | What broke |
|---|---|
| Hash the zone and the emptiness | Keys of the last release, for every command with `time.Now()` outside UTC or a JSON `[]` |
| The same under another seed, and accept the earlier hash too | Keys of the new release in a process of the last one, during a rolling deploy or after a rollback |

**Fix.** The receipt has a second field, `ExactCommandHash`, which covers zones and emptiness. The first hash is unchanged, so each release recognizes the other's keys.
If both sides have an exact hash and those differ, the command is replayed and compared by its events, like any other command. Backups and exports carry the field.

**What remains.** A receipt of an earlier release has no exact hash, and nothing else records its command, so it keeps the earlier comparison.

**Tests.** `TestCommandsThatDifferInRepresentationAreCompared` in `client/decide` failed before. `TestReceiptOfAnEarlierReleaseIdentifiesItsCommand` guards the released hash.

**Cost.** A command with a caller's key is hashed twice, and its record has 8 more bytes. The record's extension has a new version, and four protobuf messages a new field.
A repetition in another zone reads its item's history, and gets `idempotency_key_reused` if the zone reaches its events.
