# A command in another zone passes as a repetition (open)

**Found by** an independent tester (a model), from the code; confirmed by the developers.

**How it shows.** A key is repeated with the same instant in another zone, or with an empty slice for a nil one, and the decider gives other events for it. The call returns the first result,
with `Committed` and without `idempotency_key_reused`. Nothing is written twice.

**Cause.** The command hash takes a time as its instant, and an empty slice or map as nil.

**Three fixes were built and undone.** Independent testers (models) showed that each gave `idempotency_key_reused` for the very same command after a deploy with other events, which is worse.

| Fix | What broke |
|---|---|
| Hash the zone and the emptiness | Keys of the last release, for every command with `time.Now()` outside UTC or a JSON `[]` |
| The same under another seed, and accept the earlier hash too | Keys of the new release in a process of the last one, during a rolling deploy or after a rollback |
| A second, exact hash in the receipt (`15dfda4`) | Retries from an outbox, whose JSON copy turns an empty slice into nil. Each was then compared by its events: on an item with 200,000 events, 300 of 300 reached their deadline of 10 s, and after a deploy 20 of 20 got `idempotency_key_reused` |

Serialization changes exactly these representations, so a copy of the same command and another command have the same two forms. Only their events tell them apart. Comparing those reads
the item's history, and cannot tell another command from a deploy. A next attempt could compare only under the same executable, and try the current state before the history.

**Test.** `TestCommandsThatDifferInRepresentationAreCompared` in `client/decide`, as an expected failure. `TestReceiptOfAnEarlierReleaseIdentifiesItsCommand` guards the released hash.
