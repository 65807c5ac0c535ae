# A key lookup omitted `erased` for an append without a receipt

**Found by** an independent tester (a model).

**Symptom.** After an erasure, a lookup or a check of the key of a plain append had no `"erased": true`.

**Cause.** An erasure replaces the stored receipt with a flag. An append without one has no header item in its key's partition, and its index entry has no locator, so nothing there can take the flag.

| Option | Result |
|---|---|
| Set the flag in every header | The item does not exist outside the append's home, and appends that are already erased would keep the fault |
| Store a header for every key | It costs every append, and repairs nothing |
| Read the append's events in every such lookup | Exact, but each lookup would need a second partition |
| Read them only if a tombstone follows the append | Chosen |

**Fix.** Every partition stores all tombstones, so the key's node knows the position of the last one. Its reply says whether the key follows it. If not, the gateway asks all replica sets for the append, and waits only for its home.
The statement uses `NextEventBytes`, which a reply for a key did not use. A released node sends 0, which leads to the read, and a released gateway ignores the field. No encoding changes.

**Test.** `TestLookupReportsErasureOfAppendWithoutReceipt`.

**Cost.** None for an append with a receipt, or without a later tombstone. Otherwise one more round trip, with a request to each replica set, and the lookup also needs the append's home partition.
A lane reads appends above 64 KiB one at a time, which bounds its memory. The latency was not measured.
