# A retry of an erased append put its data on disk again

**Found by** an independent tester (a model).

**Symptom.** A resend under the key of an erased append was answered as a duplicate, and its data stayed in the log until the next erasure.

**Cause.** An attempt is stored in the round trip that looks up its key. Only a tombstone or a purge removes the attempts that never committed, and both had passed.

**Fix.** Before the lane answers a row with a used key that it may have stored, it takes a fresh head and learns whether that key's append is erased. If so, it first commits a purge, as an erasure without matches does.
Duplicates that get their heads together share one lookup, which suffices if no tombstone follows the oldest. The rule also covers a resend with other metadata or data. No encoding changes.

| Option, none of them built | Why not |
|---|---|
| Look the key up before the write | A further round trip for every append with a caller's key |
| Answer first, and purge in the background | A crash of the gateway would lose the purge of an answered retry |
| Purge after every duplicate that a tombstone follows | One old erasure would make each replay of an outbox rewrite segments |
| Let storage nodes recognize the rows that they drop | Only the key's partition has the key, and only an event's partitions know that it is erased |

**What stays until the next erasure.** An attempt that gets no such answer, because its gateway dies or the key's partition has no quorum. It is like a refused append that is sent after the erasure.

**Tests.** `TestOnlyARetryOfAnErasedAppendCommitsAPurge`, `TestRetryOfAnErasedAppendLeavesNoDataOnDisk`. On three processes, 9 files kept the data of 6 s of retries before the fix, and none after it.

**Cost.** One run each, over HTTP on a busy machine. A first append pays nothing.

| Median in ms | Before | After |
|---|--:|--:|
| Duplicate, no later tombstone | 1.2 | 2.0 |
| Duplicate of an intact append before a tombstone | 1.5 | 2.1 |
| Retry of an erased append, four callers in a loop | 2.5 | 7.6 |
| Another client's appends during that loop | 4 | 4 |

Each purge is a new version of the map, which concurrent retries share. Its cost in a large cluster was not measured.
