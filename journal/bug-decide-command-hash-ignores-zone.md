# A command in another zone passes as a repetition (open)

**Found by** an independent tester (a model), from the code; confirmed by the developers.

**How it shows.** A key is repeated with the same instant in another zone, or with an empty slice for a nil one, and the decider gives other events for it. The call returns the first result,
with `Committed` and without `idempotency_key_reused`. Nothing is written twice.

**Cause.** The command hash takes a time as its instant, and an empty slice or map as nil.

**Two fixes were built and undone.** An independent tester (a model) showed that each gave `idempotency_key_reused` for the very same command after a deploy with other events, which is worse.

| Fix | What broke |
|---|---|
| Hash the zone and the emptiness | Keys of the last release, for every command with `time.Now()` outside UTC or a JSON `[]` |
| The same under another seed, and accept the earlier hash too | Keys of the new release in a process of the last one, during a rolling deploy or after a rollback |

To tell the two commands apart, a receipt must say that its writer hashed exactly, also for a command in UTC. It has only a hash, which the last release compares whole, and a result, which users read as JSON.
So a fix needs a new field in the receipt, and with it in the log's format. Comparing the events of every repetition instead reads the item's history each time, and cannot tell another command from a deploy.

**Test.** `TestCommandsThatDifferInRepresentationAreCompared` in `client/decide`, as an expected failure. `TestReceiptOfAnEarlierReleaseIdentifiesItsCommand` guards the released hash.
