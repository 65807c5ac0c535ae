# A command in another zone passes as a repetition

Ended by the contract in [commands-are-values.md](commands-are-values.md). The text below describes `51206d2`.

**Found by** an independent tester (a model), from the code; confirmed by the developers.

**How it shows.** A key is repeated with the same instant in another zone, or with an empty slice for a nil one, and the decider gives other events for it. The call returns the first result,
with `Committed` and without `idempotency_key_reused`. Nothing is written twice.

**Cause.** The command hash takes a time as its instant, and an empty slice or map as nil.

**Four fixes were built and undone.** Independent testers (models) showed that each of the first three gave `idempotency_key_reused` for the very same command after a deploy with other events, which is worse.

| Fix | What broke |
|---|---|
| Hash the zone and the emptiness | Keys of the last release, for every command with `time.Now()` outside UTC or a JSON `[]` |
| The same under another seed, and accept the earlier hash too | Keys of the new release in a process of the last one, during a rolling deploy or after a rollback |
| A second, exact hash in the receipt (`15dfda4`) | Retries from an outbox, whose JSON copy turns an empty slice into nil. Each was then compared by its events: on an item with 200,000 events, 300 of 300 reached their deadline of 10 s, and after a deploy 20 of 20 got `idempotency_key_reused` |

Serialization changes exactly these representations, so a copy of the same command and another command have the same two forms. Only their events tell them apart. Comparing those reads
the item's history, and cannot tell another command from a deploy.

**The fourth** extended `15dfda4`. It compared only under the same executable and `Version`, and accepted a command whose run on the current state gave the committed events.
It passed the test. Then new handles repeated keys with a nil slice for an empty one. The item had 200,000 events in a map, and each event held the number of earlier ones. One run each:

| Repetition | Identical command | Nil for empty |
|---|---|---|
| Another `Version` with other events | | 300 of 300 answered in 0.4 s |
| The same code | 300 of 300 answered in 0.4 s | 98 of 100 reached their deadline of 10 s |
| The same code and `Version`, and another setting in the events | 5 of 5 answered | 5 of 5 `idempotency_key_reused` |

The current state does not help if the events depend on it, since the key's own commit has changed it.

**No fix avoids the read.** Let A commit on the state S, and let B repeat its key in the other form. Take two deciders that agree everywhere, except that one gives other events for B on S.
The first must answer B with the stored result, and the second with `idempotency_key_reused`. Only a run of B on S tells them apart. That run cannot precede the commit, since B may be in any zone.
After the commit it needs S, which may be too large for a receipt or have no encoding. A process without a copy of S must then fold the item's history, also for the outbox's retry under the first decider.
Normalizing every command before its decider sees it would make A and B equal, but changes the events of programs that use the zone.

So the hash stays, and the manual defines these two forms as the same command. A command whose zone or emptiness matters can state it in a field of its own, which the hash covers.

**Test.** `TestCommandsThatDifferInRepresentationAreCompared` in `client/decide`, as an expected failure. `TestReceiptOfAnEarlierReleaseIdentifiesItsCommand` guards the released hash.
